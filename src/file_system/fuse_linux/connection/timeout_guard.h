#pragma once

#include <ctime>
#include <memory>

#include "base/result.h"
#include "fuse/kernel_connection.h"

namespace wutong::fuse {

constexpr itimerspec MakeTimerExpiry(TimePoint time) {
  return {.it_value = {time.time_since_epoch() / 1s, (time.time_since_epoch() % 1s).count()}};
}

// Keeps the timeouts of a reply within the lease. The process can be paused between a check of the
// clock and the write of the reply, so a timer signal, which is handled before the thread resumes,
// zeroes them at the cutoff. Use it on the thread that created it.
class TimeoutGuard {
 public:
  static Result<std::unique_ptr<TimeoutGuard>> Create();
  explicit TimeoutGuard(timer_t timer) : timer_(timer) {}
  TimeoutGuard(const TimeoutGuard&) = delete;
  ~TimeoutGuard();

  // Until EndReply, zeroes the fields as soon as CLOCK_BOOTTIME passes `cutoff`.
  void BeginReply(TimePoint cutoff, TimeoutFields attribute_timeout, TimeoutFields entry_timeout);
  static void EndReply();
  // While grants are suspended, no reply of this process has a timeout. The kernel's timeouts do
  // not count the time for which the machine sleeps.
  static void SetGrantsSuspended(bool is_suspended);

 private:
  timer_t timer_;
  TimePoint armed_cutoff_;
};

}  // namespace wutong::fuse
