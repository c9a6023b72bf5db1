#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "runtime/task.h"

namespace wutong::fuse {

// Writes replies as bulk work, because the writer copies their bytes into the kernel's pages.
class LargeReplies {
 public:
  // `device_fd` must have read the request, and must stay open until WaitForWrites has returned.
  // There must be fewer than IOV_MAX `pieces`.
  Task<> SendReply(int device_fd, uint64_t unique, std::vector<Buffer> pieces);
  // Blocks until the started replies are written. No write waits for a request.
  void WaitForWrites() const;

 private:
  const std::shared_ptr<std::atomic<int>> pending_count_ = std::make_shared<std::atomic<int>>();
};

}  // namespace wutong::fuse
