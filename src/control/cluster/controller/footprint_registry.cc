#include "cluster/controller/footprint_registry.h"

namespace wutong::cluster {

void FootprintRegistry::ApplyDeclaration(Incarnation sender, DeclareFootprintRequest request) {
  auto& [sequence, footprint, witnesses] = declarations_[sender];
  if (request.sequence <= sequence) return;
  sequence = request.sequence;
  witnesses = std::move(request.witnesses);
  if (!request.is_addition || !request.footprint) {
    footprint = std::move(request.footprint);
  } else if (footprint) {
    std::ranges::copy(request.footprint->ranges, std::back_inserter(footprint->ranges));
    std::ranges::copy(request.footprint->intent_locks, std::back_inserter(footprint->intent_locks));
  }
  // An addition can repeat an entry that has grown, so this allows more than a tracker has.
  if (footprint && footprint->CountEntries() > 2 * Footprint::kMaxEntryCount) footprint.reset();
}

std::vector<FencedFootprint> FootprintRegistry::ListFencedFootprints(const ClusterMap& map,
                                                                     GroupId group) const {
  std::vector<FencedFootprint> footprints;
  for (const auto& [incarnation, declaration] : declarations_) {
    if (!declaration.footprint || map.IsLive(incarnation) || !map.MayHoldLocks(incarnation))
      continue;
    Footprint part;
    std::ranges::copy_if(declaration.footprint->ranges, std::back_inserter(part.ranges),
                         [group](BlockRange range) { return GetGroupId(range.first) == group; });
    std::ranges::copy_if(declaration.footprint->intent_locks, std::back_inserter(part.intent_locks),
                         [group](BlockNumber name) { return GetGroupId(name) == group; });
    footprints.push_back({incarnation, map.incarnations.at(incarnation).join_id, std::move(part),
                          declaration.sequence, declaration.witnesses});
  }
  return footprints;
}

void FootprintRegistry::RemoveReplayedIncarnations(const ClusterMap& map) {
  std::erase_if(declarations_,
                [&map](const auto& entry) { return !map.MayHoldLocks(entry.first); });
}

}  // namespace wutong::cluster
