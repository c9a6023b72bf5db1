// Whether a set of nodes can be off at the same time.
#pragma once

#include <set>

#include "cluster/cluster_status.h"

namespace wutong::cluster {

// The groups that a node has left get new lock masters, which need a report from it too. A power
// loss before that stalls them until its fence.
inline constexpr Duration kLockReportTime = 3s;

struct StopAssessment {
  // The groups that no other node could serve.
  size_t dependent_group_count = 0;
  // The replicas of the nodes in write sets. Their power loss stalls those groups until the fence.
  size_t replica_count = 0;
  // Why the cluster would stall whatever is copied first, as sentences for an operator.
  std::vector<std::string> obstacles;
};

// Nodes that are in maintenance, down or unresponsive count as off too. `map` must not be older
// than `status`.
StopAssessment AssessStop(const ClusterMap& map, const ClusterStatus& status,
                          const std::set<NodeId>& nodes);

}  // namespace wutong::cluster
