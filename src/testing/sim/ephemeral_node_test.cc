#include <gtest/gtest.h>

#include "sim/farm_scenario.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

class EphemeralNodeTest : public testing::Test {
 protected:
  static constexpr size_t kStorageNodeCount = 4;
  static constexpr size_t kNodeCount = 12;

  void PowerOffEphemeralNodes() {
    for (size_t index = kStorageNodeCount; index < kNodeCount; ++index) {
      farm_.KillNode(index, /*is_power_loss=*/true);
    }
  }

  FaultTestFarm farm_{{.node_count = kNodeCount,
                       .diskless_node_count = kNodeCount - kStorageNodeCount,
                       .node = {.controller = {.ephemeral_retention = 20s}},
                       .are_diskless_nodes_ephemeral = true}};
};

TEST_F(EphemeralNodeTest, IsDeletedAfterItsLogIsRecovered) {
  farm_.Call(kNodeCount - 1, &PathClient::WriteFile, "/frame", "contents");
  PowerOffEphemeralNodes();
  farm_.RunFor(20s);
  EXPECT_EQ(farm_.GetLatestMap().nodes.size(), kNodeCount);
  farm_.RunFor(15s);
  EXPECT_EQ(farm_.GetLatestMap().nodes.size(), kStorageNodeCount);
  EXPECT_EQ(farm_.Call(0, &PathClient::ReadFile, "/frame"), "contents");
  farm_.ExpectClean();
}

TEST_F(EphemeralNodeTest, LossOfMostNodesDelaysNoFenceAndEndsNoTerm) {
  farm_.RunFor(2min);
  const std::optional<size_t> controller = farm_.FindActiveController();
  PowerOffEphemeralNodes();
  farm_.KillNode(3, /*is_power_loss=*/true);
  farm_.RunFor(4s);
  EXPECT_EQ(farm_.GetLatestMap().incarnations.size(), kStorageNodeCount - 1);
  EXPECT_EQ(farm_.FindActiveController(), controller);
}

TEST_F(EphemeralNodeTest, SilentOneDelaysNoSurvey) {
  PowerOffEphemeralNodes();
  const int64_t survey_count = farm_.GetMetric(1, "fs_space_surveys_total");
  const Duration start_time = farm_.GetSimulator().GetTime();
  ASSERT_TRUE(farm_.RunTask(1, farm_.GetFileSystem(1).GetSpaceUsage()));
  EXPECT_GT(farm_.GetMetric(1, "fs_space_surveys_total"), survey_count);
  EXPECT_LT(farm_.GetSimulator().GetTime() - start_time, 200ms);
}

TEST_F(EphemeralNodeTest, RecoversNoLog) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    farm_.Call(index, &PathClient::WriteFile, fmt::format("/{}", index), "contents");
  }
  for (size_t index = kStorageNodeCount + 1; index < kNodeCount; ++index) farm_.KillNode(index);
  const Incarnation ephemeral = farm_.GetMembership(kStorageNodeCount).GetIncarnation();
  EXPECT_TRUE(farm_.GetSimulator().RunUntil(
      [&] {
        const cluster::ClusterMap& map = farm_.GetLatestMap();
        for (const auto& [incarnation, record] : map.incarnations) {
          EXPECT_NE(record.recoverer, ephemeral);
        }
        return map.incarnations.size() == kStorageNodeCount + 1;
      },
      1min));
}

TEST(EphemeralLoadTest, ReplacementsDelayNoPublish) {
  FarmScenario scenario({.storage_node_count = 5,
                         .ephemeral_node_count = 20,
                         .rack_count = 0,
                         .directory_count = 2,
                         .publishes_per_second = 50});
  scenario.RunFor(5s);
  scenario.ReplaceEphemeralNodes(200, 5s);
  scenario.RunFor(5s);
  EXPECT_LT(scenario.EndPeriod().max_latency, 1s);
  scenario.VerifyAllFiles();
  EXPECT_EQ(scenario.GetErrors(), std::vector<std::string>());
}

}  // namespace
}  // namespace wutong::sim
