#include "cluster/edits/map_edits.h"

#include <ranges>
#include <set>

#include "base/safety_rules.h"
#include "cluster/edits/disk_edits.h"
#include "cluster/edits/keyring_edits.h"
#include "cluster/edits/placement.h"
#include "cluster/edits/probation.h"
#include "cluster/edits/quota_edits.h"
#include "cluster/edits/restart_edits.h"
#include "cluster/edits/snapshot_edits.h"
#include "cluster/edits/write_sets.h"
#include "cluster/map/handle_generation.h"

namespace wutong::cluster {
namespace {

// Bounds NodeRecord::last_sequences if a process keeps awaiting its first incarnation.
constexpr size_t kMaxLastSequenceCount = 1024;

Result<NodeId> AllocateNodeId(const ClusterMap& map) {
  NodeId id = 0;
  for (const auto& [used_id, node] : map.nodes) {
    if (used_id == id) ++id;
  }
  if (id >= kMaxNodeCount) {
    return MakeError(ErrorCode::kNoSpace, "the cluster already has {} nodes", kMaxNodeCount);
  }
  return id;
}

Incarnation IssueIncarnation(ClusterMap& map) {
  const auto has_same_address = [&map](const auto& entry) {
    return (map.last_incarnation - entry.first) % kLogAddressCount == 0;
  };
  ++map.last_incarnation;
  while (std::ranges::any_of(map.incarnations, has_same_address)) ++map.last_incarnation;
  return map.last_incarnation;
}

// Without a `last_sequence`, its log is lost.
void RemoveIncarnation(ClusterMap& map, Incarnation incarnation,
                       std::optional<uint64_t> last_sequence) {
  auto& last_sequences = map.nodes.at(map.incarnations.at(incarnation).node).last_sequences;
  if (last_sequence) {
    last_sequences[incarnation] = *last_sequence;
  } else {
    map.lost_logs.push_back(incarnation);
  }
  if (last_sequences.size() > kMaxLastSequenceCount) last_sequences.erase(last_sequences.begin());
  map.incarnations.erase(incarnation);
}

Result<> CheckGroupId(const ClusterMap& map, GroupId group) {
  if (group < map.groups.size()) return {};
  return MakeError(ErrorCode::kConflict, "group {} does not exist: the cluster has {} groups",
                   group, map.groups.size());
}

struct MapChangeEditor {
  Result<> operator()(const SetLogGroups& change) const {
    TRY(CheckGroupId(map, std::max(change.log_group, change.spare_log_group.value_or(0))));
    IncarnationRecord& record = map.incarnations.at(sender);
    // A delayed duplicate must not switch the log back.
    if (sequence <= record.log_change_sequence) return {};
    record.log_change_sequence = sequence;
    record.log_group = change.log_group;
    // An abandoned copy is in no checkpoint of the log until a later move completes.
    std::vector<GroupId>& spares = record.spare_log_groups;
    if (!change.spare_log_group) {
      spares.clear();
    } else if (std::ranges::count(spares, *change.spare_log_group) == 0) {
      spares.push_back(*change.spare_log_group);
    }
    return {};
  }

  Result<> operator()(const MarkReplayed& change) const {
    IncarnationRecord* record = TRY(FindAssignedLog(change.fenced));
    if (record != nullptr && !record->last_sequence) record->last_sequence = change.last_sequence;
    return {};
  }

  Result<> operator()(const MarkRecovered& change) const {
    const IncarnationRecord* record = TRY(FindAssignedLog(change.fenced));
    if (record == nullptr) return {};
    RemoveIncarnation(map, change.fenced,
                      change.is_lost ? record->last_sequence : record->last_sequence.value_or(0));
    return {};
  }

