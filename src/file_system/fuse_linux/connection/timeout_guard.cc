#include "fuse_linux/connection/timeout_guard.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <utility>

#include "base/log.h"

namespace wutong::fuse {
namespace {

bool are_grants_suspended = false;
thread_local std::array<TimeoutFields, 2> guarded_fields;
thread_local volatile std::sig_atomic_t is_reply_guarded = 0;

void ClearTimeouts(int /*signal*/) {
  if (is_reply_guarded == 0) return;
  for (const TimeoutFields& fields : guarded_fields) {
    if (fields.seconds == nullptr) continue;
    *fields.seconds = 0;
    *fields.nanoseconds = 0;
  }
}

TimePoint ReadBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

}  // namespace

Result<std::unique_ptr<TimeoutGuard>> TimeoutGuard::Create() {
  const int signal = SIGRTMIN;
  struct sigaction action{};
  action.sa_handler = ClearTimeouts;
  action.sa_flags = SA_RESTART;
  sigaction(signal, &action, nullptr);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = signal;
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return MakeError(ErrorCode::kIo, "timer_create failed: {}", std::strerror(errno));
  }
  return std::make_unique<TimeoutGuard>(timer);
}

TimeoutGuard::~TimeoutGuard() { timer_delete(timer_); }

void TimeoutGuard::SetGrantsSuspended(bool is_suspended) { are_grants_suspended = is_suspended; }

void TimeoutGuard::BeginReply(TimePoint cutoff, TimeoutFields attribute_timeout,
                              TimeoutFields entry_timeout) {
  guarded_fields = {attribute_timeout, entry_timeout};
  std::atomic_signal_fence(std::memory_order_seq_cst);
  is_reply_guarded = 1;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (are_grants_suspended || ReadBootTime() >= cutoff) return ClearTimeouts(0);
  if (std::exchange(armed_cutoff_, cutoff) == cutoff) return;
  const itimerspec expiry = MakeTimerExpiry(cutoff);
  CHECK(timer_settime(timer_, TIMER_ABSTIME, &expiry, nullptr) == 0);
}

void TimeoutGuard::EndReply() { is_reply_guarded = 0; }

}  // namespace wutong::fuse
