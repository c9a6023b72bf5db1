#pragma once

#include <optional>
#include <string>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Returns the path that the thread's rmdir(2) removes or its rename(2) replaces. It is empty for
// any other or unreadable call. Returns nullopt while the thread is runnable.
std::optional<std::string> ReadRemovedPath(ThreadId thread_id);
// The same for the last name of that path.
std::optional<std::string> ReadRemovedName(ThreadId thread_id);

}  // namespace wutong::fuse
