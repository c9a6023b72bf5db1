#pragma once

#include <optional>
#include <unordered_map>

#include "block/block_client.h"
#include "cache/slice_table.h"

namespace wutong::cache {

struct ReadCachedSliceResponse {
  Block block;              // Absent if the receiver does not have the slice.
  bool is_pending = false;  // The receiver is still fetching it: ask again.
  Duration wait_time{};     // How long the receiver waited for its own fetch.
};

struct ReadCachedSliceRequest {
  static constexpr rpc::MethodId kMethod = 31;
  using Response = ReadCachedSliceResponse;
  BlockSlice slice;
  uint32_t rank = 0;
};

// Answers the ReadCachedSliceRequests of peers from `table`.
void ServeCachedSlices(cluster::Membership& membership, SliceTable& table);

// Reads slices from the caches of peers, and skips the peers that recently failed or were slow.
class PeerReader {
 public:
  explicit PeerReader(cluster::Membership& membership);

  // Returns the slice, which has `size` bytes, with verified checksums; or nullopt if none of
  // `redirect.peers` supplied it.
  Task<std::optional<Block>> Read(BlockSlice slice, size_t size, block::Redirect redirect);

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
