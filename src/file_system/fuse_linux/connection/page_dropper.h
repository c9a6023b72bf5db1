#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <vector>

#include "fuse_linux/connection/device.h"

namespace wutong::fuse {

// The thread keeps no descriptor but `device_fd` and the standard ones.
std::future<void> RunInDropThread(int device_fd, std::function<void()> function);
std::future<void> DropPagesInThread(int device_fd, std::vector<FuseNodeId> nodes);

// Drops the cached pages of files while the node answers no request. Mappings and splice(2) use
// such pages without one. A drop blocks at a page that is dirty or being filled, and keeps that
// page locked. So each drop has its own thread, and the range of a blocked one is split among
// further drops. Thread-safe.
class PageDropper {
 public:
  explicit PageDropper(int device_fd) : device_fd_(device_fd) {}

  // Skips the ranges whose previous drop is still running.
  void StartDrops(const std::vector<FuseNodeId>& nodes);
  // Fails the requests of `device` until all drops have ended. Later calls of StartDrops do
  // nothing.
  void CompleteDrops(const std::vector<FuseNodeId>& nodes, Device& device);

 private:
  struct PageRange {
    friend auto operator<=>(const PageRange&, const PageRange&) = default;

    FuseNodeId node = FuseNodeId::kNone;
    uint64_t offset = 0;
    uint64_t size = fs::kMaxFileSize;
  };

  // Starts a drop unless one is running. Returns whether that seems to be blocked.
  bool StartDrop(PageRange range);
  bool IsDropRunning(PageRange range);
  void RemoveEndedDrops();

  int device_fd_;
  std::mutex mutex_;
  std::atomic<bool> is_stopped_ = false;
  std::map<PageRange, std::future<void>> drops_;
};

}  // namespace wutong::fuse
