#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace wutong {

class EventLoop;

struct TaskPromiseBase {
  struct FinalAwaiter : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) const noexcept {
      return handle.promise().continuation;
    }
  };

  std::suspend_always initial_suspend() const noexcept { return {}; }
  FinalAwaiter final_suspend() const noexcept { return {}; }
  void unhandled_exception() const noexcept { std::terminate(); }

  EventLoop* loop = nullptr;  // Inherited from the awaiting coroutine.
  std::coroutine_handle<> continuation;
};

template <typename T>
struct TaskResultStorage {
  void return_value(T value) { result.emplace(std::move(value)); }
  T TakeResult() { return std::move(*result); }
  std::optional<T> result;
};

template <>
struct TaskResultStorage<void> {
  void return_void() const {}
  void TakeResult() const {}
};

// A coroutine that starts when it is awaited or spawned, and resumes its awaiter without passing
// through the event loop. Destroying a suspended task cancels it: the destructors of its locals
// run, and every awaitable of this runtime deregisters itself.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : TaskPromiseBase, TaskResultStorage<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> awaiter) noexcept {
    handle_.promise().loop = awaiter.promise().loop;
    handle_.promise().continuation = awaiter;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace wutong
