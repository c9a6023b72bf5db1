// The one rule for whether nodes may leave the cluster; see docs/maintenance.md.
#pragma once

#include <functional>
#include <set>

#include "cluster/cluster_status.h"
#include "cluster/map/map_change.h"

namespace wutong::cluster {

// The groups that a node has left get new lock masters, which need a report from it too. A power
// loss before that stalls them until its fence.
inline constexpr Duration kLockReportTime = 3s;

// What the heartbeats say. The defaults are for a node that has only the map.
struct Liveness {
  std::function<bool(NodeId)> is_responsive = [](NodeId) { return true; };
  // Must be false for a controller whose heartbeat has not arrived yet.
  std::function<bool(NodeId)> is_voting = [](NodeId) { return true; };
  size_t voter_count = 0;  // As in ClusterStatus.
};

// The result refers to `status`.
Liveness GetLiveness(const ClusterStatus& status);

// Whether the map has any disk of `node`. Even one that has failed or was closed can return between
// the grant of a departure and the departure.
bool HasDiskRecord(const ClusterMap& map, NodeId node);

// Whether `node` is live and responsive, is not in maintenance, and has no granted departure.
bool IsNodeStaying(const ClusterMap& map, NodeId node, const Liveness& liveness);

// Whether `group` has a complete replica on a staying node other than `leaving_nodes`.
bool HasStayingReplica(const ClusterMap& map, const GroupRecord& group,
                       const std::set<NodeId>& leaving_nodes, const Liveness& liveness);

struct DepartureAssessment {
  // The available groups that no staying node could serve.
  size_t dependent_group_count = 0;
  // The unavailable groups whose merge may need a disk of the nodes.
  size_t unavailable_group_count = 0;
  // The replicas of the nodes in write sets. Their power loss stalls those groups until the fence.
  size_t replica_count = 0;
  // Why the cluster would stall whatever is copied first, as sentences for an operator.
  std::vector<std::string> obstacles;

  bool IsAllowed() const { return dependent_group_count == 0 && obstacles.empty(); }
};

// Nodes that are not staying count as off too. `map` must not be older than `liveness`.
DepartureAssessment AssessDeparture(const ClusterMap& map, const std::set<NodeId>& nodes,
                                    DepartureKind kind, const Liveness& liveness = {});

// Fails if `change` begins a maintenance that has obstacles. It ignores unknown names.
Result<> CheckMaintenance(const ClusterMap& map, const SetMaintenance& change,
                          const Liveness& liveness);

}  // namespace wutong::cluster
