#include "cluster/write_sets.h"

#include <set>

#include "base/safety_rules.h"
#include "cluster/placement.h"

namespace wutong {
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

// Precedes each change of a write set's nodes. A set that was never committed, or that has fewer
// than two nodes, has acknowledged no write.
void ArchiveWriteSet(GroupRecord& group, Epoch epoch) {
  const bool is_committed = group.write_set_epoch < epoch || group.past_write_sets.empty();
  group.write_set_epoch = epoch;
  if (!is_committed || group.write_set.size() < 2) return;
  NodeList nodes;
  for (const Replica& replica : group.write_set) nodes.push_back(replica.node);
  std::ranges::sort(nodes);
  std::erase(group.past_write_sets, nodes);
  group.past_write_sets.push_back(std::move(nodes));
}

void AddReplica(GroupRecord& group, NodeId node, ReplicaRole role, Epoch epoch) {
  ArchiveWriteSet(group, epoch);
  group.write_set.push_back({.node = node, .join_epoch = epoch, .role = role});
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
  for (NodeList& nodes : group.past_write_sets) {
    if (!Contains(nodes, replica.node)) {
      nodes.insert(std::ranges::upper_bound(nodes, replica.node), replica.node);
    }
  }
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

  // Returns whether the group could be merged, but waits for a latecomer.
  bool PlanMerge(GroupRecord& group, bool may_skip_latecomers) const {
    const auto is_live = [this](NodeId node) { return nodes_[node].is_live; };
    std::set<NodeId> sources;
    for (const NodeList& nodes : group.past_write_sets) {
      if (std::ranges::none_of(nodes, is_live) && IsRuleEnabled("merge_covers_past_write_sets")) {
        return false;
      }
      if (group.may_have_old_disk && nodes.size() > 1 &&
          std::ranges::count_if(nodes, is_live) < 2) {
        return false;
      }
      std::ranges::copy_if(nodes, std::inserter(sources, sources.end()), is_live);
    }
    if (sources.empty()) return false;
    if (HasLatecomer(group) && !may_skip_latecomers && IsRuleEnabled("merge_waits")) return true;
    for (const NodeId node : group.assigned_nodes) {
      if (sources.erase(node) > 0) group.merge_nodes.push_back(node);
    }
    group.merge_nodes.insert(group.merge_nodes.end(), sources.begin(), sources.end());
    // The first node is the target. One that was still resyncing may have no space for the rest.
    const auto target = std::ranges::find_if(group.merge_nodes, [&](NodeId node) {
      return std::ranges::all_of(group.past_write_sets,
                                 [node](const NodeList& nodes) { return Contains(nodes, node); });
    });
    if (target != group.merge_nodes.end())
      std::rotate(group.merge_nodes.begin(), target, target + 1);
    group.merge_epoch = map_.epoch;
    return false;
  }

 private:
  static uint32_t CountStayingReplicas(const GroupRecord& group) {
    return group.write_set.size() -
           std::ranges::count(group.write_set, ReplicaRole::kRetiring, &Replica::role);
  }

  // A disk can be a few seconds old without its write counter showing it, so a merge needs the
  // other members too. A member of an earlier set has had its time once it has been down for
  // kMergeDelay.
  bool HasLatecomer(const GroupRecord& group) const {
    return std::ranges::any_of(group.past_write_sets, [&](const NodeList& nodes) {
      return std::ranges::any_of(nodes, [&](NodeId node) {
        return !nodes_[node].is_live &&
               (&nodes == &group.past_write_sets.back() ||
                map_.tick < map_.nodes.at(node).fence_tick + (kMergeDelay / kTickInterval));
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
      if (planner.PlanMerge(group, inputs.now >= start + kMergeDelay)) running_timers[id] = start;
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
    for (NodeList& nodes : group.past_write_sets) {
      nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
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
  if (group.merge_nodes.empty() || group.merge_nodes.front() != node ||
      group.merge_epoch != merge_epoch) {
    return;
  }
  const PrimaryTracker tracker(group, epoch);
  group.merge_nodes.clear();
  AddReplica(group, node, ReplicaRole::kMember, epoch);
  MarkReplicaComplete(group, group.write_set.front());
}

}  // namespace wutong
