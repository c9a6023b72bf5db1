#pragma once

#include <optional>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Reads from /proc what a request does not say about the system call of its thread. Returns nullopt
// while the thread is runnable. It can block, so it must not run on the event loop.
std::optional<WriteCall> ReadWriteCall(ThreadId thread_id);

}  // namespace wutong::fuse
