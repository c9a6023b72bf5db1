#include "daemon/heap.h"

#include <jemalloc/jemalloc.h>
#include <sys/prctl.h>

#include <bit>
#include <ctime>

#include "base/buffer.h"
#include "runtime/combinators.h"

// Read by jemalloc. Only PurgeFreePages returns pages, those of the largest buffers included. More
// arenas would each keep free pages of their own, and so would a limit on splitting free extents.
const char* malloc_conf =  // NOLINT(readability-identifier-naming)
    "narenas:1,dirty_decay_ms:-1,oversize_threshold:0,lg_extent_max_active_fit:32";

namespace wutong {
namespace {

constexpr Duration kIdleCheckInterval = 10s;
constexpr Duration kBusyCheckInterval = 1s;
constexpr double kMaxIdleCpuFraction = 0.05;
constexpr size_t kMinSparseHeapBytes = 64 * kMiB;

// Sleeps for `interval`, and returns whether the process was idle meanwhile.
Task<bool> StaysIdleFor(Duration interval) {
  const std::clock_t start = std::clock();
  co_await Sleep(interval);
  const double cpu_seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  co_return cpu_seconds < kMaxIdleCpuFraction * std::chrono::duration<double>(interval).count();
}

// Returns the size of the heap's address ranges that are now without pages.
size_t PurgeFreePages() {
  mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
  uint64_t epoch = 0;  // Writing it refreshes the statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t retained_bytes = 0;
  size_t value_size = sizeof(retained_bytes);
  mallctl("stats.retained", &retained_bytes, &value_size, nullptr, 0);
  return retained_bytes;
}

void SetHugePagesEnabled(bool is_enabled) { prctl(PR_SET_THP_DISABLE, !is_enabled, 0, 0, 0); }

}  // namespace

Task<> TrimHeapWhenIdle() {
  for (;;) {
    if (!co_await StaysIdleFor(kIdleCheckInterval)) continue;
    if (co_await RunBlocking(PurgeFreePages) < kMinSparseHeapBytes) continue;
    // Otherwise khugepaged would refill every 2 MiB range that still has one object.
    SetHugePagesEnabled(false);
    for (uint64_t check_count = 1; co_await StaysIdleFor(kBusyCheckInterval); ++check_count) {
      // Caches keep shrinking for a while after a deletion.
      if (std::has_single_bit(check_count)) co_await RunBlocking(PurgeFreePages);
    }
    SetHugePagesEnabled(true);
  }
}

}  // namespace wutong
