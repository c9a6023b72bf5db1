#pragma once

#include "cluster/membership.h"
#include "runtime/backoff.h"

namespace wutong::cluster {

// Spaces the attempts of one operation as Backoff does. A new epoch ends the delay at once.
class RetryBackoff {
 public:
  explicit RetryBackoff(Membership& membership, Duration first_delay = Backoff::kDefaultFirstDelay)
      : membership_(membership), backoff_(first_delay) {}

  // `attempt_epoch` is the epoch under which the failed attempt started.
  Task<> WaitForRetry(Epoch attempt_epoch) {
    EventLoop& loop = membership_.GetLoop();
    const TimePoint deadline = loop.GetTime() + backoff_.TakeDelay(loop);
    while (membership_.GetMap().epoch == attempt_epoch && loop.GetTime() < deadline) {
      co_await membership_.GetChangeCondition().WaitUntil(deadline);
    }
  }
  // Only an epoch after this call ends the delay.
  Task<> WaitForRetry() { return WaitForRetry(membership_.GetMap().epoch); }

 private:
  Membership& membership_;
  Backoff backoff_;
};

}  // namespace wutong::cluster
