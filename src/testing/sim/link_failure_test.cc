#include <gtest/gtest.h>

#include "sim/link_failure_scenario.h"

namespace wutong::sim {
namespace {

void ExpectFaultIsMasked(const LinkFailureOptions& options) {
  LinkFailureScenario scenario(options);
  const LinkFailureResult result = scenario.RunFault();
  EXPECT_LT(result.max_latency, 6s);
  EXPECT_GE(result.rate_ratio, 0.5);
  EXPECT_EQ(result.healthy_error_count, 0);
  EXPECT_EQ(result.healthy_fence_count + result.faulty_fence_count, 0);
  EXPECT_EQ(result.max_unavailable_group_count, 0);
  EXPECT_EQ(result.healthy_demotion_count, 0);
  EXPECT_EQ(scenario.CountDamagedFiles(), 0);
}

TEST(LinkFailureTest, FourFaultyNodesDelayPublishesByUnderSixSeconds) {
  ExpectFaultIsMasked({.duration = 20s});
}

TEST(LinkFailureTest, MasksOneWayFailuresThatChangeEverySecondOnBusyMachines) {
  ExpectFaultIsMasked({.storage_node_count = 16,
                       .faulty_node_count = 2,
                       .is_one_way = true,
                       .blocks_controller_links = true,
                       .change_interval = 1s,
                       .duration = 10s,
                       .publish_interval = 100ms,
                       .task_cost = 300us});
}

TEST(LinkFailureTest, MasksLossOfAllLinksToStorageNodes) {
  ExpectFaultIsMasked({.storage_node_count = 10,
                       .faulty_node_count = 2,
                       .blocked_share = 1,
                       .duration = 10s,
                       .publish_interval = 1s,
                       .file_size = 300 * kKiB});
}

TEST(LinkFailureTest, WorkingLinksGetNoProbe) {
  LinkFailureScenario scenario({.storage_node_count = 10, .faulty_node_count = 0, .duration = 10s});
  const int64_t probe_count = scenario.GetFarm().SumMetric("rpc_route_probes_total");
  scenario.RunFault();
  EXPECT_EQ(scenario.GetFarm().SumMetric("rpc_route_probes_total"), probe_count);
}

}  // namespace
}  // namespace wutong::sim
