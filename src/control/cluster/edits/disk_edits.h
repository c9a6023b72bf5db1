// The edits of the cluster map that add, detach and remove disks.
#pragma once

#include <string_view>
#include <vector>

#include "cluster/controller/disk_reports.h"

namespace wutong::cluster {

// Fails with kNoSpace if `map` could not record `disks`, and with kInvalidArgument if they are
// malformed.
Result<> CheckDeclarations(const ClusterMap& map, const std::vector<DiskDeclaration>& disks);

// Makes `disks`, which have passed CheckDeclarations, all the disks of `node`, which is live. The
// node must have stopped serving each disk that it does not declare online. A disk is recognized
// by its uuid, whichever node had it; it is ignored while it is online on another node.
void SetNodeDisks(ClusterMap& map, NodeId node, const std::vector<DiskDeclaration>& disks,
                  DiskReports& reports);

// Takes the disks of a node that is being fenced offline.
void DetachNodeDisks(ClusterMap& map, NodeId node, const DiskReports& reports);

// Updates the `max_count` write counters in `map` that lag most. Returns whether any has changed.
bool CopyWriteCounters(ClusterMap& map, const DiskReports& reports, size_t max_count);

// Fails with kNotFound.
Result<DiskId> FindDiskByPath(const ClusterMap& map, NodeId node, std::string_view path);
// Fails with kConflict if the disk may have the last copy of some write, or is online and has a
// copy that a group needs.
Result<> CheckDiskIsExpendable(const ClusterMap& map, DiskId disk);

// Deletes a disk that is not online, and every reference to its id. A merge can still use it if it
// returns.
void DeleteDisk(ClusterMap& map, DiskId disk, const DiskReports& reports);
// Deletes the removed disks that no merge can use.
void DeleteRemovedDisks(ClusterMap& map);

}  // namespace wutong::cluster
