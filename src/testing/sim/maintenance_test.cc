#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "cluster/departure_gate.h"
#include "cluster/member/operator_client.h"
#include "sim/farm_scenario.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

void ExpectNoSlowPublishInMaintenance(size_t directory_count) {
  FarmScenario scenario({.storage_node_count = 15,
                         .ephemeral_node_count = 0,
                         .rack_count = 0,
                         .directory_count = directory_count,
                         .publishes_per_second = 50});
  scenario.RunFor(5s);
  const std::vector<size_t> indexes = scenario.SelectStorageNodes(5);
  ASSERT_TRUE(scenario.BeginMaintenance(indexes));
  for (const size_t index : indexes) scenario.CutPower(index);
  scenario.RunFor(10s);
  scenario.VerifyAllFiles();
  ASSERT_TRUE(scenario.StartAllNodes());
  scenario.RunFor(2s);
  const PublishStatistics publishes = scenario.EndPeriod();
  EXPECT_GT(publishes.count, 500);
  EXPECT_LT(publishes.max_latency, 1s);
  scenario.VerifyAllFiles();
  EXPECT_EQ(scenario.GetErrors(), std::vector<std::string>());
}

TEST(MaintenanceLoadTest, PowerLossOfAThirdAndItsReturnDelayNoPublish) {
  ExpectNoSlowPublishInMaintenance(/*directory_count=*/2);
}

// Each directory has one writer, and too few entries to overflow its inode.
TEST(MaintenanceLoadTest, PowerLossOfReadersOfSmallDirectoriesDelaysNoPublish) {
  ExpectNoSlowPublishInMaintenance(/*directory_count=*/15);
}

// Nodes 3 and 4 are the subjects.
class MaintenanceTest : public testing::Test {
 protected:
  MaintenanceTest() {
    for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
      for (int i = 0; i < 4; ++i) {
        farm_.Call(index, &PathClient::WriteFile, fmt::format("/{}.{}", index, i),
                   GenerateBytes(index + i, 600 * kKiB));
      }
    }
    farm_.RunFor(20s);
    tree_ = farm_.ReadTree(0);
  }

  Result<> SetMaintenance(const std::vector<size_t>& indexes, Duration duration = 1h) {
    cluster::SetMaintenance change{.duration_seconds = static_cast<uint32_t>(duration / 1s)};
    for (const size_t index : indexes) change.names.push_back(farm_.GetMachine(index).GetName());
    return RequestChange(change);
  }
  Result<> RequestChange(const cluster::OperatorChange& change) {
    node::Node& node = *farm_.GetNode(0);
    return farm_.RunTask(
        0, cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(), change));
  }
  cluster::DepartureAssessment AssessStop(const std::vector<size_t>& indexes) {
    node::Node& node = *farm_.GetNode(0);
    const cluster::ClusterStatus status =
        farm_.RunTask(0, cluster::QueryClusterStatus(node.GetRpcEndpoint(), node.GetControllers()))
            .value();
    std::set<NodeId> nodes;
    for (const size_t index : indexes) nodes.insert(farm_.GetMembership(index).GetNodeId());
    return cluster::AssessDeparture(farm_.GetLatestMap(), nodes, cluster::DepartureKind::kStop,
                                    cluster::GetLiveness(status));
  }
  void VacateSubjects(Duration duration = 1h) {
    ASSERT_TRUE(SetMaintenance({3, 4}, duration));
    farm_.RunFor(10s);
    const cluster::DepartureAssessment assessment = AssessStop({3, 4});
    ASSERT_EQ(assessment.dependent_group_count + assessment.replica_count, 0);
  }
  void PowerOffSubjects() {
    for (const size_t index : {3, 4}) farm_.KillNode(index, /*is_power_loss=*/true);
  }
  size_t CountNodesInMaintenance() {
    return std::ranges::count_if(farm_.GetLatestMap().nodes,
                                 [](const auto& entry) { return entry.second.IsInMaintenance(); });
  }

  FaultTestFarm farm_{{.node_count = 5, .node = {.controller = {.backfill_delay = 20s}}}};
  Tree tree_;
};

