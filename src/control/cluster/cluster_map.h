#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/controller/node_stability.h"
#include "cluster/map/disk_record.h"
#include "cluster/map/fence_record.h"
#include "cluster/map/keyring.h"
#include "cluster/map/quota_table.h"
#include "cluster/map/restart_reservation.h"
#include "cluster/map/snapshot_table.h"
#include "cluster/process_token.h"
#include "rpc/rpc_endpoint.h"

namespace wutong::cluster {

// The groups that a cluster creates for each disk.
inline constexpr int kHomeGroupCount = 16;

inline constexpr Version kUnboundedVersion = std::numeric_limits<Version>::max();

using NodeList = boost::container::small_vector<NodeId, 3>;

using DiskList = boost::container::small_vector<DiskId, 3>;

// Returns whether `disks` had `disk`.
inline bool EraseDisk(DiskList& disks, DiskId disk) {
  const auto entry = std::ranges::find(disks, disk);
  if (entry == disks.end()) return false;
  disks.erase(entry);
  return true;
}

struct NodeRecord {
  static constexpr size_t kBaseFieldCount = 11;

  std::string name;  // Unique; chosen by the operator.
  Address address;
  std::string failure_domain;
  Incarnation incarnation = 0;  // The live one, or 0 while the node is down.
  bool is_controller = false;
  bool is_draining = false;  // Its replicas move to other nodes.
  Epoch join_epoch = 0;      // Of its latest incarnation.
  uint64_t fence_tick = 0;   // When its latest incarnation was fenced.
  // The last sequence numbers of recovered incarnations that the node's process may ask for.
  std::map<Incarnation, uint64_t> last_sequences;
  uint32_t max_feature_level = 0;  // Of the program of its latest incarnation.
  NodeStability stability;
  NodeSlowness slowness;
  uint64_t maintenance_end_tick = 0;  // Not 0 while it is in maintenance; see docs/maintenance.md.
  bool is_ephemeral = false;          // It has no disk or vote, and is deleted once it has gone.

  bool IsInMaintenance() const { return maintenance_end_tick != 0; }
  // Whether it may be powered off at any time.
  bool IsTransient() const { return is_ephemeral || IsInMaintenance(); }
  RestartReservation restart;
  std::string release;  // Of its latest incarnation. Empty if it or its controller ran 0.2.
  FenceRecord fence;

  friend bool operator==(const NodeRecord&, const NodeRecord&) = default;
};

enum class IncarnationState : uint8_t { kLive, kFenced };

// How a node leaves in order. Each kind has the conditions of the table in docs/maintenance.md.
enum class DepartureKind : uint8_t { kSignal, kStop, kRestart };

// Present from an incarnation's join until its log has been recovered. Numbers are issued in
// increasing order, so an absent one that a message names has been recovered. An incarnation that
// has no log is recovered in the epoch of its fence.
struct IncarnationRecord {
  static constexpr size_t kBaseFieldCount = 9;

  NodeId node = 0;
  IncarnationState state = IncarnationState::kLive;
  Epoch join_epoch = 0;
  std::optional<GroupId> log_group;       // Unset until the incarnation opens its log.
  std::vector<GroupId> spare_log_groups;  // May hold unused copies of the log.
  Incarnation recoverer = 0;              // If fenced: the live incarnation that replays the log.
  std::optional<uint64_t> last_sequence;  // Once the log is replayed: its last record.
  uint64_t join_id = 0;                   // Identifies retries of the join request.
  uint64_t log_change_sequence = 0;       // Of the SetLogGroups request that was applied last.
  uint64_t disk_change_sequence = 0;      // Likewise for SetDisks.
  ProcessToken process = ProcessToken::kNone;
  uint64_t snapshot_change_sequence = 0;  // Likewise for CreateSnapshot and SnapshotSchedule.
  uint64_t quota_change_sequence = 0;     // Likewise for SetQuota.
  // When its departure was last granted, or 0. Its fence or its heartbeat ends the grant.
  Epoch departure_epoch = 0;
  DepartureKind departure_kind = DepartureKind::kSignal;

  // Whether all that the fenced incarnation has logged is home. It then holds no lock.
  bool IsReplayed() const { return last_sequence.has_value(); }

  friend bool operator==(const IncarnationRecord&, const IncarnationRecord&) = default;
};

enum class ReplicaRole : uint8_t {
  kMember,      // While incomplete, it resyncs and then sends MarkComplete.
  kSubstitute,  // Incomplete; takes recent and new writes. It may become a kMember.
  kRetiring,    // Marked incomplete; leaves once its node has installed this role. No resync.
};

struct Replica {
  NodeId node = 0;  // That of `disk`.
  DiskId disk{};
  Epoch join_epoch = 0;      // When it joined the write set.
  bool is_complete = false;  // It has every acknowledged write, and may serve reads.
  ReplicaRole role = ReplicaRole::kMember;
  Epoch retire_epoch = 0;            // When it became kRetiring.
  bool needs_recent_writes = false;  // Until a substitute sends MarkRecentWritesCopied.

