// Awaitables for tasks of one event loop. A notification never resumes a task inline: it schedules
// it.
#pragma once

#include <cstdint>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace wutong {

// `co_await GetCurrentLoop()` yields the task's event loop without suspending.
struct GetCurrentLoop : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) {
    loop = handle.promise().loop;
    return false;
  }
  EventLoop& await_resume() const { return *loop; }

  EventLoop* loop = nullptr;
};

// `co_await Sleep(duration)`. With a duration of zero or less, resumes after the tasks that are
// ready.
class Sleep : public std::suspend_always {
 public:
  explicit Sleep(Duration duration) : duration_(duration) {}

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> handle) {
    waiter_.Bind(handle);
    if (duration_ <= 0ns) return waiter_.loop->Schedule(waiter_);
    waiter_.loop->ScheduleAt(waiter_, waiter_.loop->ComputeDeadline(duration_));
  }

 private:
  Duration duration_;
  Waiter waiter_;
};

// `co_await YieldToOtherTasks()` divides a long computation into steps of some 20 µs, so that it
// does not delay requests. The loop runs one such step per turn if nothing else is ready, and
// otherwise one per 100 µs.
class YieldToOtherTasks : public std::suspend_always {
 public:
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> handle) {
    waiter_.Bind(handle);
    waiter_.loop->ScheduleWithLowPriority(waiter_);
  }

 private:
  Waiter waiter_;
};

// `co_await YieldIfOverdue()` precedes a costly step that callers can cause any number of. It
// suspends only if EventLoop::IsTurnOverdue.
class YieldIfOverdue : public std::suspend_always {
 public:
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) {
    waiter_.Bind(handle);
    if (!waiter_.loop->IsTurnOverdue()) return false;
    waiter_.loop->Schedule(waiter_);
    return true;
  }

 private:
  Waiter waiter_;
};

// A condition variable: `while (!predicate) co_await condition.Wait();`.
class Condition {
 public:
  struct Awaiter : std::suspend_always {
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> handle) {
      waiter.Bind(handle);
      condition.waiters_.push_back(waiter);
      if (deadline != TimePoint::max()) waiter.loop->ScheduleAt(waiter, deadline);
    }

    Condition& condition;
    TimePoint deadline;
    Waiter waiter;
  };

  Awaiter Wait() { return WaitUntil(TimePoint::max()); }
  // Also resumes at `deadline`.
  Awaiter WaitUntil(TimePoint deadline) { return {{}, *this, deadline}; }

  void NotifyAll() {
    while (!waiters_.empty()) waiters_.front().loop->Schedule(waiters_.front());
  }
  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A flag that is set once.
class Event {
 public:
  void Set() {
    is_set_ = true;
    condition_.NotifyAll();
  }
  bool IsSet() const { return is_set_; }
  Task<> Wait() {
    if (!is_set_) co_await condition_.Wait();
  }

 private:
  bool is_set_ = false;
  Condition condition_;
};

// A first-come, first-served counting semaphore; with a capacity of 1, a mutex. It must outlive its
// permits. A request above the capacity is granted when nothing else is held.
class Semaphore {
 public:
  struct Releaser {
    void operator()(Semaphore* semaphore) const { semaphore->Release(count); }
    int64_t count;
  };
  using Permit = std::unique_ptr<Semaphore, Releaser>;

  explicit Semaphore(int64_t capacity = 1) : capacity_(capacity) {}

  Task<Permit> Acquire(int64_t count = 1);
  bool IsIdle() const { return held_count_ == 0 && requests_.empty(); }

 private:
  struct Request : IntrusiveListHook {
    // If it is cancelled while it waits, the requests behind it may fit.
    ~Request() {
      if (!is_linked()) return;
      unlink();
      semaphore->Release(0);
    }

    Semaphore* semaphore = nullptr;
    int64_t count = 0;
    Permit permit{nullptr, {}};
    Condition granted;
  };

  void Release(int64_t count);

  int64_t capacity_;
  int64_t held_count_ = 0;
  IntrusiveList<Request> requests_;
};

}  // namespace wutong
