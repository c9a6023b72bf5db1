#include "cluster/edits/rebalancing.h"

#include <ranges>
#include <tuple>

namespace wutong::cluster {
namespace {

// Two disks may differ in projected utilization by the first value in a full cluster, and by the
// sum in an empty one. Until then, writers level them by themselves, which costs no copy.
constexpr double kMinTolerance = 0.02;
constexpr double kFreeSpaceTolerance = 0.35;
// A smaller share of the average group is not worth a move.
constexpr double kMinMovedGroupShare = 0.1;
constexpr size_t kMaxRoomCandidateCount = 4;

// Whether `source` has at least 3 more replicas than `target`, in proportion to their capacities.
bool HasSurplusReplicas(const DiskAccount& source, const DiskAccount& target) {
  return (source.groups.size() - 1.5) / source.capacity_bytes >=
         (target.groups.size() + 1.5) / target.capacity_bytes;
}

// The projected size up to which a move reduces the difference between the two disks.
double ComputeMaxMovedBytes(const SpaceLedger& ledger, const DiskAccount& source,
                            const DiskAccount& target) {
  double gap = ledger.GetProjectedUtilization(source) - ledger.GetProjectedUtilization(target);
  if (!HasSurplusReplicas(source, target)) {
    const double free_share = 1 - (1.0 * ledger.GetUsedBytes() / ledger.GetUsableBytes());
    gap -= kMinTolerance + (kFreeSpaceTolerance * std::max(0.0, free_share));
  }
  return gap / ((0.5 / source.capacity_bytes) + (0.5 / target.capacity_bytes));
}

std::optional<GroupId> ChooseGroupToMove(const Assignments& assignments, const DiskAccount& source,
                                         const DiskAccount& target,
                                         const std::vector<int>& shared_counts) {
  const SpaceLedger& ledger = assignments.GetLedger();
  const ClusterMap& map = assignments.GetMap();
  const double max_bytes = ComputeMaxMovedBytes(ledger, source, target);
  const double min_bytes = kMinMovedGroupShare * ledger.GetUsableBytes() / map.groups.size();
  std::optional<std::tuple<bool, double, double, GroupId>> best;
  for (const GroupId group : source.groups) {
    const double bytes = ledger.GetProjectedBytes(group);
    const DiskList others = assignments.ListOtherDisks(group, source.id);
    if (bytes < min_bytes || bytes >= max_bytes || ledger.SharesDomain(target.id, others) ||
        !ledger.HasRoom(target, group, kMoveFillLimit) || !assignments.IsSettled(group)) {
      continue;
    }
    double shared_count = 0;
    for (const DiskId other : others) {
      shared_count += 1.0 * shared_counts[std::to_underlying(other)] / ledger[other].capacity_bytes;
    }
    const bool leaves_home =
        map.groups[group].home_node == source.node && target.node != source.node;
    const std::tuple cost(leaves_home, shared_count, -bytes, group);
    if (!best || cost < *best) best = cost;
  }
  return best.transform([](const auto& cost) { return std::get<GroupId>(cost); });
}

// Returns whether it has moved a group, which is from the fullest disk that has a suitable one.
bool MoveGroupToDisk(Assignments& assignments, const DiskAccount& target) {
  const SpaceLedger& ledger = assignments.GetLedger();
  std::vector<std::pair<double, DiskId>> sources;
  for (const DiskAccount& source : ledger.GetAccounts()) {
    if (source.can_take_replica &&
        ComputeMaxMovedBytes(ledger, source, target) > ledger.GetGrowthBytes()) {
      sources.emplace_back(-ledger.GetProjectedUtilization(source), source.id);
    }
  }
  if (sources.empty()) return false;
  std::ranges::sort(sources);
  const std::vector<int> shared_counts = assignments.CountSharedGroups({target.id});
  for (const DiskId source : sources | std::views::values) {
    if (const auto group = ChooseGroupToMove(assignments, ledger[source], target, shared_counts)) {
      assignments.MoveReplica(*group, source, target.id);
      return true;
    }
  }
  return false;
}

// The bytes that must leave `disk` before `group` fits, besides those that are leaving.
double ComputeShortfall(const Assignments& assignments, const DiskAccount& disk, GroupId group) {
  const ClusterMap& map = assignments.GetMap();
  double bytes = disk.promised_bytes + assignments.GetLedger().GetGroupBytes(group);
  for (const auto& [id, stored_bytes] : disk.status->groups) {
    if (id >= map.groups.size()) continue;
    const DiskList& assigned = map.groups[id].assigned_disks;
    const bool is_leaving =
        assigned.size() >= map.replica_count && std::ranges::count(assigned, disk.id) == 0;
    if (is_leaving || id == group) bytes -= stored_bytes;
  }
  return bytes - (kRepairFillLimit * disk.capacity_bytes);
}

// Moves at least `byte_count` bytes off `disk`, or returns false and changes nothing.
bool EvictGroups(Assignments& assignments, DiskId disk, double byte_count,
                 const std::vector<DiskId>& excluded_disks) {
  const SpaceLedger& ledger = assignments.GetLedger();
  std::vector<GroupId> groups = ledger[disk].groups;
  std::ranges::sort(groups, std::greater(),
                    [&](GroupId group) { return std::pair(ledger.GetGroupBytes(group), group); });
  std::vector<std::pair<GroupId, DiskList>> previous_assignments;
  for (const GroupId group : groups) {
    if (byte_count <= 0) break;
    if (!assignments.GetMap().IsHealthy(group) || !assignments.IsSettled(group)) continue;
    const std::optional<DiskId> target = ledger.ChooseDisk(
        assignments.ListOtherDisks(group, disk), [&](const DiskAccount& candidate) {
          const bool fits = candidate.id != disk &&
                            ledger.HasRoom(candidate, group, kRepairFillLimit) &&
                            std::ranges::count(excluded_disks, candidate.id) == 0;
          return fits ? std::optional(ledger.GetProjectedUtilization(candidate)) : std::nullopt;
        });
    if (!target) continue;
    previous_assignments.emplace_back(group, assignments.GetMap().groups[group].assigned_disks);
    assignments.MoveReplica(group, disk, *target);
    byte_count -= ledger.GetGroupBytes(group);
  }
  if (byte_count <= 0) return true;
  for (const auto& [group, disks] : previous_assignments) assignments.SetDisks(group, disks);
  return false;
}

}  // namespace

void LevelDisks(Assignments& assignments, std::vector<DiskId> targets) {
  const SpaceLedger& ledger = assignments.GetLedger();
  const auto get_utilization = [&](DiskId disk) {
    return ledger.GetProjectedUtilization(ledger[disk]);
  };
  while (!targets.empty()) {
    const auto target = std::ranges::min_element(targets, {}, get_utilization);
    if (get_utilization(*target) >= 1) return;
    if (!MoveGroupToDisk(assignments, ledger[*target])) targets.erase(target);
  }
}

void LevelHomes(Assignments& assignments) {
  const SpaceLedger& ledger = assignments.GetLedger();
  const std::vector<GroupRecord>& groups = assignments.GetMap().groups;
  for (size_t id = 0; id < groups.size(); ++id) {
    for (size_t i = 1; i < groups[id].assigned_disks.size(); ++i) {
      DiskList disks = groups[id].assigned_disks;
      if (ledger[disks[i]].home_count + 2 <= ledger[disks[0]].home_count &&
          ledger[disks[i]].can_take_replica && assignments.IsSettled(id)) {
        std::swap(disks[0], disks[i]);
        assignments.SetDisks(id, disks);
      }
    }
  }
}

std::optional<DiskId> MakeRoom(Assignments& assignments, GroupId group,
                               const std::vector<DiskId>& excluded_disks) {
  const SpaceLedger& ledger = assignments.GetLedger();
  std::vector<std::pair<double, DiskId>> candidates;
  for (const DiskAccount& disk : ledger.GetAccounts()) {
    if (disk.can_take_replica && std::ranges::count(excluded_disks, disk.id) == 0 &&
        ledger.GetGroupBytes(group) <= kRepairFillLimit * disk.capacity_bytes &&
        !ledger.SharesDomain(disk.id, assignments.GetMap().groups[group].assigned_disks)) {
      candidates.emplace_back(ComputeShortfall(assignments, disk, group), disk.id);
    }
  }
  std::ranges::sort(candidates);
  for (const auto& [byte_count, disk] : candidates | std::views::take(kMaxRoomCandidateCount)) {
    if (EvictGroups(assignments, disk, byte_count, excluded_disks)) return disk;
  }
  return std::nullopt;
}

}  // namespace wutong::cluster
