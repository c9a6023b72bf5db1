#pragma once

#include <memory>

#include "real_runtime/real_event_loop.h"

namespace wutong::real_runtime {

// Waits for the readiness of a file descriptor that supports epoll, and makes it non-blocking. The
// descriptor must stay open, and have no other watcher on the loop, until this object is destroyed.
//
// Waits are level-triggered and always pass through the loop, so
// `while (true) { co_await watcher.WaitUntilReadable(); read(...); }` starves no other task. They
// also end on an error or a hang-up, and may end spuriously.
class DescriptorWatcher {
 public:
  DescriptorWatcher(RealEventLoop& loop, int descriptor);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // Await the result at once.
  Condition::Awaiter WaitUntilReadable() { return StartWait(/*is_write=*/false); }
  Condition::Awaiter WaitUntilWritable() { return StartWait(/*is_write=*/true); }

 private:
  struct State;

  Condition::Awaiter StartWait(bool is_write);

  std::shared_ptr<State> state_;  // Shared with the pending handlers.
};

}  // namespace wutong::real_runtime
