// Settings and upkeep of the allocator, jemalloc (journal/140-allocator.md).
#pragma once

#include "runtime/task.h"

namespace wutong {

// Returns free pages to the kernel while the process is idle. A busy process keeps them, because it
// would have to fault them in again.
Task<> TrimHeapWhenIdle();

}  // namespace wutong
