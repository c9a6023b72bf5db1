#include "cluster/map/feature_level.h"

namespace wutong::cluster {

Result<> CheckFeatureLevel(const ClusterMap& map, rpc::VersionRange levels) {
  if (map.nodes.empty() || levels.Contains(map.feature_level)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the cluster has feature level {}, and this program supports {} to {}; install "
                   "the release that the other nodes run",
                   map.feature_level, levels.min, levels.max);
}

void RaiseFeatureLevel(ClusterMap& map) {
  uint32_t level = rpc::SupportedVersions::feature_levels.max;
  for (const auto& [id, node] : map.nodes) level = std::min(level, node.max_feature_level);
  if (map.nodes.empty() || level <= map.feature_level) return;
  Log(LogLevel::kInfo, "raising the feature level from {} to {} in epoch {}", map.feature_level,
      level, map.epoch);
  map.feature_level = level;
}

}  // namespace wutong::cluster
