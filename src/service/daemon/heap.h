// Settings and upkeep of the two heaps: glibc's for large buffers, and jemalloc's for all other
// objects (journal/161-two-heaps.md).
#pragma once

#include <cstdint>

#include "runtime/task.h"

namespace wutong::daemon {

// Call it before any thread starts.
void ConfigureHeap(uint64_t memory_budget_bytes);

// Returns free pages to the kernel while the process is idle. glibc by itself returns only the top
// of a heap, and a busy node would have to fault the pages in again.
Task<> TrimHeapWhenIdle();

}  // namespace wutong::daemon
