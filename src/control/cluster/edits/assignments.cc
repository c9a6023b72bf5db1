#include "cluster/edits/assignments.h"

namespace wutong::cluster {

void Assignments::SetDisks(GroupId group, const DiskList& disks) {
  GroupRecord& record = map_.groups[group];
  for (const DiskId disk : record.assigned_disks) {
    ledger_.RecordUnassignment(group, disk);
    // It may have the last valid copy of a block.
    if ((!ledger_[disk].is_serving || ledger_[disk].is_draining) &&
        std::ranges::count(disks, disk) + std::ranges::count(record.absent_disks, disk) == 0 &&
        MayBeDamaged(group)) {
      record.absent_disks.push_back(disk);
    }
  }
  if (!record.assigned_disks.empty()) ledger_.AddHomeCount(record.assigned_disks.front(), -1);
  record.assigned_disks = disks;
  for (const DiskId disk : disks) ledger_.RecordAssignment(group, disk);
  if (disks.empty()) return;
  ledger_.AddHomeCount(disks.front(), 1);
  record.home_node = ledger_[disks.front()].node;
}

void Assignments::AddDisk(GroupId group, DiskId disk) {
  DiskList disks = map_.groups[group].assigned_disks;
  disks.push_back(disk);
  SetDisks(group, disks);
}

void Assignments::MoveReplica(GroupId group, DiskId source, DiskId target) {
  Log(LogLevel::kDebug, "moving group {} from disk {} to disk {}", group, source, target);
  DiskList disks = ListOtherDisks(group, source);
  const bool is_home = ledger_[target].node == map_.groups[group].home_node;
  disks.insert(is_home ? disks.begin() : disks.end(), target);
  SetDisks(group, disks);
}

DiskList Assignments::ListOtherDisks(GroupId group, DiskId disk) const {
  DiskList disks = map_.groups[group].assigned_disks;
  CHECK(EraseDisk(disks, disk));
  return disks;
}

bool Assignments::MayBeDamaged(GroupId group) const {
  return std::ranges::any_of(map_.groups[group].write_set, [&](const Replica& replica) {
    return MayBeDamagedOn(group, replica.disk);
  });
}

bool Assignments::MayBeDamagedOn(GroupId group, DiskId disk) const {
  const DiskStatus* status = ledger_[disk].status;
  return status == nullptr || std::ranges::count(status->damaged_groups, group) > 0;
}

bool Assignments::IsSettled(GroupId group) const {
  const GroupRecord& record = map_.groups[group];
  if (record.write_set.empty()) return record.creation_epoch == map_.epoch;
  return record.CountCompleteReplicas() == record.write_set.size() &&
         std::ranges::is_permutation(record.write_set, record.assigned_disks, {}, &Replica::disk);
}

std::vector<int> Assignments::CountSharedGroups(const DiskList& disks) const {
  std::vector<int> counts(ledger_.GetAccounts().size());
  for (const DiskId disk : disks) {
    for (const GroupId group : ledger_[disk].groups) {
      for (const DiskId partner : map_.groups[group].assigned_disks) {
        ++counts[std::to_underlying(partner)];
      }
    }
  }
  return counts;
}

}  // namespace wutong::cluster
