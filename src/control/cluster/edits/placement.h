// Decides where replicas belong. Moving them there is the job of write_sets.h.
//
// This and the other functions that edit a map take the epoch under construction from `map.epoch`.
#pragma once

#include "cluster/member/space_ledger.h"

namespace wutong::cluster {

// Creates groups as the number of disks grows; the first ones only when
// `inputs.initial_storage_node_count` nodes have a disk. Gives each group `replica_count` disks
// that have room for it, and levels the disks. In a large cluster, each tick levels a part of them.
void UpdateAssignments(ClusterMap& map, const PlacementInputs& inputs);

// The groups whose only complete replica is on `node`.
std::vector<GroupId> ListLastReplicas(const ClusterMap& map, NodeId node);

// Starts the repair of those groups without the backfill delay, where a disk has room.
void StartCopiesOfLastReplicas(ClusterMap& map, const PlacementInputs& inputs, NodeId node);

// Fails with kNoSpace if UpdateAssignments finds no disk outside the maintenance for some group.
Result<> CheckRoomForMaintenance(ClusterMap map, const PlacementInputs& inputs);

// Fails with kNoSpace if, after UpdateAssignments, more replicas would lack a disk that stays in
// `changed_map` than in `map`.
Result<> CheckRoomForChange(ClusterMap map, ClusterMap changed_map, const PlacementInputs& inputs);

}  // namespace wutong::cluster
