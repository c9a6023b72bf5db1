#pragma once

#include <algorithm>

#include "cluster/membership.h"

namespace wutong::block {

// Spaces the attempts of one operation exponentially. A new epoch ends the delay at once.
class RetryBackoff {
 public:
  explicit RetryBackoff(cluster::Membership& membership) : membership_(membership) {}

  // `attempt_epoch` is the epoch under which the failed attempt started.
  Task<> WaitForRetry(Epoch attempt_epoch) {
    const TimePoint deadline = membership_.GetLoop().GetTime() + delay_;
    delay_ = std::min<Duration>(2 * delay_, 500ms);
    while (membership_.GetMap().epoch == attempt_epoch &&
           membership_.GetLoop().GetTime() < deadline) {
      co_await membership_.GetChangeCondition().WaitUntil(deadline);
    }
  }

 private:
  cluster::Membership& membership_;
  Duration delay_ = 2ms;
};

}  // namespace wutong::block
