#pragma once

#include <functional>

#include "base/result.h"
#include "runtime/sync.h"

namespace wutong::block {

// An expensive, idempotent operation whose concurrent callers share one execution.
class CoalescedOperation {
 public:
  explicit CoalescedOperation(std::function<Task<Result<>>()> operation)
      : operation_(std::move(operation)) {}

  // Succeeds once an execution that started after this call has succeeded.
  Task<Result<>> Run() {
    const uint64_t request = ++request_count_;
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (covered_count_ >= request) co_return {};
    const uint64_t covered_count = request_count_;
    CO_TRY(co_await operation_());
    covered_count_ = covered_count;
    co_return {};
  }

 private:
  std::function<Task<Result<>>()> operation_;
  Semaphore mutex_;
  uint64_t request_count_ = 0;
  uint64_t covered_count_ = 0;
};

}  // namespace wutong::block
