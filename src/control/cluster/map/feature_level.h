// The feature level says which methods and stored structures a cluster may use. Code that would
// create something of level N checks `map.feature_level >= N` first. See docs/wire-format.md.
#pragma once

#include "cluster/cluster_map.h"
#include "rpc/versions.h"

namespace wutong::cluster {

// Earlier releases take the map's copy on a data disk for a group that the map lacks.
inline constexpr uint32_t kDiskMapFeatureLevel = 2;

// Fails with kInvalidArgument unless a program that supports `levels` can run in the cluster.
Result<> CheckFeatureLevel(const ClusterMap& map, rpc::VersionRange levels);
// Raises the level to the highest that this program and every required node support. A node is not
// required once it has been down for `absence_ticks`, unless it is a controller or a group may need
// one of its disks. CheckFeatureLevel then refuses it until it is upgraded.
void RaiseFeatureLevel(ClusterMap& map, uint64_t absence_ticks);

}  // namespace wutong::cluster
