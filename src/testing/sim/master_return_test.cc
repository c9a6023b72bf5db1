// A node of a large cluster gets its lock masters back one at a time.
#include "cluster/cluster_scale.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kIndex = 3;

// Returns the largest number of home groups whose masters return in one second.
size_t CountSimultaneousReturns(size_t scaled_node_count) {
  const cluster::ScopedClusterScale scale(scaled_node_count);
  FaultTestFarm farm({.node_count = 5});
  const NodeId node = farm.GetMembership(kIndex).GetNodeId();
  const auto count_masters = [&]() -> size_t {
    return std::ranges::count_if(farm.GetLatestMap().groups, [=](const auto& group) {
      return group.home_node == node && group.GetPrimary() == node;
    });
  };
  farm.KillAndRecover(kIndex, /*observer=*/0);
  farm.StartNode(kIndex);
  size_t max_count = 0;
  for (int second = 0; second < 60; ++second) {
    const size_t previous_count = count_masters();
    farm.RunFor(1s);
    max_count = std::max(max_count, count_masters() - previous_count);
    farm.Call(kIndex, &PathClient::WriteFile, fmt::format("/{}", second), "frame");
  }
  EXPECT_EQ(count_masters(), cluster::kHomeGroupCount);
  farm.ExpectClean();
  return max_count;
}

TEST(MasterReturnTest, IsPacedOnlyInLargeCluster) {
  ExpectRuleIsNeeded("masters_return_in_turn", [] { return CountSimultaneousReturns(400) <= 2; });
  EXPECT_GT(CountSimultaneousReturns(0), 2);
}

TEST(MasterReturnTest, DemotionDoesNotWait) {
  const cluster::ScopedClusterScale scale(400);
  FaultTestFarm farm({.node_count = 8});
  const NodeId node = farm.GetMembership(kIndex).GetNodeId();
  farm.GetMachine(kIndex).GetNetwork().SetExtraLatency(150ms);
  ASSERT_TRUE(farm.WaitUntil([&] { return farm.GetLatestMap().nodes.at(node).slowness.IsSlow(); }));
  EXPECT_EQ(std::ranges::count(farm.GetLatestMap().groups, node, &cluster::GroupRecord::GetPrimary),
            0);
}

}  // namespace
}  // namespace wutong::sim
