#include "fuse/coherence/queue_barrier.h"

#include <algorithm>

namespace wutong::fuse {

Task<> QueueBarrier::WaitForQueuedRequests(FuseNodeId node) {
  co_await ReadCachedBytes(node, 0, 0);
}

Task<std::string> QueueBarrier::ReadCachedBytes(FuseNodeId node, uint64_t offset, uint32_t size) {
  if (last_received_marker_ == kDisconnected) co_return {};
  const uint64_t marker = ++last_sent_marker_;
  // A queued request would hold a reference to the inode.
  if (!kernel_.QueueMarker(node, marker, offset, size)) co_return {};
  while (last_received_marker_ < marker) co_await marker_received_.Wait();
  const auto entry = received_bytes_.extract(marker);
  co_return entry ? std::move(entry.mapped()) : std::string();
}

void QueueBarrier::RecordMarker(uint64_t marker, std::string_view bytes) {
  if (!bytes.empty()) received_bytes_[marker] = bytes;
  last_received_marker_ = std::max(last_received_marker_, marker);
  marker_received_.NotifyAll();
}

}  // namespace wutong::fuse
