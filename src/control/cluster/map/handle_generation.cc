#include "cluster/map/handle_generation.h"

namespace wutong::cluster {
namespace {

uint32_t GetTermBits(const ClusterMap& map) {
  return map.lineage.empty() ? 0 : map.lineage.back().term_id >> 32;
}

}  // namespace

uint32_t GetHandleGeneration(const ClusterMap& map) {
  if (map.groups.empty()) return 0;
  const GroupRecord& group = map.groups.front();
  const bool is_stored = group.handle_generation != 0 || group.merge_count == 0;
  return is_stored ? group.handle_generation : GetTermBits(map);
}

void RenewHandleGeneration(ClusterMap& map) {
  if (map.feature_level < kHandleGenerationFeatureLevel) return;
  map.groups.front().handle_generation = GetTermBits(map) + map.epoch;
}

void StoreHandleGeneration(ClusterMap& map) {
  if (map.feature_level < kHandleGenerationFeatureLevel || map.groups.empty()) return;
  map.groups.front().handle_generation = GetHandleGeneration(map);
}

}  // namespace wutong::cluster
