// A replica that redirects every block of a file to hundreds of readers spends its CPU on those
// calls. So the readers of a hot file join one distribution tree for each *segment* of it. Only the
// first reader in that tree asks the replicas for single blocks.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "block/hot_block_tracker.h"
#include "cluster/membership.h"

namespace wutong::cache {

// Of a block that is being read. It selects a route, and has no effect on the result.
struct FilePosition {
  uint64_t file = 0;  // Equal on all nodes. 0 unless the file is read sequentially.
  uint64_t offset = 0;
  uint64_t file_size = 0;  // 0 if unknown.
};

struct JoinSegmentTreeRequest {
  static constexpr rpc::MethodId kMethod = 33;
  static constexpr uint32_t kFeatureLevel = 4;
  static constexpr bool kDependsOnlyOnIncarnations = true;
  using Response = block::SegmentRedirect;
  uint64_t segment_key = 0;
  uint64_t stream_size = 0;
};

// One incarnation's positions in such trees. It also answers JoinSegmentTreeRequests.
class SegmentTrees {
 public:
  explicit SegmentTrees(cluster::Membership& membership);

  // A redirect for the block at `position` has had this `rank`.
  void RecordRank(FilePosition position, uint32_t rank);
  // Whether to call FindRedirect for a whole block of `size` bytes.
  bool UsesTree(size_t size, FilePosition position) const;
  // Joins the tree if necessary. The result has no peers if this node must ask a replica.
  Task<block::Redirect> FindRedirect(BlockNumber number, FilePosition position,
                                     uint64_t stream_size);
  // This node asks a replica for the rest of the segment, and still serves its children.
  void StopUsingPeers(FilePosition position);
  // Whether this node has joined the tree, and has not fetched the block since.
  bool IsBlockAhead(BlockNumber number, FilePosition position) const;

 private:
  struct Segment {
    TimePoint expiry_time;
    Event joined;
    std::optional<block::SegmentRedirect> redirect;
    std::set<BlockNumber> fetched_blocks;
  };

  std::shared_ptr<Segment> FindSegment(FilePosition position) const;
  Task<std::optional<block::SegmentRedirect>> JoinTree(GroupId group,
                                                       JoinSegmentTreeRequest request);
  rpc::ResponseTask<JoinSegmentTreeRequest> HandleJoin(rpc::CallHeader header,
                                                       JoinSegmentTreeRequest request);
  TimePoint GetTime() const { return membership_.GetLoop().GetTime(); }

  cluster::Membership& membership_;
  block::HotBlockTracker tracker_;
  std::map<uint64_t, TimePoint> hot_file_deadlines_;
  std::map<uint64_t, std::shared_ptr<Segment>> segments_;  // By their keys.
};

}  // namespace wutong::cache