  Result<> operator()(const MarkComplete& change) const {
    return EditGroups(change.groups, CompleteResync);
  }
  Result<> operator()(const MarkMerged& change) const {
    return EditGroups(
        change.groups, [this](GroupRecord& group, DiskId disk, Epoch merge_epoch, Epoch epoch) {
          const uint32_t merge_count = group.merge_count;
          CompleteMerge(group, map.incarnations.at(sender).node, disk, merge_epoch, epoch);
          if (&group == &map.groups.front() && group.merge_count != merge_count) {
            RenewHandleGeneration(map);
          }
        });
  }
  Result<> operator()(const MarkRecentWritesCopied& change) const {
    return EditGroups({change.group},
                      [&](GroupRecord& group, DiskId disk, Epoch join_epoch, Epoch epoch) {
                        CompleteRecentCopy(group, disk, join_epoch, change.first_version, epoch);
                      });
  }
  Result<> operator()(const DeclineMerge& change) const {
    return EditGroups({change.group}, [](GroupRecord& group, DiskId disk, Epoch merge_epoch,
                                         Epoch) { ReplaceMergeTarget(group, disk, merge_epoch); });
  }

  Result<> operator()(const SetDisks& change) const {
    uint64_t& last_sequence = map.incarnations.at(sender).disk_change_sequence;
    if (sequence <= last_sequence) return {};
    TRY(CheckDeclarations(map, change.disks));
    last_sequence = sequence;
    SetNodeDisks(map, map.incarnations.at(sender).node, change.disks, reports);
    return {};
  }

  Result<> operator()(const SnapshotChange& change) const {
    if (std::holds_alternative<EndSnapshotPhase>(change) ||
        std::holds_alternative<DeleteSnapshot>(change)) {
      return ApplySnapshotChange(map, change);
    }
    // A delayed duplicate must not create a deleted snapshot again, or undo a later schedule.
    uint64_t& last_sequence = map.incarnations.at(sender).snapshot_change_sequence;
    if (sequence <= last_sequence) return {};
    TRY(ApplySnapshotChange(map, change));
    last_sequence = sequence;
    return {};
  }

  Result<> operator()(const QuotaChange& change) const {
    return ApplyQuotaChange(map, sender, sequence, change);
  }

  Result<> operator()(const ReserveForRestart& change) const {
    return StartReservation(map, sender, sequence, change);
  }
  Result<> operator()(const EndRestartReservation& change) const {
    return EndReservation(map, sender, sequence, change);
  }

  // Returns nullptr if `fenced` has been recovered.
  Result<IncarnationRecord*> FindAssignedLog(Incarnation fenced) const {
    const auto record = map.incarnations.find(fenced);
    if (record == map.incarnations.end()) return nullptr;
    if (record->second.recoverer != sender) {
      return MakeError(ErrorCode::kConflict, "incarnation {} is not the recoverer of {}", sender,
                       fenced);
    }
    return &record->second;
  }

  Result<> EditGroups(const std::vector<GroupEpoch>& entries, auto edit) const {
    for (const GroupEpoch& entry : entries) TRY(CheckGroupId(map, entry.group));
    for (const GroupEpoch& entry : entries) {
      edit(map.groups[entry.group], entry.disk, entry.epoch, map.epoch);
    }
    return {};
  }

  ClusterMap& map;
  Incarnation sender;
  uint64_t sequence;
  DiskReports& reports;
};

struct OperatorChangeEditor {
  Result<> operator()(const DrainNode& change) const {
    return (*this)(DrainNodes{{change.name}, change.is_draining});
  }

  Result<> operator()(const DrainNodes& change) const {
    ClusterMap changed_map = map;
    for (const std::string& name : change.names) {
      changed_map.nodes.at(TRY(FindNode(name))).is_draining = change.is_draining;
    }
    return AdoptIfRoom(std::move(changed_map), change.is_draining);
  }

