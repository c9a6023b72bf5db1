#pragma once

#include "fuse/kernel.h"
#include "runtime/sync.h"

namespace wutong::fuse {

// Waits for the requests that are in the kernel's queue. The queue of a busy mount is never empty,
// so this appends a marker to it: the kernel answers FUSE_NOTIFY_RETRIEVE through the same queue.
class QueueBarrier {
 public:
  explicit QueueBarrier(Kernel& kernel) : kernel_(kernel) {}

  // Returns when every request for `node` that the kernel has queued so far has been dispatched.
  // `node` must be a regular file.
  Task<> WaitForQueuedRequests(FuseNodeId node);
  // Call with the `unique` of each FUSE_NOTIFY_REPLY.
  void RecordMarker(uint64_t marker);
  // Ends all present and future waits.
  void Disconnect() { RecordMarker(kDisconnected); }

 private:
  static constexpr uint64_t kDisconnected = UINT64_MAX;

  Kernel& kernel_;
  uint64_t last_sent_marker_ = 0;
  uint64_t last_received_marker_ = 0;
  Condition marker_received_;
};

}  // namespace wutong::fuse
