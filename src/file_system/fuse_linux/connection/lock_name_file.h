#pragma once

#include <filesystem>
#include <memory>

#include "fuse/file_locks/lock_name_memory.h"

namespace wutong::fuse {

// Creates the file if necessary. It has to survive this process but not the machine, so it is never
// synchronized.
Result<std::shared_ptr<LockNameMemory>> MapLockNameFile(const std::filesystem::path& path);

}  // namespace wutong::fuse