  Result<> operator()(const SetMaintenance& change) const {
    const uint64_t tick_count = std::chrono::seconds(change.duration_seconds) / kTickInterval;
    ClusterMap changed_map = map;
    for (const std::string& name : change.names) {
      changed_map.nodes.at(TRY(FindNode(name))).maintenance_end_tick =
          tick_count == 0 ? 0 : map.tick + tick_count;
    }
    if (tick_count > 0) TRY(CheckRoomForMaintenance(changed_map, inputs));
    map = std::move(changed_map);
    return {};
  }

  Result<> operator()(const DrainDisk& change) const {
    const DiskId disk = TRY(FindDiskByPath(map, TRY(FindNode(change.node_name)), change.path));
    ClusterMap changed_map = map;
    changed_map.disks.at(disk).is_draining = change.is_draining;
    return AdoptIfRoom(std::move(changed_map), change.is_draining);
  }

  Result<> operator()(const SetReplicaCount& change) const {
    if (change.count != 2 && change.count != 3) {
      return MakeError(ErrorCode::kInvalidArgument, "the replica count is 2 or 3, not {}",
                       change.count);
    }
    ClusterMap changed_map = map;
    changed_map.replica_count = change.count;
    return AdoptIfRoom(std::move(changed_map), change.count > map.replica_count);
  }

  Result<> AdoptIfRoom(ClusterMap changed_map, bool needs_room) const {
    if (needs_room) TRY(CheckRoomForChange(map, changed_map, inputs));
    map = std::move(changed_map);
    return {};
  }

  Result<> operator()(const RemoveDisk& change) const {
    const DiskId disk = TRY(FindDiskByPath(map, TRY(FindNode(change.node_name)), change.path));
    TRY(CheckDiskIsExpendable(map, disk));
    if (map.IsOnline(disk))
      return MakeError(ErrorCode::kConflict, "disk {:?} is online", change.path);
    DeleteDisk(map, disk, inputs.reports);
    return {};
  }

  Result<> operator()(const RemoveNode& change) const {
    if (!FindNodeByName(map, change.name) && RevokeNodeKey(map.keyring, change.name)) return {};
    const NodeId node = TRY(FindNode(change.name));
    TRY(CheckNodeIsExpendable(map, node));
    std::vector<DiskId> disks;
    for (const auto& [id, disk] : map.disks) {
      if (disk.node == node) disks.push_back(id);
    }
    for (const DiskId disk : disks) DeleteDisk(map, disk, inputs.reports);
    map.nodes.erase(node);
    RevokeNodeKey(map.keyring, change.name);
    return {};
  }

  Result<> operator()(const DeclareGroupsLost& change) const {
    for (const GroupId id : change.groups) {
      TRY(CheckGroupId(map, id));
      if (!map.IsLost(id) && !map.IsUnverified(id)) {
        return MakeError(ErrorCode::kConflict, "group {} is not lost", id);
      }
    }
    if (std::ranges::count(map.disks | std::views::values, DiskState::kOnline,
                           &DiskRecord::state) == 0) {
      return MakeError(ErrorCode::kConflict, "no storage node is live");
    }
    for (const GroupId id : change.groups) {
      TrustLiveMembers(map, id);
      map.groups[id].may_lack_epochs = false;
      if (map.IsLost(id)) ResetLostGroup(id);
    }
    return {};
  }

  Result<> operator()(const DeclareRangesLost& change) const {
    for (const auto& [id, count] : change.groups) TRY(CheckGroupId(map, id));
    for (const auto& [id, count] : change.groups) {
      GroupRecord& group = map.groups[id];
      group.counter_loss_count += count > group.CountCounterLosses();
      group.range_loss_epoch = map.epoch;
    }
    return {};
  }

  Result<> operator()(const TrustLiveDisks& /*change*/) const {
    for (size_t id = 0; id < map.groups.size(); ++id) {
      if (map.IsUnverified(id)) TrustLiveMembers(map, id);
      map.groups[id].may_lack_epochs = false;
    }
    return {};
  }

