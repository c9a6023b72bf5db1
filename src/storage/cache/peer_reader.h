#pragma once

#include <functional>
#include <optional>
#include <unordered_map>

#include "block/block_client.h"
#include "cache/segment_trees.h"
#include "cache/slice_table.h"

namespace wutong::cache {

struct ReadCachedSliceResponse {
  Block block;              // Absent if the receiver does not have the slice.
  bool is_pending = false;  // The receiver is still fetching it: ask again.
  Duration wait_time{};     // How long the receiver waited for its own fetch.
};

struct ReadCachedSliceRequest {
  static constexpr rpc::MethodId kMethod = 31;
  static constexpr size_t kBaseFieldCount = 2;
  using Response = ReadCachedSliceResponse;
  BlockSlice slice;
  uint32_t rank = 0;
  // Set if the receiver precedes the sender in the tree of this position's segment. It may not have
  // reached the block, which has `size` bytes, and then fetches it.
  std::optional<FilePosition> position;
  uint32_t size = 0;
};

// Returns the entry that answers `request`, or null.
using SliceSource = std::function<std::shared_ptr<CachedSlice>(const ReadCachedSliceRequest&)>;

// Answers the ReadCachedSliceRequests of peers.
void ServeCachedSlices(cluster::Membership& membership, SliceSource source);

// Reads slices from the caches of peers, and skips the peers that recently failed or were slow.
class PeerReader {
 public:
  explicit PeerReader(cluster::Membership& membership);

  // Returns the slice, which has `size` bytes, with verified checksums; or nullopt if none of
  // `redirect.peers` supplied it. `position` is set if `redirect` is that of its segment.
  Task<std::optional<Block>> Read(BlockSlice slice, size_t size, block::Redirect redirect,
                                  std::optional<FilePosition> position = {});

 private:
  Task<std::optional<Block>> ReadFromPeer(NodeId peer, ReadCachedSliceRequest request, size_t size);
  void RecordTransferTime(NodeId peer, Duration transfer_time);
  void ExcludePeer(NodeId peer);

  cluster::Membership& membership_;
  EventLoop& loop_;
  std::unordered_map<NodeId, TimePoint> exclusion_deadlines_;
  Duration average_transfer_time_{};
  int64_t& miss_count_;
  int64_t& exclusion_count_;
};

}  // namespace wutong::cache
