#include "fs/names/ancestors.h"

namespace wutong::fs {

Task<Result<std::set<InodeNumber>>> ListAncestors(Session& session, InodeNumber directory) {
  std::set<InodeNumber> ancestors;
  while (directory != kRootInode && directory != 0 && ancestors.insert(directory).second) {
    co_await YieldIfOverdue();
    if (const NameCache::Location* location = session.names.FindLocation(directory)) {
      directory = location->first;
    } else {
      directory =
          CO_TRY(DecodeBlock<Inode>(CO_TRY(co_await session.metadata.Read(directory)))).parent;
    }
  }
  co_return ancestors;
}

}  // namespace wutong::fs
