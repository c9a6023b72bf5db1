#include "cluster/edits/placement.h"

#include <set>
#include <tuple>

#include "cluster/edits/past_copies.h"
#include "cluster/edits/rebalancing.h"

namespace wutong::cluster {
namespace {

// Every node holds the whole map, so further disks of the same nodes add no groups beyond this.
constexpr size_t kPreferredMaxGroupCount = 16384;
// These bound the work of one call.
constexpr size_t kMaxLevelledDiskCount = 32;
constexpr int kMaxRoomSearchCount = 8;

// Whether restoring a group's replicas comes before the space of writers, and before balance.
enum class Urgency : uint8_t { kMove, kRepair };

// Whether an available group has an assigned disk in maintenance, and none that is serving.
bool DependsOnMaintenance(const GroupRecord& group, const SpaceLedger& ledger) {
  const DiskList& disks = group.assigned_disks;
  return !group.write_set.empty() &&
         std::ranges::any_of(disks, [&](DiskId disk) { return ledger[disk].is_in_maintenance; }) &&
         std::ranges::none_of(disks, [&](DiskId disk) { return ledger[disk].is_serving; });
}

class Assigner {
 public:
  Assigner(ClusterMap& map, const PlacementInputs& inputs)
      : map_(map), inputs_(inputs), assignments_(map, inputs), ledger_(assignments_.GetLedger()) {}

  void UpdateAll() {
    std::vector<GroupId> available_groups;
    for (size_t id = 0; id < map_.groups.size(); ++id) {
      if (!map_.groups[id].write_set.empty()) available_groups.push_back(id);
    }
    for (const GroupId id : available_groups) {
      RemoveLostDisks(id);
      RestoreReturnedDisks(id);
    }
    if (!ledger_.HasAllReports()) return;
    const bool is_repairing = AddMissingReplicas(available_groups);
    for (const GroupId id : available_groups) {
      if (map_.groups[id].assigned_disks.size() > map_.replica_count) RemoveSurplusDisk(id);
      ReplaceUnfitDisks(id);
      if (ledger_.HasMaintenance()) AssignDiskOutsideMaintenance(id);
      RestorePastCopies(id);
    }
    const size_t first_new_id = map_.groups.size();
    CreateGroups();
    // Other copies would slow a repair, or take the room that it waits for.
    if (!is_repairing)
      LevelDisks(assignments_, ListDisksToLevel(map_.groups.size() > first_new_id));
    LevelHomes(assignments_);
    for (size_t id = first_new_id; id < map_.groups.size(); ++id) {
      for (const DiskId disk : map_.groups[id].assigned_disks) {
        map_.groups[id].write_set.push_back({ledger_[disk].node, disk, map_.epoch, true});
      }
    }
  }

  // Replaces one assigned disk that is not serving, unless a second one is.
  void StartEarlyRepair(GroupId id) {
    const auto is_serving = [this](DiskId disk) { return ledger_[disk].is_serving; };
    if (ledger_.HasAllReports() &&
        std::ranges::count_if(map_.groups[id].assigned_disks, is_serving) <= 1) {
      ReplaceAbsentDisk(id);
    }
  }

 private:
  // Starts a repair in place of one assigned disk that is not serving, if another disk has room.
  void ReplaceAbsentDisk(GroupId id) {
    GroupRecord& group = map_.groups[id];
    const auto entry = std::ranges::find_if_not(
        group.assigned_disks, [this](DiskId disk) { return ledger_[disk].is_serving; });
    if (entry == group.assigned_disks.end()) return;
    const DiskId absent_disk = *entry;
    const std::optional<DiskId> target =
        ChooseDisk(id, assignments_.ListOtherDisks(id, absent_disk), Urgency::kRepair);
    if (!target) return;
    RecordAbsentDisk(group, absent_disk);
    assignments_.RemoveDisk(id, absent_disk);
    assignments_.AddDisk(id, *target);
    group.is_under_repair = true;
  }

  // A draining disk keeps its complete replica until the group has `replica_count` others.
  bool DoesMaintenanceBlockDrain(const GroupRecord& group) const {
    const auto is_in_maintenance = [this](DiskId disk) { return ledger_[disk].is_in_maintenance; };
    const auto is_waiting = [&](const Replica& replica) {
      return replica.is_complete && ledger_[replica.disk].is_draining &&
             std::ranges::count(group.assigned_disks, replica.disk) == 0;
    };
    return std::ranges::any_of(group.assigned_disks, is_in_maintenance) &&
           std::ranges::any_of(group.write_set, is_waiting);
  }

