#include "daemon/path_resolution.h"

#include <sys/stat.h>

namespace wutong::daemon {

Task<Result<fs::InodeNumber>> ResolveDirectory(fs::FileSystem& file_system, host::Path path) {
  fs::InodeNumber directory = fs::kRootInode;
  for (const host::Path& name : path.relative_path()) {
    const fs::Attributes found = CO_TRY(co_await file_system.Lookup(directory, name)).attributes;
    if (found.inode == 0) co_return MakePosixError(ENOENT);
    if (!S_ISDIR(found.status.mode)) co_return MakePosixError(ENOTDIR);
    directory = found.inode;
  }
  co_return directory;
}

}  // namespace wutong::daemon
