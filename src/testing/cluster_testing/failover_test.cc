// Fencing and controller failover.
#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

enum class Fault { kKill, kPowerLoss, kPause, kIsolation };

void InjectFault(SimulatedCluster& cluster, size_t index, Fault fault) {
  sim_runtime::SimulatedMachine& machine = cluster.GetMachine(index);
  switch (fault) {
    case Fault::kKill:
      return cluster.Kill(index);
    case Fault::kPowerLoss:
      return cluster.LosePower(index);
    case Fault::kPause:
      return machine.Pause();
    case Fault::kIsolation:
      return cluster.GetSimulator().GetNetwork().SetIsolated(machine.GetNetwork(), true);
  }
}

class SingleFaultTest : public testing::TestWithParam<std::tuple<Fault, bool, Duration>> {};

// The times are simulated, so they test the protocol's timeouts and not this machine's speed.
TEST_P(SingleFaultTest, FencesOnlyFaultyNodeWithinBound) {
  const auto [fault, is_active_controller, election_time] = GetParam();
  Duration longest_time{};
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster({.seed = seed, .node_count = 3 + seed % 3});
    sim_runtime::Simulator& simulator = cluster.GetSimulator();
    ASSERT_TRUE(cluster.StartAll());
    simulator.RunFor(5s + simulator.GetRandom()() % 1000 * 1ms);
    const size_t failed_index = (*cluster.FindActiveController() + !is_active_controller) % 3;
    const Incarnation incarnation = cluster.GetMembership(failed_index).GetIncarnation();
    const Duration start_time = simulator.GetTime();

    InjectFault(cluster, failed_index, fault);
    cluster.StallConsensus(election_time);
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      if (index == failed_index) continue;
      const ClusterMap& map = cluster.GetMembership(index).GetMap();
      ASSERT_TRUE(cluster.WaitUntil([&] { return !map.IsLive(incarnation); }));
      EXPECT_EQ(map.incarnations.size(), cluster.GetNodeCount() - 1);
      EXPECT_NE(ComputeHealth(map), ClusterHealth::kUnavailable);
    }
    EXPECT_FALSE(cluster.IsReady(failed_index) && cluster.GetMembership(failed_index).HasLease());
    longest_time = std::max(longest_time, simulator.GetTime() - start_time);
  }
  RecordProperty("longest_fence_ms", longest_time / 1ms);
  EXPECT_LE(longest_time, 4500ms);
}

INSTANTIATE_TEST_SUITE_P(Faults, SingleFaultTest,
                         testing::Combine(testing::Values(Fault::kKill, Fault::kPowerLoss,
                                                          Fault::kPause, Fault::kIsolation),
                                          testing::Bool(), testing::Values(0ms, 1000ms)));

TEST(FailoverTest, LeaseEndsBeforeFenceWhileClocksAreSlewedInOppositeDirections) {
  constexpr int64_t kMaxSlewPartsPerMillion = 100'000;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedCluster cluster({.seed = seed, .node_count = 4});
    ASSERT_TRUE(cluster.StartAll());
    const size_t isolated_index = (*cluster.FindActiveController() + seed % 2) % 3;
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      cluster.GetMachine(index).SetClockDrift(index == isolated_index ? -kMaxSlewPartsPerMillion
                                                                      : kMaxSlewPartsPerMillion);
    }
    cluster.GetSimulator().RunFor(5s + seed * 25ms);
    Membership& isolated = cluster.GetMembership(isolated_index);
    InjectFault(cluster, isolated_index, Fault::kIsolation);
    ASSERT_TRUE(cluster.WaitUntil(
        [&] { return !cluster.GetLatestMap().IsLive(isolated.GetIncarnation()); }));
    EXPECT_FALSE(isolated.HasLease()) << "seed=" << seed;
  }
}

TEST(FailoverTest, KeepsLeasesWhenActiveControllerIsPaused) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedCluster cluster({.seed = seed, .has_separate_controllers = true});
    ASSERT_TRUE(cluster.StartAll());
    cluster.GetSimulator().RunFor(2s + seed * 25ms);
    const size_t previous = *cluster.FindActiveController();
    const auto has_lapsed = [&] { return !cluster.GetMembership(0).HasLease(); };

    cluster.GetMachine(previous).Pause();
    EXPECT_FALSE(cluster.WaitUntil(has_lapsed, 1500ms)) << seed;
    EXPECT_TRUE(cluster.FindActiveController()) << seed;
    EXPECT_FALSE(cluster.WaitUntil(has_lapsed, 10s)) << seed;
    cluster.GetMachine(previous).Resume();
    EXPECT_FALSE(cluster.WaitUntil(has_lapsed, 10s)) << seed;
    EXPECT_FALSE(cluster.GetNode(previous).controller->IsActive()) << seed;
  }
}

TEST(FailoverTest, StandbyReplacesResignedControllerWithoutTimeout) {
  SimulatedCluster cluster({.has_separate_controllers = true});
  ASSERT_TRUE(cluster.StartAll());
  const size_t previous = *cluster.FindActiveController();
  cluster.RunTask(previous, cluster.GetNode(previous).controller->Resign());
  cluster.Kill(previous);
  EXPECT_TRUE(cluster.GetSimulator().TryRunTask(
      cluster.GetMachine(0), cluster.GetMembership(0).ChangeMap(SetLogGroups{}), 700ms));
}

