#include "fuse/queue_barrier.h"

#include <algorithm>

namespace wutong::fuse {

Task<> QueueBarrier::WaitForQueuedRequests(FuseNodeId node) {
  if (last_received_marker_ == kDisconnected) co_return;
  const uint64_t marker = ++last_sent_marker_;
  // A queued request would hold a reference to the inode.
  if (!kernel_.QueueMarker(node, marker)) co_return;
  while (last_received_marker_ < marker) co_await marker_received_.Wait();
}

void QueueBarrier::RecordMarker(uint64_t marker) {
  last_received_marker_ = std::max(last_received_marker_, marker);
  marker_received_.NotifyAll();
}

}  // namespace wutong::fuse
