// Concurrent stops, restarts and maintenance. Nodes 0 to 2 are the controllers.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "cluster/departure_gate.h"
#include "cluster/member/operator_client.h"
#include "sim/farm_test_fixture.h"

namespace wutong::sim {
namespace {

using enum cluster::DepartureKind;

class DepartureFarm : public TestFarm {
 public:
  explicit DepartureFarm(FarmOptions options = {.node_count = 5}) : TestFarm(std::move(options)) {
    GetSimulator().RunFor(2s);
  }

  bool RequestDeparture(size_t index, cluster::DepartureKind kind) {
    return RunTask(index, GetNode(index)->RequestDeparture(kind));
  }
  Result<> BeginMaintenance(size_t index) {
    node::Node& node = *GetNode(index);
    return RunTask(index, cluster::RequestOperatorChange(
                              node.GetRpcEndpoint(), node.GetControllers(),
                              cluster::SetMaintenance{{GetMachine(index).GetName()}, 3600}));
  }
  size_t CountSharedGroups(size_t first, size_t second) {
    const std::set nodes{GetMembership(first).GetNodeId(), GetMembership(second).GetNodeId()};
    return cluster::AssessDeparture(GetLatestMap(), nodes, kSignal).dependent_group_count;
  }
  // Removes the node as soon as its departure is granted, as a power-off after a stop does.
  void RemoveNode(size_t index) {
    RunTask(index, GetNode(index)->Leave(/*waits_for_replicas=*/false));
    KillNode(index);
  }
  size_t CountUnavailableGroups() {
    return std::ranges::count_if(GetLatestMap().groups,
                                 [](const auto& group) { return group.write_set.empty(); });
  }
};

bool AreBothGrantedAcrossFailover(cluster::DepartureKind kind) {
  DepartureFarm farm;
  EXPECT_GT(farm.CountSharedGroups(3, 4), 0);
  EXPECT_TRUE(farm.RequestDeparture(3, kind));
  const size_t active_index = farm.FindActiveController().value();
  farm.GetMachine(active_index).Pause();
  farm.GetSimulator().RunFor(2s);
  farm.GetMachine(active_index).Resume();
  EXPECT_TRUE(farm.WaitUntilHealthy());
  farm.GetSimulator().RunFor(2s);
  EXPECT_NE(farm.FindActiveController().value(), active_index);
  return farm.RequestDeparture(4, kind);
}

TEST(DepartureTest, GrantSurvivesControllerFailover) {
  EXPECT_FALSE(AreBothGrantedAcrossFailover(kStop));
  EXPECT_FALSE(AreBothGrantedAcrossFailover(kRestart));
  const ScopedRuleRemoval removal("departure_is_recorded");
  EXPECT_TRUE(AreBothGrantedAcrossFailover(kStop));
}

TEST(DepartureTest, HeartbeatEndsCancelledGrant) {
  DepartureFarm farm;
  ASSERT_TRUE(farm.RequestDeparture(3, kRestart));
  farm.GetSimulator().RunFor(5s);
  EXPECT_FALSE(farm.RequestDeparture(4, kRestart));
  farm.GetNode(3)->CancelDeparture();
  farm.GetSimulator().RunFor(1s);
  EXPECT_TRUE(farm.RequestDeparture(4, kRestart));
}

TEST(DepartureTest, HeartbeatOfCancelledGrantKeepsLaterOne) {
  for (Duration delay{}; delay < cluster::kHeartbeatInterval + 100ms; delay += 70ms) {
    DepartureFarm farm;
    ASSERT_TRUE(farm.RequestDeparture(3, kRestart));
    farm.GetNode(3)->CancelDeparture();
    farm.GetSimulator().RunFor(delay);
    ASSERT_TRUE(farm.RequestDeparture(3, kRestart));
    farm.GetSimulator().RunFor(2s);
    EXPECT_FALSE(farm.RequestDeparture(4, kRestart)) << "delay_ms=" << delay / 1ms;
  }
}

TEST(DepartureTest, FenceEndsGrant) {
  DepartureFarm farm;
  ASSERT_TRUE(farm.RequestDeparture(3, kRestart));
  farm.CrashNode(3);
  farm.GetSimulator().RunFor(1s);
  EXPECT_FALSE(farm.RequestDeparture(4, kRestart));
  farm.StartNode(3);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  EXPECT_TRUE(farm.RequestDeparture(4, kRestart));
}

TEST(DepartureTest, DiskThatReturnsAfterGrantIsNoStayingReplica) {
  DepartureFarm farm;
  const NodeId node = farm.GetMembership(3).GetNodeId();
  node::DiskManager& disks = farm.GetNode(3)->GetDiskManager();
  farm.RunTask(3, disks.RemoveDisk("0"));
  ASSERT_TRUE(farm.WaitUntil([&] { return !farm.GetLatestMap().HasDisk(node); }));
  farm.GetSimulator().RunFor(2s);
  ASSERT_TRUE(farm.RequestDeparture(3, kStop));
  ASSERT_TRUE(farm.RunTask(3, disks.AddDisk("0", 0)));
  farm.GetSimulator().RunFor(5s);
  ASSERT_TRUE(farm.GetLatestMap().HasDisk(node));
  EXPECT_FALSE(cluster::IsNodeStaying(farm.GetLatestMap(), node, {}));
}

// The next three tests show open bugs; see docs/known-issues.md.
TEST(DepartureTest, FirstDiskThatArrivesAfterGrantIsNoStayingReplica) {
  DepartureFarm farm({.node_count = 5, .diskless_node_count = 1});
  const NodeId node = farm.GetMembership(4).GetNodeId();
  ASSERT_TRUE(farm.RequestDeparture(4, kStop));
  ASSERT_TRUE(farm.RunTask(4, farm.GetNode(4)->GetDiskManager().AddDisk(farm.AddDisk(4), 0)));
  farm.GetSimulator().RunFor(5s);
  const cluster::ClusterMap& map = farm.GetLatestMap();
  const bool is_staying = map.HasDisk(node) && cluster::IsNodeStaying(map, node, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_staying), "is_staying");
}

TEST(DepartureTest, SignalKeepsLastReplicaAvailable) {
  DepartureFarm farm;
  ASSERT_GT(farm.CountSharedGroups(3, 4), 0);
  farm.Call(3, &PathClient::WriteFile, "/frame", "frame");
  farm.CrashNode(4);
  farm.GetSimulator().RunFor(2s);
  ASSERT_EQ(farm.CountUnavailableGroups(), 0);
  // The daemon stops after SIGTERM, whatever the answer is.
  farm.RequestDeparture(3, kSignal);
  farm.RemoveNode(3);
  farm.GetSimulator().RunFor(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(farm.CountUnavailableGroups(), 0), "CountUnavailableGroups");
}

TEST(DepartureTest, FailureOfPeerAfterGrantLeavesGroupsAvailable) {
  DepartureFarm farm;
  ASSERT_GT(farm.CountSharedGroups(3, 4), 0);
  ASSERT_TRUE(farm.RequestDeparture(3, kStop));
  farm.KillNode(4, /*is_power_loss=*/true);
  farm.RemoveNode(3);
  farm.GetSimulator().RunFor(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(farm.CountUnavailableGroups(), 0), "CountUnavailableGroups");
}

TEST(DepartureTest, KeepsMajorityOfDisklessControllers) {
  DepartureFarm farm({.node_count = 6, .disk_sizes = {{0, {}}, {1, {}}, {2, {}}}});
  ASSERT_TRUE(farm.RequestDeparture(0, kRestart));
  EXPECT_FALSE(farm.RequestDeparture(1, kRestart));
  EXPECT_FALSE(farm.RequestDeparture(1, kStop));
  EXPECT_FALSE(farm.BeginMaintenance(1));
  EXPECT_TRUE(farm.RequestDeparture(1, kSignal));
}

// An expected failure: the two other controllers count as voting for about 8 s.
TEST(DepartureTest, KeepsThirdControllerJustAfterLinkBetweenOthersHasBroken) {
  DepartureFarm farm({.node_count = 6, .disk_sizes = {{0, {}}, {1, {}}, {2, {}}}});
  const size_t third = farm.FindActiveController().value();
  farm.GetSimulator().Partition(farm.GetMachine((third + 1) % 3), farm.GetMachine((third + 2) % 3));
  farm.GetSimulator().RunFor(1s);
  const bool is_granted = farm.RequestDeparture(third, kRestart);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_granted), "is_granted");
}

