#include "cluster/edits/write_sets.h"
#include "cluster/departure_gate.h"

#include <set>

#include "base/safety_rules.h"
#include "cluster/cluster_scale.h"
#include "cluster/map/domain_numbering.h"

namespace wutong::cluster {
namespace {

// Below kFullSubstituteUtilization, so that two disks do not keep replacing each other as
// substitutes.
constexpr double kMaxReplacementUtilization = 0.98;

bool Contains(const auto& disks, DiskId disk) {
  return std::ranges::find(disks, disk) != disks.end();
}

std::optional<DiskId> GetPrimaryDisk(const GroupRecord& group) {
  const Replica* primary = group.FindPrimaryReplica();
  return primary == nullptr ? std::nullopt : std::optional(primary->disk);
}

// Keeps `primary_epoch` right across the edits of its lifetime.
class PrimaryTracker {
 public:
  PrimaryTracker(GroupRecord& group, Epoch epoch)
      : group_(group), epoch_(epoch), primary_(GetPrimaryDisk(group)) {}
  PrimaryTracker(const PrimaryTracker&) = delete;
  ~PrimaryTracker() {
    if (GetPrimaryDisk(group_) != primary_) group_.primary_epoch = epoch_;
  }

 private:
  GroupRecord& group_;
  Epoch epoch_;
  std::optional<DiskId> primary_;
};

// Returns the member of `set` that is on `disk`, which is added if necessary.
PastMember& InsertMember(PastWriteSet& set, DiskId disk) {
  const auto member = std::ranges::lower_bound(set.members, disk, {}, &PastMember::disk);
  if (member != set.members.end() && member->disk == disk) return *member;
  return *set.members.insert(member, {disk});
}

// An earlier set of the same disks becomes a part of the new one, unless it has former members,
// which lack the writes of the new one.
void AppendPastWriteSet(GroupRecord& group, PastWriteSet set) {
  for (auto earlier = group.past_write_sets.begin(); earlier != group.past_write_sets.end();) {
    if (!earlier->former_members.empty() ||
        !std::ranges::equal(earlier->members, set.members, {}, &PastMember::disk,
                            &PastMember::disk)) {
      ++earlier;
      continue;
    }
    for (const auto& [disk, version] : earlier->members) {
      Version& verified_version = InsertMember(set, disk).verified_version;
      if (version < earlier->end_version) verified_version = std::min(verified_version, version);
    }
    earlier = group.past_write_sets.erase(earlier);
  }
  group.past_write_sets.push_back(std::move(set));
}

// Precedes each change of a write set's disks. A set that was never committed, or that has fewer
// than two nodes, has acknowledged no write.
void ArchiveWriteSet(GroupRecord& group, Epoch epoch) {
  const bool is_committed = group.write_set_epoch < epoch || group.past_write_sets.empty();
  group.write_set_epoch = epoch;
  if (!is_committed || !group.SpansTwoNodes()) return;
  PastWriteSet set{.end_epoch = epoch};
  for (const Replica& replica : group.write_set) InsertMember(set, replica.disk);
  AppendPastWriteSet(group, std::move(set));
}

void AddReplica(GroupRecord& group, NodeId node, DiskId disk, ReplicaRole role, Epoch epoch) {
  ArchiveWriteSet(group, epoch);
  group.write_set.push_back({.node = node,
                             .disk = disk,
                             .join_epoch = epoch,
                             .role = role,
                             .needs_recent_writes = role == ReplicaRole::kSubstitute});
}

void RemoveReplica(GroupRecord& group, DiskId disk, Epoch epoch) {
  ArchiveWriteSet(group, epoch);
  std::erase_if(group.write_set, [disk](const Replica& replica) { return replica.disk == disk; });
}

// A complete replica has the writes of every past write set. It replaces one on another disk of its
// node at once: that node installs the epoch before it accepts a write of the new set.
void MarkReplicaComplete(GroupRecord& group, DiskId disk, Epoch epoch) {
  const auto replica = std::ranges::find(group.write_set, disk, &Replica::disk);
  CHECK(replica != group.write_set.end());
  *replica = {replica->node, disk, replica->join_epoch, /*is_complete=*/true};
  const auto sibling = std::ranges::find_if(group.write_set, [&](const Replica& other) {
    return other.node == replica->node && other.disk != disk &&
           (other.is_complete || other.role == ReplicaRole::kRetiring);
  });
  if (sibling != group.write_set.end()) RemoveReplica(group, sibling->disk, epoch);
  for (PastWriteSet& set : group.past_write_sets) {
    InsertMember(set, disk).verified_version = kUnboundedVersion;
  }
}

bool IsMergeTarget(const GroupRecord& group, DiskId disk, Epoch merge_epoch) {
  return !group.merge_disks.empty() && group.merge_disks.front() == disk &&
         group.merge_epoch == merge_epoch;
}

// Each client that uses a group writes its blocks home and reports to the group's new lock master,
// over a connection that a returning node lacks. So in a large cluster, a node gets its groups back
// one at a time. Their ids are consecutive.
bool MayReturnMaster(const ClusterMap& map, GroupId group) {
  constexpr size_t kMinNodeCount = 40;
  constexpr size_t kNodeCountPerTick = 200;
  const size_t node_count = ScaleNodeCount(map.nodes.size());
  const uint64_t turn = map.tick / (1 + (node_count / kNodeCountPerTick));
  return node_count < kMinNodeCount || turn % kHomeGroupCount == group % kHomeGroupCount ||
         !IsRuleEnabled("masters_return_in_turn");
}

class WriteSetPlanner {
 public:
  WriteSetPlanner(ClusterMap& map, const PlacementInputs& inputs)
      : map_(map), inputs_(inputs), ledger_(map, inputs), domains_(map) {
    for (const auto& [id, node] : map.nodes) {
      if (node.slowness.IsSlow()) slow_nodes_.insert(id);
    }
    may_vacate_ = ledger_.HasMaintenance() &&
                  std::ranges::all_of(map.groups, [this](const GroupRecord& group) {
                    return group.write_set.empty() || IsCompleteOutsideMaintenance(group);
                  });
  }

