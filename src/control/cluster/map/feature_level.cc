#include "cluster/map/feature_level.h"

#include "cluster/map/handle_generation.h"

namespace wutong::cluster {
namespace {

// Returns the lowest level among `level` and the nodes whose disks a degraded group may need.
uint32_t LimitLevelByRequiredDisks(const ClusterMap& map, uint32_t level) {
  const auto require_disk = [&](DiskId disk) {
    level = std::min(level, map.nodes.at(map.disks.at(disk).node).max_feature_level);
  };
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) require_disk(member.disk);
    }
    if (map.IsHealthy(id)) continue;
    std::ranges::for_each(group.assigned_disks, require_disk);
    std::ranges::for_each(group.absent_disks, require_disk);
  }
  return level;
}

}  // namespace

Result<> CheckFeatureLevel(const ClusterMap& map, rpc::VersionRange levels) {
  const uint32_t min_level = rpc::SupportedVersions::feature_levels.min;
  if (levels.max < min_level) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this program supports feature levels up to {}, and the controller requires "
                     "{}; install the release that the controllers run",
                     levels.max, min_level);
  }
  if (map.nodes.empty() || levels.Contains(std::max(map.feature_level, min_level))) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the cluster has feature level {}, and this program supports {} to {}; install "
                   "the release that the other nodes run",
                   map.feature_level, levels.min, levels.max);
}

Result<> CheckMinFeatureLevel(uint32_t level) {
  const uint32_t min_level = rpc::SupportedVersions::feature_levels.min;
  if (level >= min_level) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the cluster has feature level {}, and this program requires {}; first upgrade "
      "every node to release 0.3.0, or stop all nodes and start them with this release",
      level, min_level);
}

bool HasUnsupportedProgram(const NodeRecord& node) {
  return node.max_feature_level < rpc::SupportedVersions::feature_levels.min;
}

void RaiseFeatureLevel(ClusterMap& map, uint64_t absence_ticks) {
  uint32_t level = rpc::SupportedVersions::feature_levels.max;
  for (const auto& [id, node] : map.nodes) {
    if (node.incarnation != 0 && HasUnsupportedProgram(node)) return;
    // A refused controller would stop its member of the consensus store.
    if (node.incarnation != 0 || node.is_controller || map.tick < node.fence_tick + absence_ticks) {
      level = std::min(level, node.max_feature_level);
    }
  }
  if (level > map.feature_level) level = LimitLevelByRequiredDisks(map, level);
  level = std::max(level, rpc::SupportedVersions::feature_levels.min);
  if (map.nodes.empty() || level <= map.feature_level) return;
  Log(LogLevel::kInfo, "raising the feature level from {} to {} in epoch {}", map.feature_level,
      level, map.epoch);
  map.feature_level = level;
  StoreHandleGeneration(map);
}

}  // namespace wutong::cluster
