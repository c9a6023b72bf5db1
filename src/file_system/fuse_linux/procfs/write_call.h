// Reads from /proc what a request does not say about the system call of its thread. Each function
// returns nullopt while the thread is runnable. It can block, so it must not run on the event loop.
#pragma once

#include <optional>

#include "fuse/process_inspector.h"

namespace wutong::fuse {

std::optional<WriteCall> ReadWriteCall(ThreadId thread_id);
std::optional<WriteSize> ReadWriteSize(ThreadId thread_id);

}  // namespace wutong::fuse