  // Lists each disk that may have recent writes of `group`, except those of `merged_sets`.
  void RecordObsoleteCopies(GroupRecord& group,
                            const std::vector<PastWriteSet>& merged_sets) const {
    std::set<uint64_t> uuids(group.obsolete_copy_uuids.begin(), group.obsolete_copy_uuids.end());
    for (const DiskId disk : group.absent_disks) uuids.insert(map.disks.at(disk).uuid);
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) uuids.insert(map.disks.at(member.disk).uuid);
      for (const FormerMember& member : set.former_members) uuids.insert(member.uuid);
    }
    for (const PastWriteSet& set : merged_sets) {
      for (const PastMember& member : set.members) uuids.erase(map.disks.at(member.disk).uuid);
    }
    group.obsolete_copy_uuids.assign(uuids.begin(), uuids.end());
  }

  void ResetLostGroup(GroupId id) const {
    GroupRecord& group = map.groups[id];
    // Each online disk that may store a part of the group becomes a set that the merge must cover.
    DiskList candidates = group.assigned_disks;
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) candidates.push_back(member.disk);
    }
    std::vector<PastWriteSet> sets;
    for (const DiskId disk : candidates) {
      if (map.IsOnline(disk)) sets.push_back({.members = {{disk}}});
    }
    for (const auto& [disk, record] : map.disks) {
      if (sets.empty() && map.IsOnline(disk)) sets.push_back({.members = {{disk}}});
    }
    if (IsRuleEnabled("drop_obsolete_copies")) RecordObsoleteCopies(group, sets);
    group.past_write_sets = std::move(sets);
    group.loss_count += 1 + std::exchange(group.counter_loss_count, 0);
    group.are_survivors_moved = IsRuleEnabled("loss_hides_survivors");
    group.loss_epoch = map.epoch;
    // What remains of a log may be older than blocks that have gone home.
    for (const auto& [incarnation, record] : auto(map.incarnations)) {
      if (record.state == IncarnationState::kFenced && record.log_group == id) {
        RemoveIncarnation(map, incarnation, record.last_sequence);
      }
    }
  }

  Result<> operator()(const DeclareLogLost& change) const {
    if (!map.incarnations.contains(change.fenced) || map.IsLive(change.fenced)) {
      return MakeError(ErrorCode::kNotFound, "incarnation {} has no log that awaits recovery",
                       change.fenced);
    }
    RemoveIncarnation(map, change.fenced, std::nullopt);
    return {};
  }

  Result<NodeId> FindNode(const std::string& name) const {
    if (const std::optional<NodeId> node = FindNodeByName(map, name)) return *node;
    return MakeError(ErrorCode::kNotFound, "the cluster has no node named {:?}", name);
  }

  ClusterMap& map;
  const PlacementInputs& inputs;
};

}  // namespace

std::optional<NodeId> FindNodeByName(const ClusterMap& map, std::string_view name) {
  for (const auto& [id, node] : map.nodes) {
    if (node.name == name) return id;
  }
  return std::nullopt;
}

Result<Incarnation> AddIncarnation(ClusterMap& map, const JoinRequest& request,
                                   DiskReports& reports) {
  TRY(CheckDeclarations(map, request.disks));
  const NodeIdentity& identity = request.identity;
  const std::optional<NodeId> known_id = FindNodeByName(map, identity.name);
  const NodeId id = known_id ? *known_id : TRY(AllocateNodeId(map));
  NodeRecord& node = map.nodes[id];
  CHECK(node.incarnation == 0);

  node.name = identity.name;
  node.address = identity.address;
  node.failure_domain = identity.failure_domain;
  node.is_controller = identity.is_controller;
  node.is_ephemeral = identity.is_ephemeral;
  // A process that was only fenced may still be about to be powered off.
  if (request.oldest_awaited_incarnation == 0) node.maintenance_end_tick = 0;
  node.release = identity.release;
  node.max_feature_level = identity.feature_levels.max;
  node.incarnation = IssueIncarnation(map);
  node.join_epoch = map.epoch;
  std::erase_if(node.last_sequences, [&](const auto& entry) {
    return request.oldest_awaited_incarnation == 0 ||
           entry.first < request.oldest_awaited_incarnation;
  });
  map.incarnations[node.incarnation] = {
      .node = id, .join_epoch = map.epoch, .join_id = request.join_id, .process = request.process};
  StartProbation(node, request.wait_time, map.tick);
  SetNodeDisks(map, id, request.disks, reports);
  return node.incarnation;
}

