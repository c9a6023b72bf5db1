#pragma once

#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace wutong {

// Owns concurrently running tasks, and cancels those that remain when it is closed or destroyed.
class TaskScope {
 public:
  explicit TaskScope(EventLoop& loop) : loop_(loop) {}
  TaskScope(const TaskScope&) = delete;
  ~TaskScope() { Close(); }

  // Runs `task` at once, up to its first suspension. A closed scope destroys it instead.
  void Spawn(Task<> task);
  // Cancels every task, newest first. Must not be called from one of them.
  void Close();

  bool IsEmpty() const { return roots_.empty(); }
  bool IsClosed() const { return is_closed_; }
  EventLoop& GetLoop() const { return loop_; }

 private:
  struct Root {
    struct promise_type : IntrusiveListHook {
      promise_type(TaskScope& scope, Task<>& /*task*/) : loop(&scope.loop_) {
        scope.roots_.push_back(*this);
      }
      Root get_return_object() const { return {}; }
      std::suspend_never initial_suspend() const noexcept { return {}; }
      std::suspend_never final_suspend() const noexcept { return {}; }
      void return_void() const {}
      void unhandled_exception() const noexcept { std::terminate(); }

      EventLoop* loop;
    };
  };

  static Root RunRoot(TaskScope& scope, Task<> task);

  EventLoop& loop_;
  IntrusiveList<Root::promise_type> roots_;
  bool is_closed_ = false;
};

}  // namespace wutong
