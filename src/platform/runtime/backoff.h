#pragma once

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"

namespace wutong {

// The delays between the attempts of one operation. Each is a random 50 to 100% of a limit that
// doubles, so that the callers of one failed peer do not repeat their calls together.
class Backoff {
 public:
  static constexpr Duration kDefaultFirstDelay = 2ms;
  static constexpr Duration kDefaultMaxDelay = 500ms;

  explicit Backoff(Duration first_delay = kDefaultFirstDelay, Duration max_delay = kDefaultMaxDelay)
      : delay_(first_delay), max_delay_(max_delay) {}

  Duration TakeDelay(EventLoop& loop) {
    const Duration delay = std::exchange(delay_, std::min(2 * delay_, max_delay_));
    return delay - Duration(loop.GenerateRandom() % ((delay.count() / 2) + 1));
  }

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace wutong