void FenceIncarnation(ClusterMap& map, Incarnation incarnation, const DiskReports& reports) {
  IncarnationRecord& record = map.incarnations.at(incarnation);
  record.state = IncarnationState::kFenced;
  NodeRecord& node = map.nodes.at(record.node);
  node.incarnation = 0;
  node.fence_tick = map.tick;
  DetachNodeDisks(map, record.node, reports);
  if (!record.log_group) RemoveIncarnation(map, incarnation, 0);
}

void EndDueMaintenance(ClusterMap& map) {
  for (auto& [id, node] : map.nodes) {
    if (!node.IsInMaintenance() || map.tick < node.maintenance_end_tick) continue;
    Log(LogLevel::kWarning, "the maintenance of node {:?} has expired", node.name);
    node.maintenance_end_tick = 0;
  }
}

bool AssignRecoverers(ClusterMap& map, const std::function<bool(NodeId)>& is_responsive) {
  std::map<Incarnation, int> log_counts;
  std::vector<IncarnationRecord*> unassigned;
  for (auto& [incarnation, record] : map.incarnations) {
    if (record.state == IncarnationState::kLive) {
      if (!map.nodes.at(record.node).is_ephemeral && is_responsive(record.node))
        log_counts.emplace(incarnation, 0);
    } else if (!map.IsLive(record.recoverer)) {
      record.recoverer = 0;
      unassigned.push_back(&record);
    }
  }
  if (log_counts.empty()) return !unassigned.empty();
  for (const auto& [incarnation, record] : map.incarnations) {
    if (log_counts.contains(record.recoverer)) ++log_counts[record.recoverer];
  }
  for (IncarnationRecord* record : unassigned) {
    // The primary of the log's group reads the log from its own disk.
    const std::optional<NodeId> primary = map.groups[*record->log_group].GetPrimary();
    const Incarnation preferred = primary ? map.nodes.at(*primary).incarnation : 0;
    const auto recoverer = std::ranges::min_element(log_counts, {}, [&](const auto& entry) {
      const NodeRecord& node = map.nodes.at(map.incarnations.at(entry.first).node);
      return std::tuple(node.IsInMaintenance(), !node.stability.IsTrusted(), node.slowness.IsSlow(),
                        entry.second, entry.first != preferred);
    });
    record->recoverer = recoverer->first;
    ++recoverer->second;
  }
  return false;
}

Result<> ApplyMapChange(ClusterMap& map, Incarnation sender, const ChangeMapRequest& request,
                        DiskReports& reports) {
  return std::visit(MapChangeEditor{map, sender, request.sequence, reports}, request.change);
}

Result<> CheckNodeIsExpendable(const ClusterMap& map, NodeId node) {
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.node != node) continue;
    return MakeError(ErrorCode::kConflict, "node {:?} {}", map.nodes.at(node).name,
                     record.state == IncarnationState::kLive
                         ? "is running: drain it and stop it first"
                         : "has a log that is not recovered yet");
  }
  for (const auto& [id, disk] : map.disks) {
    if (disk.node == node) TRY(CheckDiskIsExpendable(map, id));
  }
  return {};
}

Result<> ApplyOperatorChange(ClusterMap& map, const OperatorChange& change,
                             const PlacementInputs& inputs) {
  return std::visit(OperatorChangeEditor{map, inputs}, change);
}

}  // namespace wutong::cluster
