#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>

#include "base/safety_rules.h"
#include "lock_testing/lock_cluster.h"
#include "lock_testing/random_lock_workload.h"
#include "sim_runtime/test_settings.h"

namespace wutong::lock {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Violations = std::vector<std::string>;

constexpr BlockNumber kName = MakeBlockNumber(0, 1);
constexpr BlockNumber kOtherName = MakeBlockNumber(0, 2);

template <typename Function>
auto RunWithoutRule(std::string_view rule, Function function) {
  const ScopedRuleRemoval removal(rule);
  return function();
}

void WriteUnderLock(LockCluster& cluster, NodeId node, BlockNumber name) {
  EXPECT_TRUE(cluster.Run(node, cluster.GetOwner(node).LockAndWrite(name, "contents")));
}

void CrashNode(LockCluster& cluster, NodeId node) {
  cluster.KillNode(node);
  cluster.FenceNode(node);
}

// Node 2 deletes a block under the directory's lock. Node 3 learns from a scan that it is absent.
Violations RecreateDeletedBlock() {
  constexpr BlockNumber kBucket = MakeBlockNumber(1, 7);
  LockCluster cluster;
  for (int i = 0; i < 100; ++i) cluster.GetMembership(2).GetVersionClock().IssueVersion();
  cluster.Run(2, cluster.GetOwner(2).Lock({kName, kModeX}));
  cluster.GetOwner(2).Write(kBucket, "");
  cluster.Run(2, cluster.GetOwner(2).WriteGroupHome(1));
  cluster.Run(3, cluster.GetOwner(3).Lock({kName, kModeX}));
  EXPECT_EQ(cluster.Run(3, cluster.GetOwner(3).Scan({kBucket})), 0);
  cluster.GetOwner(3).Write(kBucket, "entry");
  return cluster.GetViolations();
}

TEST(LockFaultTest, GrantCarriesVersionOfPreviousHolder) {
  EXPECT_THAT(RecreateDeletedBlock(), IsEmpty());
  EXPECT_THAT(RunWithoutRule("lock_message_versions", RecreateDeletedBlock),
              Contains(HasSubstr("write at an old version")));
}

// With `stores_locks`, a later master learns the locks from the block that the first has stored.
TEST(LockFaultTest, FencedHolderKeepsOnlyLocksWithChangeRights) {
  for (const bool stores_locks : {false, true}) {
    for (const LockRights rights :
         {kModeIS, kModeS, kNameRead, kOpen, kModeIX, kModeX, kModeNameX}) {
      LockCluster cluster;
      ASSERT_TRUE(cluster.Run(2, cluster.GetOwner(2).Lock({kName, rights})));
      CrashNode(cluster, 2);
      if (stores_locks) {
        cluster.GetSimulator().RunFor(6s);
        cluster.SetMaster(0, 1);
      }
      const bool is_granted =
          cluster.Run(3, cluster.GetOwner(3).Lock({kName, kModeX | kModeNameX | kDelete}), 2s)
              .has_value();
      EXPECT_EQ(is_granted, rights != kModeIX && rights != kModeX && rights != kModeNameX)
          << "rights=" << int{rights} << " stores_locks=" << stores_locks;
      EXPECT_THAT(cluster.GetViolations(), IsEmpty());
    }
  }
}

Task<> AcquireLocks(LockClient& client, uint64_t count) {
  for (uint64_t index = 0; index < count; ++index) {
    EXPECT_TRUE(
        co_await client.Acquire({MakeBlockNumber(0, kGroupBlockCount / 4 + index), kModeS}));
  }
}

// Compares two CPU times of this process, so neither the load nor the machine's speed matters.
TEST(LockFaultTest, ReportsDoNotScanLocksOfOtherGroups) {
  constexpr GroupId kGroupCount = 16000;
  LockCluster cluster(
      {.node_count = 2, .group_count = kGroupCount, .client = {100'000}, .master = {100'000}});
  std::vector<GroupId> moved_groups;
  for (GroupId group = 1; group < kGroupCount; group += 2) moved_groups.push_back(group);
  const auto measure_move = [&](NodeId master) {
    const std::clock_t start_time = std::clock();
    cluster.SetMasters(moved_groups, master);
    cluster.GetSimulator().RunFor(5s);
    return std::clock() - start_time;
  };
  const std::clock_t time_without_locks = measure_move(0);
  ASSERT_TRUE(cluster.Run(1, AcquireLocks(cluster.GetOwner(1).GetClient(), 100'000), 1h));
  ASSERT_EQ(cluster.GetMetric(1, "lock_client_locks"), 100'000);
  // The ratio is about 1.5, and about 30 with a scan of all locks for each group.
  EXPECT_LT(measure_move(1), 10 * time_without_locks);
}

Violations DelayGrantOfOldMaster() {
  LockCluster cluster;
  sim_runtime::Simulator& simulator = cluster.GetSimulator();
  simulator.GetNetwork().GetOptions().reset_after_partition_probability = 0;
  WriteUnderLock(cluster, 2, kOtherName);
  simulator.PartitionOneWay(simulator.GetMachine(0), simulator.GetMachine(2));
  cluster.Spawn(2, cluster.GetOwner(2).LockAndWrite(kName, "first"));
  simulator.RunFor(50ms);
  cluster.SetMaster(0, 1);
  simulator.RunFor(100ms);
  WriteUnderLock(cluster, 3, kName);
  simulator.GetNetwork().Heal();
  simulator.RunFor(500ms);
  WriteUnderLock(cluster, 2, kName);
  return cluster.GetViolations();
}

TEST(LockFaultTest, DropsGrantOfPreviousMastership) {
  EXPECT_THAT(DelayGrantOfOldMaster(), IsEmpty());
  EXPECT_THAT(RunWithoutRule("mastership_epoch", DelayGrantOfOldMaster),
              Contains(HasSubstr("conflicting holders")));
}

// kName is held by node 3. The latest state of kOtherName is staged at node 0 and in node 3's log.
Violations KillSuccessorDuringReports() {
  LockCluster cluster({.node_count = 5, .group_count = 1});
  WriteUnderLock(cluster, 3, kName);
  WriteUnderLock(cluster, 3, kOtherName);
  cluster.GetOwner(3).GetClient().Release(kOtherName, kModeX);
  cluster.GetSimulator().RunFor(100ms);
  cluster.GetOwner(3).extra_delay = 1s;
  for (const NodeId master : {0, 1}) {
    CrashNode(cluster, master);
    cluster.SetMaster(0, master + 1);
    cluster.RecoverNode(master);
    cluster.GetSimulator().RunFor(200ms);
  }
  WriteUnderLock(cluster, 4, kName);
  WriteUnderLock(cluster, 4, kOtherName);
  return cluster.GetViolations();
}

TEST(LockFaultTest, RebuildsAfterSuccessorDiesDuringReports) {
  EXPECT_THAT(KillSuccessorDuringReports(), IsEmpty());
  EXPECT_THAT(RunWithoutRule("rebuild_waits_for_reports", KillSuccessorDuringReports),
              Contains(HasSubstr("conflicting holders")));
  EXPECT_THAT(RunWithoutRule("write_home_before_report", KillSuccessorDuringReports),
              Contains(HasSubstr("stale block")));
}

Violations AcquireLockOfFencedHolder() {
  LockCluster cluster;
  WriteUnderLock(cluster, 2, kName);
  CrashNode(cluster, 2);
  cluster.Spawn(3, cluster.GetOwner(3).LockAndWrite(kName, "second"));
  cluster.GetSimulator().RunFor(2s);
  cluster.RecoverNode(2);
  WriteUnderLock(cluster, 3, kName);
  return cluster.GetViolations();
}

TEST(LockFaultTest, KeepsLocksOfFencedHolderUntilRecovery) {
  EXPECT_THAT(AcquireLockOfFencedHolder(), IsEmpty());
  EXPECT_THAT(RunWithoutRule("locks_held_until_recovery", AcquireLockOfFencedHolder),
              Contains(HasSubstr("stale block")));
}

TEST(LockFaultTest, ReplayReleasesLocksAndReplacesReportBeforeRecoveryEnds) {
  enum class MasterChange : uint8_t { kNone, kBeforeReplay, kAfterReplay };
  for (const MasterChange change :
       {MasterChange::kNone, MasterChange::kBeforeReplay, MasterChange::kAfterReplay}) {
    LockCluster cluster;
    WriteUnderLock(cluster, 2, kName);
    CrashNode(cluster, 2);
    if (change == MasterChange::kBeforeReplay) cluster.SetMaster(0, 1);
    cluster.GetSimulator().RunFor(1s);
    cluster.ReplayLogs(2);
    if (change == MasterChange::kAfterReplay) cluster.SetMaster(0, 1);
    WriteUnderLock(cluster, 3, kName);
    EXPECT_THAT(cluster.GetViolations(), IsEmpty());
  }
}

// Returns whether a new master serves a group while the recovery of node 2 is stalled.
bool MoveMasterDuringStalledRecovery() {
  LockCluster cluster;
  WriteUnderLock(cluster, 2, kName);
  WriteUnderLock(cluster, 2, kOtherName);
  cluster.GetOwner(2).GetClient().Release(kOtherName, kModeX);
  cluster.GetSimulator().RunFor(100ms);
  CrashNode(cluster, 2);
  cluster.GetSimulator().RunFor(10s);
  CrashNode(cluster, 0);
  cluster.SetMaster(0, 1);
  cluster.RecoverNode(0);

  ModelOwner& owner = cluster.GetOwner(3);
  const bool is_served = cluster.Run(3, owner.LockAndWrite(kOtherName, "second")).has_value();
  EXPECT_FALSE(cluster.Run(3, owner.LockAndWrite(kName, "second")));
  cluster.RecoverNode(2);
  WriteUnderLock(cluster, 3, kName);
  cluster.GetSimulator().RunFor(1s);
  EXPECT_EQ(cluster.Run(3, owner.Scan({MakeBlockNumber(0, 1 << 20), 1 << 24})), 0);
  EXPECT_THAT(cluster.GetViolations(), IsEmpty());
  return is_served;
}

TEST(LockFaultTest, StoredLocksReplaceReportOfUnrecoveredNode) {
  EXPECT_TRUE(MoveMasterDuringStalledRecovery());
  EXPECT_FALSE(RunWithoutRule("stored_locks", MoveMasterDuringStalledRecovery));
}

// Returns whether the next master removes the locks that one with higher versions has stored.
bool MoveMasterAfterStalledRecovery() {
  LockCluster cluster;
  WriteUnderLock(cluster, 2, kName);
  CrashNode(cluster, 2);
  cluster.GetSimulator().RunFor(2s);
  for (int i = 0; i < 100; ++i) cluster.GetMembership(0).GetVersionClock().IssueVersion();
  cluster.GetSimulator().RunFor(8s);
  cluster.RecoverNode(2);
  cluster.SetMaster(0, 1);
  cluster.GetSimulator().RunFor(1s);
  return cluster.Run(3, cluster.GetOwner(3).Scan({MakeBlockNumber(0, 1 << 20), 1 << 24})) == 0;
}

TEST(LockFaultTest, NextMasterDiscardsStoredLocks) {
  EXPECT_TRUE(MoveMasterAfterStalledRecovery());
  EXPECT_FALSE(RunWithoutRule("discard_after_rebuild", MoveMasterAfterStalledRecovery));
}

bool IsSlowHolderReported() {
  LockCluster cluster;
  WriteUnderLock(cluster, 2, kName);
  cluster.GetOwner(2).extra_delay = 20s;
  WriteUnderLock(cluster, 3, kName);
  return cluster.GetMembership(0).GetReportedPeers().contains(2);
}

TEST(LockFaultTest, BusyHolderIsNotReported) {
  EXPECT_FALSE(IsSlowHolderReported());
  EXPECT_TRUE(RunWithoutRule("busy_replies", IsSlowHolderReported));
}

TEST(LockFaultTest, ReportsHolderThatAnswersNothing) {
  LockCluster cluster;
  WriteUnderLock(cluster, 2, kName);
  cluster.GetSimulator().GetMachine(2).Pause();
  EXPECT_FALSE(cluster.Run(3, cluster.GetOwner(3).Lock({kName, kModeS}), 15s));
  EXPECT_THAT(cluster.GetMembership(0).GetReportedPeers(), testing::ElementsAre(2));
}

TEST(LockFaultTest, ServesNothingWithoutLease) {
  LockCluster cluster;
  ModelOwner& owner = cluster.GetOwner(2);
  WriteUnderLock(cluster, 2, kName);
  cluster.GetMembership(2).SetLease(false);
  EXPECT_FALSE(owner.GetClient().TryPin(kName, kModeS));
  EXPECT_FALSE(cluster.Run(2, owner.Lock({kName, kModeS})));
  cluster.GetMembership(2).SetLease(true);

  cluster.GetMembership(0).SetLease(false);
  EXPECT_FALSE(cluster.Run(2, owner.Lock({kOtherName, kOpen})));
  EXPECT_FALSE(cluster.Run(2, owner.Read(kOtherName)));
  EXPECT_FALSE(cluster.Run(2, owner.Scan({kName, 10})));
  cluster.GetMembership(0).SetLease(true);
  EXPECT_TRUE(cluster.Run(2, owner.Lock({kOtherName, kModeX | kOpen})));
}

// Random operations on few locks, under random faults.
class RandomLockRun {
 public:
  explicit RandomLockRun(uint64_t seed)
      : cluster_({seed,
                  kNodeCount,
                  kGroupCount,
                  {.max_lock_count = 2 + seed % 8},
                  {.max_lock_count = 3 + seed % 5, .stalled_recovery_timeout = 200ms}}),
        simulator_(cluster_.GetSimulator()) {
    // A master then rebuilds its table from the reports after an orderly move too.
    if (seed % 7 < 3) handover_removal_.emplace("table_handover");
  }

  Violations RunFaults() {
    for (NodeId node = 0; node < kNodeCount; ++node) StartWorkers(node);
    sim_runtime::SimulatedNetworkOptions& network = simulator_.GetNetwork().GetOptions();
    network.reset_probability = simulator_.GetSeed() % 3 * 0.01;
    network.spike_probability = 0.01;
    network.max_spike_delay = 30ms;
    for (int i = 0; i < 60; ++i) {
      simulator_.RunFor(GenerateIndex(150) * 1ms);
      InjectFault(GenerateIndex(kNodeCount));
    }
    return cluster_.GetViolations();
  }

  // Also checks that every operation completes once the faults end.
  Violations Run() {
    RunFaults();
    simulator_.GetNetwork().GetOptions() = {};
    RepairCluster();
    workload_.Stop();
    EXPECT_TRUE(simulator_.RunUntil([&] { return !workload_.IsRunning(); }, 60s));
    for (const NodeId node : {0, 1}) {
      EXPECT_TRUE(cluster_.Run(node, workload_.AcquireEveryLock(cluster_.GetOwner(node))));
    }
    return cluster_.GetViolations();
  }

  int GetOperationCount() const { return workload_.GetOperationCount(); }
  uint64_t GetTraceHash() { return simulator_.GetTraceHash(); }

 private:
  static constexpr NodeId kNodeCount = 5;
  static constexpr GroupId kGroupCount = 3;

  std::optional<ScopedRuleRemoval> handover_removal_;

  uint32_t GenerateIndex(uint32_t limit) { return simulator_.GetRandom()() % limit; }
  bool IsLive(NodeId node) const { return cluster_.GetMap().nodes.at(node).incarnation != 0; }

  void StartWorkers(NodeId node) {
    workload_.StartWorkers(cluster_.GetMembership(node).GetScope(), cluster_.GetOwner(node));
  }

  void RestartNode(NodeId node) {
    if (cluster_.IsRunning(node)) cluster_.KillNode(node);
    if (IsLive(node)) cluster_.FenceNode(node);
    cluster_.StartNode(node);
    StartWorkers(node);
  }

  void InjectFault(NodeId node) {
    sim_runtime::SimulatedMachine& machine = simulator_.GetMachine(node);
    const uint32_t choice = GenerateIndex(20);
    if (choice == 0 && cluster_.IsRunning(node)) cluster_.KillNode(node);
    if (choice == 1 && IsLive(node)) cluster_.FenceNode(node);
    if (choice == 2) RestartNode(node);
    if (choice == 3 && cluster_.IsRunning(node)) machine.Pause();
    if (choice == 4)
      simulator_.PartitionOneWay(machine, simulator_.GetMachine(GenerateIndex(kNodeCount)));
    if (choice == 5 && cluster_.IsRunning(node)) cluster_.GetMembership(node).SetLease(false);
    if (choice == 6) cluster_.RecoverNode(node);
    if (choice == 7 || choice == 8) machine.GetNetwork().ResetConnections();
    if (choice >= 9 && choice < 13 && IsLive(node))
      cluster_.SetMaster(GenerateIndex(kGroupCount), node);
    if (choice >= 13) RepairCluster(/*recovers=*/choice >= 15);
  }

  void RepairCluster(bool recovers = true) {
    simulator_.GetNetwork().Heal();
    for (NodeId node = 0; node < kNodeCount; ++node) {
      simulator_.GetMachine(node).Resume();
      if (!cluster_.IsRunning(node) || !IsLive(node)) RestartNode(node);
      cluster_.GetMembership(node).SetLease(true);
      if (recovers) cluster_.RecoverNode(node);
    }
    for (GroupId group = 0; group < kGroupCount; ++group) {
      if (!cluster_.GetMap().groups[group].GetPrimary()) {
        cluster_.SetMaster(group, GenerateIndex(kNodeCount));
      }
    }
  }

  RandomLockWorkload workload_{kGroupCount};
  LockCluster cluster_;
  sim_runtime::Simulator& simulator_;
};

TEST(LockFaultTest, RandomFaultsPreserveExclusionAndLatestValues) {
  const uint64_t seed_count = sim_runtime::GetEnvironmentNumber("WUTONG_LOCK_SEED_COUNT", 200);
  int64_t operation_count = 0;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomLockRun run(seed);
    EXPECT_THAT(run.Run(), IsEmpty());
    operation_count += run.GetOperationCount();
  }
  fmt::print("seed_count={} operation_count={}\n", seed_count, operation_count);
  EXPECT_GT(operation_count, 200 * seed_count);
}

TEST(LockFaultTest, RandomFaultsDetectMissingRules) {
  for (const char* rule : {"lock_message_versions", "mastership_epoch", "rebuild_waits_for_reports",
                           "write_home_before_report", "locks_held_until_recovery"}) {
    const ScopedRuleRemoval removal(rule);
    bool has_violation = false;
    for (uint64_t seed = 1; seed <= 50 && !has_violation; ++seed) {
      has_violation = !RandomLockRun(seed).RunFaults().empty();
    }
    EXPECT_TRUE(has_violation) << rule;
  }
}

TEST(LockFaultTest, SeedDeterminesRun) {
  RandomLockRun first(7);
  RandomLockRun second(7);
  first.Run();
  second.Run();
  EXPECT_EQ(first.GetTraceHash(), second.GetTraceHash());
}

}  // namespace
}  // namespace wutong::lock
