#pragma once

#include <deque>
#include <functional>

#include "base/ids.h"
#include "runtime/sync.h"

namespace wutong {

// Hands block numbers to a consumer after a fixed delay, in batches.
class DelayQueue {
 public:
  DelayQueue(EventLoop& loop, Duration delay) : loop_(loop), delay_(delay) {}

  void Push(BlockNumber number) {
    entries_.emplace_back(loop_.GetTime() + delay_, number);
    pushed_.NotifyAll();
  }

  // Never returns.
  Task<> Run(std::function<void(BlockNumber)> consume) {
    for (;;) {
      while (entries_.empty()) co_await pushed_.Wait();
      co_await Sleep(entries_.front().first - loop_.GetTime() + kBatchInterval);
      for (const TimePoint now = loop_.GetTime();
           !entries_.empty() && entries_.front().first <= now;) {
        const BlockNumber number = entries_.front().second;
        entries_.pop_front();
        consume(number);
      }
    }
  }

 private:
  static constexpr Duration kBatchInterval = 50ms;

  EventLoop& loop_;
  Duration delay_;
  std::deque<std::pair<TimePoint, BlockNumber>> entries_;
  Condition pushed_;
};

}  // namespace wutong
