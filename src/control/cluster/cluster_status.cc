#include "cluster/cluster_status.h"

namespace wutong::cluster {

std::string_view GetHealthName(ClusterHealth health) {
  if (health == ClusterHealth::kOk) return "ok";
  return health == ClusterHealth::kDegraded ? "degraded" : "unavailable";
}

ClusterHealth ComputeHealth(const ClusterMap& map) {
  if (map.groups.empty()) return ClusterHealth::kUnavailable;
  bool is_degraded = std::ranges::any_of(map.incarnations, [](const auto& entry) {
    return entry.second.state == IncarnationState::kFenced;
  });
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (!map.IsWritable(id)) return ClusterHealth::kUnavailable;
    is_degraded |= !map.IsHealthy(id);
  }
  return is_degraded ? ClusterHealth::kDegraded : ClusterHealth::kOk;
}

bool IsVoterMissing(const ClusterStatus& status) {
  int controller_count = 0;
  int running_count = 0;
  int voting_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (!node.record.is_controller) continue;
    ++controller_count;
    running_count += node.record.incarnation != 0;
    voting_count += node.is_voting;
  }
  const int member_count = controller_count % 2 == 1 ? controller_count : controller_count - 1;
  return voting_count < std::min(running_count, member_count);
}

}  // namespace wutong::cluster
