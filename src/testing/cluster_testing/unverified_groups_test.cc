// A power loss after which a controller with a disk does not boot.
#include <gtest/gtest.h>

#include "cluster/member/operator_client.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

class UnverifiedGroupsTest : public testing::Test {
 protected:
  static constexpr size_t kVoterIndex = 0;
  static constexpr size_t kAbsentIndex = 2;

  void SetUp() override {
    ASSERT_TRUE(cluster_.StartAll() && cluster_.WaitUntilHealthy());
    std::vector<bool> expected_availability;
    expected_availability.reserve(cluster_.GetLatestMap().groups.size());
    for (size_t id = 0; id < cluster_.GetLatestMap().groups.size(); ++id) {
      expected_availability.push_back(std::ranges::none_of(
          cluster_.ListReplicaIndexes(id),
          [](size_t index) { return index == kVoterIndex || index == kAbsentIndex; }));
    }
    ASSERT_GT(std::ranges::count(expected_availability, true), 0);
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) cluster_.LosePower(index);
    cluster_.GetNode(kVoterIndex).join_options.unverified_nodes = &unverified_nodes_;
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      // The fake disks would report a resync from an incarnation that has yet to be fenced.
      cluster_.GetNode(index).disk->is_making_progress = false;
      if (index != kAbsentIndex) cluster_.Start(index);
    }
    cluster_.GetSimulator().RunFor(20s);
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      cluster_.GetNode(index).disk->is_making_progress = true;
    }
    cluster_.GetSimulator().RunFor(2min);
    for (size_t id = 0; id < expected_availability.size(); ++id) {
      ASSERT_EQ(cluster_.GetLatestMap().IsWritable(id), expected_availability[id])
          << "group=" << id;
    }
  }

  const std::vector<std::string> unverified_nodes_ = {"node0", "node2"};
  SimulatedCluster cluster_{{.node_count = 7, .replica_count = 3, .completes_replicas = true}};
};

TEST_F(UnverifiedGroupsTest, MergeWhenControllerReturns) {
  cluster_.Start(kAbsentIndex);
  EXPECT_TRUE(cluster_.WaitUntilHealthy(10s));
}

TEST_F(UnverifiedGroupsTest, MergeWhenOperatorTrustsRunningNodes) {
  ASSERT_TRUE(cluster_.RunTask(
      0, RequestOperatorChange(*cluster_.GetNode(0).rpc, cluster_.GetControllerAddresses(),
                               TrustLiveDisks{})));
  EXPECT_TRUE(cluster_.WaitUntil(
      [&] { return ComputeHealth(cluster_.GetLatestMap()) == ClusterHealth::kDegraded; }, 35s));
}

}  // namespace
}  // namespace wutong::cluster
