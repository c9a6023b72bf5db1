#include "cache/segment_trees.h"

#include <boost/container_hash/hash.hpp>

namespace wutong::cache {
namespace {

// A slow reader delays its subtree until the next segment, in whose tree it arrives late.
constexpr uint64_t kSegmentSize = 16 * kMiB;
// With fewer readers, the replicas have few calls to answer.
constexpr uint32_t kMinHotRank = 4;
constexpr Duration kHotFileLifetime = 2s;
constexpr Duration kSegmentLifetime = 5s;
constexpr Duration kJoinTimeout = 250ms;
// A reader in the tree of a segment may wait for one in the tree of a block, but not the reverse.
constexpr uint32_t kRankOffset = 1 << 16;

uint64_t ComputeSegmentKey(FilePosition position) {
  return boost::hash_value(std::pair(position.file, position.offset / kSegmentSize));
}

}  // namespace

SegmentTrees::SegmentTrees(cluster::Membership& membership) : membership_(membership) {
  membership.Serve<JoinSegmentTreeRequest>(std::bind_front(&SegmentTrees::HandleJoin, this));
}

rpc::ResponseTask<JoinSegmentTreeRequest> SegmentTrees::HandleJoin(rpc::CallHeader header,
                                                                   JoinSegmentTreeRequest request) {
  co_return tracker_.AddSegmentReader(request.segment_key, request.stream_size, header.sender_node,
                                      GetTime());
}

void SegmentTrees::RecordRank(FilePosition position, uint32_t rank) {
  if (position.file == 0 || rank < kMinHotRank) return;
  const TimePoint now = GetTime();
  std::erase_if(hot_file_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  hot_file_deadlines_[position.file] = now + kHotFileLifetime;
}

bool SegmentTrees::UsesTree(size_t size, FilePosition position) const {
  if (position.file == 0 || size <= kMaxBlockSize / 2) return false;
  if (FindSegment(position)) return true;
  const cluster::ClusterMap& map = membership_.GetMap();
  const auto deadline = hot_file_deadlines_.find(position.file);
  // A slow node would delay its children.
  return deadline != hot_file_deadlines_.end() && GetTime() < deadline->second &&
         position.offset + (2 * kMaxBlockSize) < position.file_size &&
         map.feature_level >= JoinSegmentTreeRequest::kFeatureLevel &&
         !map.nodes.at(membership_.GetNodeId()).slowness.IsSlow();
}

Task<block::Redirect> SegmentTrees::FindRedirect(BlockNumber number, FilePosition position,
                                                 uint64_t stream_size) {
  std::shared_ptr<Segment> segment = FindSegment(position);
  if (!segment) {
    const TimePoint now = GetTime();
    std::erase_if(segments_, [now](const auto& entry) { return entry.second->expiry_time <= now; });
    const uint64_t key = ComputeSegmentKey(position);
    segment = segments_[key] = std::make_shared<Segment>(now + kSegmentLifetime);
    segment->redirect = co_await JoinTree(GetGroupId(number), {key, stream_size});
    if (segment->redirect) RecordRank(position, segment->redirect->redirect.rank);
    segment->joined.Set();
  }
  co_await segment->joined.Wait();
  segment->fetched_blocks.insert(number);
  if (!segment->redirect) co_return block::Redirect();
  block::Redirect redirect = segment->redirect->SelectRedirect({number});
  redirect.rank += kRankOffset;
  co_return redirect;
}

// Each replica keeps a tree for its share of the readers.
Task<std::optional<block::SegmentRedirect>> SegmentTrees::JoinTree(GroupId group,
                                                                   JoinSegmentTreeRequest request) {
  const cluster::ClusterMap& map = membership_.GetMap();
  if (group >= map.groups.size() || map.groups[group].write_set.empty()) co_return std::nullopt;
  const auto& replicas = map.groups[group].write_set;
  const size_t index = boost::hash_value(std::pair(request.segment_key, membership_.GetNodeId()));
  Result<block::SegmentRedirect> response = co_await membership_.Call(
      replicas[index % replicas.size()].node, request, {.timeout = kJoinTimeout});
  if (!response) co_return std::nullopt;
  co_return *std::move(response);
}

void SegmentTrees::StopUsingPeers(FilePosition position) {
  if (const std::shared_ptr<Segment> segment = FindSegment(position)) segment->redirect.reset();
}

bool SegmentTrees::IsBlockAhead(BlockNumber number, FilePosition position) const {
  const std::shared_ptr<Segment> segment = FindSegment(position);
  return segment && !segment->fetched_blocks.contains(number);
}

std::shared_ptr<SegmentTrees::Segment> SegmentTrees::FindSegment(FilePosition position) const {
  const auto entry = segments_.find(ComputeSegmentKey(position));
  return entry != segments_.end() && GetTime() < entry->second->expiry_time ? entry->second
                                                                            : nullptr;
}

}  // namespace wutong::cache