  bool NeedsRecentWrites() const { return role == ReplicaRole::kSubstitute && needs_recent_writes; }
  bool NeedsResync() const { return !is_complete && role == ReplicaRole::kMember; }
  friend bool operator==(const Replica&, const Replica&) = default;
};

struct PastMember {
  DiskId disk{};
  // The disk is known to have the set's writes below this version. It has the later ones
  // too, unless it was restored to a state from just before a crash, which no write counter
  // reveals.
  Version verified_version = kUnboundedVersion;

  friend bool operator==(const PastMember&, const PastMember&) = default;
};

// A member whose disk has been removed from the map, or exchanged for an old copy. It is a member
// again if it returns with a write counter in this range.
struct FormerMember {
  uint64_t uuid = 0;
  uint64_t first_write_counter = 0;
  uint64_t end_write_counter = 0;
  Version verified_version = 0;

  friend bool operator==(const FormerMember&, const FormerMember&) = default;
};

struct PastWriteSet {
  static constexpr size_t kBaseFieldCount = 3;

  boost::container::small_vector<PastMember, 3> members;  // Ascending.
  Epoch end_epoch = 0;  // A member that has installed it accepts no more writes of this set.
  // Its writes from this version on are in a later set too.
  Version end_version = kUnboundedVersion;
  std::vector<FormerMember> former_members;

  bool Contains(DiskId disk) const {
    return std::ranges::count(members, disk, &PastMember::disk) > 0;
  }
  friend bool operator==(const PastWriteSet&, const PastWriteSet&) = default;
};

struct GroupRecord {
  static constexpr size_t kBaseFieldCount = 15;

  NodeId home_node = 0;
  // Every write goes to all of these. Their disks are online, and no node has two complete ones.
  // The first complete one is the primary, whose node is the group's lock master. Empty if no
  // complete replica is online.
  std::vector<Replica> write_set;
  Epoch write_set_epoch = 0;  // When `write_set` last gained or lost a disk.
  Epoch primary_epoch = 0;    // When the primary last changed.
  Epoch creation_epoch = 0;   // The replicas of this epoch are complete and empty.

  // Where the replicas belong. The first is on `home_node`. Fewer than the map's `replica_count` if
  // no further disk has room.
  DiskList assigned_disks;
  // The disks that were assigned until they failed or stayed away. One that returns is assigned
  // again.
  DiskList absent_disks;
  bool is_under_repair = false;  // An assigned disk has been lost since the group was last healthy.
  // Every acknowledged write is on each disk of one of these sets, or of `write_set`. The latest is
  // last. Cleared when at least two replicas are complete and none is incomplete.
  std::vector<PastWriteSet> past_write_sets;
  // While `write_set` is empty: the online disks that together have every acknowledged write, or
  // none if there are no such disks yet. The first merges from the others, which list their blocks
  // after installing `merge_epoch` and draining, and then sends MarkMerged.
  std::vector<DiskId> merge_disks;
  Epoch merge_epoch = 0;  // When `merge_disks` was set.
  // The usual target of the merge has declined it, so the next is the disk with most free space.
  bool is_merge_target_full = false;
  // The consensus store has lost the write counters, so no `verified_version` can be trusted.
  bool may_have_old_disk = false;
  // How often an operator has accepted the loss of the group's contents, and when last.
  uint32_t loss_count = 0;
  Epoch loss_epoch = 0;
  // Set by a loss whose repair moves the surviving files. Release 0.2.0 left them in place.
  bool are_survivors_moved = false;
  // The accepted losses of only the allocation counters, since `loss_count` last rose.
  uint32_t counter_loss_count = 0;
  Epoch range_loss_epoch = 0;  // Of the last DeclareRangesLost.
  // The write set spans two nodes, but a write would not survive the loss of their failure domain.
  bool lacks_second_domain = false;
  // The disks that may have blocks whose loss has been accepted. Such a disk joins no write set or
  // merge until it has dropped its copy.
  std::vector<uint64_t> obsolete_copy_uuids;
  uint32_t merge_count = 0;
  bool may_lack_epochs = false;   // See cluster/edits/unverified_groups.h.
  bool has_slow_replica = false;  // A node of `write_set` is slow, so new blocks avoid the group.
  // Only in group 0, from feature level 4: the generation of the file handles of a new mount. Each
  // merge replaces it, because it may have followed a restore.
  uint32_t handle_generation = 0;