  void UpdateWriteSet(GroupId id) {
    GroupRecord& group = map_.groups[id];
    const PrimaryTracker tracker(group, map_.epoch);
    RemoveDroppedCopies(id);
    AddAssignedDisks(group);
    RemoveSurplusReplicas(group);
    ReplaceFullSubstitutes(group);
    AddSubstitutes(id);
    group.lacks_second_domain = group.SpansTwoNodes() && !HasIndependentReplicas(group);

    SelectPrimary(id);
    if (group.IsWritable() && group.CountCompleteReplicas() == group.write_set.size()) {
      RecordAbsentMembers(id);
      RemoveUnneededPastSets(id);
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
    std::set<DiskId> sources;
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const PastMember& member : set.members) {
        if (ledger_[member.disk].is_online) sources.insert(member.disk);
      }
    }
    if (sources.empty()) return false;
    // The file locks of a restarting node would not outlast the wait.
    const auto has_reservation = [this](DiskId disk) {
      return map_.nodes.at(ledger_[disk].node).restart.state == RestartReservation::State::kActive;
    };
    if (HasAwaitedMember(group) && !may_skip_absent_members && IsRuleEnabled("merge_waits") &&
        std::ranges::none_of(sources, has_reservation)) {
      return true;
    }
    for (const DiskId disk : group.assigned_disks) {
      if (sources.erase(disk) > 0) group.merge_disks.push_back(disk);
    }
    group.merge_disks.insert(group.merge_disks.end(), sources.begin(), sources.end());
    const DiskId target = SelectMergeTarget(id);
    std::erase(group.merge_disks, target);
    group.merge_disks.insert(group.merge_disks.begin(), target);
    group.merge_epoch = map_.epoch;
    return false;
  }

 private:
  // Prefers a node that is not slow, then the home node, and then the present primary.
  void SelectPrimary(GroupId id) const {
    GroupRecord& group = map_.groups[id];
    const auto is_slow = [this](const Replica& replica) {
      return slow_nodes_.contains(replica.node);
    };
    group.has_slow_replica = std::ranges::any_of(group.write_set, is_slow);
    const auto primary = std::ranges::min_element(group.write_set, {}, [&](const Replica& replica) {
      return std::tuple(!replica.is_complete, is_slow(replica), replica.node != group.home_node);
    });
    if (primary == group.write_set.end() || !primary->is_complete ||
        (primary->node != group.home_node && !group.has_slow_replica)) {
      return;
    }
    const Replica* present = group.FindPrimaryReplica();
    if (present == &*primary || is_slow(*present) || MayReturnMaster(map_, id)) {
      std::rotate(group.write_set.begin(), primary, primary + 1);
    }
  }

