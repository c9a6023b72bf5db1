// The feature level says which methods and stored structures a cluster may use. Code that would
// create something of level N checks `map.feature_level >= N` first. No incarnation runs below
// the program's minimum level, so the levels up to that need no check. See docs/wire-format.md.
#pragma once

#include "cluster/cluster_map.h"
#include "rpc/versions.h"

namespace wutong::cluster {

// Fails with kInvalidArgument unless a program that supports `levels` can run in the cluster, once
// this program's controller has raised the map to its minimum level.
Result<> CheckFeatureLevel(const ClusterMap& map, rpc::VersionRange levels);
// Fails with kInvalidArgument unless this program can run at `level` without a rise.
Result<> CheckMinFeatureLevel(uint32_t level);
// Whether the node's latest program cannot run beside this one.
bool HasUnsupportedProgram(const NodeRecord& node);
// Raises the level to the highest that this program and every required node support. A node is not
// required once it has been down for `absence_ticks`, unless it is a controller or a group may need
// one of its disks. CheckFeatureLevel then refuses it until it is upgraded. A required node with an
// unsupported program prevents the rise to the minimum level only until it is fenced.
void RaiseFeatureLevel(ClusterMap& map, uint64_t absence_ticks);

}  // namespace wutong::cluster
