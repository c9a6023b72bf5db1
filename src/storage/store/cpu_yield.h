#pragma once

namespace wutong::store {

// Call it every few microseconds of background work. An event loop that shares the CPU would
// otherwise wait for a whole time slice, which is several publishes long
// (journal/141-deletion-latency.md).
void YieldCpuPeriodically();

}  // namespace wutong::store