TEST(DepartureTest, OnlyRestartMayLeaveOneFailureDomain) {
  DepartureFarm farm({.node_count = 5, .disk_sizes = {{0, {}}, {1, {}}, {2, {}}}});
  EXPECT_FALSE(farm.RequestDeparture(3, kStop));
  EXPECT_TRUE(farm.RequestDeparture(3, kRestart));
}

TEST(DepartureTest, MaintenanceKeepsReplicasOfLeavingNode) {
  DepartureFarm farm;
  ASSERT_GT(farm.CountSharedGroups(3, 4), 0);
  ASSERT_TRUE(farm.RequestDeparture(3, kStop));
  ASSERT_TRUE(farm.BeginMaintenance(4));
  farm.GetSimulator().RunFor(5s);
  farm.RemoveNode(3);
  farm.GetSimulator().RunFor(100ms);
  EXPECT_EQ(farm.CountUnavailableGroups(), 0);
}

TEST(DepartureTest, WholeFarmStopsButRestartDoesNotCountAsStop) {
  DepartureFarm farm({.node_count = 3});
  ASSERT_TRUE(farm.RequestDeparture(0, kRestart));
  EXPECT_FALSE(farm.RequestDeparture(1, kStop));
  EXPECT_FALSE(farm.RequestDeparture(2, kStop));
  for (const size_t index : {0, 1, 2}) EXPECT_TRUE(farm.RequestDeparture(index, kStop));
}

TEST(DepartureTest, NodeStopsWithoutController) {
  DepartureFarm farm;
  for (const size_t index : {0, 1, 2}) farm.KillNode(index);
  EXPECT_TRUE(farm.RequestDeparture(3, kStop));
  EXPECT_FALSE(farm.GetMembership(3).HasLease());
}

}  // namespace
}  // namespace wutong::sim