  // Whether the group has `replica_count` replicas that `is_counted` accepts besides `surplus`, in
  // as many failure domains as it needs and would have with `surplus`.
  bool IsSurplus(const GroupRecord& group, DiskId surplus, const auto& is_counted) const {
    DiskList others;
    uint32_t domain_count = 0;
    for (const Replica& replica : group.write_set) {
      if (replica.disk == surplus || !std::invoke(is_counted, replica)) continue;
      domain_count += !ledger_.SharesDomain(replica.disk, others);
      others.push_back(replica.disk);
    }
    return domain_count >= map_.replica_count ||
           (others.size() >= map_.replica_count && ledger_.SharesDomain(surplus, others));
  }

  // Two machines of one domain count, because a change of `failure_domain` can leave no other.
  // They do not if they are the source and target of a move, and the group has another domain.
  bool HasIndependentReplicas(const GroupRecord& group) const {
    const auto is_in_other_domain = [&](DiskId disk) {
      return ledger_[disk].domain != ledger_[group.write_set.front().disk].domain;
    };
    const auto is_assigned = [&](DiskId disk) { return Contains(group.assigned_disks, disk); };
    if (std::ranges::none_of(group.write_set, is_in_other_domain, &Replica::disk) &&
        std::ranges::count_if(group.write_set, is_assigned, &Replica::disk) < 2 &&
        (std::ranges::any_of(group.assigned_disks, is_in_other_domain) ||
         std::ranges::any_of(group.absent_disks, is_in_other_domain))) {
      return false;
    }
    const NodeId first = group.write_set.front().node;
    return std::ranges::any_of(group.write_set, [&](const Replica& other) {
      return other.node != first &&
             !domains_.ShareMachine(map_.nodes.at(first), map_.nodes.at(other.node));
    });
  }

  bool IsCompleteOutsideMaintenance(const GroupRecord& group) const {
    const auto is_in_maintenance = [this](const Replica& replica) {
      return ledger_[replica.disk].is_in_maintenance;
    };
    return std::ranges::none_of(group.write_set, is_in_maintenance) ||
           HasStayingReplica(map_, group, {}, liveness_);
  }

  static bool IsStaying(const Replica& replica) { return replica.role != ReplicaRole::kRetiring; }

  DiskId SelectMergeTarget(GroupId id) const {
    const GroupRecord& group = map_.groups[id];
    // A member of every set has least to copy.
    const auto member = std::ranges::find_if(group.merge_disks, [&](DiskId disk) {
      return std::ranges::all_of(group.past_write_sets,
                                 [disk](const PastWriteSet& set) { return set.Contains(disk); });
    });
    const DiskId usual_target =
        member == group.merge_disks.end() ? group.merge_disks.front() : *member;
    if (!group.is_merge_target_full) return usual_target;
    const auto get_cost = [&](const DiskAccount& disk) -> std::optional<int64_t> {
      if (disk.id == usual_target || disk.status == nullptr || HasObsoleteCopy(group, disk.id))
        return std::nullopt;
      const int64_t room_bytes =
          disk.capacity_bytes - disk.status->used_bytes + disk.GetStoredBytes(id);
      return room_bytes > 0 ? std::optional(-room_bytes) : std::nullopt;
    };
    return ledger_.ChooseDisk({}, get_cost).value_or(usual_target);
  }

