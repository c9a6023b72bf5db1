#include "daemon/heap.h"

#include <malloc.h>

#include <bit>
#include <ctime>

#include "base/buffer.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

// An arena per thread avoids contention, but their free memory adds about 20 MiB.
constexpr uint64_t kMaxSingleArenaBudgetBytes = 128 * kMiB;
constexpr Duration kIdleCheckInterval = 10s;
// CPU time within one interval.
constexpr std::clock_t kMaxIdleClockCount = CLOCKS_PER_SEC / 2;

}  // namespace

void ConfigureHeap(uint64_t memory_budget_bytes) {
  if (memory_budget_bytes <= kMaxSingleArenaBudgetBytes) mallopt(M_ARENA_MAX, 1);
}

Task<> TrimHeapWhenIdle() {
  for (uint64_t idle_interval_count = 0;;) {
    const std::clock_t start = std::clock();
    co_await Sleep(kIdleCheckInterval);
    idle_interval_count = std::clock() - start < kMaxIdleClockCount ? idle_interval_count + 1 : 0;
    // Caches keep shrinking for a while after a deletion, so the trim repeats at doubling
    // intervals.
    if (std::has_single_bit(idle_interval_count))
      co_await RunBlocking([] { return malloc_trim(0); });
  }
}

}  // namespace wutong
