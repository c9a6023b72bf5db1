#include "cluster/map/map_lineage.h"

#include <ranges>

namespace wutong::cluster {
namespace {

constexpr size_t kMaxSegmentCount = 256;

// Returns the last epoch before the segment at `index`, which may be the end of the lineage.
Epoch GetBaseEpoch(const ClusterMap& map, size_t index) {
  return index < map.lineage.size() ? map.lineage[index].base_epoch : map.epoch;
}

// Returns the last epoch up to `limit` that no restore in the history of `map` has skipped.
Epoch FindLastUsedEpoch(const ClusterMap& map, Epoch limit) {
  for (const LineageSegment& segment : map.lineage) {
    if (limit < segment.first_epoch) return std::min(limit, segment.base_epoch);
  }
  return std::min(limit, map.epoch);
}

}  // namespace

void BeginLineageSegment(ClusterMap& map, Epoch base_epoch, uint64_t term_id) {
  if (map.lineage.size() >= kMaxSegmentCount) map.lineage.erase(map.lineage.begin());
  map.lineage.push_back({base_epoch, map.epoch, term_id});
}

Epoch FindLastSharedEpoch(const ClusterMap& first, const ClusterMap& second) {
  if (first.lineage.empty()) return FindLastUsedEpoch(second, first.epoch);
  if (second.lineage.empty()) return FindLastUsedEpoch(first, second.epoch);
  for (size_t end = first.lineage.size(); end > 0; --end) {
    const auto match = std::ranges::find(second.lineage, first.lineage[end - 1]);
    if (match == second.lineage.end()) continue;
    return std::min(GetBaseEpoch(first, end),
                    GetBaseEpoch(second, match - second.lineage.begin() + 1));
  }
  if (first.epoch <= GetBaseEpoch(second, 0)) return first.epoch;
  if (second.epoch <= GetBaseEpoch(first, 0)) return second.epoch;
  return std::min(GetBaseEpoch(first, 0), GetBaseEpoch(second, 0));
}

bool MayHaveWrittenAfter(const ClusterMap& map, Epoch epoch) {
  const auto segment = std::ranges::find(map.lineage, epoch, &LineageSegment::base_epoch);
  const Epoch first_epoch = segment == map.lineage.end() ? epoch + 1 : segment->first_epoch;
  const auto was_writable = [&](const PastWriteSet& set) { return set.end_epoch > first_epoch; };
  return map.epoch > epoch && std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
           return group.SpansTwoNodes() || group.loss_epoch > epoch ||
                  std::ranges::any_of(group.past_write_sets, was_writable);
         });
}

MapChoice ChooseMap(const ClusterMap& current, const ClusterMap& offered) {
  if (current.groups.empty()) return MapChoice::kOffered;
  const Epoch shared_epoch = FindLastSharedEpoch(current, offered);
  if (shared_epoch == current.epoch && offered.epoch > current.epoch) return MapChoice::kOffered;
  if (!MayHaveWrittenAfter(offered, shared_epoch)) return MapChoice::kCurrent;
  return MayHaveWrittenAfter(current, shared_epoch) ? MapChoice::kNeither : MapChoice::kOffered;
}

uint64_t FindTermId(const ClusterMap& map, Epoch epoch) {
  for (const LineageSegment& segment : map.lineage | std::views::reverse) {
    if (segment.first_epoch <= epoch) return segment.term_id;
  }
  return 0;
}

Epoch FindLastRestoreEpoch(const ClusterMap& map) {
  for (const LineageSegment& segment : map.lineage | std::views::reverse) {
    if (segment.first_epoch != segment.base_epoch + 1) return segment.first_epoch;
  }
  return 0;
}

}  // namespace wutong::cluster
