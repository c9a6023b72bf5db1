#include "monitor/storage_warnings.h"

#include <fmt/format.h>

#include "config/byte_size.h"
#include "fs/space/fill_limits.h"

namespace wutong::monitor {
namespace {

using cluster::DiskState;
using cluster::DiskSummary;
using cluster::NodeStatus;

// More machines than this are unlikely to share one rack, circuit and switch.
constexpr size_t kMaxSingleRackNodeCount = 40;
constexpr size_t kMaxListedCount = 3;

// Returns the disks that `is_selected` accepts, as `node7 "/dev/sdb"` or `9 disks (...)`.
std::string DescribeDisks(const cluster::ClusterStatus& status, const auto& is_selected) {
  std::vector<std::string> names;
  for (const NodeStatus& node : status.nodes) {
    for (const DiskSummary& disk : node.disks) {
      if (is_selected(node, disk))
        names.push_back(fmt::format("{} {:?}", node.record.name, disk.record.path));
    }
  }
  if (names.size() <= 1) return names.empty() ? "" : names.front();
  const size_t count = std::min(names.size(), kMaxListedCount);
  return fmt::format("{} disks ({}{})", names.size(),
                     fmt::join(names.begin(), names.begin() + count, ", "),
                     count < names.size() ? ", ..." : "");
}

size_t CountNodesWithoutDomain(const cluster::ClusterStatus& status) {
  return std::ranges::count_if(status.nodes, [](const NodeStatus& node) {
    return !node.disks.empty() && node.record.failure_domain == node.record.name;
  });
}

bool IsFull(const cluster::ClusterStatus& status) {
  return status.space.used_bytes > 0 && ComputeAvailableBytes(status) == 0;
}

}  // namespace

uint64_t ComputeAvailableBytes(const cluster::ClusterStatus& status) {
  uint64_t raw_bytes = 0;
  size_t disk_count = 0;
  for (const cluster::NodeStatus& node : status.nodes) {
    for (const cluster::DiskSummary& disk : node.disks) raw_bytes += disk.record.capacity_bytes;
    disk_count += node.disks.size();
  }
  const fs::FillLimits limits = fs::ComputeFillLimits(raw_bytes / std::max<size_t>(disk_count, 1));
  const auto limit_bytes = static_cast<uint64_t>(status.space.capacity_bytes * limits.full);
  return limit_bytes - std::min(limit_bytes, status.space.used_bytes + fs::kUnreportedBytes);
}

cluster::ClusterHealth ComputeOverallHealth(const cluster::ClusterStatus& status) {
  return IsFull(status) || IsFeatureLevelHeldBack(status)
             ? std::max(status.health, cluster::ClusterHealth::kDegraded)
             : status.health;
}

std::vector<HealthWarning> ListStorageWarnings(const cluster::ClusterStatus& status) {
  std::vector<HealthWarning> warnings;
  const auto warn_about_disks = [&](std::string_view code, std::string_view condition,
                                    std::string remedy, const auto& is_selected) {
    if (const std::string disks = DescribeDisks(status, is_selected); !disks.empty()) {
      warnings.push_back({code, false, fmt::format("{}: {}", condition, disks), std::move(remedy)});
    }
  };
  if (IsFull(status)) {
    warnings.push_back({"CLUSTER_FULL", true, "no space is free, so writes fail with ENOSPC",
                        "delete files, or add disks with 'wutong disk add'"});
  }
  if (status.unplaced_replica_count > 0 || status.missing_bytes > 0) {
    warnings.push_back(
        {"SPACE_MISSING", false,
         fmt::format(
             "{} of replicas fit on no disk outside the failure domains of their other copies",
             config::FormatApproximateBytes(status.missing_bytes)),
         "start the nodes that are down, add disks with 'wutong disk add', or delete files"});
  }
  if (status.shared_domain_group_count > 0) {
    warnings.push_back(
        {"REPLICAS_SHARE_DOMAIN", false,
         fmt::format("{} of {} groups have their replicas in fewer than {} failure domains",
                     status.shared_domain_group_count, status.group_count, status.replica_count),
         "wait while they move; if this lasts, add disks in other failure domains, or delete "
         "files"});
  }
  if (status.is_spare_domain_drained) {
    warnings.push_back(
        {"SPARE_DOMAIN_DRAINED", false,
         "fewer than three failure domains are not drained, so writes wait while one of them is "
         "down",
         "stop none of their nodes before 'wutong node undrain NAME', or join another machine"});
  }
  warn_about_disks("DISK_FAILED", "disk failed",
                   "'wutong disk list' has the cause; keep the device until health is ok and no "
                   "disk is damaged, then replace it and run 'wutong disk add PATH'",
                   [](const NodeStatus&, const DiskSummary& disk) {
                     return disk.record.state == DiskState::kFailed;
                   });
  warn_about_disks(
      "DISK_STALLED", "disk completes no requests",
      "check the device with dmesg and smartctl, and a disk file's file system with df",
      [](const NodeStatus& node, const DiskSummary& disk) {
        return node.record.incarnation != 0 && disk.record.state == DiskState::kOffline;
      });
  warn_about_disks(
      "DISK_DELETED", "disk file deleted while in use",
      "keep its node running until the disk has no replicas, then run 'wutong disk remove PATH'",
      [](const NodeStatus&, const DiskSummary& disk) {
        return disk.record.state == DiskState::kOnline && !disk.record.failure.empty();
      });
  warn_about_disks(
      "DISK_DAMAGED", "disk has lost blocks",
      "start the nodes that are down; if it stays, 'wutong fsck' lists the affected paths",
      [](const NodeStatus&, const DiskSummary& disk) { return disk.damaged_replica_count > 0; });
  warn_about_disks("DISK_NEARLY_FULL",
                   fmt::format("disk over {:.0f}% full", 100 * kNearlyFullUtilization),
                   "delete files, or add disks with 'wutong disk add'",
                   [](const NodeStatus&, const DiskSummary& disk) {
                     return disk.record.state == DiskState::kOnline &&
                            disk.used_bytes > kNearlyFullUtilization * disk.record.capacity_bytes;
                   });
  warn_about_disks("NODE_DRAINING", "draining",
                   "wait until the node has no replicas before you stop it",
                   [](const NodeStatus& node, const DiskSummary& disk) {
                     return node.record.is_draining && disk.replica_count > 0;
                   });
  warn_about_disks("DISK_DRAINING", "draining",
                   "wait until it has no replicas, then run 'wutong disk remove PATH'",
                   [](const NodeStatus&, const DiskSummary& disk) {
                     return disk.record.is_draining && disk.replica_count > 0;
                   });
  if (const size_t count = CountNodesWithoutDomain(status); count > kMaxSingleRackNodeCount) {
    warnings.push_back({"NO_FAILURE_DOMAINS", false,
                        fmt::format("{} storage nodes have no failure_domain, so one rack can hold "
                                    "every copy of some data",
                                    count),
                        "set failure_domain to the rack in each node's configuration, and restart "
                        "the nodes one at a time"});
  }
  return warnings;
}

}  // namespace wutong::monitor
