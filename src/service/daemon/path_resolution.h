#pragma once

#include "fs/file_system.h"
#include "host/files.h"

namespace wutong::daemon {

// `path` starts at the root of the file system. Follows no symbolic link, and checks no permission.
Task<Result<fs::InodeNumber>> ResolveDirectory(fs::FileSystem& file_system, host::Path path);

}  // namespace wutong::daemon
