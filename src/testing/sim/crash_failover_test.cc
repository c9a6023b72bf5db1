// Exit reports, probation and paused machines. The times are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/fault_test_fixture.h"
#include "sim/history_checker.h"
#include "sim/random_workload.h"

namespace wutong::sim {
namespace {

// Checks the history, and returns the longest call of a node other than `faulty_node`.
Duration FinishWorkload(FaultTestFarm& farm, RandomWorkload& workload, size_t faulty_node) {
  EXPECT_TRUE(farm.WaitUntilHealthy(15min)) << farm.DescribeState();
  EXPECT_TRUE(workload.StopClients(1min));
  const auto inodes = farm.RunTask(0, workload.ReadTree(0));
  EXPECT_THAT(CheckHistory(workload.GetHistory(), inodes), testing::IsEmpty());
  Duration longest_call{};
  for (const Operation& operation : workload.GetHistory().operations) {
    if (operation.node == faulty_node) continue;
    // CheckHistory accepts these only for a file whose writes the faulty node may have lost.
    if (faulty_node >= farm.GetNodeCount() ||
        (operation.type != OperationType::kRename && operation.type != OperationType::kLink)) {
      EXPECT_NE(operation.error, EIO) << DescribeOperation(operation);
    }
    longest_call = std::max(longest_call, operation.end.value().time - operation.start.time);
  }
  return longest_call;
}

// Returns the total time of the writes of over 0.3 s, during `duration`.
Task<Result<Duration>> MeasureWriteStalls(PathClient client, Duration duration) {
  EventLoop& loop = co_await GetCurrentLoop();
  const TimePoint end_time = loop.GetTime() + duration;
  Duration stall_time{};
  for (int i = 0; loop.GetTime() < end_time; ++i) {
    const TimePoint start_time = loop.GetTime();
    CO_TRY(co_await client.WriteFile(fmt::format("/frame{}", i), "frame"));
    if (loop.GetTime() - start_time > 300ms) stall_time += loop.GetTime() - start_time;
    co_await Sleep(20ms);
  }
  co_return stall_time;
}

TEST(CrashFailoverTest, ReportedCrashStallsNoWrite) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    FaultTestFarm farm({.seed = seed, .node_count = 4});
    farm.ShareDirectory("/", 0, 1);
    const size_t victim = (farm.FindActiveController().value() + seed) % 4;
    const size_t writer = (victim + 1) % 4;
    const auto stalls =
        farm.StartTask(writer, MeasureWriteStalls(PathClient(farm.GetFileSystem(writer)), 3s));
    farm.RunFor(500ms + seed * 37ms);
    farm.CrashNode(victim, 20ms);
    EXPECT_EQ(farm.WaitForCall(stalls).value() / 1ms, 0);
  }
}

TEST(CrashFailoverTest, HistoryIsCorrectAcrossReportedCrashes) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    FaultTestFarm farm({.seed = seed, .node_count = 4});
    RandomWorkload workload(farm);
    for (int i = 0; i < 3; ++i) {
      workload.RunBursts(1s);
      farm.CrashNode(seed % 4);
      workload.RunBursts(seed * 100ms);
      workload.RestartNode(seed % 4);
    }
    EXPECT_LT(FinishWorkload(farm, workload, seed % 4), 3s);
  }
}

TEST(CrashFailoverTest, LateReportDoesNotFenceNextProcess) {
  FaultTestFarm farm({.node_count = 4});
  farm.CrashNode(3, 20s);
  farm.StartNode(3);
  ASSERT_TRUE(farm.WaitUntilHealthy(15s));
  const Incarnation incarnation = farm.GetMembership(3).GetIncarnation();
  farm.RunFor(30s);
  EXPECT_TRUE(farm.GetLatestMap().IsLive(incarnation));
}

TEST(CrashFailoverTest, HesitationEndsNoIncarnationAndFailsNoCall) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    FaultTestFarm farm({.seed = seed, .node_count = 4});
    RandomWorkload workload(farm);
    workload.RunBursts(1s + seed * 60ms);
    const size_t node = (farm.FindActiveController().value() + seed) % 4;
    const Incarnation incarnation = farm.GetMembership(node).GetIncarnation();
    farm.GetMachine(node).Pause();
    farm.RunFor(2s);
    farm.GetMachine(node).Resume();
    workload.RunBursts(3s);
    EXPECT_TRUE(farm.GetLatestMap().IsLive(incarnation));
    FinishWorkload(farm, workload, /*faulty_node=*/farm.GetNodeCount());
  }
}

