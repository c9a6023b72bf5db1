#pragma once

#include <vector>

#include "cluster/member/space_ledger.h"

namespace wutong::cluster {

// Edits the groups' assigned disks, and keeps a ledger in step.
class Assignments {
 public:
  Assignments(ClusterMap& map, const PlacementInputs& inputs) : map_(map), ledger_(map, inputs) {}

  ClusterMap& GetMap() const { return map_; }
  const SpaceLedger& GetLedger() const { return ledger_; }

  // The first of `disks` becomes the group's home.
  void SetDisks(GroupId group, const DiskList& disks);
  void AddDisk(GroupId group, DiskId disk);
  void RemoveDisk(GroupId group, DiskId disk) { SetDisks(group, ListOtherDisks(group, disk)); }
  // The home stays on a node that already has the group.
  void MoveReplica(GroupId group, DiskId source, DiskId target);

  DiskList ListOtherDisks(GroupId group, DiskId disk) const;
  // Whether the group is complete on exactly its assigned disks, or is being created.
  bool IsSettled(GroupId group) const;
  // Whether a replica, or `disk`, has reported lost blocks of `group`, or has not reported.
  bool MayBeDamaged(GroupId group) const;
  bool MayBeDamagedOn(GroupId group, DiskId disk) const;
  // For each DiskId, the number of groups that it shares with `disks`. The repair of a disk has as
  // many sources as the disk has partners.
  std::vector<int> CountSharedGroups(const DiskList& disks) const;

 private:
  ClusterMap& map_;
  SpaceLedger ledger_;
};

}  // namespace wutong::cluster
