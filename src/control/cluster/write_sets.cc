#include "cluster/write_sets.h"

#include <set>

#include "base/safety_rules.h"
#include "cluster/placement.h"

namespace wutong::cluster {
namespace {

bool Contains(const auto& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// Keeps `primary_epoch` right across the edits of its lifetime.
class PrimaryTracker {
 public:
  PrimaryTracker(GroupRecord& group, Epoch epoch)
      : group_(group), epoch_(epoch), primary_(group.GetPrimary()) {}
  PrimaryTracker(const PrimaryTracker&) = delete;
  ~PrimaryTracker() {
    if (group_.GetPrimary() != primary_) group_.primary_epoch = epoch_;
  }

 private:
  GroupRecord& group_;
  Epoch epoch_;
  std::optional<NodeId> primary_;
};

// Returns the member of `set` that is on `node`, which is added if necessary.
PastMember& InsertMember(PastWriteSet& set, NodeId node) {
  const auto member = std::ranges::lower_bound(set.members, node, {}, &PastMember::node);
  if (member != set.members.end() && member->node == node) return *member;
  return *set.members.insert(member, {node});
}

// An earlier set of the same nodes becomes a part of the new one.
void AppendPastWriteSet(GroupRecord& group, PastWriteSet set) {
  for (auto earlier = group.past_write_sets.begin(); earlier != group.past_write_sets.end();) {
    if (!std::ranges::equal(earlier->members, set.members, {}, &PastMember::node,
                            &PastMember::node)) {
      ++earlier;
      continue;
    }
    for (const auto& [node, version] : earlier->members) {
      Version& verified_version = InsertMember(set, node).verified_version;
      if (version < earlier->end_version) verified_version = std::min(verified_version, version);
    }
    earlier = group.past_write_sets.erase(earlier);
  }
  group.past_write_sets.push_back(std::move(set));
}

// Precedes each change of a write set's nodes. A set that was never committed, or that has fewer
// than two nodes, has acknowledged no write.
void ArchiveWriteSet(GroupRecord& group, Epoch epoch) {
  const bool is_committed = group.write_set_epoch < epoch || group.past_write_sets.empty();
  group.write_set_epoch = epoch;
  if (!is_committed || group.write_set.size() < 2) return;
  PastWriteSet set{.end_epoch = epoch};
  for (const Replica& replica : group.write_set) InsertMember(set, replica.node);
  AppendPastWriteSet(group, std::move(set));
}

void AddReplica(GroupRecord& group, NodeId node, ReplicaRole role, Epoch epoch) {
  ArchiveWriteSet(group, epoch);
  group.write_set.push_back({.node = node,
                             .join_epoch = epoch,
                             .role = role,
                             .needs_recent_writes = role == ReplicaRole::kSubstitute});
}

void RemoveReplica(GroupRecord& group, NodeId node, Epoch epoch) {
  ArchiveWriteSet(group, epoch);
  std::erase_if(group.write_set, [node](const Replica& replica) { return replica.node == node; });
}

// A complete replica has the writes of every past write set.
void MarkReplicaComplete(GroupRecord& group, Replica& replica) {
  replica.is_complete = true;
  replica.role = ReplicaRole::kMember;
  replica.retire_epoch = 0;
  replica.needs_recent_writes = false;
  for (PastWriteSet& set : group.past_write_sets) {
    InsertMember(set, replica.node).verified_version = kUnboundedVersion;
  }
}

bool IsMergeTarget(const GroupRecord& group, NodeId node, Epoch merge_epoch) {
  return !group.merge_nodes.empty() && group.merge_nodes.front() == node &&
         group.merge_epoch == merge_epoch;
}

class WriteSetPlanner {
 public:
  WriteSetPlanner(ClusterMap& map, const WriteSetInputs& inputs)
      : map_(map), inputs_(inputs), nodes_(ListPlacementNodes(map)) {
    std::vector<int> replica_counts(nodes_.size());
    for (const GroupRecord& group : map.groups) {
      for (const Replica& replica : group.write_set) ++replica_counts[replica.node];
    }
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].CanTakeReplica() && inputs.is_responsive(node)) {
        candidates_.emplace(replica_counts[node], node);
      }
    }
  }

