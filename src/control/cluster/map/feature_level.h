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
// Raises the level to the highest that this program and every node, running or not, support.
void RaiseFeatureLevel(ClusterMap& map);

}  // namespace wutong::cluster
