#include "cluster/controller/node_reports.h"

#include <set>

#include "base/checksum.h"
#include "base/safety_rules.h"
#include "cluster/edits/past_copies.h"

namespace wutong::cluster {

namespace {

// Returns nullopt if no complete replica of `group` has reported to this controller.
std::optional<uint64_t> FindGroupBytes(const ClusterMap& map, const SpaceLedger& ledger,
                                       GroupId group) {
  if (const uint64_t byte_count = ledger.GetGroupBytes(group)) return byte_count;
  for (const Replica& replica : map.groups[group].write_set) {
    const DiskAccount& disk = ledger[replica.disk];
    if (replica.is_complete && disk.status != nullptr) return disk.GetStoredBytes(group);
  }
  return std::nullopt;
}

ClusterSpace ComputeSpace(const ClusterMap& map, const SpaceLedger& ledger) {
  uint64_t used_bytes = 0;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    used_bytes += FindGroupBytes(map, ledger, id).value_or(0);
  }
  return {std::max<uint64_t>(ledger.GetUsableBytes(), used_bytes), used_bytes};
}

// The draining disks outside the write set of `group` whose drain has not ended: the group needs
// their copy, or its replicas may need blocks of it.
std::set<DiskId> ListUndrainedDisks(const ClusterMap& map, const SpaceLedger& ledger,
                                    const GroupRecord& group) {
  std::set<DiskId> disks;
  const auto is_candidate = [&](DiskId disk) {
    return ledger[disk].is_draining && group.FindReplica(disk) == nullptr;
  };
  const auto insert_if_needed = [&](DiskId disk) {
    if (is_candidate(disk) && map.disks.at(disk).state < DiskState::kFailed &&
        IsCopyNeeded(map, ledger, group, disk)) {
      disks.insert(disk);
    }
  };
  for (const DiskId disk : group.absent_disks) {
    if (is_candidate(disk) && ledger[disk].is_online) disks.insert(disk);
  }
  for (const DiskId disk : group.assigned_disks) insert_if_needed(disk);
  for (const PastWriteSet& set : group.past_write_sets) {
    for (const PastMember& member : set.members) insert_if_needed(member.disk);
  }
  return disks;
}

void CheckFailureDomains(const ClusterMap& map, const SpaceLedger& ledger, ClusterStatus& status) {
  // A write needs two domains, so a third must remain when one stops.
  constexpr size_t kFaultTolerantDomainCount = 3;
  std::set<uint32_t> domains;
  std::set<uint32_t> undrained_domains;
  for (const DiskAccount& disk : ledger.GetAccounts()) {
    if (disk.is_online) domains.insert(disk.domain);
    if (disk.is_online && !disk.is_draining) undrained_domains.insert(disk.domain);
  }
  status.is_spare_domain_drained = domains.size() >= kFaultTolerantDomainCount &&
                                   undrained_domains.size() < kFaultTolerantDomainCount;
  bool is_degraded = status.is_spare_domain_drained;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    DiskList disks;  // One of each domain.
    for (const Replica& replica : map.groups[id].write_set) {
      if (replica.is_complete && !ledger.SharesDomain(replica.disk, disks)) {
        disks.push_back(replica.disk);
      }
    }
    if (!map.IsHealthy(id) || disks.size() >= map.replica_count) continue;
    ++status.shared_domain_group_count;
    is_degraded |= disks.size() < domains.size();
  }
  if (is_degraded) status.health = std::max(status.health, ClusterHealth::kDegraded);
}

}  // namespace

void NodeReports::RecordJoin(const ClusterMap& map, Incarnation incarnation) {
  reports_[map.incarnations.at(incarnation).node] = {};
  bounds_[incarnation] = GetFirstVersion(map.tick);
}

void NodeReports::RecordHeartbeat(const ClusterMap& map, const rpc::CallHeader& header,
                                  const HeartbeatRequest& request) {
  const NodeId node = map.incarnations.at(header.sender).node;
  Report& report = reports_[node];
  report = {std::max(report.installed_epoch, header.epoch), request.resync, request.is_voting,
            request.preallocated_bytes};
  bounds_[header.sender] = request.lower_bound;
}

bool NodeReports::IsVoting(NodeId node) const {
  const auto report = reports_.find(node);
  return report != reports_.end() && report->second.is_voting;
}

Version NodeReports::ComputeLowestBound(const ClusterMap& map) const {
  // The next incarnation starts at this version.
  Version lowest = GetFirstVersion(map.tick);
  for (const auto& [incarnation, record] : map.incarnations) {
    if (const auto bound = bounds_.find(incarnation); bound != bounds_.end()) {
      lowest = std::min(lowest, bound->second);
    } else if (IsRuleEnabled("horizon_holds_still")) {
      return 0;
    }
  }
  return lowest;
}

Epoch NodeReports::GetInstalledEpoch(NodeId node) const {
  const auto report = reports_.find(node);
  return report == reports_.end() ? 0 : report->second.installed_epoch;
}

