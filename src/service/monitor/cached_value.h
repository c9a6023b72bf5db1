#pragma once

#include <optional>

#include "runtime/sync.h"

namespace wutong::monitor {

// Shares one query among all the callers within `max_age` of its end.
template <typename T>
class CachedValue {
 public:
  explicit CachedValue(Duration max_age) : max_age_(max_age) {}

  // `query()` returns a Task<T>. At most one runs at a time.
  template <typename Query>
  Task<T> Get(Query query) {
    EventLoop& loop = co_await GetCurrentLoop();
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (!value_ || loop.GetTime() >= expiry_time_) {
      value_ = co_await query();
      expiry_time_ = loop.GetTime() + max_age_;
    }
    co_return *value_;
  }

 private:
  Duration max_age_;
  Semaphore mutex_;
  std::optional<T> value_;
  TimePoint expiry_time_;
};

}  // namespace wutong::monitor
