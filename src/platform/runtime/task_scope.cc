#include "runtime/task_scope.h"

namespace wutong {

TaskScope::Root TaskScope::RunRoot(TaskScope& /*scope*/, Task<> task) { co_await task; }

void TaskScope::Spawn(Task<> task) {
  if (!is_closed_) RunRoot(*this, std::move(task));
}

void TaskScope::Close() {
  is_closed_ = true;
  while (!roots_.empty()) {
    std::coroutine_handle<Root::promise_type>::from_promise(roots_.back()).destroy();
  }
}

}  // namespace wutong