  // Nodes boot at different speeds, and each disk that a merge includes is one more copy to rely
  // on. A member of an earlier set is no longer awaited once it has been offline for kMergeDelay.
  bool HasAwaitedMember(const GroupRecord& group) const {
    return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
      return std::ranges::any_of(set.members, [&](const PastMember& member) {
        const DiskRecord& disk = map_.disks.at(member.disk);
        return disk.MayReturn() && !inputs_.is_evicted(disk.node) &&
               (&set == &group.past_write_sets.back() ||
                map_.tick < disk.detach_tick + (kMergeDelay / kTickInterval));
      });
    });
  }

  bool HasObsoleteCopy(const GroupRecord& group, DiskId disk) const {
    return !group.obsolete_copy_uuids.empty() && group.HasObsoleteCopy(map_.disks.at(disk).uuid);
  }

  // A disk's status omits a group only once its drop is durable.
  void RemoveDroppedCopies(GroupId id) const {
    std::erase_if(map_.groups[id].obsolete_copy_uuids, [&](uint64_t uuid) {
      const std::optional<DiskId> disk = map_.FindDisk(uuid);
      const DiskStatus* status = disk && map_.IsOnline(*disk) ? ledger_[*disk].status : nullptr;
      return status != nullptr &&
             !std::ranges::binary_search(status->groups, id, {}, &GroupUsage::value_type::first);
    });
  }

  bool HasReportedDamage(GroupId id) const {
    return std::ranges::any_of(map_.groups[id].write_set, [&](const Replica& replica) {
      const DiskStatus* status = ledger_[replica.disk].status;
      return status != nullptr && std::ranges::count(status->damaged_groups, id) > 0;
    });
  }

  bool IsStayingOnline(DiskId disk) const {
    return ledger_[disk].is_online && !ledger_[disk].is_draining;
  }

  // An offline or draining member of a past write set may have the only valid copy of a damaged
  // block. As an absent disk, it keeps that copy after the sets are cleared.
  void RecordAbsentMembers(GroupId id) const {
    GroupRecord& group = map_.groups[id];
    if (group.past_write_sets.empty() || !HasReportedDamage(id)) return;
    for (const PastWriteSet& set : group.past_write_sets) {
      for (const auto& [disk, verified_version] : set.members) {
        if (IsStayingOnline(disk) || group.FindReplica(disk) != nullptr ||
            map_.disks.at(disk).state == DiskState::kRemoved ||
            Contains(group.assigned_disks, disk) || Contains(group.absent_disks, disk) ||
            HasObsoleteCopy(group, disk)) {
          continue;
        }
        group.absent_disks.push_back(disk);
      }
    }
  }

  // Once every replica is complete, no merge needs the past write sets. While a replica may lack a
  // block, one set remains for each other online member, which then keeps its copy for the repair.
  // As an absent disk it would be assigned again, and displace another disk in turn.
  void RemoveUnneededPastSets(GroupId id) const {
    GroupRecord& group = map_.groups[id];
    if (group.past_write_sets.empty()) return;
    std::vector<PastWriteSet> sets = std::exchange(group.past_write_sets, {});
    const auto has_reported = [this](DiskId disk) { return ledger_[disk].status != nullptr; };
    if (std::ranges::all_of(group.write_set, has_reported, &Replica::disk) &&
        !HasReportedDamage(id)) {
      return;
    }
    std::set<DiskId> retained_disks;
    for (PastWriteSet& set : sets) {
      const size_t previous_count = retained_disks.size();
      for (const auto& [disk, verified_version] : set.members) {
        if (ledger_[disk].is_online && group.FindReplica(disk) == nullptr &&
            !Contains(group.absent_disks, disk)) {
          retained_disks.insert(disk);
        }
      }
      if (retained_disks.size() > previous_count) group.past_write_sets.push_back(std::move(set));
    }
  }

  void AddAssignedDisks(GroupRecord& group) const {
    for (const DiskId disk : group.assigned_disks) {
      if (!ledger_[disk].is_serving || HasObsoleteCopy(group, disk)) continue;
      const auto replica = std::ranges::find(group.write_set, disk, &Replica::disk);
      if (replica == group.write_set.end()) {
        AddReplica(group, ledger_[disk].node, disk, ReplicaRole::kMember, map_.epoch);
      } else if (replica->role == ReplicaRole::kRetiring) {
        MarkReplicaComplete(group, disk, map_.epoch);
      } else {
        replica->role = ReplicaRole::kMember;
      }
    }
  }

  void RemoveSurplusReplicas(GroupRecord& group) const {
    for (size_t i = group.write_set.size(); i-- > 0;) {
      Replica& replica = group.write_set[i];
      const bool is_vacating = may_vacate_ && ledger_[replica.disk].is_in_maintenance;
      if (Contains(group.assigned_disks, replica.disk) && IsStaying(replica) && !is_vacating)
        continue;
      if (replica.is_complete) {
        if (!is_vacating && !IsSurplus(group, replica.disk, &Replica::is_complete)) continue;
        if (!HasStayingReplica(map_, group, {replica.node}, liveness_)) continue;
        replica.is_complete = false;
        replica.role = ReplicaRole::kRetiring;
        replica.retire_epoch = map_.epoch;
      }
      const bool may_leave =
          replica.role == ReplicaRole::kRetiring
              ? inputs_.get_installed_epoch(replica.node) >= replica.retire_epoch ||
                    !IsRuleEnabled("two_epoch_removal")
              : is_vacating || replica.role == ReplicaRole::kMember ||
                    ledger_[replica.disk].is_draining || IsSurplus(group, replica.disk, IsStaying);
      if (may_leave) RemoveReplica(group, replica.disk, map_.epoch);
    }
  }

  void AddSubstitute(GroupRecord& group, DiskId disk) {
    AddReplica(group, ledger_[disk].node, disk, ReplicaRole::kSubstitute, map_.epoch);
    // A repair that starts with the next tick would cancel the copy.
    if (inputs_.backfill_delay_ticks <= 1) group.write_set.back().needs_recent_writes = false;
    ledger_.RecordTransfer(disk);
  }

  // Each deletion takes space on a substitute. One that is replaced stays in the past write sets.
  void ReplaceFullSubstitutes(GroupRecord& group) {
    const auto full = std::ranges::find_if(group.write_set, [this](const Replica& replica) {
      const DiskAccount& disk = ledger_[replica.disk];
      return replica.role == ReplicaRole::kSubstitute && disk.status != nullptr &&
             disk.status->used_bytes >= kFullSubstituteUtilization * disk.capacity_bytes;
    });
    if (full == group.write_set.end()) return;
    DiskList others;
    for (const Replica& replica : group.write_set) {
      if (replica.disk != full->disk) others.push_back(replica.disk);
    }
    const auto get_cost = [&](const DiskAccount& disk) -> std::optional<double> {
      if (HasObsoleteCopy(group, disk.id)) return std::nullopt;
      const double free_bytes =
          (kMaxReplacementUtilization * disk.capacity_bytes) - disk.promised_bytes;
      return disk.status != nullptr && free_bytes > 0 ? std::optional(-free_bytes) : std::nullopt;
    };
    if (const std::optional<DiskId> replacement = ledger_.ChooseDisk(others, get_cost)) {
      RemoveReplica(group, full->disk, map_.epoch);
      AddSubstitute(group, *replacement);
    }
  }

  void AddSubstitutes(GroupId id) {
    GroupRecord& group = map_.groups[id];
    DiskList disks;  // One of each failure domain.
    for (const Replica& replica : group.write_set) {
      if (IsStaying(replica) && !ledger_.SharesDomain(replica.disk, disks))
        disks.push_back(replica.disk);
    }
    // A substitute becomes the repair's target if it has room. Even a full one keeps the group
    // writable, so that its files can be deleted.
    const auto get_cost =
        [&](const DiskAccount& disk) -> std::optional<std::tuple<bool, double, bool, int, double>> {
      if (group.FindReplica(disk.id) != nullptr || HasObsoleteCopy(group, disk.id))
        return std::nullopt;
      // A small group fits on a nearly full disk, but its new writes may not.
      const double utilization = 1.0 * disk.promised_bytes / disk.capacity_bytes;
      return std::tuple(!ledger_.HasRoom(disk, id, kRepairFillLimit),
                        std::max(utilization, kNearlyFullUtilization),
                        slow_nodes_.contains(disk.node), disk.transfer_count,
                        ledger_.GetProjectedUtilization(disk));
    };
    while (disks.size() < map_.replica_count) {
      const std::optional<DiskId> disk = ledger_.ChooseDisk(disks, get_cost);
      if (!disk) break;
      AddSubstitute(group, *disk);
      disks.push_back(*disk);
    }
  }

  ClusterMap& map_;
  const PlacementInputs& inputs_;
  const Liveness liveness_{.is_responsive = inputs_.is_responsive};
  SpaceLedger ledger_;
  DomainNumbering domains_;
  std::set<NodeId> slow_nodes_;
  // Disks in maintenance leave their write sets only when all copies to other disks have ended.
  bool may_vacate_ = false;
};