  bool HasObsoleteCopy(uint64_t uuid) const {
    return std::ranges::count(obsolete_copy_uuids, uuid) > 0;
  }
  // Selects the block numbers that the group hands out.
  uint32_t CountCounterLosses() const { return loss_count + counter_loss_count; }
  // An incarnation that has joined by then may have cached blocks that the group no longer stores.
  Epoch GetLastLossEpoch() const { return std::max(loss_epoch, range_loss_epoch); }
  const Replica* FindPrimaryReplica() const {
    const auto replica = std::ranges::find(write_set, true, &Replica::is_complete);
    return replica == write_set.end() ? nullptr : &*replica;
  }
  std::optional<NodeId> GetPrimary() const {
    const Replica* replica = FindPrimaryReplica();
    return replica == nullptr ? std::nullopt : std::optional(replica->node);
  }
  // Returns nullptr if `disk` is not in the write set.
  const Replica* FindReplica(DiskId disk) const {
    const auto replica = std::ranges::find(write_set, disk, &Replica::disk);
    return replica == write_set.end() ? nullptr : &*replica;
  }
  // Whether a write would be durable on two machines.
  bool IsWritable() const { return SpansTwoNodes() && !lacks_second_domain; }
  // Whether any node may write to the group: an earlier release ignores `lacks_second_domain`.
  bool SpansTwoNodes() const {
    return std::ranges::any_of(write_set, [this](const Replica& replica) {
      return replica.node != write_set.front().node;
    });
  }
  uint32_t CountCompleteReplicas() const {
    return std::ranges::count(write_set, true, &Replica::is_complete);
  }
  friend bool operator==(const GroupRecord&, const GroupRecord&) = default;
};

// The epochs from `first_epoch` on that one term has committed. See map_lineage.h.
struct LineageSegment {
  Epoch base_epoch = 0;  // The predecessor of `first_epoch`. A restore skips the numbers between.
  Epoch first_epoch = 0;
  uint64_t term_id = 0;

  friend bool operator==(const LineageSegment&, const LineageSegment&) = default;
};

struct ClusterMap {
  static constexpr size_t kBaseFieldCount = 11;

  Epoch epoch = 0;
  uint32_t replica_count = 2;
  std::map<NodeId, NodeRecord> nodes;
  std::map<DiskId, DiskRecord> disks;
  std::map<Incarnation, IncarnationRecord> incarnations;
  std::vector<GroupRecord> groups;  // Indexed by GroupId. Empty until the cluster has formed.
  uint64_t cluster_id = 0;
  uint64_t tick = 0;  // The controller's tick when it committed `epoch`.
  Incarnation last_incarnation = 0;
  uint32_t feature_level = 0;  // See feature_level.h.
  Keyring keyring;
  std::vector<LineageSegment> lineage;  // The latest segments, oldest first.
  // The incarnations whose logs were given up before their replay, in that order.
  std::vector<Incarnation> lost_logs;
  SnapshotTable snapshots;
  QuotaTable quotas;

  // Of groups and logs. It rises with each loss that an operator accepts.
  uint32_t CountLosses() const {
    uint32_t count = lost_logs.size();
    for (const GroupRecord& group : groups) count += group.loss_count;
    return count;
  }
  Epoch GetLastLossEpoch() const {
    Epoch last_epoch = 0;
    for (const GroupRecord& group : groups) {
      last_epoch = std::max(last_epoch, group.GetLastLossEpoch());
    }
    return last_epoch;
  }
  bool IsLive(Incarnation incarnation) const {
    const auto record = incarnations.find(incarnation);
    return record != incarnations.end() && record->second.state == IncarnationState::kLive;
  }
  // Whether the incarnation is live, or fenced with a log that has not been replayed.
  bool MayHoldLocks(Incarnation incarnation) const {
    const auto record = incarnations.find(incarnation);
    return record != incarnations.end() && !record->second.IsReplayed();
  }
  bool IsOnline(DiskId disk) const { return disks.at(disk).state == DiskState::kOnline; }
  std::optional<DiskId> FindDisk(uint64_t uuid) const;
  // Whether `node` has a disk that has not failed.
  bool HasDisk(NodeId node) const;

  bool IsWritable(GroupId group) const {
    return group < groups.size() && groups[group].IsWritable();
  }
  // Whether the group has `replica_count` complete replicas.
  bool IsHealthy(GroupId group) const {
    return groups[group].CountCompleteReplicas() >= replica_count;
  }
  // Whether the group is unavailable, and some acknowledged writes are on no online disk.
  bool IsLost(GroupId group) const;
  // Whether the group is unavailable, because its only online copy of some writes may lack the last
  // ones, and a disk that may return has another copy; or because of `may_lack_epochs`.
  bool IsUnverified(GroupId group) const;
  // If the group is unverified but not lost, and one online disk has all that remains of it: that
  // disk.
  std::optional<DiskId> FindUnverifiedCopy(GroupId group) const;
  // The disks of one node count once, because they can be restored to an old state together.
  size_t CountOnlineNodes(const PastWriteSet& set) const;
  // The lowest version that a substitute must copy, so that a merge can trust any one member of
  // each past write set.
  Version GetLowestUnverifiedVersion(GroupId group) const;
  // Whether `disk` may delete what it stores of `group`. Until then, a merge may need it.
  bool MayDropGroup(DiskId disk, GroupId group) const {
    const GroupRecord& record = groups[group];
    if (record.FindReplica(disk) != nullptr) return false;
    if (disks.contains(disk) && record.HasObsoleteCopy(disks.at(disk).uuid)) {
      return record.GetPrimary().has_value();
    }
    return IsHealthy(group) && record.past_write_sets.empty() &&
           std::ranges::count(record.absent_disks, disk) == 0;
  }
  friend bool operator==(const ClusterMap&, const ClusterMap&) = default;
};

}  // namespace wutong::cluster
