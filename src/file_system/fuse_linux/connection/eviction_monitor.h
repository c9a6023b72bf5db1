#pragma once

#include <atomic>
#include <memory>

namespace wutong::fuse {

// A notification waits uninterruptibly for a thread that is evicting its inode, and that thread can
// belong to a job that gets no CPU. While the event loop is in such a wait, a thread of this object
// has the evicting threads inherit real-time priority.
class EvictionMonitor {
 public:
  EvictionMonitor();
  EvictionMonitor(const EvictionMonitor&) = delete;
  ~EvictionMonitor();

  // Returns the value of `send_notification`. Only the event loop may call this.
  template <typename Function>
  auto RunNotification(Function send_notification) {
    BeginNotification();
    const auto result = send_notification();
    ++state_->sequence_number;
    return result;
  }

 private:
  struct State {
    std::atomic<uint64_t> sequence_number = 0;  // Odd during a notification.
    std::atomic<bool> is_active = false;        // Otherwise the thread sleeps without a timeout.
    std::atomic<bool> is_stopping = false;
  };

  void BeginNotification();
  static void RunThread(const std::shared_ptr<State>& state);

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace wutong::fuse
