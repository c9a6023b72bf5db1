#pragma once

#include <optional>

#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace wutong::fs {

// A suspended task that the owner of its list can cancel.
struct Interruptible : IntrusiveListHook {
  virtual ~Interruptible() = default;
  // Destroys the task, removes this entry from its list, and schedules the task's awaiter.
  virtual void Interrupt() = 0;

  TimePoint deadline = TimePoint::max();  // For the owner of the list.
};

// Awaits a task, with no detour through the event loop, or yields nullopt if it is interrupted.
template <typename T>
class InterruptibleTask final : public Interruptible {
 public:
  InterruptibleTask(IntrusiveList<Interruptible>& list, Task<T> task,
                    TimePoint deadline = TimePoint::max())
      : task_(std::move(task)) {
    this->deadline = deadline;
    list.push_back(*this);
  }

  void Interrupt() override {
    unlink();
    task_.reset();
    waiter_.loop->Schedule(waiter_);
  }

  bool await_ready() const { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) {
    waiter_.Bind(handle);
    return task_->await_suspend(handle);
  }
  std::optional<T> await_resume() {
    unlink();
    return task_ ? std::optional<T>(task_->await_resume()) : std::nullopt;
  }

 private:
  std::optional<Task<T>> task_;
  Waiter waiter_;
};

}  // namespace wutong::fs
