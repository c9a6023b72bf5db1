#include "cluster/edits/placement.h"

#include <gtest/gtest.h>

#include <set>

namespace wutong::cluster {
namespace {

void AddNodes(ClusterMap& map, size_t count, size_t nodes_per_domain = 1) {
  ++map.epoch;
  for (size_t i = 0; i < count; ++i) {
    const NodeId id = map.nodes.size();
    map.nodes[id] = {.failure_domain = std::to_string(id / nodes_per_domain),
                     .incarnation = id + 1};
    map.disks[static_cast<DiskId>(id)] = {
        .node = id, .uuid = id + 1, .capacity_bytes = kGiB, .state = DiskState::kOnline};
  }
}

void AssignEmptyGroups(ClusterMap& map, uint32_t initial_storage_node_count) {
  DiskReports reports;
  for (const auto& [id, disk] : map.disks) reports.RecordAttachment(map, id, {disk.uuid, kGiB});
  UpdateAssignments(map, {reports, initial_storage_node_count, /*backfill_delay_ticks=*/600});
}

void CompleteMoves(ClusterMap& map) {
  for (GroupRecord& group : map.groups) {
    group.write_set.clear();
    for (const DiskId disk : group.assigned_disks)
      group.write_set.push_back({map.disks.at(disk).node, disk, map.epoch, true});
  }
}

NodeList ListAssignedNodes(const GroupRecord& group) {
  NodeList nodes;
  for (const DiskId disk : group.assigned_disks) nodes.push_back(std::to_underlying(disk));
  return nodes;
}

std::vector<int> CountReplicas(const ClusterMap& map) {
  std::vector<int> counts(map.nodes.size());
  for (const GroupRecord& group : map.groups) {
    for (const NodeId node : ListAssignedNodes(group)) ++counts.at(node);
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
    for (const NodeId node : ListAssignedNodes(group)) {
      domains.insert(map.nodes.at(node).failure_domain);
    }
    ASSERT_EQ(domains.size(), map.replica_count);
    ASSERT_EQ(ListAssignedNodes(group).front(), group.home_node);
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
  AssignEmptyGroups(map, shape.node_count);

  ASSERT_EQ(map.groups.size(), shape.node_count * kHomeGroupCount);
  ExpectDistinctDomains(map);
  EXPECT_LE(ComputeImbalance(map), 4);
  std::vector<std::set<NodeId>> partners(shape.node_count);
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    ASSERT_TRUE(map.IsHealthy(id));
    ASSERT_EQ(group.GetPrimary(), group.home_node);
    const NodeList nodes = ListAssignedNodes(group);
    partners[group.home_node].insert(nodes.begin() + 1, nodes.end());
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
  map.disks.erase(DiskId{2});
  AssignEmptyGroups(map, 3);
  EXPECT_TRUE(map.groups.empty());

  AddNodes(map, 1);
  AssignEmptyGroups(map, 3);
  EXPECT_EQ(map.groups.size(), 3 * kHomeGroupCount);
  EXPECT_EQ(CountReplicas(map)[2], 0);
}

TEST(PlacementTest, DoesNotFormInOneFailureDomain) {
  ClusterMap map;
  AddNodes(map, 4, /*nodes_per_domain=*/4);
  AssignEmptyGroups(map, 3);
  EXPECT_TRUE(map.groups.empty());
}

TEST(PlacementTest, StaysBalancedWhenNodesJoinOneByOne) {
  ClusterMap map;
  AddNodes(map, 3);
  for (int i = 0; i < 40; ++i) {
    AddNodes(map, 1);
    AssignEmptyGroups(map, 3);
    ASSERT_EQ(map.groups.size(), map.nodes.size() * kHomeGroupCount);
    ASSERT_LE(ComputeImbalance(map), 4);
    CompleteMoves(map);
  }
  ExpectDistinctDomains(map);
}

TEST(PlacementTest, SeparatesReplicasOfNodesOnOneHost) {
  ClusterMap map;
  AddNodes(map, 4);
  AssignEmptyGroups(map, 4);
  const auto count_shared_groups = [&] {
    return std::ranges::count_if(map.groups, [](const GroupRecord& group) {
      return std::ranges::min(ListAssignedNodes(group)) == 2;
    });
  };
  ASSERT_GT(count_shared_groups(), 0);
  for (auto& [id, node] : map.nodes)
    node.address = fmt::format("10.0.0.{}:740{}", std::min(id, 2U), id);
  AssignEmptyGroups(map, 4);
  EXPECT_EQ(count_shared_groups(), 0);
}

TEST(PlacementTest, KeepsAssignmentsOfDownNode) {
  ClusterMap map;
  AddNodes(map, 5);
  AssignEmptyGroups(map, 5);
  map.nodes[1].incarnation = 0;
  map.disks[DiskId{1}].state = DiskState::kOffline;
  const ClusterMap before = map;
  AssignEmptyGroups(map, 5);
  EXPECT_EQ(map, before);
}

TEST(PlacementTest, ReassignsReplicasOfDrainingNode) {
  ClusterMap map;
  AddNodes(map, 5);
  AssignEmptyGroups(map, 5);
  map.nodes[1].is_draining = true;
  AssignEmptyGroups(map, 5);
  EXPECT_EQ(CountReplicas(map)[1], 0);
  ExpectDistinctDomains(map);
}

TEST(PlacementTest, KeepsDrainingNodeThatHasNoReplacement) {
  ClusterMap map;
  AddNodes(map, 2);
  AssignEmptyGroups(map, 2);
  map.nodes[1].is_draining = true;
  AssignEmptyGroups(map, 2);
  EXPECT_EQ(CountReplicas(map)[1], 2 * kHomeGroupCount);
}

TEST(PlacementTest, CreatesNoGroupWhoseEndOverflows) {
  ClusterMap map;
  AddNodes(map, kMaxNodeCount);
  AssignEmptyGroups(map, kMaxNodeCount);
  const BlockRange last_range = GetGroupRange(map.groups.size() - 1);
  EXPECT_GT(last_range.GetEnd(), last_range.first);
  EXPECT_EQ(map.groups.size(), (kMaxNodeCount - 1) * kHomeGroupCount);
  EXPECT_GT(CountReplicas(map).back(), 0);
}

TEST(PlacementTest, ReusedAddressHasTheDomainOfItsLiveNode) {
  ClusterMap map;
  AddNodes(map, 4);
  for (auto& [id, node] : map.nodes) node.address = fmt::format("10.0.0.{}:7000", id % 3);
  map.nodes[0].incarnation = 0;
  map.disks[DiskId{0}].state = DiskState::kOffline;
  map.nodes[3].failure_domain = map.nodes[1].failure_domain;
  AssignEmptyGroups(map, 3);
  ASSERT_FALSE(map.groups.empty());
  ExpectDistinctDomains(map);
}

}  // namespace
}  // namespace wutong::cluster
