// The changes that incarnations and operators can request of the cluster map.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cluster/map/disk_record.h"
#include "cluster/map/quota_table.h"
#include "cluster/map/restart_reservation.h"
#include "cluster/map/snapshot_table.h"

namespace wutong::cluster {

// Names the groups of the sender's log.
struct SetLogGroups {
  GroupId log_group = 0;
  std::optional<GroupId> spare_log_group;
};
// From the assigned recoverer: the records up to `last_sequence` are home. Releases the locks of
// `fenced`. The first value stays; read the outcome from the map.
struct MarkReplayed {
  Incarnation fenced = 0;
  uint64_t last_sequence = 0;
};
// From the assigned recoverer. Removes `fenced` from the map.
struct MarkRecovered {
  Incarnation fenced = 0;
  bool is_lost = false;  // Some of its records were in a group that has been declared lost.
};

struct GroupEpoch {
  GroupId group = 0;
  Epoch epoch = 0;
  DiskId disk{};  // One of the sender's.
};
// The sender's replicas have resynced, durably. Each epoch is the replica's `join_epoch`. An entry
// that no longer matches the map is ignored. Concurrent requests share one epoch.
struct MarkComplete {
  std::vector<GroupEpoch> groups;
};
// The sender has merged, durably, and becomes the complete replica. Each epoch is the group's
// `merge_epoch`. An entry that no longer matches the map is ignored.
struct MarkMerged {
  std::vector<GroupEpoch> groups;
};
// The sender, a substitute since `group.epoch`, durably has the group's writes from `first_version`
// on. Ignored if it no longer matches the map.
struct MarkRecentWritesCopied {
  GroupEpoch group;
  Version first_version = 0;
};
// The sender has no space for the merge that was planned in `group.epoch`.
struct DeclineMerge {
  GroupEpoch group;
};

// Declares all the sender's disks; see SetNodeDisks.
struct SetDisks {
  std::vector<DiskDeclaration> disks;
};

using MapChange = std::variant<SetLogGroups, MarkReplayed, MarkRecovered, MarkComplete, MarkMerged,
                               MarkRecentWritesCopied, DeclineMerge, SetDisks, SnapshotChange,
                               ReserveForRestart, EndRestartReservation, QuotaChange>;

// Moves the node's replicas to other nodes, or with `is_draining` false, lets it take replicas.
struct DrainNode {
  std::string name;
  bool is_draining = true;
};
// Deletes a node that is down. Refused if an unavailable group may need its disk.
struct RemoveNode {
  std::string name;
};
// Makes lost groups serve whatever the live nodes store, gives up the logs in them, and ends every
// live incarnation. Loses data. For a group that is only unverified, it acts as TrustLiveDisks.
struct DeclareGroupsLost {
  std::vector<GroupId> groups;
};
// Releases a fenced incarnation's locks without replaying its log. Loses data.
struct DeclareLogLost {
  Incarnation fenced = 0;
};
// Lets every unverified group merge without the nodes that are down. Loses data if the disk of a
// live node has been restored to an earlier state.
struct TrustLiveDisks {};
// As DrainNode, for one disk. Both are refused if the other disks have no room.
struct DrainDisk {
  std::string node_name;
  std::string path;
  bool is_draining = true;
};
// Deletes a disk that is not online. Refused if an unavailable group may need it.
struct RemoveDisk {
  std::string node_name;
  std::string path;
};
// Refused if the disks have no room for the further replicas.
struct SetReplicaCount {
  uint32_t count = 0;
};
// Records that groups lose ranges of blocks, and ends every live incarnation.
struct DeclareRangesLost {
  // Each with its CountCounterLosses(), plus 1 if it loses its allocation counters.
  std::vector<std::pair<GroupId, uint32_t>> groups;
};
// As DrainNode, for all of the nodes or none.
struct DrainNodes {
  std::vector<std::string> names;
  bool is_draining = true;
};
// Prepares all of the nodes, or none, to be off together; see docs/maintenance.md. Refused if no
// other disk has room for a group that lies wholly on them. A duration of 0 ends their maintenance.
struct SetMaintenance {
  std::vector<std::string> names;
  uint32_t duration_seconds = 0;
};

using OperatorChange = std::variant<DrainNode, RemoveNode, DeclareGroupsLost, DeclareLogLost,
                                    TrustLiveDisks, DrainDisk, RemoveDisk, SetReplicaCount,
                                    DeclareRangesLost, DrainNodes, SetMaintenance>;

}  // namespace wutong::cluster