TEST(CrashLoopTest, JoinOfDeadProcessIsNotGranted) {
  ExpectRuleIsNeeded("join_is_repeated", [] {
    FaultTestFarm farm({.node_count = 4});
    const Incarnation last_incarnation = farm.GetLatestMap().last_incarnation;
    farm.KillNode(3);
    farm.StartNode(3);
    farm.RunFor(1s);
    farm.KillNode(3);
    farm.RunFor(10s);
    return farm.GetLatestMap().last_incarnation == last_incarnation;
  });
}

TEST(CrashLoopTest, UnreportedCrashesCostTwoLeases) {
  ExpectRuleIsNeeded("probation", [] {
    FaultTestFarm farm({.node_count = 4});
    farm.ShareDirectory("/", 0, 3);
    const auto stalls =
        farm.StartTask(0, MeasureWriteStalls(PathClient(farm.GetFileSystem(0)), 40s));
    while (!stalls->has_value()) {
      farm.KillNode(3);
      farm.StartNode(3);
      farm.StartCall(3, &PathClient::ListDirectory, std::string("/"));
      farm.RunFor(2s);
    }
    EXPECT_TRUE(farm.WaitUntilHealthy(10s));
    return farm.WaitForCall(stalls).value() < 7s;
  });
}

TEST(CrashLoopTest, NodeOnProbationHasMountButNoReplicaAndIsBackfilled) {
  FaultTestFarm farm({.node_count = 4, .node = {.controller = {.backfill_delay = 10s}}});
  const NodeId node = farm.GetMembership(3).GetNodeId();
  const auto has_replica = [&] {
    return std::ranges::any_of(farm.GetLatestMap().groups, [node](const auto& group) {
      return std::ranges::count(group.write_set, node, &cluster::Replica::node) > 0;
    });
  };
  for (int crash_count = 1; crash_count <= 10; ++crash_count) {
    farm.CrashNode(3);
    farm.StartNode(3);
    EXPECT_TRUE(farm.RunTask(3, MeasureWriteStalls(PathClient(farm.GetFileSystem(3)), 2s)));
    EXPECT_EQ(has_replica(), crash_count == 1);
  }
  EXPECT_EQ(cluster::ComputeHealth(farm.GetLatestMap()), cluster::ClusterHealth::kOk);
  EXPECT_TRUE(farm.WaitUntil(has_replica, 45s));
}

TEST(CrashLoopTest, ProbationEndsWhenGroupsNeedNode) {
  FaultTestFarm farm({.node_count = 3});
  for (int i = 0; i < 12; ++i) {
    farm.CrashNode(2);
    farm.StartNode(2);
    farm.RunFor(1s);
  }
  farm.CrashNode(1);
  const NodeId node = farm.GetMembership(2).GetNodeId();
  EXPECT_FALSE(farm.GetLatestMap().nodes.at(node).stability.IsTrusted());
  farm.RunFor(2s);
  EXPECT_TRUE(farm.GetLatestMap().nodes.at(node).stability.IsTrusted());
}

TEST(PausedMachineTest, ReadsNoStaleContentsAfterItsClockStoodStill) {
  ExpectRuleIsNeeded("lease_counts_pauses", [] {
    FaultTestFarm farm({.node_count = 4});
    farm.Call(3, &PathClient::WriteFile, "/frame", "old");
    farm.FreezeMachine(3);
    farm.Call(0, &PathClient::WriteFile, "/frame", "new");
    farm.ThawMachine(3);
    return farm.Call(3, &PathClient::ReadFile, "/frame") == "new";
  });
}

// An expected failure: see "Paused virtual machines" in docs/failover.md.
TEST(PausedMachineTest, ReadsNoStaleContentsAfterUndetectedPause) {
  FaultTestFarm farm({.node_count = 4});
  farm.Call(3, &PathClient::WriteFile, "/frame", "old");
  farm.FreezeMachine(3);
  farm.Call(0, &PathClient::WriteFile, "/frame", "new");
  farm.ThawMachine(3, /*is_detected=*/false);
  const std::string contents = farm.Call(3, &PathClient::ReadFile, "/frame");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, "new"), "old");
}

}  // namespace
}  // namespace wutong::sim
