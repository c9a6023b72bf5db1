#pragma once

#include <span>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Has each thread in turn inherit the lowest real-time priority for 1 to 2 ms, and blocks
// meanwhile. No setting of those threads changes. Has no effect on a kernel thread. Returns false
// if real-time priority is refused.
bool BoostThreads(std::span<const ThreadId> thread_ids);

}  // namespace wutong::fuse
