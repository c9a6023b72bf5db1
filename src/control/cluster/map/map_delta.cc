#include "cluster/map/map_delta.h"

#include "cluster/map/format1_map.h"

namespace wutong::cluster {
namespace {

template <typename Key, typename Record>
using RecordChanges = std::vector<std::pair<Key, std::optional<Record>>>;

template <typename Key, typename Record>
RecordChanges<Key, Record> CompareRecords(const std::map<Key, Record>& base,
                                          const std::map<Key, Record>& target) {
  RecordChanges<Key, Record> changes;
  for (const auto& [key, record] : base) {
    if (!target.contains(key)) changes.emplace_back(key, std::nullopt);
  }
  for (const auto& [key, record] : target) {
    const auto previous = base.find(key);
    if (previous == base.end() || previous->second != record) changes.emplace_back(key, record);
  }
  return changes;
}

template <typename Key, typename Record>
void ApplyRecords(const RecordChanges<Key, Record>& changes, std::map<Key, Record>& records) {
  for (const auto& [key, record] : changes) {
    if (record) {
      records[key] = *record;
    } else {
      records.erase(key);
    }
  }
}

bool HasValidKeys(const MapDelta& delta) {
  return delta.group_count <= kMaxGroupCount &&
         std::ranges::all_of(delta.groups,
                             [&](const auto& group) { return group.first < delta.group_count; }) &&
         std::ranges::all_of(delta.nodes,
                             [](const auto& node) { return node.first < kMaxNodeCount; }) &&
         std::ranges::all_of(delta.disks, [](const auto& disk) {
           return std::to_underlying(disk.first) < kMaxDiskCount;
         });
}

bool HasValidDiskReferences(const ClusterMap& map) {
  const auto is_disk = [&](DiskId disk) { return map.disks.contains(disk); };
  const auto has_valid_members = [&](const PastWriteSet& set) {
    return std::ranges::all_of(set.members, is_disk, &PastMember::disk);
  };
  return std::ranges::all_of(
             map.disks, [&](const auto& entry) { return map.nodes.contains(entry.second.node); }) &&
         std::ranges::all_of(map.groups, [&](const GroupRecord& group) {
           return std::ranges::all_of(group.write_set, is_disk, &Replica::disk) &&
                  std::ranges::all_of(group.assigned_disks, is_disk) &&
                  std::ranges::all_of(group.absent_disks, is_disk) &&
                  std::ranges::all_of(group.merge_disks, is_disk) &&
                  std::ranges::all_of(group.past_write_sets, has_valid_members);
         });
}

}  // namespace

MapDelta ComputeDelta(const ClusterMap& base, const ClusterMap& target) {
  MapDelta delta{.base_epoch = base.epoch,
                 .epoch = target.epoch,
                 .replica_count = target.replica_count,
                 .cluster_id = target.cluster_id,
                 .tick = target.tick,
                 .last_incarnation = target.last_incarnation,
                 .group_count = static_cast<uint32_t>(target.groups.size()),
                 .nodes = CompareRecords(base.nodes, target.nodes),
                 .incarnations = CompareRecords(base.incarnations, target.incarnations),
                 .disks = CompareRecords(base.disks, target.disks),
                 .keyring_version = target.keyring.version};
  if (base.feature_level != target.feature_level) delta.feature_level = target.feature_level;
  if (base.lineage != target.lineage) delta.lineage = target.lineage;
  if (base.lost_logs != target.lost_logs) delta.lost_logs = target.lost_logs;
  if (base.snapshots != target.snapshots) delta.snapshots = target.snapshots;
  if (base.quotas.last_id != target.quotas.last_id) delta.last_quota_id = target.quotas.last_id;
  delta.quotas = CompareRecords(base.quotas.records, target.quotas.records);
  if (base.keyring != target.keyring) {
    delta.keys = CompareRecords(base.keyring.records, target.keyring.records);
  }
  for (size_t id = 0; id < target.groups.size(); ++id) {
    if (id >= base.groups.size() || base.groups[id] != target.groups[id]) {
      delta.groups.emplace_back(id, target.groups[id]);
    }
  }
  return delta;
}

void ApplyDelta(const MapDelta& delta, ClusterMap& map) {
  map.epoch = delta.epoch;
  map.replica_count = delta.replica_count;
  map.cluster_id = delta.cluster_id;
  map.tick = delta.tick;
  map.last_incarnation = delta.last_incarnation;
  ApplyRecords(delta.nodes, map.nodes);
  ApplyRecords(delta.disks, map.disks);
  ApplyRecords(delta.incarnations, map.incarnations);
  map.feature_level = delta.feature_level.value_or(map.feature_level);
  map.keyring.version = delta.keyring_version;
  ApplyRecords(delta.keys, map.keyring.records);
  if (delta.lineage) map.lineage = *delta.lineage;
  if (delta.lost_logs) map.lost_logs = *delta.lost_logs;
  if (delta.snapshots) map.snapshots = *delta.snapshots;
  map.quotas.last_id = delta.last_quota_id.value_or(map.quotas.last_id);
  ApplyRecords(delta.quotas, map.quotas.records);
  map.groups.resize(delta.group_count);
  for (const auto& [id, group] : delta.groups) map.groups[id] = group;
}

Buffer EncodeSnapshot(const ClusterMap& map) { return EncodeTagged(ComputeDelta({}, map)); }

Result<MapDelta> DecodeDelta(Buffer encoded, Epoch base_epoch) {
  MapDelta delta = TRY(IsFormat1Delta(encoded) ? DecodeFormat1Delta(std::move(encoded))
                                               : DecodeTagged<MapDelta>(std::move(encoded)));
  if (delta.base_epoch != base_epoch) {
    return MakeError(ErrorCode::kCorrupt, "map delta follows epoch {}, expected {}",
                     delta.base_epoch, base_epoch);
  }
  if (!HasValidKeys(delta)) {
    return MakeError(ErrorCode::kCorrupt, "map delta of epoch {} has a key out of range",
                     delta.epoch);
  }
  return delta;
}

Result<ClusterMap> DecodeSnapshot(Buffer encoded) {
  MapDelta delta = TRY(DecodeDelta(std::move(encoded), 0));
  auto groups = std::exchange(delta.groups, {});
  ClusterMap map;
  ApplyDelta(delta, map);
  for (auto& [id, group] : groups) map.groups[id] = std::move(group);
  if (HasValidDiskReferences(map)) return map;
  return MakeError(ErrorCode::kCorrupt,
                   "the map of epoch {} refers to a disk or node that it lacks", map.epoch);
}

}  // namespace wutong::cluster
