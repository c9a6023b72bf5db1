// The lock service under the production controller, leases and fencing.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"
#include "lock/lock_master.h"
#include "lock_testing/random_lock_workload.h"

namespace wutong::lock {
namespace {

constexpr size_t kNodeCount = 4;

struct Model {
  // A model of log replay.
  void ReplayRecoveredLogs(const cluster::ClusterMap& map) {
    for (const auto& [incarnation, log] : logs) {
      if (incarnation <= map.last_incarnation && !map.incarnations.contains(incarnation)) {
        storage.home.ApplyAll(log, kAllBlocks);
      }
    }
  }

  ModelStorage storage;
  LockChecker checker;
  std::map<Incarnation, BlockMap> logs;
  RandomLockWorkload workload{kNodeCount, cluster::kHomeGroupCount};
};

struct Components {
  Components(cluster::Membership& membership, Model& model) {
    model.ReplayRecoveredLogs(membership.GetMap());
    membership.AddMapObserver(
        [&](const auto& /*groups*/) { model.ReplayRecoveredLogs(membership.GetMap()); });
    block_server = CreateModelBlockServer(membership, model.storage);
    master = CreateLockMaster(membership, *block_server, CreateModelBlockClient(model.storage), {});
    owner.emplace(membership, model.storage, model.checker, model.logs[membership.GetIncarnation()],
                  LockClientOptions{});
    model.workload.StartWorkers(membership.GetScope(), *owner);
  }

  std::unique_ptr<block::BlockServer> block_server;
  std::unique_ptr<LockMaster> master;
  std::optional<ModelOwner> owner;
};

void InjectAndRepairFault(cluster::SimulatedCluster& cluster) {
  sim_runtime::Simulator& simulator = cluster.GetSimulator();
  const size_t node = simulator.GetRandom()() % kNodeCount;
  sim_runtime::SimulatedMachine& machine = cluster.GetMachine(node);
  const uint64_t choice = simulator.GetRandom()() % 5;
  if (choice == 0) cluster.Kill(node);
  if (choice == 1) cluster.LosePower(node);
  if (choice == 2) machine.Pause();
  if (choice == 3) simulator.GetNetwork().SetIsolated(machine.GetNetwork(), true);
  if (choice == 4) simulator.Partition(machine, cluster.GetMachine((node + 1) % kNodeCount));
  simulator.RunFor(simulator.GetRandom()() % 8000 * 1ms);
  simulator.GetNetwork().Heal();
  machine.Resume();
  if (choice <= 1) cluster.Start(node);
  simulator.RunFor(simulator.GetRandom()() % 1000 * 1ms);
}

TEST(LockMembershipTest, RandomFaultsPreserveExclusionAndLatestValues) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Model model;
    cluster::SimulatedCluster cluster({.seed = seed,
                                       .node_count = kNodeCount,
                                       .has_separate_controllers = true,
                                       .completes_replicas = true,
                                       .completes_recoveries = true});
    cluster.start_incarnation = [&](cluster::SimulatedNode& node) {
      return std::make_shared<Components>(*node.membership, model);
    };
    ASSERT_TRUE(cluster.StartAll());
    for (int i = 0; i < 5; ++i) InjectAndRepairFault(cluster);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    model.workload.Stop();
    ASSERT_TRUE(cluster.WaitUntil([&] { return !model.workload.IsRunning(); }));
    cluster.GetSimulator().RunFor(10s);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    for (const size_t node : {0, 1}) {
      cluster.RunTask(
          node, model.workload.AcquireEveryLock(*cluster.GetComponents<Components>(node).owner));
    }
    EXPECT_THAT(model.checker.violations, testing::IsEmpty());
    EXPECT_GT(model.workload.GetOperationCount(), 100);
  }
}

}  // namespace
}  // namespace wutong::lock
