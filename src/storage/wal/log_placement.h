#pragma once

#include <optional>

#include "cluster/cluster_map.h"

namespace wutong::wal {

// How suitable a group is for a node's log, from worst to best.
enum class LogGroupRank { kUnusable, kSlow, kDegraded, kHealthy, kHealthyHome };

LogGroupRank GetLogGroupRank(const cluster::ClusterMap& map, NodeId node, GroupId group);

// Returns a usable group of the best rank, preferring one whose replicas hold few logs.
std::optional<GroupId> ChooseLogGroup(const cluster::ClusterMap& map, NodeId node,
                                      const std::vector<GroupId>& excluded_groups);

// Whether some group has a better rank than `group`.
bool HasBetterLogGroup(const cluster::ClusterMap& map, NodeId node, GroupId group);

// Whether a member of `write_set` has left the write set of `group` since it was copied.
bool HasLostMember(const cluster::ClusterMap& map, GroupId group,
                   const std::vector<cluster::Replica>& write_set);

}  // namespace wutong::wal
