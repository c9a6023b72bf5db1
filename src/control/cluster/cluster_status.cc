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

size_t CountConsensusMembers(const ClusterStatus& status) {
  const auto is_controller = [](const NodeStatus& node) { return node.record.is_controller; };
  return CountConsensusMembers(std::ranges::count_if(status.nodes, is_controller),
                               status.voter_count);
}

size_t CountConsensusMembers(size_t controller_count, size_t voter_count) {
  // The store grows only to odd sizes, but a removal can leave any.
  if (controller_count > 0 && controller_count % 2 == 0) --controller_count;
  return std::max(controller_count, voter_count);
}

bool IsVoterMissing(const ClusterStatus& status) {
  size_t running_count = 0;
  size_t voting_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (!node.record.is_controller) continue;
    running_count += node.record.incarnation != 0;
    voting_count += node.is_voting;
  }
  // After a takeover, a member can still vote in the store that was replaced.
  if (status.voter_count > 0) voting_count = std::min<size_t>(voting_count, status.voter_count);
  return voting_count < std::min(running_count, CountConsensusMembers(status));
}

}  // namespace wutong::cluster
