#include "cluster/map_edits.h"

#include <ranges>

#include "cluster/keyring_edits.h"
#include "cluster/write_sets.h"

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

void RemoveIncarnation(ClusterMap& map, Incarnation incarnation,
                       std::optional<uint64_t> last_sequence) {
  auto& last_sequences = map.nodes.at(map.incarnations.at(incarnation).node).last_sequences;
  if (last_sequence) last_sequences[incarnation] = *last_sequence;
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
    if (record != nullptr) RemoveIncarnation(map, change.fenced, record->last_sequence.value_or(0));
    return {};
  }

  Result<> operator()(const MarkComplete& change) const {
    return EditGroups(change.groups, CompleteResync);
  }
  Result<> operator()(const MarkMerged& change) const {
    return EditGroups(change.groups, CompleteMerge);
  }
  Result<> operator()(const MarkRecentWritesCopied& change) const {
    return EditGroups({change.group},
                      [&](GroupRecord& group, NodeId node, Epoch join_epoch, Epoch epoch) {
                        CompleteRecentCopy(group, node, join_epoch, change.first_version, epoch);
                      });
  }
  Result<> operator()(const DeclineMerge& change) const {
    return EditGroups({change.group}, [](GroupRecord& group, NodeId node, Epoch merge_epoch,
                                         Epoch) { ReplaceMergeTarget(group, node, merge_epoch); });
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
    const NodeId node = map.incarnations.at(sender).node;
    for (const GroupEpoch& entry : entries) {
      edit(map.groups[entry.group], node, entry.epoch, map.epoch);
    }
    return {};
  }

  ClusterMap& map;
  Incarnation sender;
  uint64_t sequence;
};

struct OperatorChangeEditor {
  Result<> operator()(const DrainNode& change) const {
    map.nodes.at(TRY(FindNode(change.name))).is_draining = change.is_draining;
    return {};
  }

  Result<> operator()(const RemoveNode& change) const {
    if (!FindNodeByName(map, change.name) && RevokeNodeKey(map.keyring, change.name)) return {};
    const NodeId node = TRY(FindNode(change.name));
    for (const auto& [incarnation, record] : map.incarnations) {
      if (record.node != node) continue;
      return MakeError(ErrorCode::kConflict, "node {:?} {}", change.name,
                       record.state == IncarnationState::kLive
                           ? "is running: drain it and stop it first"
                           : "has a log that is not recovered yet");
    }
    for (size_t id = 0; id < map.groups.size(); ++id) {
      const GroupRecord& group = map.groups[id];
      if (group.GetPrimary()) continue;
      for (const PastWriteSet& set : group.past_write_sets) {
        if (!set.Contains(node)) continue;
        return MakeError(ErrorCode::kConflict,
                         "group {} is unavailable and may need the disk of node {:?}", id,
                         change.name);
      }
    }
    ForgetDisk(map, node);
    for (GroupRecord& group : map.groups) {
      NodeList& assigned = group.assigned_nodes;
      assigned.erase(std::remove(assigned.begin(), assigned.end(), node), assigned.end());
    }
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
    if (std::ranges::none_of(map.nodes | std::views::values, HasLiveDisk)) {
      return MakeError(ErrorCode::kConflict, "no storage node is live");
    }
    for (const GroupId id : change.groups) {
      TrustLiveMembers(map, id);
      if (map.IsLost(id)) ResetLostGroup(id);
    }
    return {};
  }

  Result<> operator()(const TrustLiveDisks& /*change*/) const {
    for (size_t id = 0; id < map.groups.size(); ++id) {
      if (map.IsUnverified(id)) TrustLiveMembers(map, id);
    }
    return {};
  }