void NodeReports::Summarize(const ClusterMap& map, const PlacementInputs& inputs) {
  std::erase_if(reports_, [&](const auto& entry) { return !map.nodes.contains(entry.first); });
  std::erase_if(bounds_,
                [&](const auto& entry) { return !map.incarnations.contains(entry.first); });
  const SpaceLedger ledger(map, inputs);
  space_ = ledger.HasAllReports() ? ComputeSpace(map, ledger) : ClusterSpace();
  for (const auto& [node, report] : reports_) {
    if (map.nodes.at(node).incarnation == 0) continue;
    space_.used_bytes +=
        std::min(report.preallocated_bytes, space_.capacity_bytes - space_.used_bytes);
  }
  std::string utilization;
  for (const DiskAccount& disk : ledger.GetAccounts()) {
    // An unused id counts as empty, because a new disk may get it before the next summary.
    utilization.push_back(static_cast<char>(
        EncodeUtilization(disk.promised_bytes, std::max<int64_t>(disk.capacity_bytes, 1))));
  }
  utilization_ = Buffer::CopyFrom(utilization);
  utilization_checksum_ = ComputeCrc32c(utilization);
}

ClusterStatus NodeReports::MakeStatus(const ClusterMap& map, const PlacementInputs& inputs,
                                      size_t voter_count) const {
  const SpaceLedger ledger(map, inputs);
  ClusterStatus status{.health = ComputeHealth(map),
                       .epoch = map.epoch,
                       .replica_count = map.replica_count,
                       .space = ComputeSpace(map, ledger),
                       .unplaced_replica_count = ledger.CountUnplacedReplicas(),
                       .missing_bytes = static_cast<uint64_t>(ledger.ComputeMissingBytes()),
                       .group_count = static_cast<uint32_t>(map.groups.size())};
  status.quotas = map.quotas;
  std::map<DiskId, DiskSummary> disks;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    status.has_all_group_sizes &= FindGroupBytes(map, ledger, id).has_value();
    if (!map.IsWritable(id)) {
      status.unavailable_groups.push_back(id);
    } else if (!map.IsHealthy(id)) {
      ++status.degraded_group_count;
    } else if (std::ranges::any_of(map.groups[id].write_set, &Replica::NeedsResync) ||
               map.groups[id].assigned_disks.size() > map.replica_count) {
      ++status.moving_group_count;
    }
    for (const Replica& replica : map.groups[id].write_set) {
      ++disks[replica.disk].replica_count;
      disks[replica.disk].incomplete_replica_count += !replica.is_complete;
      disks[replica.disk].idle_substitute_count +=
          replica.role == ReplicaRole::kSubstitute && !replica.NeedsRecentWrites();
    }
    for (const DiskId disk : ListUndrainedDisks(map, ledger, map.groups[id])) {
      ++disks[disk].replica_count;
    }
  }
  std::map<NodeId, NodeStatus> nodes;
  for (const auto& [id, record] : map.disks) {
    if (record.state == DiskState::kRemoved) continue;
    DiskSummary& disk = nodes[record.node].disks.emplace_back(std::move(disks[id]));
    disk.id = id;
    disk.record = record;
    if (record.state == DiskState::kOnline && !record.failure.empty() && disk.replica_count > 0) {
      status.health = std::max(status.health, ClusterHealth::kDegraded);
    }
    if (ledger[id].status == nullptr) continue;
    disk.used_bytes = ledger[id].status->used_bytes;
    for (const GroupId group : ledger[id].status->damaged_groups) {
      disk.damaged_replica_count +=
          group < map.groups.size() && map.groups[group].FindReplica(id) != nullptr;
    }
  }
  for (const auto& [id, record] : map.nodes) {
    NodeStatus& node = status.nodes.emplace_back(std::move(nodes[id]));
    node.id = id;
    node.record = record;
    node.has_reported = record.incarnation == 0 || reports_.contains(id);
    node.is_responsive = record.incarnation != 0 && inputs.is_responsive(id);
    if (record.incarnation != 0 && !node.is_responsive && !record.is_ephemeral) {
      status.health = std::max(status.health, ClusterHealth::kDegraded);
    }
    if (const auto report = reports_.find(id); report != reports_.end()) {
      node.is_voting = record.incarnation != 0 && report->second.is_voting;
      if (node.is_responsive) node.resync = report->second.resync;
    }
    status.resync.copied_bytes += node.resync.copied_bytes;
    status.resync.remaining_bytes += node.resync.remaining_bytes;
    status.resync.bytes_per_second += node.resync.bytes_per_second;
  }
  for (const auto& [incarnation, record] : map.incarnations) {
    if (record.state == IncarnationState::kFenced) {
      status.pending_recoveries.push_back({incarnation, record});
    }
  }
  CheckFailureDomains(map, ledger, status);
  status.voter_count = voter_count;
  if (IsVoterMissing(status)) status.health = std::max(status.health, ClusterHealth::kDegraded);
  return status;
}

}  // namespace wutong::cluster
