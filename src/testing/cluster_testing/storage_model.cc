#include "cluster_testing/storage_model.h"

#include "cluster/edits/disk_edits.h"
#include "cluster/edits/map_edits.h"
#include "cluster/edits/placement.h"

namespace wutong::cluster {

void StorageModel::Disk::SetGroupBytes(GroupId group, uint64_t byte_count) {
  used_bytes += byte_count - std::exchange(groups[group], byte_count);
  if (byte_count == 0) groups.erase(group);
}

DiskStatus StorageModel::Disk::GetStatus() const {
  return {uuid, capacity_bytes, used_bytes, /*write_counter=*/0, {groups.begin(), groups.end()}};
}

StorageModel::StorageModel(const std::vector<std::vector<uint64_t>>& capacities,
                           uint32_t replica_count, size_t nodes_per_domain)
    : nodes_per_domain_(nodes_per_domain) {
  map.replica_count = replica_count;
  for (const std::vector<uint64_t>& node_capacities : capacities) AddNode(node_capacities);
  Plan();
}

size_t StorageModel::AddNode(const std::vector<uint64_t>& capacities) {
  const size_t index = node_disks_.size();
  node_disks_.emplace_back();
  for (size_t i = 0; i < capacities.size(); ++i) InstallDisk(index, i, capacities[i]);
  StartNode(index);
  return index;
}

void StorageModel::StartNode(size_t node_index) {
  JoinRequest request{.disks = DeclareDisks(node_index)};
  request.identity.name = std::to_string(node_index);
  request.identity.failure_domain = std::to_string(node_index / nodes_per_domain_);
  CHECK(AddIncarnation(map, request, reports_));
}

void StorageModel::StopNode(size_t node_index) {
  const NodeId node = FindNodeByName(map, std::to_string(node_index)).value();
  FenceIncarnation(map, map.nodes.at(node).incarnation, reports_);
}

void StorageModel::FailDisk(size_t node_index, size_t disk_index) {
  disks_.at(node_disks_[node_index].at(disk_index)).has_failed = true;
  UpdateDisks(node_index);
}

void StorageModel::InstallDisk(size_t node_index, size_t disk_index, uint64_t capacity_bytes) {
  const uint64_t uuid = disks_.size() + 1;
  disks_[uuid] = {uuid, capacity_bytes};
  std::vector<uint64_t>& uuids = node_disks_[node_index];
  uuids.resize(std::max(uuids.size(), disk_index + 1));
  uuids[disk_index] = uuid;
  UpdateDisks(node_index);
}

DiskId StorageModel::GetDiskId(size_t node_index, size_t disk_index) const {
  return map.FindDisk(node_disks_[node_index].at(disk_index)).value();
}

Result<> StorageModel::RequestChange(const OperatorChange& change) {
  return ApplyOperatorChange(map, change, MakeInputs());
}

std::vector<DiskDeclaration> StorageModel::DeclareDisks(size_t node_index) const {
  std::vector<DiskDeclaration> declarations;
  for (const uint64_t uuid : node_disks_[node_index]) {
    const Disk& disk = disks_.at(uuid);
    declarations.push_back({.path = std::to_string(declarations.size()),
                            .state = disk.has_failed ? DiskState::kFailed : DiskState::kOnline,
                            .status = disk.GetStatus()});
  }
  return declarations;
}

void StorageModel::UpdateDisks(size_t node_index) {
  const std::optional<NodeId> node = FindNodeByName(map, std::to_string(node_index));
  if (node && map.nodes.at(*node).incarnation != 0) {
    SetNodeDisks(map, *node, DeclareDisks(node_index), reports_);
  }
}

PlacementInputs StorageModel::MakeInputs() const {
  return {.reports = reports_,
          .backfill_delay_ticks = kBackfillDelayTicks,
          .get_installed_epoch = [this](NodeId) { return map.epoch; }};
}

void StorageModel::Plan() {
  ++map.tick;
  for (const auto& [id, disk] : map.disks) {
    reports_.RecordStatus(map, disk.node, {GetDisk(id).GetStatus()}, {});
  }
  DeleteRemovedDisks(map);
  UpdateAssignments(map, MakeInputs());
  UpdateWriteSets(map, MakeInputs(), merge_timers_);
  group_bytes_.resize(map.groups.size());
  ++map.epoch;
}

void StorageModel::CopyGroups() {
  for (size_t id = 0; id < map.groups.size(); ++id) {
    for (const Replica& replica : std::vector(map.groups[id].write_set)) {
      if (!replica.NeedsResync()) continue;
      Disk& disk = GetDisk(replica.disk);
      const uint64_t missing_bytes = group_bytes_[id] - disk.groups[id];
      if (disk.used_bytes + missing_bytes > disk.capacity_bytes) continue;
      copied_bytes += missing_bytes;
      disk.SetGroupBytes(id, group_bytes_[id]);
      CompleteResync(map.groups[id], replica.disk, replica.join_epoch, map.epoch);
    }
  }
  for (const auto& [id, record] : map.disks) {
    if (!map.IsOnline(id)) continue;
    for (const auto& [group, byte_count] : GetDisk(id).GetStatus().groups) {
      if (map.MayDropGroup(id, group)) GetDisk(id).SetGroupBytes(group, 0);
    }
  }
}

bool StorageModel::Settle() {
  // Each tick levels 32 disks.
  const size_t quiet_tick_count = 3 + (map.disks.size() / 32);
  for (size_t count = 0, unchanged_count = 0; count < 100 * quiet_tick_count; ++count) {
    const std::vector<GroupRecord> previous_groups = map.groups;
    Plan();
    CopyGroups();
    unchanged_count = map.groups == previous_groups ? unchanged_count + 1 : 0;
    if (unchanged_count == quiet_tick_count) return true;
  }
  return false;
}

double StorageModel::Fill(double share, uint64_t seed) {
  const SpaceLedger ledger = MakeLedger();
  const double usable_bytes = ledger.GetUsableBytes();
  double used_bytes = ledger.GetUsedBytes();
  for (int idle_count = 0; idle_count < 10 && used_bytes < share * usable_bytes; ++idle_count) {
    Random random(seed);
    for (size_t id = 0; id < map.groups.size(); ++id) {
      const uint64_t byte_count =
          (1 + random.GenerateIndex(5)) * usable_bytes / 600 / map.groups.size();
      const auto has_room = [&](const Replica& replica) {
        const Disk& disk = GetDisk(replica.disk);
        return disk.used_bytes + byte_count <= 0.95 * disk.capacity_bytes;
      };
      if (!map.IsWritable(id) || !std::ranges::all_of(map.groups[id].write_set, has_room)) continue;
      for (const Replica& replica : map.groups[id].write_set) {
        Disk& disk = GetDisk(replica.disk);
        disk.SetGroupBytes(id, disk.groups[id] + byte_count);
      }
      group_bytes_[id] += byte_count;
      used_bytes += byte_count;
      idle_count = 0;
    }
    Plan();
    CopyGroups();
  }
  CHECK(Settle());
  return used_bytes / usable_bytes;
}

bool StorageModel::IsHealthy() const {
  const SpaceLedger ledger = MakeLedger();
  return ComputeHealth(map) == ClusterHealth::kOk &&
         std::ranges::all_of(map.groups, [&](const GroupRecord& group) {
           DiskList disks;
           for (const Replica& replica : group.write_set) {
             if (!ledger.SharesDomain(replica.disk, disks)) disks.push_back(replica.disk);
           }
           return disks.size() == map.replica_count;
         });
}

}  // namespace wutong::cluster
