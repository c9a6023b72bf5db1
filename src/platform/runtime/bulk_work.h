// Work that takes time in proportion to a number of bytes, and waits for nothing: ciphers,
// checksums, copies and non-blocking socket calls.
#pragma once

#include "base/block.h"
#include "runtime/sync.h"

namespace wutong {

// Below this, the work takes about as long as its transfer to another thread and back.
inline constexpr size_t kMinBulkBytes = 256 * kKiB;

// While one exists, it runs the bulk work of the thread that created it. Without one, as in the
// simulation, that thread runs the work itself and does not suspend.
class BulkExecutor {
 public:
  explicit BulkExecutor(EventLoop& loop) : loop_(loop) {
    CHECK(std::exchange(current_, this) == nullptr);
  }
  BulkExecutor(const BulkExecutor&) = delete;
  virtual ~BulkExecutor() { current_ = nullptr; }

  static BulkExecutor* GetCurrent() { return current_; }
  EventLoop& GetLoop() const { return loop_; }
  // Otherwise the work would only wait for a CPU, which the loop already has.
  virtual bool HasIdleCpus() const = 0;
  // Like EventLoop::Offload. Completions can run in any order.
  virtual void Offload(std::move_only_function<void()> work,
                       std::move_only_function<void()> completion) = 0;

 private:
  static inline thread_local BulkExecutor* current_ = nullptr;
  EventLoop& loop_;
};

inline bool ShouldOffload(size_t byte_count) {
  const BulkExecutor* executor = BulkExecutor::GetCurrent();
  return byte_count >= kMinBulkBytes && executor != nullptr && executor->HasIdleCpus();
}

// The value of a function that may run on another thread.
template <typename T>
class BulkResult {
 public:
  explicit BulkResult(T value) : value_(std::move(value)) {}
  // Starts `function`, which must own what it uses, because nothing cancels it.
  template <typename Function>
  BulkResult(size_t byte_count, Function function) {
    if (!ShouldOffload(byte_count)) {
      value_.emplace(function());
      return;
    }
    state_ = std::make_shared<State>();
    BulkExecutor::GetCurrent()->Offload(
        [state = state_, function = std::move(function)]() mutable {
          state->value.emplace(function());
        },
        [state = state_] { state->completed.Set(); });
  }

  bool IsReady() const { return !state_ || state_->completed.IsSet(); }
  // Call it once.
  Task<T> TakeValue() {
    if (!state_) co_return *std::move(value_);
    co_await state_->completed.Wait();
    co_return *std::move(state_->value);
  }

 private:
  struct State {
    std::optional<T> value;
    Event completed;
  };

  std::optional<T> value_;
  std::shared_ptr<State> state_;
};

// Returns the value of `function`, which must own what it uses.
template <typename Function>
Task<std::invoke_result_t<Function>> RunBulkWork(size_t byte_count, Function function) {
  BulkResult<std::invoke_result_t<Function>> result(byte_count, std::move(function));
  co_return co_await result.TakeValue();
}

// Block::HasValidChecksums as bulk work.
inline Task<bool> VerifyChecksums(const Block& block) {
  return RunBulkWork(block.data.size(), [block] { return block.HasValidChecksums(); });
}

}  // namespace wutong
