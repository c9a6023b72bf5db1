#include "cluster/controller/footprint_registry.h"

namespace wutong::cluster {

void FootprintRegistry::ApplyDeclaration(Incarnation sender, DeclareFootprintRequest request) {
  auto& [sequence, footprint, witnesses] = declarations_[sender];
  if (request.sequence <= sequence) return;
  sequence = request.sequence;
  if (!request.is_addition || !request.footprint) {
    footprint = std::move(request.footprint);
  } else if (footprint) {
    std::ranges::copy(request.footprint->ranges, std::back_inserter(footprint->ranges));
    std::ranges::copy(request.footprint->intent_locks, std::back_inserter(footprint->intent_locks));
  }
  // An addition can repeat an entry that has grown, so this allows more than a tracker has.
  if (footprint && footprint->CountEntries() > 2 * Footprint::kMaxEntryCount) footprint.reset();
}

void FootprintRegistry::ApplyDeclaration(Incarnation sender, SetWitnessesRequest request) {
  Declaration& declaration = declarations_[sender];
  if (request.sequence <= declaration.sequence) return;
  declaration = {.sequence = request.sequence, .witnesses = std::move(request.witnesses)};
}

ListWitnessesRequest::Response FootprintRegistry::ListWitnesses(
    const std::vector<Incarnation>& owners) const {
  ListWitnessesRequest::Response witnesses_by_owner;
  for (const Incarnation owner : owners) {
    const auto entry = declarations_.find(owner);
    if (entry != declarations_.end() && !entry->second.witnesses.empty()) {
      witnesses_by_owner[owner] = entry->second.witnesses;
    }
  }
  return witnesses_by_owner;
}

std::vector<FencedFootprint> FootprintRegistry::ListFencedFootprints(const ClusterMap& map,
                                                                     GroupId group) const {
  std::vector<FencedFootprint> footprints;
  for (const auto& [incarnation, declaration] : declarations_) {
    const auto& [sequence, footprint, witnesses] = declaration;
    if ((!footprint && witnesses.empty()) || map.IsLive(incarnation) ||
        !map.MayHoldLocks(incarnation)) {
      continue;
    }
    footprints.push_back({incarnation, map.incarnations.at(incarnation).join_id,
                          footprint ? footprint->SelectGroup(group) : Footprint(), witnesses});
  }
  return footprints;
}

void FootprintRegistry::RemoveReplayedIncarnations(const ClusterMap& map) {
  std::erase_if(declarations_,
                [&map](const auto& entry) { return !map.MayHoldLocks(entry.first); });
}

}  // namespace wutong::cluster
