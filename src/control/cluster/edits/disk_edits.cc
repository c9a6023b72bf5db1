#include "cluster/edits/disk_edits.h"

#include <ranges>
#include <set>

#include "cluster/edits/past_copies.h"
#include "cluster/edits/write_sets.h"

namespace wutong::cluster {
namespace {

DiskId AddDiskRecord(ClusterMap& map) {
  uint16_t number = 0;
  for (const auto& [used_id, disk] : map.disks) number += std::to_underlying(used_id) == number;
  map.disks[DiskId{number}] = {.detach_tick = map.tick};
  return DiskId{number};
}

// Whether a group has been degraded since the previous absence of `disk`.
bool IsCatchingUp(const ClusterMap& map, DiskId disk) {
  return std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
    if (group.CountCompleteReplicas() >= map.replica_count) return false;
    const Replica* replica = group.FindReplica(disk);
    if (replica == nullptr) return std::ranges::count(group.absent_disks, disk) > 0;
    return replica->NeedsResync() && replica->join_epoch <= map.disks.at(disk).attach_epoch;
  });
}

// The write counters are stored in the same transaction as this epoch.
void DetachDisk(ClusterMap& map, DiskId id, DiskState state, const DiskReports& reports) {
  DiskRecord& disk = map.disks.at(id);
  if (std::exchange(disk.state, state) != DiskState::kOnline) return;
  // A node or disk that keeps failing must not postpone the backfill.
  if (map.nodes.at(disk.node).stability.IsTrusted() && !IsCatchingUp(map, id)) {
    disk.detach_tick = map.tick;
  }
  disk.counted_writes = reports.GetWriteCounter(disk.uuid).counted_writes;
  RemoveReplicas(map, id);
}

void EraseDiskRecord(ClusterMap& map, DiskId disk) {
  for (GroupRecord& group : map.groups) {
    group.is_under_repair |= EraseDisk(group.assigned_disks, disk);
    EraseDisk(group.absent_disks, disk);
  }
  map.disks.erase(disk);
}

// If the device returns, it is trusted as after a crash.
void MakeFormerMember(ClusterMap& map, DiskId id, const DiskReports& reports) {
  const DiskRecord& disk = map.disks.at(id);
  LimitVerifiedVersion(map, id, disk.counted_writes);
  ForgetDisk(map, id, reports.GetWriteCounter(disk.uuid).value);
}

void AttachDisk(ClusterMap& map, DiskId id, const DiskDeclaration& declaration,
                DiskReports& reports) {
  DiskRecord& disk = map.disks.at(id);
  if (std::exchange(disk.state, DiskState::kOnline) == DiskState::kOnline) return;
  if (reports.IsDiskOld(declaration.status)) MakeFormerMember(map, id, reports);
  if (declaration.sealed_epoch != disk.attach_epoch) {
    LimitVerifiedVersion(map, id, disk.counted_writes);
  }
  RestoreFormerMember(map, id, declaration.status.write_counter);
  disk.attach_epoch = map.epoch;
  disk.capacity_bytes = declaration.status.capacity_bytes;
  disk.write_counter = declaration.status.write_counter;
  reports.RecordAttachment(map, id, declaration.status);
}

// A disk that returns after its removal may have the only valid copy of a block. As an absent disk,
// it keeps its copy of each group whose replicas may lack one.
void RestoreAbsentDisk(ClusterMap& map, DiskId disk, const DiskStatus& status,
                       const DiskReports& reports) {
  for (const GroupId id : status.groups | std::views::keys) {
    if (id >= map.groups.size()) continue;
    GroupRecord& group = map.groups[id];
    const auto may_be_damaged = [&](const Replica& replica) {
      const DiskStatus* report = reports.FindStatus(map.disks.at(replica.disk));
      return report == nullptr || std::ranges::count(report->damaged_groups, id) > 0;
    };
    if (!group.HasObsoleteCopy(status.uuid) &&
        (!map.IsHealthy(id) || std::ranges::any_of(group.write_set, may_be_damaged))) {
      group.absent_disks.push_back(disk);
    }
  }
}

// A record from format 1 has no path.
bool MayHavePath(const DiskRecord& disk, std::string_view path) {
  return disk.path.empty() || disk.path == path;
}

bool IsInPastWriteSet(const GroupRecord& group, DiskId disk) {
  return std::ranges::any_of(group.past_write_sets,
                             [disk](const PastWriteSet& set) { return set.Contains(disk); });
}

}  // namespace

Result<> CheckDeclarations(const ClusterMap& map, const std::vector<DiskDeclaration>& disks) {
  if (disks.size() > kMaxDiskCountPerNode) {
    return MakeError(ErrorCode::kInvalidArgument, "a node has at most {} disks, not {}",
                     kMaxDiskCountPerNode, disks.size());
  }
  size_t disk_count = map.disks.size();
  for (const DiskDeclaration& disk : disks) {
    const bool is_open = disk.status.uuid != 0 && disk.status.capacity_bytes != 0;
    if (disk.state > DiskState::kFailed || (!is_open && disk.state == DiskState::kOnline)) {
      return MakeError(ErrorCode::kInvalidArgument, "the declaration of disk {:?} is malformed",
                       disk.path);
    }
    disk_count += !map.FindDisk(disk.status.uuid);
  }
  if (disk_count <= kMaxDiskCount) return {};
  return MakeError(ErrorCode::kNoSpace, "a cluster has at most {} disks", kMaxDiskCount);
}