  // Neither a maintenance nor the backfill delay postpones this. A pending resync restores a copy.
  void RestorePastCopies(GroupId id) {
    const GroupRecord& group = map_.groups[id];
    const auto needs_resync = [&](DiskId disk) {
      return ledger_[disk].is_serving && !IsCompleteOn(id, disk);
    };
    if ((HasLostPastCopy(map_, ledger_, group) || DoesMaintenanceBlockDrain(group)) &&
        std::ranges::none_of(group.assigned_disks, needs_resync)) {
      ReplaceAbsentDisk(id);
    }
  }

  void RecordAbsentDisk(GroupRecord& group, DiskId disk) const {
    if (group.absent_disks.size() < map_.replica_count &&
        std::ranges::count(group.absent_disks, disk) == 0) {
      group.absent_disks.push_back(disk);
    }
  }

  bool IsCompleteOn(GroupId id, DiskId disk) const {
    const Replica* replica = map_.groups[id].FindReplica(disk);
    return replica != nullptr && replica->is_complete;
  }

  // A disk that was carried to the node of another assigned disk counts as lost.
  void RemoveLostDisks(GroupId id) {
    GroupRecord& group = map_.groups[id];
    for (const DiskId disk : DiskList(group.assigned_disks)) {
      const auto is_on_same_node = [&](DiskId other) {
        return other != disk && ledger_[other].node == ledger_[disk].node;
      };
      if (ledger_[disk].is_lost && group.FindReplica(disk) == nullptr) {
        RecordAbsentDisk(group, disk);
      } else if (std::ranges::none_of(group.assigned_disks, is_on_same_node) ||
                 IsCompleteOn(id, disk)) {
        continue;
      }
      assignments_.RemoveDisk(id, disk);
      group.is_under_repair = true;
    }
    if (map_.IsHealthy(id)) group.is_under_repair = false;
  }

  // Whether an absent disk may have the only valid copy of a block.
  bool MayLackBlocks(GroupId id) const {
    return !map_.IsHealthy(id) || assignments_.MayBeDamaged(id);
  }

  // Each return of a disk that keeps failing would cancel the running backfill. Such a disk has
  // counted writes from after its `detach_tick`.
  bool AwaitsBackfill(GroupId id, DiskId disk) const {
    const DiskRecord& record = map_.disks.at(disk);
    return record.counted_writes.horizon >= GetFirstVersion(record.detach_tick + 1) &&
           std::ranges::any_of(map_.groups[id].write_set, &Replica::NeedsResync);
  }

  // Such a disk lacks only the changes since it left, so it is complete sooner than any other.
  void RestoreReturnedDisks(GroupId id) {
    GroupRecord& group = map_.groups[id];
    bool has_restored_disk = false;
    for (const DiskId disk : DiskList(group.absent_disks)) {
      if (!ledger_[disk].is_serving) continue;
      const bool is_assigned = std::ranges::count(group.assigned_disks, disk) > 0;
      const bool is_unfit = ledger_[disk].is_draining || !ledger_.HasRoom(ledger_[disk], id, 1);
      if (!is_assigned && (is_unfit ? MayLackBlocks(id) : AwaitsBackfill(id, disk))) continue;
      // The disk that this one would displace must first join the write set. As a past member, it
      // then keeps its copy, which may be the only valid one of a block.
      if (has_restored_disk && !is_assigned && !is_unfit &&
          group.assigned_disks.size() >= map_.replica_count) {
        continue;
      }
      EraseDisk(group.absent_disks, disk);
      if (is_assigned || is_unfit) continue;
      for (const DiskId other : DiskList(group.assigned_disks)) {
        if (ledger_[other].domain == ledger_[disk].domain) assignments_.RemoveDisk(id, other);
      }
      if (group.assigned_disks.size() >= map_.replica_count) RemoveLatestDisk(id);
      assignments_.AddDisk(id, disk);
      group.is_under_repair &= !group.absent_disks.empty();
      has_restored_disk = true;
    }
  }

  void RemoveLatestDisk(GroupId id) {
    const GroupRecord& group = map_.groups[id];
    const auto get_rank = [&](DiskId disk) {
      const Replica* replica = group.FindReplica(disk);
      return std::pair(!IsCompleteOn(id, disk), replica == nullptr ? Epoch{} : replica->join_epoch);
    };
    assignments_.RemoveDisk(id, std::ranges::max(group.assigned_disks, {}, get_rank));
  }