TEST(FailoverTest, SuspendsNodesWithoutFencingWhileConsensusIsDown) {
  SimulatedCluster cluster({.node_count = 5});
  ASSERT_TRUE(cluster.StartAll());
  const Epoch epoch = cluster.GetLatestMap().epoch;
  cluster.StallConsensus(1min);
  cluster.GetSimulator().RunFor(4s);
  for (size_t index = 0; index < 5; ++index) EXPECT_FALSE(cluster.GetMembership(index).HasLease());
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  cluster.GetSimulator().RunFor(30s);
  EXPECT_EQ(cluster.GetLatestMap().epoch, epoch);
}

TEST(FailoverTest, ControllerThatIsCutOffFromNodesResigns) {
  SimulatedCluster cluster({.node_count = 6, .has_separate_controllers = true});
  ASSERT_TRUE(cluster.StartAll());
  const Epoch epoch = cluster.GetLatestMap().epoch;
  const size_t previous = *cluster.FindActiveController();
  for (size_t index = 0; index < 6; ++index) {
    cluster.GetSimulator().Partition(cluster.GetMachine(previous), cluster.GetMachine(index));
  }
  cluster.GetSimulator().RunFor(30s);
  EXPECT_NE(cluster.FindActiveController(), previous);
  EXPECT_EQ(cluster.GetLatestMap().epoch, epoch);
}

// A lock master dies, and its successor dies before it installs the first fence.
// Returns whether the third replica learns that it is the primary after the first two have failed.
bool DoesThirdReplicaTakeOver() {
  SimulatedCluster cluster({.node_count = 6, .has_separate_controllers = true, .replica_count = 3});
  CHECK(cluster.StartAll());
  cluster.GetSimulator().RunFor(1s);  // Without the rule, the first epoch also waits for peers.
  cluster::NodeList replicas;
  for (const auto& replica : cluster.GetLatestMap().groups[0].write_set)
    replicas.push_back(replica.node);
  const size_t successor = cluster.GetIndex(replicas[1]);
  const ClusterMap& map = cluster.GetMembership(cluster.GetIndex(replicas[2])).GetMap();

  cluster.Kill(cluster.GetIndex(replicas[0]));
  cluster.GetSimulator().RunFor(2s);
  cluster.GetMachine(successor).Pause();
  CHECK(cluster.WaitUntil([&] { return map.groups[0].GetPrimary() == replicas[1]; }, 2s));
  const Epoch primary_epoch = map.groups[0].primary_epoch;
  return cluster.WaitUntil([&] { return map.groups[0].GetPrimary() == replicas[2]; }, 3s) &&
         map.groups[0].primary_epoch > primary_epoch;
}

TEST(FailoverTest, InstallsEpochsWithoutWaitingForPeers) {
  EXPECT_TRUE(DoesThirdReplicaTakeOver());
  const ScopedRuleRemoval removal("install_waits_for_no_peer");
  EXPECT_FALSE(DoesThirdReplicaTakeOver());
}

// Returns whether a new controller lets the horizon pass a version in a dead node's log.
bool DoesHorizonPassUnrecoveredLog() {
  SimulatedCluster cluster({.has_separate_controllers = true});
  CHECK(cluster.StartAll());
  Membership& writer = cluster.GetMembership(0);
  const Version logged = writer.GetVersionClock().IssueVersion();
  writer.GetVersionClock().AddBoundSource([logged] { return logged; });
  const Incarnation fenced = writer.GetIncarnation();
  CHECK(cluster.RunTask(0, writer.ChangeMap(SetLogGroups{})));
  cluster.Kill(0);
  cluster.Kill(*cluster.FindActiveController());
  const auto has_passed = [&] { return cluster.GetMembership(1).GetHorizon() > logged; };
  if (cluster.WaitUntil(has_passed, 30s)) return true;

  const ClusterMap& map = cluster.GetLatestMap();
  const size_t index =
      cluster.GetIndex(map.incarnations.at(map.incarnations.at(fenced).recoverer).node);
  CHECK(cluster.RunTask(index, cluster.GetMembership(index).ChangeMap(MarkRecovered{fenced})));
  EXPECT_TRUE(cluster.WaitUntil(has_passed, 2s));
  return false;
}

TEST(HorizonTest, HoldsStillForIncarnationThatHasNotReported) {
  EXPECT_FALSE(DoesHorizonPassUnrecoveredLog());
  const ScopedRuleRemoval removal("horizon_holds_still");
  EXPECT_TRUE(DoesHorizonPassUnrecoveredLog());
}

TEST(HorizonTest, VersionsAfterFenceExceedThoseOfFencedNode) {
  SimulatedCluster cluster({.node_count = 4});
  ASSERT_TRUE(cluster.StartAll());
  Membership& leaver = cluster.GetMembership(3);
  Membership& live_member = cluster.GetMembership(0);
  const Incarnation incarnation = leaver.GetIncarnation();
  const Version version = leaver.GetVersionClock().GetHighest() + 1000;
  leaver.GetVersionClock().Observe(version);
  std::optional<Version> first_version;
  live_member.AddMapObserver([&](const std::vector<GroupId>& /*groups*/) {
    if (!first_version && !live_member.GetMap().IsLive(incarnation)) {
      first_version = live_member.GetVersionClock().IssueVersion();
    }
  });
  leaver.GetScope().Spawn(leaver.Leave(/*waits_for_replicas=*/true));
  ASSERT_TRUE(cluster.WaitUntil([&] { return first_version.has_value(); }, 100ms));
  EXPECT_GT(*first_version, version);
}

}  // namespace
}  // namespace wutong::cluster
