// Reads the path that a thread's call is about to add. This can block, so it must not run on the
// event loop.
#pragma once

#include <optional>
#include <string>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Returns nullopt while the thread is runnable, and an empty string unless it sleeps in an open
// with O_CREAT or in a rename.
std::optional<std::string> ReadCreatedPath(ThreadId thread_id);

}  // namespace wutong::fuse
