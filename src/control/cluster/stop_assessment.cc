#include "cluster/stop_assessment.h"

#include <fmt/format.h>

#include "cluster/map/domain_numbering.h"

namespace wutong::cluster {
namespace {

// Whether `group` needs one of `nodes`, to serve it or for its merge.
bool DependsOnNodes(const ClusterMap& map, const GroupRecord& group, const std::set<NodeId>& nodes,
                    const std::set<NodeId>& staying_nodes) {
  const auto is_on_nodes = [&](DiskId disk) {
    return map.IsOnline(disk) && nodes.contains(map.disks.at(disk).node);
  };
  if (group.write_set.empty()) {
    return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
      return std::ranges::any_of(set.members, is_on_nodes, &PastMember::disk);
    });
  }
  return std::ranges::any_of(group.write_set, is_on_nodes, &Replica::disk) &&
         std::ranges::none_of(group.write_set, [&](const Replica& replica) {
           return replica.is_complete && staying_nodes.contains(replica.node);
         });
}

std::optional<std::string> CheckDomains(const ClusterMap& map, const std::set<NodeId>& nodes,
                                        const std::set<NodeId>& staying_nodes) {
  DomainNumbering numbering(map);
  std::set<uint32_t> domains;
  bool has_disk = false;
  for (const auto& [id, disk] : map.disks) {
    if (disk.state != DiskState::kOnline) continue;
    const NodeRecord& node = map.nodes.at(disk.node);
    has_disk |= nodes.contains(disk.node);
    if (staying_nodes.contains(disk.node) && node.stability.IsTrusted() && !node.is_draining &&
        !disk.is_draining) {
      domains.insert(numbering.GetNumber(node));
    }
  }
  if (!has_disk || domains.size() >= 2) return std::nullopt;
  return fmt::format("a write needs disks in 2 failure domains, and {} would remain",
                     domains.size());
}

std::optional<std::string> CheckMajority(const ClusterStatus& status, const std::set<NodeId>& nodes,
                                         const std::set<NodeId>& staying_nodes) {
  size_t voting_count = 0;
  bool has_voter = false;
  for (const NodeStatus& node : status.nodes) {
    voting_count += node.is_voting && staying_nodes.contains(node.id);
    has_voter |= node.is_voting && nodes.contains(node.id);
  }
  const size_t member_count = CountConsensusMembers(status);
  if (!has_voter || voting_count > member_count / 2) return std::nullopt;
  return fmt::format("the cluster needs {} of its {} controllers, and {} would remain",
                     (member_count / 2) + 1, member_count, voting_count);
}

}  // namespace

StopAssessment AssessStop(const ClusterMap& map, const ClusterStatus& status,
                          const std::set<NodeId>& nodes) {
  std::set<NodeId> staying_nodes;
  for (const NodeStatus& node : status.nodes) {
    const auto record = map.nodes.find(node.id);
    if (node.is_responsive && !nodes.contains(node.id) && record != map.nodes.end() &&
        !record->second.IsInMaintenance()) {
      staying_nodes.insert(node.id);
    }
  }
  StopAssessment assessment;
  for (const GroupRecord& group : map.groups) {
    assessment.dependent_group_count += DependsOnNodes(map, group, nodes, staying_nodes);
    for (const Replica& replica : group.write_set) {
      assessment.replica_count += nodes.contains(replica.node);
    }
  }
  for (auto obstacle :
       {CheckDomains(map, nodes, staying_nodes), CheckMajority(status, nodes, staying_nodes)}) {
    if (obstacle) assessment.obstacles.push_back(*std::move(obstacle));
  }
  return assessment;
}

}  // namespace wutong::cluster
