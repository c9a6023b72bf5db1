#include "cluster/node_reports.h"

#include "base/checksum.h"
#include "base/safety_rules.h"

namespace wutong::cluster {

bool NodeReports::IsDiskOld(const JoinRequest& request) const {
  const auto counter = write_counters_.by_disk.find(request.identity.disk_id);
  return counter != write_counters_.by_disk.end() &&
         request.disk.write_counter < counter->second.value &&
         IsRuleEnabled("merge_checks_write_counters");
}

void NodeReports::RecordJoin(const ClusterMap& map, Incarnation incarnation, const DiskStatus& disk,
                             Version horizon) {
  const NodeId node = map.incarnations.at(incarnation).node;
  reports_[node] = {.disk = disk};
  bounds_[incarnation] = GetFirstVersion(map.tick);
  if (const uint64_t disk_id = map.nodes.at(node).disk_id; disk_id != 0) {
    write_counters_.by_disk[disk_id] = {disk.write_counter, {horizon, map.epoch}};
    have_write_counters_changed_ = true;
  }
}

void NodeReports::RecordHeartbeat(const ClusterMap& map, const rpc::CallHeader& header,
                                  const HeartbeatRequest& request) {
  const NodeId node = map.incarnations.at(header.sender).node;
  Report& report = reports_[node];
  report = {std::max(report.installed_epoch, header.epoch), request.disk, request.resync,
            request.is_voting};
  bounds_[header.sender] = request.lower_bound;
  RaiseWriteCounter(map.nodes.at(node), {request.disk.write_counter, request.counted_writes});
}

void NodeReports::RaiseWriteCounter(const NodeRecord& node, WriteCounter counter) {
  if (node.disk_id == 0) return;
  WriteCounter& stored = write_counters_.by_disk[node.disk_id];
  const auto raise = [this](uint64_t& field, uint64_t value) {
    have_write_counters_changed_ |= value > field;
    field = std::max(field, value);
  };
  raise(stored.value, counter.value);
  raise(stored.counted_writes.horizon, counter.counted_writes.horizon);
  raise(stored.counted_writes.epoch, counter.counted_writes.epoch);
}

CountedWrites NodeReports::GetCountedWrites(const NodeRecord& node) const {
  const auto counter = write_counters_.by_disk.find(node.disk_id);
  return counter == write_counters_.by_disk.end() ? CountedWrites()
                                                  : counter->second.counted_writes;
}

uint64_t NodeReports::GetFreeBytes(NodeId node) const {
  const auto report = reports_.find(node);
  if (report == reports_.end()) return 0;
  const DiskStatus& disk = report->second.disk;
  return disk.capacity_bytes - std::min(disk.used_bytes, disk.capacity_bytes);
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

std::optional<WriteCounters> NodeReports::TakeChangedWriteCounters() {
  if (!std::exchange(have_write_counters_changed_, false)) return std::nullopt;
  return write_counters_;
}

void NodeReports::Summarize(const ClusterMap& map) {
  std::erase_if(reports_, [&](const auto& entry) { return !map.nodes.contains(entry.first); });
  std::erase_if(bounds_,
                [&](const auto& entry) { return !map.incarnations.contains(entry.first); });
  has_all_reports_ = std::ranges::all_of(map.nodes, [this](const auto& entry) {
    return entry.second.incarnation == 0 || reports_.contains(entry.first);
  });
  space_ = {};
  std::string utilization(reports_.empty() ? 0 : reports_.rbegin()->first + 1, '\0');
  for (const auto& [node, report] : reports_) {
    const DiskStatus& disk = report.disk;
    if (disk.capacity_bytes == 0) continue;
    const uint64_t used_bytes = std::min(disk.used_bytes, disk.capacity_bytes);
    space_.capacity_bytes += disk.capacity_bytes / map.replica_count;
    space_.used_bytes += used_bytes / map.replica_count;
    utilization[node] = static_cast<char>(EncodeUtilization(used_bytes, disk.capacity_bytes));
  }
  utilization_ = Buffer::CopyFrom(utilization);
  utilization_checksum_ = ComputeCrc32c(utilization);
}

ClusterStatus NodeReports::MakeStatus(const ClusterMap& map,
                                      const std::function<bool(NodeId)>& is_responsive) const {
  ClusterStatus status{.health = ComputeHealth(map),
                       .epoch = map.epoch,
                       .replica_count = map.replica_count,
                       .space = space_,
                       .group_count = static_cast<uint32_t>(map.groups.size())};
  std::map<NodeId, NodeStatus> nodes;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (!map.IsWritable(id)) {
      status.unavailable_groups.push_back(id);
    } else if (!map.IsHealthy(id)) {
      ++status.degraded_group_count;
    }
    for (const Replica& replica : map.groups[id].write_set) {
      ++nodes[replica.node].replica_count;
      nodes[replica.node].incomplete_replica_count += !replica.is_complete;
    }
  }
  for (const auto& [id, record] : map.nodes) {
    NodeStatus& node = status.nodes.emplace_back(std::move(nodes[id]));
    node.id = id;
    node.record = record;
    node.is_responsive = record.incarnation != 0 && is_responsive(id);
    if (record.incarnation != 0 && !node.is_responsive) {
      status.health = std::max(status.health, ClusterHealth::kDegraded);
    }
    if (const auto report = reports_.find(id); report != reports_.end()) {
      node.disk = report->second.disk;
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
  if (IsVoterMissing(status)) status.health = std::max(status.health, ClusterHealth::kDegraded);
  return status;
}

}  // namespace wutong::cluster
