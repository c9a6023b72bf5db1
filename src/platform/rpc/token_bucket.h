#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace wutong::rpc {

// Permits one event per `interval` on average, and `capacity` at once.
class TokenBucket {
 public:
  TokenBucket(Duration interval, int capacity) : interval_(interval), capacity_(capacity) {}

  bool TryTakeToken(TimePoint now) {
    const TimePoint full_time = std::max(full_time_, now) + interval_;
    if (full_time > now + interval_ * capacity_) return false;
    full_time_ = full_time;
    return true;
  }
  void ReturnTokens(int count) { full_time_ -= interval_ * count; }

 private:
  Duration interval_;
  int capacity_;
  TimePoint full_time_;
};

}  // namespace wutong::rpc
