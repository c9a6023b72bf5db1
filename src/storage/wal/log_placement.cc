#include "wal/log_placement.h"

#include <algorithm>
#include <tuple>

namespace wutong::wal {

LogGroupRank GetLogGroupRank(const cluster::ClusterMap& map, NodeId node, GroupId group) {
  if (!map.IsWritable(group) || !map.groups[group].GetPrimary()) return LogGroupRank::kUnusable;
  if (map.groups[group].has_slow_replica) return LogGroupRank::kSlow;
  if (!map.IsHealthy(group)) return LogGroupRank::kDegraded;
  return map.groups[group].home_node == node ? LogGroupRank::kHealthyHome : LogGroupRank::kHealthy;
}

std::optional<GroupId> ChooseLogGroup(const cluster::ClusterMap& map, NodeId node,
                                      const std::vector<GroupId>& excluded_groups) {
  std::vector<int> log_counts(kMaxNodeCount);
  for (const auto& [incarnation, record] : map.incarnations) {
    if (!record.log_group || record.state != cluster::IncarnationState::kLive) continue;
    for (const cluster::Replica& replica : map.groups[*record.log_group].write_set) {
      if (replica.node != record.node) ++log_counts[replica.node];
    }
  }

  // Nodes that open their logs together see the same counts. The distance between node ids then
  // gives each of them a different partner.
  using Cost = std::tuple<int, int, NodeId, GroupId>;
  std::optional<Cost> best;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    const LogGroupRank rank = GetLogGroupRank(map, node, group);
    if (rank == LogGroupRank::kUnusable || std::ranges::count(excluded_groups, group) > 0) continue;
    int log_count = 0;
    NodeId distance = 0;
    for (const cluster::Replica& replica : map.groups[group].write_set) {
      if (replica.node == node) continue;
      log_count += log_counts[replica.node];
      distance += (replica.node - node) % kMaxNodeCount;
    }
    const Cost cost{-static_cast<int>(rank), log_count, distance, group};
    if (!best || cost < *best) best = cost;
  }
  if (!best) return std::nullopt;
  return std::get<GroupId>(*best);
}

bool HasBetterLogGroup(const cluster::ClusterMap& map, NodeId node, GroupId group) {
  const LogGroupRank rank = GetLogGroupRank(map, node, group);
  if (rank == LogGroupRank::kHealthyHome) return false;
  if (rank == LogGroupRank::kHealthy && !map.HasDisk(node)) return false;
  for (size_t other = 0; other < map.groups.size(); ++other) {
    if (GetLogGroupRank(map, node, other) > rank) return true;
  }
  return false;
}

bool HasLostMember(const cluster::ClusterMap& map, GroupId group,
                   const std::vector<cluster::Replica>& write_set) {
  return std::ranges::any_of(write_set, [&](const cluster::Replica& member) {
    return std::ranges::none_of(map.groups[group].write_set, [&](const cluster::Replica& replica) {
      return replica.disk == member.disk && replica.join_epoch == member.join_epoch;
    });
  });
}

}  // namespace wutong::wal