  void UpdateWriteSet(GroupRecord& group) {
    const PrimaryTracker tracker(group, map_.epoch);
    AddAssignedNodes(group);
    RemoveSurplusReplicas(group);
    AddSubstitutes(group);

    const auto home = std::ranges::find(group.write_set, group.home_node, &Replica::node);
    if (home != group.write_set.end() && home->is_complete) {
      std::rotate(group.write_set.begin(), home, home + 1);
    }
    if (group.write_set.size() >= 2 && group.CountCompleteReplicas() == group.write_set.size()) {
      group.past_write_sets.clear();
      group.may_have_old_disk = false;
    }
  }

  // Returns whether the group could be merged, but waits for an absent member.
  bool PlanMerge(GroupId id, bool may_skip_absent_members) const {
    GroupRecord& group = map_.groups[id];
    if (map_.IsLost(id) && IsRuleEnabled("merge_covers_past_write_sets")) return false;
    if (map_.IsUnverified(id) &&
        (group.may_have_old_disk || IsRuleEnabled("merge_needs_verified_disk"))) {
      return false;
    }
    std::set<NodeId> sources;
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) {
        if (nodes_[member.node].is_live) sources.insert(member.node);
      }
    }
    if (sources.empty()) return false;
    if (HasAwaitedMember(group) && !may_skip_absent_members && IsRuleEnabled("merge_waits"))
      return true;
    for (const NodeId node : group.assigned_nodes) {
      if (sources.erase(node) > 0) group.merge_nodes.push_back(node);
    }
    group.merge_nodes.insert(group.merge_nodes.end(), sources.begin(), sources.end());
    const NodeId target = SelectMergeTarget(group);
    std::erase(group.merge_nodes, target);
    group.merge_nodes.insert(group.merge_nodes.begin(), target);
    group.merge_epoch = map_.epoch;
    return false;
  }

 private:
  static uint32_t CountStayingReplicas(const GroupRecord& group) {
    return group.write_set.size() -
           std::ranges::count(group.write_set, ReplicaRole::kRetiring, &Replica::role);
  }

  NodeId SelectMergeTarget(const GroupRecord& group) const {
    // A member of every set has least to copy.
    const auto member = std::ranges::find_if(group.merge_nodes, [&](NodeId node) {
      return std::ranges::all_of(group.past_write_sets,
                                 [node](const PastWriteSet& set) { return set.Contains(node); });
    });
    const NodeId usual_target =
        member == group.merge_nodes.end() ? group.merge_nodes.front() : *member;
    if (!group.is_merge_target_full) return usual_target;
    std::pair<uint64_t, NodeId> best_target{0, usual_target};
    for (const auto& [replica_count, node] : candidates_) {
      const uint64_t free_bytes = inputs_.get_free_bytes(node);
      if (node != usual_target && free_bytes > best_target.first) best_target = {free_bytes, node};
    }
    return best_target.second;
  }

  // Nodes boot at different speeds, and each one that a merge includes is one more copy to rely on.
  // A member of an earlier set is no longer awaited once it has been down for kMergeDelay.
  bool HasAwaitedMember(const GroupRecord& group) const {
    return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
      return std::ranges::any_of(set.members, [&](const PastMember& member) {
        return !nodes_[member.node].is_live &&
               (&set == &group.past_write_sets.back() ||
                map_.tick < map_.nodes.at(member.node).fence_tick + (kMergeDelay / kTickInterval));
      });
    });
  }

  void AddAssignedNodes(GroupRecord& group) const {
    for (const NodeId node : group.assigned_nodes) {
      if (!nodes_[node].is_live) continue;
      const auto replica = std::ranges::find(group.write_set, node, &Replica::node);
      if (replica == group.write_set.end()) {
        AddReplica(group, node, ReplicaRole::kMember, map_.epoch);
      } else if (replica->role == ReplicaRole::kRetiring) {
        MarkReplicaComplete(group, *replica);
      } else {
        replica->role = ReplicaRole::kMember;
      }
    }
  }

  void RemoveSurplusReplicas(GroupRecord& group) const {
    for (size_t i = group.write_set.size(); i-- > 0;) {
      Replica& replica = group.write_set[i];
      if (Contains(group.assigned_nodes, replica.node)) continue;
      if (replica.is_complete) {
        if (group.CountCompleteReplicas() <= map_.replica_count) continue;
        replica.is_complete = false;
        replica.role = ReplicaRole::kRetiring;
        replica.retire_epoch = map_.epoch;
      }
      const bool may_leave =
          replica.role == ReplicaRole::kRetiring
              ? inputs_.get_installed_epoch(replica.node) >= replica.retire_epoch ||
                    !IsRuleEnabled("two_epoch_removal")
              : CountStayingReplicas(group) > map_.replica_count ||
                    !nodes_[replica.node].is_eligible;
      if (may_leave) RemoveReplica(group, replica.node, map_.epoch);
    }
  }

  void AddSubstitutes(GroupRecord& group) {
    while (CountStayingReplicas(group) < map_.replica_count) {
      const auto candidate = std::ranges::find_if(candidates_, [&](const auto& entry) {
        return std::ranges::none_of(group.write_set, [&](const Replica& replica) {
          return nodes_[replica.node].domain == nodes_[entry.second].domain;
        });
      });
      if (candidate == candidates_.end()) break;
      AddReplica(group, candidate->second, ReplicaRole::kSubstitute, map_.epoch);
      // A backfill that starts with the next tick would cancel the copy.
      if (inputs_.backfill_delay_ticks <= 1) group.write_set.back().needs_recent_writes = false;
      auto entry = candidates_.extract(candidate);
      ++entry.value().first;
      candidates_.insert(std::move(entry));
    }
    for (Replica& replica : group.write_set) {
      if (replica.role == ReplicaRole::kSubstitute && IsBackfillDue(group)) {
        replica.role = ReplicaRole::kMember;
      }
    }
  }

  bool IsBackfillDue(const GroupRecord& group) const {
    return std::ranges::any_of(group.assigned_nodes, [this](NodeId node) {
      return !nodes_[node].is_live &&
             map_.tick >= map_.nodes.at(node).fence_tick + inputs_.backfill_delay_ticks;
    });
  }

  ClusterMap& map_;
  const WriteSetInputs& inputs_;
  std::vector<PlacementNode> nodes_;
  std::set<std::pair<int, NodeId>> candidates_;  // Possible substitutes, by replica count.
};