void SetNodeDisks(ClusterMap& map, NodeId node, const std::vector<DiskDeclaration>& disks,
                  DiskReports& reports) {
  std::set<DiskId> declared_ids;
  const auto apply_declaration = [&](std::optional<DiskId> known_id, const DiskDeclaration& entry) {
    const DiskId id = known_id ? *known_id : AddDiskRecord(map);
    DiskRecord& disk = map.disks.at(id);
    if (disk.state == DiskState::kOnline && disk.node != node) return;
    declared_ids.insert(id);
    disk.node = node;
    disk.path = entry.path;
    disk.failure = entry.failure;
    disk.is_draining |= entry.state == DiskState::kOnline && !entry.failure.empty();
    if (entry.status.uuid != 0) disk.uuid = entry.status.uuid;
    if (!known_id) RestoreAbsentDisk(map, id, entry.status, reports);
    entry.state == DiskState::kOnline ? AttachDisk(map, id, entry, reports)
                                      : DetachDisk(map, id, entry.state, reports);
  };
  const auto is_undeclared = [&](DiskId id, const DiskRecord& disk) {
    return disk.node == node && disk.state != DiskState::kRemoved && !declared_ids.contains(id);
  };

  for (const DiskDeclaration& entry : disks) {
    if (entry.status.uuid != 0) apply_declaration(map.FindDisk(entry.status.uuid), entry);
  }
  // A disk that cannot be opened is known only by its path.
  for (const DiskDeclaration& entry : disks) {
    if (entry.status.uuid != 0) continue;
    std::optional<DiskId> known_id;
    for (const auto& [id, disk] : map.disks) {
      if (is_undeclared(id, disk) && MayHavePath(disk, entry.path)) known_id = id;
    }
    apply_declaration(known_id, entry);
  }
  for (auto& [id, disk] : map.disks) {
    if (!is_undeclared(id, disk)) continue;
    const bool is_replaced =
        disk.uuid == 0 || std::ranges::any_of(disks, [&](const DiskDeclaration& entry) {
          return MayHavePath(disk, entry.path);
        });
    DetachDisk(map, id, is_replaced ? DiskState::kRemoved : DiskState::kFailed, reports);
    if (disk.failure.empty()) disk.failure = "it is no longer among the disks of its node";
  }
}

void DetachNodeDisks(ClusterMap& map, NodeId node, const DiskReports& reports) {
  for (const auto& [id, disk] : map.disks) {
    if (disk.node == node && map.IsOnline(id)) DetachDisk(map, id, DiskState::kOffline, reports);
  }
}

bool CopyWriteCounters(ClusterMap& map, const DiskReports& reports, size_t max_count) {
  std::vector<std::pair<uint64_t, DiskId>> increments;
  for (const auto& [id, disk] : map.disks) {
    const uint64_t counter = reports.GetWriteCounter(disk.uuid).value;
    if (counter > disk.write_counter) increments.emplace_back(counter - disk.write_counter, id);
  }
  std::ranges::sort(increments, std::greater());
  increments.resize(std::min(increments.size(), max_count));
  for (const auto& [increment, id] : increments) map.disks.at(id).write_counter += increment;
  return !increments.empty();
}

Result<DiskId> FindDiskByPath(const ClusterMap& map, NodeId node, std::string_view path) {
  for (const auto& [id, disk] : map.disks) {
    if (disk.node == node && disk.path == path && disk.state != DiskState::kRemoved) return id;
  }
  return MakeError(ErrorCode::kNotFound, "node {:?} has no disk {:?}; see 'wutong disk list'",
                   map.nodes.at(node).name, path);
}

Result<> CheckDiskIsExpendable(const ClusterMap& map, DiskId disk) {
  const DiskRecord& record = map.disks.at(disk);
  const std::string& node_name = map.nodes.at(record.node).name;
  const DiskReports reports;
  const PlacementInputs inputs{reports};
  const SpaceLedger ledger(map, inputs);
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    if (!group.GetPrimary() && IsInPastWriteSet(group, disk)) {
      return MakeError(ErrorCode::kConflict,
                       "group {} is unavailable and may need disk {:?} of node {:?}", id,
                       record.path, node_name);
    }
    if (group.FindReplica(disk) != nullptr ||
        (map.IsOnline(disk) && (std::ranges::count(group.absent_disks, disk) > 0 ||
                                IsCopyNeeded(map, ledger, group, disk)))) {
      return MakeError(ErrorCode::kConflict, "disk {:?} of node {:?} has replicas: drain it first",
                       record.path, node_name);
    }
  }
  return {};
}

void DeleteDisk(ClusterMap& map, DiskId disk, const DiskReports& reports) {
  CHECK(!map.IsOnline(disk));
  MakeFormerMember(map, disk, reports);
  EraseDiskRecord(map, disk);
}

void DeleteRemovedDisks(ClusterMap& map) {
  for (auto next = map.disks.begin(); next != map.disks.end();) {
    const auto& [id, disk] = *next++;
    const auto may_need_disk = [id](const auto& group) { return IsInPastWriteSet(group, id); };
    if (disk.state == DiskState::kRemoved && std::ranges::none_of(map.groups, may_need_disk)) {
      EraseDiskRecord(map, id);
    }
  }
}

}  // namespace wutong::cluster
