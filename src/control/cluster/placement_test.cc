#include "cluster/placement.h"

#include <gtest/gtest.h>

#include <set>

namespace wutong::cluster {
namespace {

void AddNodes(ClusterMap& map, size_t count, size_t nodes_per_domain = 1) {
  ++map.epoch;
  for (size_t i = 0; i < count; ++i) {
    const NodeId id = map.nodes.size();
    map.nodes[id] = {.failure_domain = std::to_string(id / nodes_per_domain),
                     .disk_id = id + 1,
                     .incarnation = id + 1};
  }
}

std::vector<int> CountReplicas(const ClusterMap& map) {
  std::vector<int> counts(map.nodes.size());
  for (const GroupRecord& group : map.groups) {
    for (const NodeId node : group.assigned_nodes) ++counts.at(node);
  }
  return counts;
}

int ComputeImbalance(const ClusterMap& map) {
  const auto [lowest, highest] = std::ranges::minmax(CountReplicas(map));
  return highest - lowest;
}

void ExpectDistinctDomains(const ClusterMap& map) {
  for (const GroupRecord& group : map.groups) {
    std::set<std::string> domains;
    for (const NodeId node : group.assigned_nodes) {
      domains.insert(map.nodes.at(node).failure_domain);
    }
    ASSERT_EQ(domains.size(), map.replica_count);
    ASSERT_EQ(group.assigned_nodes.front(), group.home_node);
  }
}

struct Shape {
  size_t node_count;
  size_t nodes_per_domain;
  uint32_t replica_count;
};

class FormationTest : public testing::TestWithParam<Shape> {};

TEST_P(FormationTest, SpreadsReplicasEvenlyOverOtherDomains) {
  const Shape shape = GetParam();
  ClusterMap map{.replica_count = shape.replica_count};
  AddNodes(map, shape.node_count, shape.nodes_per_domain);
  UpdateAssignments(map, shape.node_count);

  ASSERT_EQ(map.groups.size(), shape.node_count * kHomeGroupCount);
  ExpectDistinctDomains(map);
  EXPECT_LE(ComputeImbalance(map), 4);
  std::vector<std::set<NodeId>> partners(shape.node_count);
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    ASSERT_TRUE(map.IsHealthy(id));
    ASSERT_EQ(group.GetPrimary(), group.home_node);
    partners[group.home_node].insert(group.assigned_nodes.begin() + 1, group.assigned_nodes.end());
  }
  for (const std::set<NodeId>& nodes : partners) {
    ASSERT_EQ(nodes.size(), std::min<size_t>(kHomeGroupCount * (shape.replica_count - 1),
                                             shape.node_count - shape.nodes_per_domain));
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, FormationTest,
                         testing::Values(Shape{2, 1, 2}, Shape{3, 1, 2}, Shape{3, 1, 3},
                                         Shape{16, 1, 2}, Shape{16, 1, 3}, Shape{40, 20, 2},
                                         Shape{60, 10, 3}, Shape{1000, 1, 2}, Shape{1000, 40, 3}));

TEST(PlacementTest, WaitsForInitialNodeCountAndIgnoresDisklessNodes) {
  ClusterMap map;
  AddNodes(map, 3);
  map.nodes[2].disk_id = 0;
  UpdateAssignments(map, 3);
  EXPECT_TRUE(map.groups.empty());

  AddNodes(map, 1);
  UpdateAssignments(map, 3);
  EXPECT_EQ(map.groups.size(), 3 * kHomeGroupCount);
  EXPECT_EQ(CountReplicas(map)[2], 0);
}

TEST(PlacementTest, DoesNotFormInOneFailureDomain) {
  ClusterMap map;
  AddNodes(map, 4, /*nodes_per_domain=*/4);
  UpdateAssignments(map, 3);
  EXPECT_TRUE(map.groups.empty());
}

TEST(PlacementTest, StaysBalancedWhenNodesJoinOneByOne) {
  ClusterMap map;
  AddNodes(map, 3);
  for (int i = 0; i < 40; ++i) {
    AddNodes(map, 1);
    UpdateAssignments(map, 3);
    ASSERT_EQ(map.groups.size(), map.nodes.size() * kHomeGroupCount);
    ASSERT_LE(ComputeImbalance(map), 4);
  }
  ExpectDistinctDomains(map);
}

TEST(PlacementTest, KeepsAssignmentsOfDownNode) {
  ClusterMap map;
  AddNodes(map, 5);
  UpdateAssignments(map, 5);
  map.nodes[1].incarnation = 0;
  const ClusterMap before = map;
  UpdateAssignments(map, 5);
  EXPECT_EQ(map, before);
}

TEST(PlacementTest, ReassignsReplicasOfDrainingNode) {
  ClusterMap map;
  AddNodes(map, 5);
  UpdateAssignments(map, 5);
  map.nodes[1].is_draining = true;
  UpdateAssignments(map, 5);
  EXPECT_EQ(CountReplicas(map)[1], 0);
  ExpectDistinctDomains(map);
}

TEST(PlacementTest, KeepsDrainingNodeThatHasNoReplacement) {
  ClusterMap map;
  AddNodes(map, 2);
  UpdateAssignments(map, 2);
  map.nodes[1].is_draining = true;
  UpdateAssignments(map, 2);
  EXPECT_EQ(CountReplicas(map)[1], 2 * kHomeGroupCount);
}

TEST(PlacementTest, CreatesNoGroupWhoseEndOverflows) {
  ClusterMap map;
  AddNodes(map, kMaxNodeCount);
  UpdateAssignments(map, kMaxNodeCount);
  const BlockRange last_range = GetGroupRange(map.groups.size() - 1);
  EXPECT_GT(last_range.GetEnd(), last_range.first);
  EXPECT_EQ(map.groups.size(), (kMaxNodeCount - 1) * kHomeGroupCount);
  EXPECT_GT(CountReplicas(map).back(), 0);
}

}  // namespace
}  // namespace wutong::cluster