  void ResetLostGroup(GroupId id) const {
    GroupRecord& group = map.groups[id];
    // Each live node that may store a part of the group becomes a set that the merge must cover.
    NodeList candidates = group.assigned_nodes;
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) candidates.push_back(member.node);
    }
    std::vector<PastWriteSet> sets;
    for (const NodeId node : candidates) {
      if (HasLiveDisk(map.nodes.at(node))) sets.push_back({.members = {{node}}});
    }
    for (const auto& [node, record] : map.nodes) {
      if (sets.empty() && HasLiveDisk(record)) sets.push_back({.members = {{node}}});
    }
    group.past_write_sets = std::move(sets);
    ++group.loss_count;
    group.loss_epoch = map.epoch;
    // What remains of a log may be older than blocks that have gone home.
    std::erase_if(map.incarnations, [&](const auto& entry) {
      return entry.second.state == IncarnationState::kFenced && entry.second.log_group == id;
    });
  }

  Result<> operator()(const DeclareLogLost& change) const {
    if (!map.incarnations.contains(change.fenced) || map.IsLive(change.fenced)) {
      return MakeError(ErrorCode::kNotFound, "incarnation {} has no log that awaits recovery",
                       change.fenced);
    }
    RemoveIncarnation(map, change.fenced, std::nullopt);
    return {};
  }

  static bool HasLiveDisk(const NodeRecord& node) {
    return node.incarnation != 0 && node.disk_id != 0;
  }

  Result<NodeId> FindNode(const std::string& name) const {
    if (const std::optional<NodeId> node = FindNodeByName(map, name)) return *node;
    return MakeError(ErrorCode::kNotFound, "the cluster has no node named {:?}", name);
  }

  ClusterMap& map;
};

}  // namespace

std::optional<NodeId> FindNodeByName(const ClusterMap& map, std::string_view name) {
  for (const auto& [id, node] : map.nodes) {
    if (node.name == name) return id;
  }
  return std::nullopt;
}

Result<Incarnation> AddIncarnation(ClusterMap& map, const JoinRequest& request, bool is_disk_old) {
  const NodeIdentity& identity = request.identity;
  const std::optional<NodeId> known_id = FindNodeByName(map, identity.name);
  const NodeId id = known_id ? *known_id : TRY(AllocateNodeId(map));
  NodeRecord& node = map.nodes[id];
  CHECK(node.incarnation == 0);
  if (known_id && (node.disk_id != identity.disk_id || is_disk_old)) ForgetDisk(map, id);
  if (request.sealed_join_epoch != node.join_epoch) {
    LimitVerifiedVersion(map, id, node.counted_writes);
  }

  node.name = identity.name;
  node.address = identity.address;
  node.failure_domain = identity.failure_domain;
  node.disk_id = identity.disk_id;
  node.is_controller = identity.is_controller;
  node.max_feature_level = identity.feature_levels.max;
  node.incarnation = ++map.last_incarnation;
  node.join_epoch = map.epoch;
  std::erase_if(node.last_sequences, [&](const auto& entry) {
    return request.oldest_awaited_incarnation == 0 ||
           entry.first < request.oldest_awaited_incarnation;
  });
  map.incarnations[node.incarnation] = {
      .node = id, .join_epoch = map.epoch, .join_id = request.join_id};
  return node.incarnation;
}

void FenceIncarnation(ClusterMap& map, Incarnation incarnation) {
  IncarnationRecord& record = map.incarnations.at(incarnation);
  record.state = IncarnationState::kFenced;
  NodeRecord& node = map.nodes.at(record.node);
  node.incarnation = 0;
  node.fence_tick = map.tick;
  RemoveReplicas(map, record.node);
  if (!record.log_group) RemoveIncarnation(map, incarnation, 0);
}

bool AssignRecoverers(ClusterMap& map, const std::function<bool(NodeId)>& is_responsive) {
  std::map<Incarnation, int> log_counts;
  std::vector<IncarnationRecord*> unassigned;
  for (auto& [incarnation, record] : map.incarnations) {
    if (record.state == IncarnationState::kLive) {
      if (is_responsive(record.node)) log_counts.emplace(incarnation, 0);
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
      return std::pair(entry.second, entry.first != preferred);
    });
    record->recoverer = recoverer->first;
    ++recoverer->second;
  }
  return false;
}

Result<> ApplyMapChange(ClusterMap& map, Incarnation sender, const ChangeMapRequest& request) {
  return std::visit(MapChangeEditor{map, sender, request.sequence}, request.change);
}

Result<> ApplyOperatorChange(ClusterMap& map, const OperatorChange& change) {
  return std::visit(OperatorChangeEditor{map}, change);
}

}  // namespace wutong::cluster
