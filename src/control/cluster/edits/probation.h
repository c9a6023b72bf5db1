// A node that fails repeatedly must run for a while before others depend on it again. See
// docs/membership.md.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

std::string_view DescribeFenceCause(FenceCause cause);

// Call it when the live incarnation of `node` is fenced.
void RecordFence(NodeRecord& node, FenceCause cause, uint64_t tick);

// For how long a process of `node`, which is down, must have asked to join before it is admitted.
// Even without replicas, a member holds locks, and every new lock master waits for its report.
Duration GetJoinDelay(const ClusterMap& map, NodeId node);

// Call it when `node` joins, after its process has asked to for `wait_time`.
void StartProbation(NodeRecord& node, Duration wait_time, uint64_t tick);

// Ends the probations that have elapsed, and those of nodes that an unwritable group may need.
void EndDueProbations(ClusterMap& map);

}  // namespace wutong::cluster
