// Which slowdowns demote a node, and how often.
#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

constexpr size_t kSlowIndex = 4;

class SlowCluster : public SimulatedCluster {
 public:
  explicit SlowCluster(size_t node_count = 12)
      : SimulatedCluster({.node_count = node_count, .completes_replicas = true}) {
    CHECK(StartAll() && WaitUntilHealthy());
    GetSimulator().RunFor(2s);
  }

  void SetDelayed(size_t index, bool is_delayed) {
    GetMachine(index).GetNetwork().SetExtraLatency(is_delayed ? 100ms : 0ms);
  }
  size_t CountDemotions() {
    size_t count = 0;
    for (const auto& [id, node] : GetLatestMap().nodes) count += node.slowness.demotion_count;
    return count;
  }
};

TEST(SlowNodeDetectorTest, HealthyNodesMeasureNothing) {
  SlowCluster cluster;
  cluster.GetSimulator().RunFor(1min);
  EXPECT_EQ(cluster.SumMetric("node_latency_measurements_total"), 0);
}

TEST(SlowNodeDetectorTest, SinglePausesDemoteNobody) {
  SlowCluster cluster;
  for (int count = 0; count < 20; ++count) {
    cluster.GetMachine(kSlowIndex).Pause();
    cluster.GetSimulator().RunFor(100ms * count);
    cluster.GetMachine(kSlowIndex).Resume();
    cluster.GetSimulator().RunFor(4s);
  }
  EXPECT_EQ(cluster.CountDemotions(), 0);
}

size_t CountDemotionsDuringOverload() {
  SlowCluster cluster;
  const Incarnation last_incarnation = cluster.GetLatestMap().last_incarnation;
  for (const bool is_delayed : {true, false}) {
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      cluster.SetDelayed(index, is_delayed);
    }
    cluster.GetSimulator().RunFor(is_delayed ? 20min : 1min);
  }
  EXPECT_EQ(cluster.GetLatestMap().last_incarnation, last_incarnation);
  EXPECT_LT(cluster.SumMetric("node_latency_measurements_total"), 12 * (21min / 8s));
  return cluster.CountDemotions();
}

TEST(SlowNodeDetectorTest, SlowdownOfAllNodesDemotesAndFencesNobody) {
  EXPECT_EQ(CountDemotionsDuringOverload(), 0);
  const ScopedRuleRemoval removal("overload_demotes_nobody");
  EXPECT_GT(CountDemotionsDuringOverload(), 0);
}

TEST(SlowNodeDetectorTest, SlowestNodeOfCongestedClusterIsKept) {
  SlowCluster cluster;
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    cluster.GetMachine(index).GetNetwork().SetExtraLatency(index == kSlowIndex ? 60ms : 10ms);
  }
  cluster.GetSimulator().RunFor(30s);
  EXPECT_GT(cluster.SumMetric("node_latency_measurements_total"), 0);
  EXPECT_EQ(cluster.CountDemotions(), 0);
}

TEST(SlowNodeDetectorTest, DemotesAtMostOneTenthOfStorageNodes) {
  SlowCluster cluster(20);
  for (const size_t index : {4, 5, 6}) cluster.SetDelayed(index, true);
  cluster.GetSimulator().RunFor(1min);
  EXPECT_EQ(cluster.CountDemotions(), 2);
}

TEST(SlowNodeDetectorTest, LostPacketsDemoteNode) {
  SlowCluster cluster;
  // Each outage delays the frames in transit by one retransmission timeout.
  cluster.GetSimulator().GetNetwork().GetOptions().reset_after_partition_probability = 0;
  for (int count = 0; count < 200; ++count) {
    for (const bool is_isolated : {true, false}) {
      cluster.GetSimulator().GetNetwork().SetIsolated(cluster.GetMachine(kSlowIndex).GetNetwork(),
                                                      is_isolated);
      cluster.GetSimulator().RunFor(is_isolated ? 31ms : 140ms);
    }
  }
  const NodeId node = cluster.GetMembership(kSlowIndex).GetNodeId();
  EXPECT_EQ(cluster.GetLatestMap().nodes.at(node).slowness.cause, SlowCause::kNetwork);
}

Epoch CountEpochsOfFlappingNode(Duration period) {
  SlowCluster cluster(6);
  const Epoch first_epoch = cluster.GetLatestMap().epoch;
  for (int count = 0; count < 20min / period; ++count) {
    cluster.SetDelayed(kSlowIndex, count % 2 == 0);
    cluster.GetSimulator().RunFor(period);
  }
  return cluster.GetLatestMap().epoch - first_epoch;
}

TEST(SlowNodeDetectorTest, FlappingNodeCausesFewEpochs) {
  constexpr Epoch kMaxEpochCount = 12;
  for (const Duration period : {1s, 5s, 40s}) {
    EXPECT_LE(CountEpochsOfFlappingNode(period), kMaxEpochCount) << period / 1s;
  }
  const ScopedRuleRemoval removal("promotion_delay_doubles");
  EXPECT_GT(CountEpochsOfFlappingNode(40s), kMaxEpochCount);
}

}  // namespace
}  // namespace wutong::cluster
