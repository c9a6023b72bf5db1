#include "fuse/queue_barrier.h"

#include <algorithm>

namespace wutong::fuse {

Task<> QueueBarrier::WaitForQueuedRequests(uint64_t node) {
  if (last_received_marker_ == kDisconnected) co_return;
  const fuse_notify_retrieve_out retrieval{.notify_unique = ++last_sent_marker_, .nodeid = node};
  // This fails if the kernel has no such inode. A queued request would hold a reference to it.
  if (WriteMessage(device_descriptor_, 0, FUSE_NOTIFY_RETRIEVE, {{MakeSegment(retrieval)}}) != 0) {
    co_return;
  }
  while (last_received_marker_ < retrieval.notify_unique) co_await marker_received_.Wait();
}

void QueueBarrier::RecordMarker(uint64_t marker) {
  last_received_marker_ = std::max(last_received_marker_, marker);
  marker_received_.NotifyAll();
}

}  // namespace wutong::fuse
