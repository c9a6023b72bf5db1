#include "cluster/edits/unverified_groups.h"

#include <ranges>
#include <set>

namespace wutong::cluster {
namespace {

std::set<NodeId> FindStorageNodes(const ClusterMap& map,
                                  const std::vector<std::string>& node_names) {
  const std::set<std::string_view> names(node_names.begin(), node_names.end());
  std::set<NodeId> nodes;
  for (const DiskRecord& disk : map.disks | std::views::values) {
    if (names.contains(map.nodes.at(disk.node).name)) nodes.insert(disk.node);
  }
  return nodes;
}

bool HasReplicaOn(const GroupRecord& group, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(group.write_set,
                             [&](const Replica& replica) { return nodes.contains(replica.node); });
}

bool HasPastMemberOn(const ClusterMap& map, const GroupRecord& group,
                     const std::set<NodeId>& nodes) {
  return std::ranges::any_of(group.past_write_sets, [&](const PastWriteSet& set) {
    return std::ranges::any_of(set.members, [&](const PastMember& member) {
      return nodes.contains(map.disks.at(member.disk).node);
    });
  });
}

}  // namespace

bool CanWriteWithoutOthers(const ClusterMap& map, const std::vector<std::string>& node_names) {
  const std::set<NodeId> nodes = FindStorageNodes(map, node_names);
  // The second replica of a write may be a substitute on a node that `map` does not have yet.
  return std::ranges::any_of(map.groups, [&](const GroupRecord& group) {
    return group.write_set.empty() ? HasPastMemberOn(map, group, nodes)
                                   : HasReplicaOn(group, nodes);
  });
}

void MarkUnverifiedGroups(ClusterMap& map, const std::vector<std::string>& node_names,
                          const std::function<bool(NodeId)>& is_responsive) {
  if (node_names.empty()) return;
  const std::set<NodeId> nodes = FindStorageNodes(map, node_names);
  const auto is_serving = [&](const Replica& replica) {
    return replica.is_complete && is_responsive(replica.node);
  };
  const auto is_listed = [&](DiskId disk) { return nodes.contains(map.disks.at(disk).node); };
  for (GroupRecord& group : map.groups) {
    if (std::ranges::any_of(group.write_set, is_serving)) continue;
    // With three replicas, the fence of one leaves no past write set.
    if (!HasReplicaOn(group, nodes) && !HasPastMemberOn(map, group, nodes) &&
        std::ranges::none_of(group.assigned_disks, is_listed) &&
        std::ranges::none_of(group.absent_disks, is_listed)) {
      continue;
    }
    group.may_lack_epochs = true;
    group.merge_disks.clear();
  }
}

void ReleaseUnverifiedGroups(ClusterMap& map, const std::function<bool(NodeId)>& is_responsive) {
  if (std::ranges::none_of(map.groups, &GroupRecord::may_lack_epochs)) return;
  const auto is_absent_controller = [&](const auto& entry) {
    return entry.second.is_controller && !is_responsive(entry.first);
  };
  if (std::ranges::any_of(map.nodes, is_absent_controller) &&
      !std::ranges::all_of(map.disks | std::views::values, is_responsive, &DiskRecord::node)) {
    return;
  }
  for (GroupRecord& group : map.groups) group.may_lack_epochs = false;
}

}  // namespace wutong::cluster
