#pragma once

#include <deque>
#include <functional>

#include "base/ids.h"
#include "runtime/sync.h"

namespace wutong::fs {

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
      const TimePoint now = loop_.GetTime();
      for (size_t count = 1; !entries_.empty() && entries_.front().first <= now; ++count) {
        const auto [deadline, number] = entries_.front();
        entries_.pop_front();
        consume(number);
        // The second condition bounds the backlog.
        if (count % kStepSize == 0 && loop_.GetTime() < deadline + delay_) {
          co_await Sleep(kStepInterval);
        }
      }
    }
  }

 private:
  static constexpr Duration kBatchInterval = 50ms;
  // A large batch is consumed in steps, so that it does not block the event loop.
  static constexpr size_t kStepSize = 32;
  static constexpr Duration kStepInterval = 500us;

  EventLoop& loop_;
  Duration delay_;
  std::deque<std::pair<TimePoint, BlockNumber>> entries_;
  Condition pushed_;
};

}  // namespace wutong::fs