  // Unlike a move, this reads no copy, and so it waits until a disk that stays has been verified.
  void RemoveSurplusDisk(GroupId id) {
    const DiskList& disks = map_.groups[id].assigned_disks;
    const auto get_rank = [&](DiskId disk) {
      return std::tuple(!IsCompleteOn(id, disk), ledger_[disk].is_draining,
                        assignments_.MayBeDamagedOn(id, disk), disk != disks.front(),
                        ledger_.GetProjectedUtilization(ledger_[disk]));
    };
    const auto is_verified = [&](DiskId disk) {
      const DiskStatus* status = ledger_[disk].status;
      return IsCompleteOn(id, disk) &&
             (!status->verified_groups || status->verified_groups->contains(id));
    };
    const DiskId surplus = std::ranges::max(disks, {}, get_rank);
    if (std::ranges::any_of(assignments_.ListOtherDisks(id, surplus), is_verified)) {
      assignments_.RemoveDisk(id, surplus);
    }
  }

  // Returns whether a repair is running, or waits for room that is being made.
  bool AddMissingReplicas(std::vector<GroupId> groups) {
    std::erase_if(groups, [this](GroupId id) {
      const GroupRecord& group = map_.groups[id];
      return group.assigned_disks.size() >= map_.replica_count && !group.is_under_repair;
    });
    // Large groups are the hardest to fit, and take longest to copy.
    std::ranges::sort(groups, std::greater(),
                      [this](GroupId id) { return std::pair(ledger_.GetGroupBytes(id), -id); });
    bool is_repairing = false;
    int room_search_count = 0;
    for (const GroupId id : groups) {
      const GroupRecord& group = map_.groups[id];
      const bool is_repair = group.is_under_repair;
      AddDisks(id, is_repair ? Urgency::kRepair : Urgency::kMove);
      if (!is_repair) AddDisks(id, Urgency::kRepair);
      if (group.assigned_disks.size() >= map_.replica_count) {
        is_repairing |= is_repair;
      } else if (room_search_count++ < kMaxRoomSearchCount) {
        if (const auto disk = MakeRoom(assignments_, id, awaited_disks_)) {
          awaited_disks_.push_back(*disk);
        }
      }
    }
    return is_repairing || !awaited_disks_.empty();
  }

  void AddDisks(GroupId id, Urgency urgency) {
    const DiskList& disks = map_.groups[id].assigned_disks;
    while (disks.size() < map_.replica_count) {
      const std::optional<DiskId> disk = ChooseDisk(id, disks, urgency);
      if (!disk) return;
      assignments_.AddDisk(id, *disk);
    }
  }

  // Returns an unassigned disk that still has a complete replica, even if it is draining.
  std::optional<DiskId> FindMoveSource(GroupId id, const DiskList& others) const {
    for (const Replica& replica : map_.groups[id].write_set) {
      if (replica.is_complete && ledger_[replica.disk].is_serving &&
          !ledger_.SharesDomain(replica.disk, others)) {
        return replica.disk;
      }
    }
    return std::nullopt;
  }

  // A disk keeps its replica while no other disk can take it.
  void ReplaceUnfitDisks(GroupId id) {
    for (const DiskId disk : DiskList(map_.groups[id].assigned_disks)) {
      const DiskAccount& account = ledger_[disk];
      const DiskList others = assignments_.ListOtherDisks(id, disk);
      // Writers have taken the room that the copy was planned for.
      const bool is_overcommitted = account.is_online && !IsCompleteOn(id, disk) &&
                                    account.promised_bytes > account.capacity_bytes &&
                                    account.GetStoredBytes(id) < ledger_.GetGroupBytes(id);
      if (!is_overcommitted && !account.is_draining && !ledger_.SharesDomain(disk, others))
        continue;
      std::optional<DiskId> target =
          ChooseDisk(id, others, map_.IsHealthy(id) ? Urgency::kMove : Urgency::kRepair);
      // The partial copy would take the space of writers, and grow with each overwrite.
      if (!target && is_overcommitted) target = FindMoveSource(id, others);
      if (target) assignments_.MoveReplica(id, disk, *target);
    }
  }

