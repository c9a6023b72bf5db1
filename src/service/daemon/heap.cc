#include "daemon/heap.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <malloc.h>
#include <sys/prctl.h>

#include <algorithm>
#include <bit>
#include <ctime>

#include "base/buffer.h"
#include "runtime/combinators.h"

// Read by jemalloc. Every further arena and every thread's cache would keep free memory of its own.
// NOLINTNEXTLINE(readability-identifier-naming)
const char* malloc_conf = "narenas:1,tcache_max:8192";

namespace wutong::daemon {
namespace {

constexpr uint64_t kMaxSmallBudgetBytes = 128 * kMiB;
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

// Runs a command of jemalloc, or sets one of its options. The sanitizer has its own allocator.
void ControlJemalloc([[maybe_unused]] const std::string& name,
                     [[maybe_unused]] void* value = nullptr, [[maybe_unused]] size_t size = 0) {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
  if (const int error_number = mallctl(name.c_str(), nullptr, nullptr, value, size)) {
    Log(LogLevel::kWarning, "mallctl {:?} failed: error_number={}", name, error_number);
  }
#endif
}

// Returns the number of free bytes that remain between large buffers.
size_t TrimHeap() {
  ControlJemalloc("thread.tcache.flush");
  ControlJemalloc(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL));
  malloc_trim(0);
  return mallinfo2().fordblks;
}

void SetHugePagesEnabled(bool is_enabled) { prctl(PR_SET_THP_DISABLE, !is_enabled, 0, 0, 0); }

}  // namespace

void ConfigureHeap(uint64_t memory_budget_bytes) {
  // No small object keeps the top of glibc's heap in use, so by default it would shrink after each
  // burst. Faulting a huge page in again blocks the event loop for up to several milliseconds.
  // The write buffers of streams, which have a quarter of the budget, fill and empty all the time.
  const uint64_t kept_bytes =
      memory_budget_bytes / (memory_budget_bytes <= kMaxSmallBudgetBytes ? 16 : 4);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::clamp(kept_bytes, 8 * kMiB, kGiB)));
  mallopt(M_MMAP_THRESHOLD, 16 * kMiB);
  // malloc_trim does not return the top of any other arena.
  mallopt(M_ARENA_MAX, 1);
  // How long jemalloc keeps free pages, which a busy node would have to fault in again.
  ssize_t decay_ms = memory_budget_bytes <= kMaxSmallBudgetBytes ? 200 : 30'000;
  ControlJemalloc("arena.0.dirty_decay_ms", &decay_ms, sizeof(decay_ms));
  // Otherwise the event loop itself would return the pages that have been free for a while.
  bool is_enabled = true;
  ControlJemalloc("background_thread", &is_enabled, sizeof(is_enabled));
}

Task<> TrimHeapWhenIdle() {
  for (uint64_t idle_interval_count = 0;;) {
    idle_interval_count = co_await StaysIdleFor(kIdleCheckInterval) ? idle_interval_count + 1 : 0;
    // Caches keep shrinking for a while after a deletion, so the trim repeats at doubling
    // intervals.
    if (!std::has_single_bit(idle_interval_count)) continue;
    ControlJemalloc("thread.tcache.flush");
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

}  // namespace wutong::daemon