bool IsAtAssignedDisks(const GroupRecord& group) {
  return std::ranges::is_permutation(group.write_set, group.assigned_disks, {}, &Replica::disk) &&
         (group.write_set.empty() || group.write_set.front().disk == group.assigned_disks.front());
}

}  // namespace

bool UpdateWriteSets(ClusterMap& map, const PlacementInputs& inputs, MergeTimers& merge_timers) {
  WriteSetPlanner planner(map, inputs);
  MergeTimers running_timers;
  bool has_pending_work = false;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    if (!group.write_set.empty()) {
      planner.UpdateWriteSet(id);
    } else if (group.merge_disks.empty()) {
      const auto timer = merge_timers.find(id);
      const TimePoint start = timer == merge_timers.end() ? inputs.now : timer->second;
      if (planner.PlanMerge(id, inputs.now >= start + kMergeDelay)) running_timers[id] = start;
    }
    has_pending_work |= !IsAtAssignedDisks(group);
  }
  merge_timers = std::move(running_timers);
  return has_pending_work;
}

void RemoveReplicas(ClusterMap& map, DiskId disk) {
  for (GroupRecord& group : map.groups) {
    if (Contains(group.merge_disks, disk)) group.merge_disks.clear();
    if (group.FindReplica(disk) == nullptr) continue;
    const PrimaryTracker tracker(group, map.epoch);
    RemoveReplica(group, disk, map.epoch);
    // A retiring replica has missed no write, and is no longer surplus.
    for (const Replica& replica : std::vector(group.write_set)) {
      if (replica.role == ReplicaRole::kRetiring)
        MarkReplicaComplete(group, replica.disk, map.epoch);
    }
    if (!group.GetPrimary()) group.write_set.clear();
  }
}