TEST_F(MaintenanceTest, CopiesOnlyTheGroupsInsideTheSetAndStartsNoBackfill) {
  const std::vector<cluster::GroupRecord> groups = farm_.GetLatestMap().groups;
  const size_t dependent_count = AssessStop({3, 4}).dependent_group_count;
  EXPECT_GT(dependent_count, 0);
  EXPECT_EQ(AssessStop({3}).dependent_group_count, 0);
  VacateSubjects();
  PowerOffSubjects();
  farm_.RunFor(1min);
  size_t moved_count = 0;
  for (size_t id = 0; id < groups.size(); ++id) {
    moved_count += !std::ranges::is_permutation(groups[id].assigned_disks,
                                                farm_.GetLatestMap().groups[id].assigned_disks);
  }
  EXPECT_EQ(moved_count, dependent_count);
  EXPECT_TRUE(farm_.ReadTree(1) == tree_);

  for (const size_t index : {3, 4}) farm_.StartNode(index);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  EXPECT_EQ(CountNodesInMaintenance(), 0);
  farm_.ExpectClean();
}

TEST_F(MaintenanceTest, ExpiryStartsTheBackfill) {
  VacateSubjects(1min);
  PowerOffSubjects();
  farm_.RunFor(40s);
  EXPECT_FALSE(farm_.IsHealthy());
  EXPECT_TRUE(farm_.WaitUntilHealthy());
  EXPECT_TRUE(farm_.ReadTree(1) == tree_);
}

TEST_F(MaintenanceTest, OutlastsAFenceButNotItsEnd) {
  VacateSubjects();
  farm_.GetMachine(3).Pause();
  farm_.RunFor(10s);
  farm_.GetMachine(3).Resume();
  farm_.RunFor(10s);
  EXPECT_EQ(CountNodesInMaintenance(), 2);
  ASSERT_TRUE(SetMaintenance({3, 4}, 0s));
  EXPECT_TRUE(farm_.WaitUntilHealthy());
}

TEST_F(MaintenanceTest, LossOfARemainingDiskLosesNothing) {
  // Node 3 is no controller, and so can be lost.
  ASSERT_TRUE(SetMaintenance({4}));
  farm_.RunFor(10s);
  farm_.KillNode(4, /*is_power_loss=*/true);
  farm_.RunFor(10s);
  for (auto& [path, contents] : tree_) {
    contents += path;
    farm_.Call(3, &PathClient::WriteFile, path, contents);
  }
  farm_.KillNode(3, /*is_power_loss=*/true);
  farm_.RunFor(10s);
  farm_.StartNode(4);
  ASSERT_TRUE(farm_.WaitUntilHealthy(5min));
  EXPECT_TRUE(farm_.ReadTree(1) == tree_);
}

TEST_F(MaintenanceTest, RunningDisksServeWhileOneOtherDomainRemains) {
  EXPECT_FALSE(SetMaintenance({1, 2, 3, 4}));
  // Failures can leave one domain too.
  const ScopedRuleRemoval removal("maintenance_is_checked");
  ASSERT_TRUE(SetMaintenance({1, 2, 3, 4}));
  farm_.RunFor(10s);
  farm_.Call(0, &PathClient::WriteFile, "/later", "contents");
  EXPECT_TRUE(farm_.IsHealthy());
}

TEST_F(MaintenanceTest, AssessmentCountsControllersAndEarlierMaintenance) {
  EXPECT_EQ(AssessStop({0}).obstacles.size(), 0);
  EXPECT_EQ(AssessStop({0, 1}).obstacles.size(), 1);
  EXPECT_EQ(AssessStop({0, 1, 3, 4}).obstacles.size(), 2);
  ASSERT_TRUE(SetMaintenance({1}));
  farm_.RunFor(10s);
  EXPECT_EQ(AssessStop({0}).obstacles.size(), 1);
  EXPECT_GT(AssessStop({3}).dependent_group_count, 0);
}

TEST_F(MaintenanceTest, UnknownNameChangesNothing) {
  const std::vector<std::string> names{farm_.GetMachine(3).GetName(), "unknown"};
  EXPECT_FALSE(RequestChange(cluster::SetMaintenance{names, 60}));
  EXPECT_FALSE(RequestChange(cluster::DrainNodes{names}));
  farm_.RunFor(1s);
  for (const auto& [id, node] : farm_.GetLatestMap().nodes) {
    EXPECT_FALSE(node.IsInMaintenance() || node.is_draining);
  }
}

}  // namespace
}  // namespace wutong::sim
