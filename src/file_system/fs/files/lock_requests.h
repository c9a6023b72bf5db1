#pragma once

#include <memory>

#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong::fs {

// Requests whose groups can be unavailable. They continue in `scope` after this object has ended.
class LockRequests {
 public:
  explicit LockRequests(TaskScope& scope) : scope_(scope) {}

  void StartRequest(Task<> request) {
    ++progress_->pending_count;
    scope_.Spawn(RunRequest(std::move(request), progress_));
  }

  // Returns when all requests have ended, or at `deadline`.
  Task<> WaitForRequests(TimePoint deadline) {
    const EventLoop& loop = co_await GetCurrentLoop();
    while (progress_->pending_count > 0 && loop.GetTime() < deadline) {
      co_await progress_->completed.WaitUntil(deadline);
    }
  }

 private:
  struct Progress {
    size_t pending_count = 0;
    Condition completed;
  };

  static Task<> RunRequest(Task<> request, std::shared_ptr<Progress> progress) {
    co_await request;
    if (--progress->pending_count == 0) progress->completed.NotifyAll();
  }

  TaskScope& scope_;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace wutong::fs