bool IsAtAssignedNodes(const GroupRecord& group) {
  return std::ranges::is_permutation(group.write_set, group.assigned_nodes, {}, &Replica::node) &&
         (group.write_set.empty() || group.write_set.front().node == group.assigned_nodes.front());
}

}  // namespace

bool UpdateWriteSets(ClusterMap& map, const WriteSetInputs& inputs, MergeTimers& merge_timers) {
  WriteSetPlanner planner(map, inputs);
  MergeTimers running_timers;
  bool has_pending_work = false;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    GroupRecord& group = map.groups[id];
    if (!group.write_set.empty()) {
      planner.UpdateWriteSet(group);
    } else if (group.merge_nodes.empty()) {
      const auto timer = merge_timers.find(id);
      const TimePoint start = timer == merge_timers.end() ? inputs.now : timer->second;
      if (planner.PlanMerge(id, inputs.now >= start + kMergeDelay)) running_timers[id] = start;
    }
    has_pending_work |= !IsAtAssignedNodes(group);
  }
  merge_timers = std::move(running_timers);
  return has_pending_work;
}

void RemoveReplicas(ClusterMap& map, NodeId node) {
  for (GroupRecord& group : map.groups) {
    if (Contains(group.merge_nodes, node)) group.merge_nodes.clear();
    if (group.FindReplica(node) == nullptr) continue;
    const PrimaryTracker tracker(group, map.epoch);
    RemoveReplica(group, node, map.epoch);
    // A retiring replica has missed no write, and is no longer surplus.
    for (Replica& replica : group.write_set) {
      if (replica.role == ReplicaRole::kRetiring) MarkReplicaComplete(group, replica);
    }
    if (!group.GetPrimary()) group.write_set.clear();
  }
}

