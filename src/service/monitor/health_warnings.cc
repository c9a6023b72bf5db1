#include "monitor/health_warnings.h"

#include <fmt/format.h>

#include <ctime>
#include <set>

#include "cluster/controller/slow_node_detector.h"
#include "cluster/link_state.h"
#include "monitor/quota_warnings.h"
#include "monitor/snapshot_warnings.h"
#include "monitor/storage_warnings.h"

namespace wutong::monitor {
namespace {

using Names = std::vector<std::string>;

// Returns "node7" or "9 nodes (node1, node2, node3, node4, node5, ...)".
std::string DescribeNodes(const Names& names) {
  constexpr size_t kMaxListedCount = 5;
  if (names.size() == 1) return names.front();
  const size_t count = std::min(names.size(), kMaxListedCount);
  return fmt::format("{} nodes ({}{})", names.size(),
                     fmt::join(names.begin(), names.begin() + count, ", "),
                     count < names.size() ? ", ..." : "");
}

Names SelectNodes(const cluster::ClusterStatus& status, const auto& predicate) {
  Names names;
  for (const cluster::NodeStatus& node : status.nodes) {
    if (predicate(node)) names.push_back(node.record.name);
  }
  return names;
}

bool IsDown(const cluster::NodeStatus& node) { return node.record.incarnation == 0; }

// Whether some node that `is_relevant` accepts is down, and each of those is in maintenance.
bool IsOutagePlanned(const cluster::ClusterStatus& status, const auto& is_relevant) {
  bool is_planned = false;
  for (const cluster::NodeStatus& node : status.nodes) {
    if (!IsDown(node) || !is_relevant(node)) continue;
    if (!node.record.IsInMaintenance()) return false;
    is_planned = true;
  }
  return is_planned;
}

HealthWarning DescribeUnavailableGroups(const cluster::ClusterStatus& status,
                                        const cluster::ClusterMap* map) {
  std::set<NodeId> replica_nodes;
  std::set<std::string> absent_disks;  // Of nodes that are up.
  size_t read_only_count = 0;
  std::string_view loss_remedy;
  for (const GroupId id : status.unavailable_groups) {
    if (map == nullptr || id >= map->groups.size()) continue;
    const cluster::GroupRecord& group = map->groups[id];
    read_only_count += group.GetPrimary().has_value();
    for (const cluster::DiskId disk : group.assigned_disks) {
      replica_nodes.insert(map->disks.at(disk).node);
    }
    for (const cluster::PastWriteSet& set : group.past_write_sets) {
      for (const cluster::PastMember& member : set.members) {
        const cluster::DiskRecord& disk = map->disks.at(member.disk);
        const cluster::NodeRecord& node = map->nodes.at(disk.node);
        replica_nodes.insert(disk.node);
        if (node.incarnation != 0 && !map->IsOnline(member.disk))
          absent_disks.insert(fmt::format("{} {:?}", node.name, disk.path));
      }
    }
    if (map->IsLost(id)) {
      loss_remedy = "; 'wutong accept-loss --dry-run' lists the affected paths";
    } else if (map->IsUnverified(id) && loss_remedy.empty()) {
      loss_remedy =
          "; if no running node's disk was restored from a copy, 'wutong accept-loss "
          "--trust-running-nodes' continues without loss";
    }
  }
  const Names required_names = SelectNodes(status, [&](const cluster::NodeStatus& node) {
    return IsDown(node) && (map == nullptr || replica_nodes.contains(node.id));
  });
  std::string remedy =
      "wait for the replicas to merge; every write needs two running nodes with a disk";
  if (!required_names.empty()) {
    remedy = fmt::format("start {}; operations on these groups wait until then",
                         DescribeNodes(required_names));
  } else if (!absent_disks.empty()) {
    remedy = fmt::format("erase no disk, and reattach {}{} with 'wutong disk add'",
                         *absent_disks.begin(),
                         absent_disks.size() > 1 ? " and the other absent disks" : "");
  }
  const size_t count = status.unavailable_groups.size();
  return {"GROUPS_UNAVAILABLE", true,
          fmt::format("{} of {} groups ({:.3g}%) cannot be written, and {} of them cannot be read",
                      count, status.group_count, 100.0 * count / status.group_count,
                      count - read_only_count),
          remedy.append(loss_remedy)};
}

std::optional<HealthWarning> CheckMajorityMargin(const cluster::ClusterStatus& status) {
  const size_t controller_count = std::ranges::count_if(
      status.nodes, [](const cluster::NodeStatus& node) { return node.record.is_controller; });
  const Names voters = SelectNodes(
      status, [](const cluster::NodeStatus& node) { return node.is_voting && node.is_responsive; });
  if (voters.empty() || voters.size() - 1 > cluster::CountConsensusMembers(status) / 2) {
    return std::nullopt;
  }
  return HealthWarning{"MAJORITY_AT_RISK", false,
                       fmt::format("one more controller failure stops the cluster; voting: {}",
                                   DescribeNodes(voters)),
                       controller_count < 3
                           ? "join machines until there are three controllers"
                           : "stop no voting controller, and start or replace the others"};
}

std::optional<HealthWarning> DescribeSlowNodes(const cluster::ClusterStatus& status) {
  Names names;
  for (const cluster::NodeStatus& node : status.nodes) {
    if (!node.record.slowness.IsSlow() || cluster::HasFailingLinks(node.record)) continue;
    names.push_back(fmt::format("{} [{}]", node.record.name,
                                cluster::GetSlowCauseName(node.record.slowness.cause)));
  }
  if (names.empty()) return std::nullopt;
  return HealthWarning{"NODE_SLOW", false, "slower than the others: " + DescribeNodes(names),
                       "check that part of the machine; until it recovers, it masters no locks and "
                       "gets no new blocks"};
}

void AddMapWarnings(const cluster::ClusterStatus& status, std::vector<HealthWarning>& warnings) {
  const auto& [awaited_nodes, nodes_beyond_map, diverged_nodes] = status.map_problems;
  if (!awaited_nodes.empty()) {
    warnings.push_back({"MAP_MISSING", true, "etcd is empty, and no node has offered a cluster map",
                        "start " + DescribeNodes(awaited_nodes)});
  } else if (!nodes_beyond_map.empty()) {
    warnings.push_back(
        {"MAP_MISSING", true,
         "has data of a later cluster map than the controller's: " +
             DescribeNodes(nodes_beyond_map),
         "start a node that has that map, after 'wutong node rekey' if its key is refused; if none "
         "has it, stop the listed nodes or take out that disk"});
  } else if (status.group_count == 0) {
    warnings.push_back({"CLUSTER_NOT_FORMED", true, "too few nodes with a disk have joined",
                        "join more machines with 'wutong join', up to initial_storage_node_count"});
  }
  if (!diverged_nodes.empty()) {
    warnings.push_back(
        {"MAP_DIVERGED", true,
         "may have writes that the cluster's history lacks: " + DescribeNodes(diverged_nodes),
         "every mount waits until you stop the listed nodes; see 'Two histories' in the runbooks"});
  }
}

uint32_t GetHighestFeatureLevel(const cluster::ClusterStatus& status) {
  uint32_t highest_level = 0;
  for (const cluster::NodeStatus& node : status.nodes) {
    highest_level = std::max(highest_level, node.record.max_feature_level);
  }
  return highest_level;
}

Names SelectOutdatedNodes(const cluster::ClusterStatus& status) {
  const uint32_t highest_level = GetHighestFeatureLevel(status);
  return SelectNodes(status, [&](const cluster::NodeStatus& node) {
    return node.record.max_feature_level < highest_level;
  });
}

void AddUpgradeWarnings(const cluster::ClusterStatus& status,
                        std::vector<HealthWarning>& warnings) {
  const Names names = SelectOutdatedNodes(status);
  if (names.empty()) return;
  const std::string effect =
      IsFeatureLevelHeldBack(status)
          ? fmt::format("disables the fixes of feature level {} on every node",
                        GetHighestFeatureLevel(status))
          : "the cluster now refuses";
  warnings.push_back({"UPGRADE_INCOMPLETE", false,
                      fmt::format("earlier release, which {}: {}", effect, DescribeNodes(names)),
                      "upgrade and start it, or delete it with 'wutong node remove NAME'"});
}

void AddKeyWarnings(const cluster::ClusterStatus& status, std::vector<HealthWarning>& warnings) {
  auto unused_records = status.keyring.records;
  for (const cluster::NodeStatus& node : status.nodes) unused_records.erase(node.record.name);
  Names names;
  for (const auto& [name, record] : unused_records) {
    if (!record.is_ephemeral) names.push_back(name);
  }
  if (names.empty()) return;
  warnings.push_back({"NODE_NEVER_STARTED", false,
                      "has a key, but has not run: " + DescribeNodes(names),
                      "start it, or revoke its key with 'wutong node remove NAME'"});
}

}  // namespace

bool IsFeatureLevelHeldBack(const cluster::ClusterStatus& status) {
  return status.feature_level < GetHighestFeatureLevel(status) &&
         !SelectOutdatedNodes(status).empty();
}

std::vector<HealthWarning> ListHealthWarnings(const cluster::ClusterStatus& status,
                                              const cluster::ClusterMap* map) {
  std::vector<HealthWarning> warnings;
  const auto warn_about_nodes = [&](std::string_view code, std::string_view condition,
                                    std::string remedy, const auto& predicate) {
    const Names names = SelectNodes(status, predicate);
    if (names.empty()) return;
    warnings.push_back(
        {code, false, fmt::format("{}: {}", condition, DescribeNodes(names)), std::move(remedy)});
  };
  AddMapWarnings(status, warnings);
  if (!status.unavailable_groups.empty()) {
    warnings.push_back(DescribeUnavailableGroups(status, map));
  }
  warn_about_nodes(
      "NODE_DOWN", "down", "start it, or delete it with 'wutong node remove NAME'",
      [](const cluster::NodeStatus& node) { return IsDown(node) && !node.record.IsTransient(); });
  warn_about_nodes("NODE_IN_MAINTENANCE", "in maintenance",
                   "no backfill replaces its replicas until it restarts, or until 'wutong node "
                   "maintenance --end NAME'",
                   [](const cluster::NodeStatus& node) { return node.record.IsInMaintenance(); });
  warn_about_nodes("NODE_UNRESPONSIVE", "heartbeats overdue",
                   "check its network and load; it is fenced when its lease expires",
                   [](const cluster::NodeStatus& node) {
                     return !IsDown(node) && node.has_reported && !node.is_responsive &&
                            !node.record.is_ephemeral;
                   });
  warn_about_nodes("NODE_UNKNOWN", "no report to the new controller yet", "wait a few seconds",
                   [](const cluster::NodeStatus& node) { return !node.has_reported; });
  warn_about_nodes(
      "NODE_ON_PROBATION", "failed repeatedly",
      "read its log; it gets its replicas back when it has kept running, after 10 minutes at most",
      [](const cluster::NodeStatus& node) {
        return node.record.stability.standing == cluster::NodeStanding::kFailedRepeatedly;
      });
  warn_about_nodes(
      "NODE_LINKS_FAILING", "cannot reach some other nodes directly",
      "check its network; it gets its roles back when its links work in both directions",
      [](const cluster::NodeStatus& node) {
        return !IsDown(node) && cluster::IsImpaired(node.record);
      });
  if (auto warning = DescribeSlowNodes(status)) warnings.push_back(*std::move(warning));
  const auto is_controller = [](const cluster::NodeStatus& node) {
    return node.record.is_controller;
  };
  warn_about_nodes(
      "CONTROLLER_DOWN", "controller down",
      fmt::format("{}: the cluster stops without a majority of its controllers",
                  IsOutagePlanned(status, is_controller)
                      ? "stop no other controller during its maintenance"
                      : "start or replace it"),
      [](const cluster::NodeStatus& node) { return node.record.is_controller && IsDown(node); });
  if (cluster::IsVoterMissing(status)) {
    warn_about_nodes("CONTROLLER_NOT_VOTING", "etcd member not voting",
                     "stop no controller; wait, check its links to the other controllers, or read "
                     "etcd/etcd.log in its data directory",
                     [](const cluster::NodeStatus& node) {
                       return node.record.is_controller && !IsDown(node) && node.has_reported &&
                              !node.is_voting;
                     });
  }
  if (auto warning = CheckMajorityMargin(status)) warnings.push_back(*std::move(warning));
  if (status.degraded_group_count > 0) {
    const auto has_disk = [](const cluster::NodeStatus& node) { return !node.disks.empty(); };
    warnings.push_back(
        {"GROUPS_DEGRADED", false,
         fmt::format("{} of {} groups have fewer than {} complete replicas",
                     status.degraded_group_count, status.group_count, status.replica_count),
         IsOutagePlanned(status, has_disk) ? "wait: a node in maintenance catches up when it "
                                             "returns, and a failed disk is repaired at once"
                                           : "start the nodes that are down, or wait: a failed "
                                             "disk is repaired at once, and a node "
                                             "that is down after backfill_delay_seconds"});
  }
  warn_about_nodes("RECOVERY_PENDING", "log not yet replayed",
                   "the files that it had locked wait; if this lasts, make all groups available, "
                   "and then see 'Unreadable logs' in the manual's page on repair",
                   [&](const cluster::NodeStatus& node) {
                     return std::ranges::any_of(status.pending_recoveries, [&](const auto& entry) {
                       return entry.record.node == node.id;
                     });
                   });
  std::ranges::move(ListStorageWarnings(status), std::back_inserter(warnings));
  std::ranges::move(ListQuotaWarnings(status.quotas), std::back_inserter(warnings));
  if (map != nullptr) {
    std::ranges::move(ListSnapshotWarnings(map->snapshots, std::time(nullptr)),
                      std::back_inserter(warnings));
  }
  AddUpgradeWarnings(status, warnings);
  AddKeyWarnings(status, warnings);
  return warnings;
}

HealthWarning MakeNoControllerWarning(const Error& error) {
  return {
      "NO_CONTROLLER", true, error.message,
      "start a majority of the controllers, and check this node's network with 'wutong doctor'"};
}

HealthWarning MakeNoControllerWarning(const Error& error, std::vector<Address> controllers,
                                      const std::vector<cluster::VoterReport>& reports) {
  HealthWarning warning = MakeNoControllerWarning(error);
  const int64_t majority = (std::ssize(controllers) + 1) / 2;
  for (const cluster::VoterReport& report : reports) {
    std::erase(controllers, report.address);
    if (report.IsRunning() || report.state == cluster::VoterState::kNotController) continue;
    warning.detail += fmt::format("; {} counts as failed, because its etcd data {}", report.name,
                                  report.HasData() ? "may be old" : "is missing or incomplete");
  }
  if (reports.empty() ||
      std::ranges::count_if(reports, &cluster::VoterReport::IsRunning) >= majority) {
    return warning;
  }
  warning.remedy = std::ranges::count_if(reports, &cluster::VoterReport::HasData) >= majority
                       ? "run 'wutong node trust-disk' on each controller whose data may be old, "
                         "unless its disk was restored from a copy"
                       : "stop one controller, and run 'wutong node take-over' on it";
  if (!controllers.empty()) {
    warning.remedy = fmt::format("start or reconnect the controllers at {}; if they are lost, {}",
                                 fmt::join(controllers, ", "), warning.remedy);
  }
  return warning;
}

}  // namespace wutong::monitor
