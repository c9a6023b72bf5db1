#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong {
namespace {
TEST(Smoke, Restart) {
  SimulatedCluster cluster({.node_count = 5, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  for (int i = 0; i < 5; ++i) {
    cluster.Kill(i);
    cluster.GetSimulator().RunFor(i * 2s);
    cluster.Start(i);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
  }
  for (int i = 0; i < 5; ++i) cluster.Kill(i);
  ASSERT_TRUE(cluster.StartAll());
  ASSERT_TRUE(cluster.WaitUntilHealthy());
}
}  // namespace
}  // namespace wutong