void ForgetDisk(ClusterMap& map, DiskId disk, uint64_t write_counter) {
  const uint64_t uuid = map.disks.at(disk).uuid;
  // Any copy of the disk that is served from now on has at least this counter.
  const uint64_t end_write_counter = map.tick * kWriteCountPerTick;
  for (GroupRecord& group : map.groups) {
    for (PastWriteSet& set : group.past_write_sets) {
      const auto member = std::ranges::find(set.members, disk, &PastMember::disk);
      if (member == set.members.end()) continue;
      set.former_members.push_back(
          {uuid, write_counter, end_write_counter, member->verified_version});
      set.members.erase(member);
    }
  }
}

void RestoreFormerMember(ClusterMap& map, DiskId disk, uint64_t write_counter) {
  const auto is_same_device = [&, uuid = map.disks.at(disk).uuid](const FormerMember& member) {
    return member.uuid == uuid && member.first_write_counter <= write_counter &&
           write_counter < member.end_write_counter;
  };
  for (GroupRecord& group : map.groups) {
    for (PastWriteSet& set : group.past_write_sets) {
      const auto member = std::ranges::find_if(set.former_members, is_same_device);
      if (member == set.former_members.end()) continue;
      InsertMember(set, disk).verified_version = member->verified_version;
      set.former_members.erase(member);
    }
  }
}

void LimitVerifiedVersion(ClusterMap& map, DiskId disk, CountedWrites counted) {
  for (GroupRecord& group : map.groups) {
    for (PastWriteSet& set : group.past_write_sets) {
      if (set.end_epoch <= counted.epoch) continue;
      for (PastMember& member : set.members) {
        if (member.disk == disk) {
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
      if (map.IsOnline(member.disk)) member.verified_version = kUnboundedVersion;
    }
  }
}

void CompleteResync(GroupRecord& group, DiskId disk, Epoch join_epoch, Epoch epoch) {
  const PrimaryTracker tracker(group, epoch);
  const Replica* replica = group.FindReplica(disk);
  if (replica != nullptr && replica->join_epoch == join_epoch && replica->NeedsResync()) {
    MarkReplicaComplete(group, disk, epoch);
  }
}

void CompleteMerge(GroupRecord& group, NodeId node, DiskId disk, Epoch merge_epoch, Epoch epoch) {
  if (!IsMergeTarget(group, disk, merge_epoch)) return;
  const PrimaryTracker tracker(group, epoch);
  group.merge_disks.clear();
  group.is_merge_target_full = false;
  ++group.merge_count;
  AddReplica(group, node, disk, ReplicaRole::kMember, epoch);
  MarkReplicaComplete(group, disk, epoch);
}

void CompleteRecentCopy(GroupRecord& group, DiskId disk, Epoch join_epoch, Version first_version,
                        Epoch epoch) {
  const auto substitute = std::ranges::find(group.write_set, disk, &Replica::disk);
  if (substitute == group.write_set.end() || substitute->join_epoch != join_epoch ||
      !substitute->NeedsRecentWrites()) {
    return;
  }
  substitute->needs_recent_writes = false;
  for (PastWriteSet& set : group.past_write_sets) {
    set.end_version = std::min(set.end_version, first_version);
  }
  PastWriteSet holders{.members = {{disk}}, .end_epoch = epoch};
  for (const Replica& replica : group.write_set) {
    if (replica.is_complete) InsertMember(holders, replica.disk);
  }
  AppendPastWriteSet(group, std::move(holders));
}

void ReplaceMergeTarget(GroupRecord& group, DiskId disk, Epoch merge_epoch) {
  if (!IsMergeTarget(group, disk, merge_epoch)) return;
  group.merge_disks.clear();
  // If the replacement is full too, the usual target may have gained space meanwhile.
  group.is_merge_target_full = !group.is_merge_target_full;
}

}  // namespace wutong::cluster