  // The move is permanent, so the next maintenance of the same nodes need not repeat it.
  void AssignDiskOutsideMaintenance(GroupId id) {
    GroupRecord& group = map_.groups[id];
    if (!DependsOnMaintenance(group, ledger_)) return;
    const DiskId disk = std::ranges::max(group.assigned_disks, {}, [&](DiskId candidate) {
      return std::pair(!IsCompleteOn(id, candidate), candidate != group.assigned_disks.front());
    });
    const std::optional<DiskId> target =
        ChooseDisk(id, assignments_.ListOtherDisks(id, disk), Urgency::kMove);
    if (!target) return;
    if (!ledger_[disk].is_in_maintenance) RecordAbsentDisk(group, disk);
    assignments_.MoveReplica(id, disk, *target);
  }

  std::optional<DiskId> ChooseDisk(GroupId id, const DiskList& others, Urgency urgency) const {
    const GroupRecord& group = map_.groups[id];
    const bool is_repair = urgency == Urgency::kRepair;
    const std::vector<int> home_counts = CountSharedHomeGroups(others);
    const std::vector<int> shared_counts = assignments_.CountSharedGroups(others);
    const DiskId first_disk = others.empty() ? DiskId{} : others.front();
    using Cost = std::tuple<bool, bool, int, double, double, double, bool>;
    return ledger_.ChooseDisk(others, [&](const DiskAccount& disk) -> std::optional<Cost> {
      const bool is_complete = IsCompleteOn(id, disk.id);
      if (!is_complete &&
          (!ledger_.HasRoom(disk, id, is_repair ? kRepairFillLimit : kMoveFillLimit) ||
           std::ranges::count(awaited_disks_, disk.id) > 0)) {
        return std::nullopt;
      }
      // Writers get ENOSPC from a disk that a repair fills.
      // A substitute has the latest writes. Beyond that, a repair is fastest if every disk has the
      // same number of transfers, and a new group is placed for the sake of later repairs.
      const size_t index = std::to_underlying(disk.id);
      const double capacity = disk.capacity_bytes;
      return Cost(
          is_repair && !is_complete && !ledger_.HasRoom(disk, id, kNearlyFullUtilization),
          is_repair ? group.FindReplica(disk.id) == nullptr : !is_complete,
          is_repair ? disk.transfer_count : 0,
          group.write_set.empty() ? home_counts[index] / capacity : 0,
          ledger_.GetProjectedUtilization(disk) + (ledger_.GetProjectedBytes(id) / capacity),
          shared_counts[index] / capacity, disk.id < first_disk);
    });
  }

  // For each DiskId, how many home groups of the first of `disks` it holds.
  std::vector<int> CountSharedHomeGroups(const DiskList& disks) const {
    std::vector<int> counts(ledger_.GetAccounts().size());
    if (disks.empty()) return counts;
    for (const GroupId id : ledger_[disks.front()].groups) {
      const DiskList& assigned = map_.groups[id].assigned_disks;
      if (assigned.front() != disks.front()) continue;
      for (const DiskId disk : assigned) ++counts[std::to_underlying(disk)];
    }
    return counts;
  }

  // The number of groups follows the highest number of disks that have been in use at one time, so
  // a disk that takes the place of another uses up no group ids.
  void CreateGroups() {
    std::set<std::pair<int, DiskId>> disks_by_home_count;
    std::set<NodeId> nodes;
    std::set<uint32_t> domains;
    for (const DiskAccount& disk : ledger_.GetAccounts()) {
      if (!disk.can_take_replica) continue;
      disks_by_home_count.emplace(disk.home_count, disk.id);
      nodes.insert(disk.node);
      domains.insert(disk.domain);
    }
    if (domains.size() < 2 ||
        (map_.groups.empty() && nodes.size() < inputs_.initial_storage_node_count)) {
      return;
    }
    const size_t share_count = std::min(
        std::max(nodes.size(),
                 std::min(disks_by_home_count.size(), kPreferredMaxGroupCount / kHomeGroupCount)),
        kMaxGroupCount / kHomeGroupCount);
    std::map<DiskId, int> new_counts;
    for (size_t count = map_.groups.size(); count < share_count * kHomeGroupCount; ++count) {
      auto entry = disks_by_home_count.extract(disks_by_home_count.begin());
      ++new_counts[entry.value().second];
      ++entry.value().first;
      disks_by_home_count.insert(std::move(entry));
    }
    std::vector<std::pair<int, GroupId>> new_groups;
    for (const auto& [disk, count] : new_counts) {
      for (int i = 0; i < count; ++i) {
        new_groups.emplace_back(i, map_.groups.size());
        map_.groups.push_back({.write_set_epoch = map_.epoch,
                               .primary_epoch = map_.epoch,
                               .creation_epoch = map_.epoch});
        assignments_.AddDisk(new_groups.back().second, disk);
      }
    }
    // Interleaving the homes keeps the disks level at every step.
    std::ranges::sort(new_groups);
    awaited_disks_.clear();  // An empty group takes no room.
    for (const auto& [index, id] : new_groups) AddDisks(id, Urgency::kMove);
  }

