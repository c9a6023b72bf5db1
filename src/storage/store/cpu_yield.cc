#include "store/cpu_yield.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace wutong::store {

void YieldCpuPeriodically() {
  using Clock = std::chrono::steady_clock;
  constexpr unsigned kCallsPerClockRead = 8;
  constexpr Clock::duration kMinRunDuration = std::chrono::microseconds(100);
  thread_local unsigned call_count = 0;
  thread_local Clock::time_point next_yield_time;

  if (++call_count % kCallsPerClockRead != 0) return;
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_yield_time) return;
  std::this_thread::yield();
  // A compute-bound thread keeps the CPU for its whole slice. Running as long as that before the
  // next yield bounds the slowdown on a saturated machine to a factor of 2.
  const Clock::time_point end_time = Clock::now();
  next_yield_time = end_time + std::max(kMinRunDuration, end_time - start_time);
}

}  // namespace wutong::store
