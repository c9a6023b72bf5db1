#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "cluster/footprint.h"

namespace wutong::cluster {

// The footprints or witnesses that the nodes have declared to the active controller, in its term.
class FootprintRegistry {
 public:
  // `sender` must be live in the draft of the map, so that a fenced footprint is final.
  void ApplyDeclaration(Incarnation sender, DeclareFootprintRequest request);
  void ApplyDeclaration(Incarnation sender, SetWitnessesRequest request);
  ListWitnessesRequest::Response ListWitnesses(const std::vector<Incarnation>& owners) const;
  // `map` must be committed.
  std::vector<FencedFootprint> ListFencedFootprints(const ClusterMap& map, GroupId group) const;
  void RemoveReplayedIncarnations(const ClusterMap& map);

 private:
  struct Declaration {
    uint64_t sequence = 0;
    std::optional<Footprint> footprint;
    std::vector<Incarnation> witnesses;
  };

  std::map<Incarnation, Declaration> declarations_;
};

}  // namespace wutong::cluster