void ForgetDisk(ClusterMap& map, NodeId node) {
  for (GroupRecord& group : map.groups) {
    for (PastWriteSet& set : group.past_write_sets) {
      const auto member = std::ranges::find(set.members, node, &PastMember::node);
      if (member != set.members.end()) set.members.erase(member);
    }
  }
}

void LimitVerifiedVersion(ClusterMap& map, NodeId node, CountedWrites counted) {
  for (GroupRecord& group : map.groups) {
    for (PastWriteSet& set : group.past_write_sets) {
      if (set.end_epoch <= counted.epoch) continue;
      for (PastMember& member : set.members) {
        if (member.node == node) {
          member.verified_version = std::min(member.verified_version, counted.horizon);
        }
      }
    }
  }
}

void TrustLiveMembers(ClusterMap& map, GroupId group) {
  map.groups[group].may_have_old_disk = false;
  for (PastWriteSet& set : map.groups[group].past_write_sets) {
    for (PastMember& member : set.members) {
      if (map.nodes.at(member.node).incarnation != 0) member.verified_version = kUnboundedVersion;
    }
  }
}

void CompleteResync(GroupRecord& group, NodeId node, Epoch join_epoch, Epoch epoch) {
  const PrimaryTracker tracker(group, epoch);
  for (Replica& replica : group.write_set) {
    if (replica.node == node && replica.join_epoch == join_epoch && replica.NeedsResync()) {
      MarkReplicaComplete(group, replica);
    }
  }
}

void CompleteMerge(GroupRecord& group, NodeId node, Epoch merge_epoch, Epoch epoch) {
  if (!IsMergeTarget(group, node, merge_epoch)) return;
  const PrimaryTracker tracker(group, epoch);
  group.merge_nodes.clear();
  group.is_merge_target_full = false;
  AddReplica(group, node, ReplicaRole::kMember, epoch);
  MarkReplicaComplete(group, group.write_set.front());
}

void CompleteRecentCopy(GroupRecord& group, NodeId node, Epoch join_epoch, Version first_version,
                        Epoch epoch) {
  const auto substitute = std::ranges::find(group.write_set, node, &Replica::node);
  if (substitute == group.write_set.end() || substitute->join_epoch != join_epoch ||
      !substitute->NeedsRecentWrites()) {
    return;
  }
  substitute->needs_recent_writes = false;
  for (PastWriteSet& set : group.past_write_sets) {
    set.end_version = std::min(set.end_version, first_version);
  }
  PastWriteSet holders{.members = {{node}}, .end_epoch = epoch};
  for (const Replica& replica : group.write_set) {
    if (replica.is_complete) InsertMember(holders, replica.node);
  }
  AppendPastWriteSet(group, std::move(holders));
}

void ReplaceMergeTarget(GroupRecord& group, NodeId node, Epoch merge_epoch) {
  if (!IsMergeTarget(group, node, merge_epoch)) return;
  group.merge_nodes.clear();
  // If the replacement is full too, the usual target may have gained space meanwhile.
  group.is_merge_target_full = !group.is_merge_target_full;
}

}  // namespace wutong::cluster
