#include <gtest/gtest.h>

#include "cluster/map/map_delta.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

// Injects random faults, and checks the membership's guarantees after every few milliseconds.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(uint64_t seed)
      : cluster_({.seed = seed,
                  .node_count = 3 + seed % 5,
                  .replica_count = static_cast<uint32_t>(2 + seed % 2),
                  .backfill_delay = 10s,
                  .completes_replicas = true,
                  .completes_recoveries = true}) {}

  // Returns the first violation, or an empty string.
  std::string Run() {
    simulator_.GetNetwork().GetOptions().spike_probability = 0.01;
    simulator_.GetNetwork().GetOptions().reset_probability = 0.002;
    cluster_.start_incarnation = [this](SimulatedNode& node) {
      Membership& membership = *node.membership;
      membership.AddMapObserver([this, &membership](const auto&) { CheckMap(membership); });
      membership.GetScope().Spawn(OpenLog(membership));
      return nullptr;
    };
    if (!cluster_.StartAll()) return "the cluster did not form";
    for (int i = 0; i < 40 && violation_.empty(); ++i) {
      InjectFault(GenerateBelow(cluster_.GetNodeCount()));
      std::ignore =
          cluster_.WaitUntil([this] { return !CheckLeases(); }, GenerateBelow(4000) * 1ms);
    }
    simulator_.GetNetwork().Heal();
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      cluster_.GetMachine(index).Resume();
    }
    if (!cluster_.StartAll() || !cluster_.WaitUntilHealthy()) return "the cluster did not heal";
    return violation_;
  }

 private:
  static Task<> OpenLog(Membership& membership) {
    CHECK(co_await membership.ChangeMap(SetLogGroups{}));
  }
  uint64_t GenerateBelow(uint64_t limit) { return simulator_.GetRandom()() % limit; }

  void InjectFault(size_t index) {
    sim_runtime::SimulatedMachine& machine = cluster_.GetMachine(index);
    if (!cluster_.GetNode(index).rpc) return cluster_.Start(index);
    if (machine.IsPaused()) return machine.Resume();
    switch (GenerateBelow(10)) {
      case 0:
        return cluster_.Kill(index);
      case 1:
        return cluster_.LosePower(index);
      case 2:
        return machine.Pause();
      case 3:
        return simulator_.GetNetwork().SetIsolated(machine.GetNetwork(), true);
      case 4:
        return simulator_.PartitionOneWay(machine, cluster_.GetMachine(GenerateBelow(3)));
      case 5:
        return cluster_.StallConsensus(GenerateBelow(3000) * 1ms);
      case 6:
        return machine.SetClockDrift(static_cast<int64_t>(GenerateBelow(200'000)) - 100'000);
      case 7:
        if (cluster_.IsReady(index)) {
          Membership& membership = cluster_.GetMembership(index);
          membership.GetScope().Spawn(membership.Leave(GenerateBelow(2) == 0));
        }
        return;
      default:
        return simulator_.GetNetwork().Heal();
    }
  }

  void CheckMap(Membership& membership) {
    const ClusterMap& map = membership.GetMap();
    const Buffer snapshot = EncodeSnapshot(map);
    if (snapshots_.emplace(map.epoch, snapshot).first->second != snapshot) {
      violation_ = fmt::format("two maps have epoch {}", map.epoch);
    }
    if (map.epoch > latest_map_.epoch) latest_map_ = map;
    CheckLeases();
  }

  bool CheckLeases() {
    Version horizon = 0;
    Version lowest_version = std::numeric_limits<Version>::max();
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
      if (!cluster_.IsReady(index)) continue;
      Membership& membership = cluster_.GetMembership(index);
      horizon = std::max(horizon, membership.GetHorizon());
      if (!membership.HasLease()) continue;
      lowest_version = std::min(lowest_version, membership.GetVersionClock().GetHighest());
      const Incarnation incarnation = membership.GetIncarnation();
      if (incarnation <= latest_map_.last_incarnation && !latest_map_.IsLive(incarnation)) {
        violation_ = fmt::format("incarnation {} is fenced but has a lease", incarnation);
      }
    }
    if (horizon > lowest_version) violation_ = "the horizon has passed a live node's next version";
    return violation_.empty();
  }

  std::map<Epoch, Buffer> snapshots_;
  ClusterMap latest_map_;
  std::string violation_;
  SimulatedCluster cluster_;
  sim_runtime::Simulator& simulator_ = cluster_.GetSimulator();
};

// --gtest_repeat=N --gtest_shuffle runs fresh seeds.
TEST(RandomFaultTest, KeepsLeasesExclusiveAndHeals) {
  const uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * uint64_t{100} : 0;
  for (uint64_t seed = first_seed; seed < first_seed + 100; ++seed) {
    ASSERT_EQ(RandomFaultRun(seed).Run(), "") << "seed " << seed;
  }
}

TEST(RandomFaultTest, DetectsFenceBeforeLeaseExpiry) {
  const ScopedRuleRemoval removal("fence_waits_for_lease");
  int violation_count = 0;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    violation_count += RandomFaultRun(seed).Run().ends_with("has a lease");
  }
  EXPECT_GT(violation_count, 0);
}

}  // namespace
}  // namespace wutong::cluster
