#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// The records that differ between two maps. A snapshot is the delta from the empty map.
struct MapDelta {
  static constexpr uint8_t kFormatTag = 0x16;
  static constexpr size_t kBaseFieldCount = 14;

  Epoch base_epoch = 0;
  Epoch epoch = 0;
  uint32_t replica_count = 0;
  uint64_t cluster_id = 0;
  uint64_t tick = 0;
  Incarnation last_incarnation = 0;
  uint32_t group_count = 0;
  // A missing record removes its key.
  std::vector<std::pair<NodeId, std::optional<NodeRecord>>> nodes;
  std::vector<std::pair<Incarnation, std::optional<IncarnationRecord>>> incarnations;
  std::vector<std::pair<GroupId, GroupRecord>> groups;
  std::vector<std::pair<DiskId, std::optional<DiskRecord>>> disks;
  std::optional<uint32_t> feature_level;
  uint64_t keyring_version = 0;
  std::vector<std::pair<std::string, std::optional<KeyRecord>>> keys;
  std::optional<std::vector<LineageSegment>> lineage;
  std::optional<std::vector<Incarnation>> lost_logs;
  std::optional<SnapshotTable> snapshots;
  std::optional<QuotaId> last_quota_id;
  std::vector<std::pair<QuotaId, std::optional<QuotaRecord>>> quotas;

  // A new `lineage` alone needs no epoch.
  bool HasRecords() const {
    return !nodes.empty() || !incarnations.empty() || !groups.empty() || !disks.empty() ||
           feature_level || !keys.empty() || snapshots || last_quota_id || !quotas.empty();
  }
};

MapDelta ComputeDelta(const ClusterMap& base, const ClusterMap& target);
void ApplyDelta(const MapDelta& delta, ClusterMap& map);

Buffer EncodeSnapshot(const ClusterMap& map);
// These also read format 1. They fail with kCorrupt if `encoded` is malformed or does not follow
// `base_epoch`.
Result<MapDelta> DecodeDelta(Buffer encoded, Epoch base_epoch);
Result<ClusterMap> DecodeSnapshot(Buffer encoded);

}  // namespace wutong::cluster
