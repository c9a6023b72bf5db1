#pragma once

#include "runtime/event_loop.h"

namespace wutong {

// After `co_await RaisePriority()`, this coroutine and the tasks that it awaits resume before the
// loop's other tasks. Its caller, and the tasks that it spawns in existing scopes, do not. For the
// short steps on which leases and failure detection depend. It does not suspend.
struct RaisePriority : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> handle) const {
    handle.promise().loop = &handle.promise().loop->GetHighPriorityView();
    return false;
  }
};

}  // namespace wutong
