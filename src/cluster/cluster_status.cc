#include "cluster/cluster_status.h"

namespace wutong {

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
    const GroupRecord& group = map.groups[id];
    is_degraded |= !map.IsHealthy(id) || group.CountCompleteReplicas() < group.write_set.size();
  }
  return is_degraded ? ClusterHealth::kDegraded : ClusterHealth::kOk;
}

}  // namespace wutong