  std::vector<DiskId> ListDisksToLevel(bool includes_all) const {
    const size_t stride =
        includes_all ? 1 : 1 + (ledger_.GetAccounts().size() / kMaxLevelledDiskCount);
    std::vector<DiskId> disks;
    for (const DiskAccount& disk : ledger_.GetAccounts()) {
      if (disk.can_take_replica && (std::to_underlying(disk.id) + map_.tick) % stride == 0) {
        disks.push_back(disk.id);
      }
    }
    return disks;
  }

  ClusterMap& map_;
  const PlacementInputs& inputs_;
  Assignments assignments_;
  const SpaceLedger& ledger_;
  std::vector<DiskId> awaited_disks_;  // Each is being emptied for one group.
};

Result<> CheckAllReported(const SpaceLedger& ledger) {
  if (ledger.HasAllReports()) return {};
  return MakeError(ErrorCode::kUnavailable, "some disks have not reported their usage yet");
}

// How many more failure domains need a disk that stays, for every group to have its replicas.
size_t CountMissingDomains(const ClusterMap& map, const SpaceLedger& ledger) {
  std::set<uint32_t> domains;
  for (const DiskAccount& disk : ledger.GetAccounts()) {
    if (disk.domain != 0 && !disk.is_lost && !disk.is_draining) domains.insert(disk.domain);
  }
  return map.replica_count - std::min<size_t>(domains.size(), map.replica_count);
}

}  // namespace

void UpdateAssignments(ClusterMap& map, const PlacementInputs& inputs) {
  Assigner(map, inputs).UpdateAll();
}

std::vector<GroupId> ListLastReplicas(const ClusterMap& map, NodeId node) {
  std::vector<GroupId> groups;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    if (group.GetPrimary() == node && group.CountCompleteReplicas() == 1) groups.push_back(id);
  }
  return groups;
}

void StartCopiesOfLastReplicas(ClusterMap& map, const PlacementInputs& inputs, NodeId node) {
  std::vector<GroupId> groups = ListLastReplicas(map, node);
  std::erase_if(groups, [&map](GroupId id) {
    return std::ranges::any_of(map.groups[id].write_set, &Replica::NeedsResync);
  });
  if (groups.empty()) return;
  Assigner assigner(map, inputs);
  for (const GroupId id : groups) assigner.StartEarlyRepair(id);
}

Result<> CheckRoomForMaintenance(ClusterMap map, const PlacementInputs& inputs) {
  UpdateAssignments(map, inputs);
  const SpaceLedger ledger(map, inputs);
  TRY(CheckAllReported(ledger));
  const size_t count = std::ranges::count_if(
      map.groups, [&](const GroupRecord& group) { return DependsOnMaintenance(group, ledger); });
  if (count == 0) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "{} groups have no replica outside these nodes, and no other disk has room for "
                   "one; nothing was changed. Name fewer nodes, add disks or delete files",
                   count);
}

Result<> CheckRoomForChange(ClusterMap map, ClusterMap changed_map, const PlacementInputs& inputs) {
  UpdateAssignments(map, inputs);
  UpdateAssignments(changed_map, inputs);
  const SpaceLedger ledger(changed_map, inputs);
  TRY(CheckAllReported(ledger));
  const SpaceLedger old_ledger(map, inputs);
  // The count below omits unavailable groups.
  if (std::ranges::any_of(map.groups, [](const auto& group) { return group.write_set.empty(); }) &&
      CountMissingDomains(changed_map, ledger) > CountMissingDomains(map, old_ledger)) {
    return MakeError(
        ErrorCode::kNoSpace,
        "fewer than {} failure domains would have a disk for the replicas; nothing was "
        "changed. Add disks first",
        changed_map.replica_count);
  }
  const size_t count = ledger.CountUnplacedReplicas();
  if (count <= old_ledger.CountUnplacedReplicas()) return {};
  return MakeError(ErrorCode::kNoSpace,
                   "no disk in another failure domain has room for {} replicas ({} MiB); nothing "
                   "was changed. Add disks or delete files first",
                   count, (ledger.ComputeMissingBytes() + kMiB - 1) / kMiB);
}

}  // namespace wutong::cluster
