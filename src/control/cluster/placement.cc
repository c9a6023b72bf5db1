#include "cluster/placement.h"

#include <limits>
#include <set>
#include <tuple>

namespace wutong::cluster {
namespace {

// Moving a replica copies a whole group, so smaller differences in replica counts are kept.
constexpr int kMaxImbalance = 2;

class Assigner {
 public:
  explicit Assigner(ClusterMap& map)
      : map_(map),
        nodes_(ListPlacementNodes(map)),
        replica_counts_(nodes_.size()),
        home_groups_(nodes_.size()) {
    for (size_t id = 0; id < map.groups.size(); ++id) {
      for (const NodeId node : map.groups[id].assigned_nodes) ++replica_counts_[node];
      home_groups_[map.groups[id].home_node].push_back(id);
    }
  }

  // Returns whether it created any.
  bool CreateHomeGroups(uint32_t initial_storage_node_count) {
    std::vector<NodeId> homes;
    std::set<uint32_t> domains;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (!nodes_[node].CanTakeReplica()) continue;
      domains.insert(nodes_[node].domain);
      if (home_groups_[node].empty()) homes.push_back(node);
    }
    const size_t first_id = map_.groups.size();
    if (domains.size() < 2 || (first_id == 0 && homes.size() < initial_storage_node_count)) {
      return false;
    }
    homes.resize(std::min(homes.size(), (kMaxGroupCount - first_id) / kHomeGroupCount));

    for (const NodeId home : homes) {
      for (int i = 0; i < kHomeGroupCount; ++i) {
        home_groups_[home].push_back(map_.groups.size());
        map_.groups.push_back({.home_node = home,
                               .write_set_epoch = map_.epoch,
                               .primary_epoch = map_.epoch,
                               .creation_epoch = map_.epoch,
                               .assigned_nodes = {home}});
      }
      replica_counts_[home] += kHomeGroupCount;
    }
    // Interleaving the homes keeps the replica counts level at every step.
    for (int i = 0; i < kHomeGroupCount; ++i) {
      for (const NodeId home : homes) {
        GroupRecord& group = map_.groups[home_groups_[home][i]];
        AddMissingNodes(group);
        for (const NodeId node : group.assigned_nodes) {
          group.write_set.push_back({.node = node, .join_epoch = map_.epoch, .is_complete = true});
        }
      }
    }
    return !homes.empty();
  }

  void ReplaceIneligibleNodes(GroupRecord& group) {
    NodeList& assigned = group.assigned_nodes;
    for (size_t i = assigned.size(); i-- > 0;) {
      const NodeId node = assigned[i];
      NodeList others = assigned;
      others.erase(others.begin() + i);
      if (nodes_[node].is_eligible && !SharesDomain(node, others)) continue;
      // A draining node keeps its replica while no other node can take it.
      const bool has_disk = map_.nodes.at(node).disk_id != 0;
      if (has_disk && !ChooseNode(group.home_node, others)) continue;
      --replica_counts_[node];
      assigned = std::move(others);
    }
    AddMissingNodes(group);
    if (!assigned.empty()) group.home_node = assigned.front();
  }

  void Rebalance() {
    for (GroupRecord& group : map_.groups) {
      for (size_t i = 1; i < group.assigned_nodes.size(); ++i) {
        NodeId& node = group.assigned_nodes[i];
        NodeList others = group.assigned_nodes;
        others.erase(others.begin() + i);
        const std::optional<NodeId> target =
            ChooseNode(group.home_node, others, replica_counts_[node] - kMaxImbalance - 1);
        if (!target) continue;
        --replica_counts_[node];
        ++replica_counts_[*target];
        node = *target;
      }
    }
  }

 private:
  bool SharesDomain(NodeId node, const NodeList& others) const {
    return std::ranges::any_of(
        others, [&](NodeId other) { return nodes_[other].domain == nodes_[node].domain; });
  }

  // Prefers the nodes that share the fewest of `home`'s groups, so that a resync of `home` has many
  // sources, and then those with the fewest replicas.
  std::optional<NodeId> ChooseNode(NodeId home, const NodeList& others,
                                   int max_replica_count = std::numeric_limits<int>::max()) const {
    std::vector<uint16_t> shared_counts(nodes_.size());
    for (const GroupId group : home_groups_[home]) {
      for (const NodeId node : map_.groups[group].assigned_nodes) ++shared_counts[node];
    }
    const auto get_cost = [&](NodeId node) {
      return std::tuple(shared_counts[node], replica_counts_[node], node < home);
    };
    std::optional<NodeId> best;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (replica_counts_[node] <= max_replica_count && nodes_[node].CanTakeReplica() &&
          (!best || get_cost(node) < get_cost(*best)) && !SharesDomain(node, others)) {
        best = node;
      }
    }
    return best;
  }

  void AddMissingNodes(GroupRecord& group) {
    while (group.assigned_nodes.size() < map_.replica_count) {
      const std::optional<NodeId> node = ChooseNode(group.home_node, group.assigned_nodes);
      if (!node) return;
      ++replica_counts_[*node];
      group.assigned_nodes.push_back(*node);
    }
  }

  ClusterMap& map_;
  std::vector<PlacementNode> nodes_;
  std::vector<int> replica_counts_;
  std::vector<std::vector<GroupId>> home_groups_;
};

}  // namespace

std::vector<PlacementNode> ListPlacementNodes(const ClusterMap& map) {
  NodeId max_id = map.nodes.empty() ? 0 : map.nodes.rbegin()->first;
  for (const GroupRecord& group : map.groups) max_id = std::max(max_id, group.home_node);
  std::vector<PlacementNode> nodes(max_id + 1);
  std::map<std::string_view, uint32_t> domains;
  for (const auto& [id, node] : map.nodes) {
    nodes[id] = {.domain = domains.emplace(node.failure_domain, domains.size() + 1).first->second,
                 .is_eligible = node.disk_id != 0 && !node.is_draining,
                 .is_live = node.incarnation != 0};
  }
  return nodes;
}

void UpdateAssignments(ClusterMap& map, uint32_t initial_storage_node_count) {
  const bool was_formed = !map.groups.empty();
  Assigner assigner(map);
  const bool has_grown = assigner.CreateHomeGroups(initial_storage_node_count) && was_formed;
  for (GroupRecord& group : map.groups) assigner.ReplaceIneligibleNodes(group);
  if (has_grown) assigner.Rebalance();
}

}  // namespace wutong::cluster
