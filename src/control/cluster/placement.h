// Decides where replicas belong. Moving them there is the job of write_sets.h.
//
// This and the other functions that edit a map take the epoch under construction from `map.epoch`.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// What placement needs of a NodeRecord. The defaults describe an absent node.
struct PlacementNode {
  uint32_t domain = 0;       // Equal for nodes of the same failure domain; 0 for an absent node.
  bool is_eligible = false;  // It has a disk and is not draining.
  bool is_live = false;

  bool CanTakeReplica() const { return is_eligible && is_live; }
};

// Indexed by NodeId; covers every node that `map` names.
std::vector<PlacementNode> ListPlacementNodes(const ClusterMap& map);

// Creates the home groups of each live storage node that has none; the first ones only when
// `initial_storage_node_count` such nodes are live. Replaces assigned nodes that can no longer hold
// replicas, and evens out the replica counts after growth.
void UpdateAssignments(ClusterMap& map, uint32_t initial_storage_node_count);

}  // namespace wutong::cluster
