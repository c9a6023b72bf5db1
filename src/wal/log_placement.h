#pragma once

#include <optional>

#include "cluster/cluster_map.h"

namespace wutong {

// How suitable a group is for a node's log, from worst to best.
enum class LogGroupRank { kUnusable, kDegraded, kHealthy, kHealthyHome };

LogGroupRank GetLogGroupRank(const ClusterMap& map, NodeId node, GroupId group);

// Returns a usable group of the best rank, preferring one whose replicas hold few logs.
std::optional<GroupId> ChooseLogGroup(const ClusterMap& map, NodeId node);

// Whether some group has a better rank than `group`.
bool HasBetterLogGroup(const ClusterMap& map, NodeId node, GroupId group);

// Whether a member of `write_set` has left the write set of `group` since it was copied.
bool HasLostMember(const ClusterMap& map, GroupId group, const std::vector<Replica>& write_set);

}  // namespace wutong
