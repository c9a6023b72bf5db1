#include "daemon/heap.h"

#include <malloc.h>
#include <sys/prctl.h>

#include <bit>
#include <ctime>

#include "base/buffer.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

// An arena per thread avoids contention, but their free memory adds about 20 MiB.
constexpr uint64_t kMaxSingleArenaBudgetBytes = 128 * kMiB;
constexpr Duration kIdleCheckInterval = 10s;
constexpr Duration kBusyCheckInterval = 1s;
constexpr double kMaxIdleCpuFraction = 0.05;
constexpr size_t kMinSparseHeapBytes = 64 * kMiB;

// Sleeps for `interval`, and returns whether the process was idle meanwhile.
Task<bool> StaysIdleFor(Duration interval) {
  const std::clock_t start = std::clock();
  co_await Sleep(interval);
  const double cpu_seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  co_return cpu_seconds < kMaxIdleCpuFraction* std::chrono::duration<double>(interval).count();
}

// Returns the number of free bytes that remain between allocated chunks.
size_t TrimHeap() {
  malloc_trim(0);
  return mallinfo2().fordblks;
}

void SetHugePagesEnabled(bool is_enabled) { prctl(PR_SET_THP_DISABLE, !is_enabled, 0, 0, 0); }

}  // namespace

void ConfigureHeap(uint64_t memory_budget_bytes) {
  if (memory_budget_bytes <= kMaxSingleArenaBudgetBytes) mallopt(M_ARENA_MAX, 1);
}

Task<> TrimHeapWhenIdle() {
  for (uint64_t idle_interval_count = 0;;) {
    idle_interval_count = co_await StaysIdleFor(kIdleCheckInterval) ? idle_interval_count + 1 : 0;
    // Caches keep shrinking for a while after a deletion, so the trim repeats at doubling
    // intervals.
    if (!std::has_single_bit(idle_interval_count)) continue;
    if (co_await RunBlocking(TrimHeap) < kMinSparseHeapBytes) continue;
    // Otherwise khugepaged would refill every 2 MiB range that still has one object.
    SetHugePagesEnabled(false);
    for (uint64_t check_count = 1; co_await StaysIdleFor(kBusyCheckInterval); ++check_count) {
      if (std::has_single_bit(check_count)) co_await RunBlocking(TrimHeap);
    }
    SetHugePagesEnabled(true);
    idle_interval_count = 0;
  }
}

}  // namespace wutong
