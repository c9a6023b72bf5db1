// Moves replicas between working disks.
#pragma once

#include "cluster/edits/assignments.h"

namespace wutong::cluster {

// Moves settled groups to those of `targets` that have less than their fair share.
void LevelDisks(Assignments& assignments, std::vector<DiskId> targets);

// Gives each disk about the same number of home groups. Copies nothing.
void LevelHomes(Assignments& assignments);

// `group` lacks a replica, and fits on no disk now. Returns a disk on which it will fit once other
// groups have left, and starts their moves. `excluded_disks` are awaited by other groups.
std::optional<DiskId> MakeRoom(Assignments& assignments, GroupId group,
                               const std::vector<DiskId>& excluded_disks);

}  // namespace wutong::cluster
