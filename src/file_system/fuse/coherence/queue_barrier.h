#pragma once

#include <map>

#include "fuse/kernel_connection.h"
#include "runtime/sync.h"

namespace wutong::fuse {

// Waits for the requests that are in the kernel's queue. The queue of a busy mount is never empty,
// so this appends a marker to it: the kernel answers FUSE_NOTIFY_RETRIEVE through the same queue.
class QueueBarrier {
 public:
  explicit QueueBarrier(KernelConnection& kernel) : kernel_(kernel) {}

  // Returns when every request for `node` that the kernel has queued so far has been dispatched.
  // `node` must be a regular file.
  Task<> WaitForQueuedRequests(FuseNodeId node);
  // The same, and returns the bytes that the page cache has from `offset` up to the kernel's size
  // or the first absent page. Takes no page lock.
  Task<std::string> ReadCachedBytes(FuseNodeId node, uint64_t offset, uint32_t size);
  // Call with the `unique` and the data of each FUSE_NOTIFY_REPLY.
  void RecordMarker(uint64_t marker, std::string_view bytes = {});
  // Ends all present and future waits.
  void Disconnect() { RecordMarker(kDisconnected); }

 private:
  static constexpr uint64_t kDisconnected = UINT64_MAX;

  KernelConnection& kernel_;
  uint64_t last_sent_marker_ = 0;
  uint64_t last_received_marker_ = 0;
  std::map<uint64_t, std::string> received_bytes_;  // By marker.
  Condition marker_received_;
};

}  // namespace wutong::fuse
