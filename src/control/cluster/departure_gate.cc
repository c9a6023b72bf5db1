#include "cluster/departure_gate.h"

#include <fmt/ranges.h>

#include "base/safety_rules.h"
#include "cluster/map/domain_numbering.h"

namespace wutong::cluster {
namespace {

bool MayMergeNeedNodes(const ClusterMap& map, const GroupRecord& group,
                       const std::set<NodeId>& nodes) {
  const auto is_on_nodes = [&](DiskId disk) {
    return map.IsOnline(disk) && nodes.contains(map.disks.at(disk).node);
  };
  return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
    return std::ranges::any_of(set.members, is_on_nodes, &PastMember::disk);
  });
}

std::optional<std::string> CheckDomains(const ClusterMap& map, const std::set<NodeId>& nodes,
                                        const Liveness& liveness) {
  DomainNumbering numbering(map);
  std::set<uint32_t> domains;
  bool has_disk = false;
  for (const auto& [id, disk] : map.disks) {
    if (disk.state != DiskState::kOnline) continue;
    const NodeRecord& node = map.nodes.at(disk.node);
    if (nodes.contains(disk.node)) {
      has_disk = true;
    } else if (IsNodeStaying(map, disk.node, liveness) && node.stability.IsTrusted() &&
               !node.is_draining && !disk.is_draining) {
      domains.insert(numbering.GetNumber(node));
    }
  }
  if (!has_disk || domains.size() >= 2) return std::nullopt;
  return fmt::format("a write needs disks in 2 failure domains, and {} would remain",
                     domains.size());
}

std::optional<std::string> CheckMajority(const ClusterMap& map, const std::set<NodeId>& nodes,
                                         DepartureKind kind, const Liveness& liveness) {
  size_t controller_count = 0;
  size_t voting_count = 0;
  bool has_controller = false;
  for (const auto& [id, node] : map.nodes) {
    if (!node.is_controller) continue;
    ++controller_count;
    if (nodes.contains(id)) {
      has_controller |= node.incarnation != 0;
    } else {
      voting_count += IsNodeStaying(map, id, liveness) && liveness.is_voting(id);
    }
  }
  const size_t member_count = CountConsensusMembers(controller_count, liveness.voter_count);
  // A store without a spare member could otherwise never be upgraded.
  if (kind == DepartureKind::kRestart && member_count < 3) return std::nullopt;
  if (!has_controller || voting_count > member_count / 2) return std::nullopt;
  return fmt::format("the cluster needs {} of its {} controllers, and {} would remain",
                     (member_count / 2) + 1, member_count, voting_count);
}

}  // namespace

Liveness GetLiveness(const ClusterStatus& status) {
  const auto make_getter = [&status](bool NodeStatus::* field) {
    return [&status, field](NodeId id) {
      const auto node = std::ranges::lower_bound(status.nodes, id, {}, &NodeStatus::id);
      return node != status.nodes.end() && node->id == id && *node.*field;
    };
  };
  return {.is_responsive = make_getter(&NodeStatus::is_responsive),
          .is_voting = make_getter(&NodeStatus::is_voting),
          .voter_count = status.voter_count};
}

bool HasDiskRecord(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.disks,
                             [node](const auto& entry) { return entry.second.node == node; });
}

bool IsNodeStaying(const ClusterMap& map, NodeId node, const Liveness& liveness) {
  const NodeRecord& record = map.nodes.at(node);
  return record.incarnation != 0 && !record.IsInMaintenance() && liveness.is_responsive(node) &&
         (map.incarnations.at(record.incarnation).departure_epoch == 0 ||
          !IsRuleEnabled("departure_is_recorded"));
}

bool HasStayingReplica(const ClusterMap& map, const GroupRecord& group,
                       const std::set<NodeId>& leaving_nodes, const Liveness& liveness) {
  return std::ranges::any_of(group.write_set, [&](const Replica& replica) {
    return replica.is_complete && !leaving_nodes.contains(replica.node) &&
           IsNodeStaying(map, replica.node, liveness);
  });
}

DepartureAssessment AssessDeparture(const ClusterMap& map, const std::set<NodeId>& nodes,
                                    DepartureKind kind, const Liveness& liveness) {
  DepartureAssessment assessment;
  for (const GroupRecord& group : map.groups) {
    const size_t replica_count = std::ranges::count_if(
        group.write_set, [&nodes](const Replica& replica) { return nodes.contains(replica.node); });
    assessment.replica_count += replica_count;
    assessment.dependent_group_count +=
        replica_count > 0 && !HasStayingReplica(map, group, nodes, liveness);
    assessment.unavailable_group_count +=
        group.write_set.empty() && MayMergeNeedNodes(map, group, nodes);
  }
  const auto add_obstacle = [&assessment](std::optional<std::string> obstacle) {
    if (obstacle) assessment.obstacles.push_back(*std::move(obstacle));
  };
  if (kind == DepartureKind::kStop) add_obstacle(CheckDomains(map, nodes, liveness));
  if (kind != DepartureKind::kSignal) add_obstacle(CheckMajority(map, nodes, kind, liveness));
  return assessment;
}

Result<> CheckMaintenance(const ClusterMap& map, const SetMaintenance& change,
                          const Liveness& liveness) {
  if (change.duration_seconds == 0 || !IsRuleEnabled("maintenance_is_checked")) return {};
  std::set<NodeId> nodes;
  for (const auto& [id, node] : map.nodes) {
    if (std::ranges::count(change.names, node.name) > 0) nodes.insert(id);
  }
  const auto obstacles = AssessDeparture(map, nodes, DepartureKind::kStop, liveness).obstacles;
  if (obstacles.empty()) return {};
  return MakeError(ErrorCode::kConflict, "{}; nothing was changed", fmt::join(obstacles, "; "));
}

}  // namespace wutong::cluster
