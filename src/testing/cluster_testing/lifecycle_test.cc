// Joining, leaving, restarting and the operator's requests.
#include <gtest/gtest.h>

#include "cluster/map/generation.h"
#include "cluster/member/operator_client.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

ClusterStatus QueryStatus(SimulatedCluster& cluster) {
  return cluster
      .RunTask(0, QueryClusterStatus(*cluster.GetNode(0).rpc, cluster.GetControllerAddresses()))
      .value();
}

Result<> RequestChange(SimulatedCluster& cluster, OperatorChange change) {
  return cluster.RunTask(
      0, RequestOperatorChange(*cluster.GetNode(0).rpc, cluster.GetControllerAddresses(),
                               std::move(change)));
}

void RemovePowerFromAll(SimulatedCluster& cluster) {
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.LosePower(index);
}

void RestartAndHeal(SimulatedCluster& cluster, size_t index) {
  cluster.Kill(index);
  cluster.Start(index);
  CHECK(cluster.WaitUntilHealthy());
}

bool HasLogGroup(const ClusterMap& map, Incarnation incarnation, GroupId group) {
  return map.incarnations.contains(incarnation) &&
         map.incarnations.at(incarnation).log_group == group;
}

TEST(JoinTest, RefusesNameOfRunningNode) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.StartAll());
  const Epoch epoch = cluster.GetLatestMap().epoch;
  SimulatedNode& duplicate = cluster.GetNode(cluster.AddNode());
  duplicate.join_options.name = "node1";
  cluster.Start(duplicate.index);
  ASSERT_TRUE(cluster.WaitUntil([&] { return duplicate.join_error.has_value(); }));
  EXPECT_EQ(duplicate.join_error->code, ErrorCode::kConflict);
  EXPECT_EQ(cluster.GetLatestMap().epoch, epoch);
}

TEST(JoinTest, RefusesDiskOfAnotherCluster) {
  SimulatedCluster other({.seed = 2});
  SimulatedCluster cluster({});
  ASSERT_TRUE(other.StartAll() && cluster.StartAll());
  other.GetSimulator().RunFor(2s);
  SimulatedNode& node = cluster.GetNode(cluster.AddNode());
  node.map_storage = other.GetNode(0).map_storage;
  cluster.Start(node.index);
  ASSERT_TRUE(cluster.WaitUntil([&] { return node.join_error.has_value(); }));
  EXPECT_EQ(node.join_error->code, ErrorCode::kInvalidArgument);
}

TEST(JoinTest, ReplacesPausedNodeOnlyAfterItsLeaseHasExpired) {
  SimulatedCluster cluster({.node_count = 4});
  ASSERT_TRUE(cluster.StartAll());
  const size_t successor = cluster.AddNode();
  cluster.GetNode(successor).join_options.name = "node3";
  cluster.GetMachine(3).Pause();
  cluster.Start(successor);
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.IsReady(successor); }, 5s));
  EXPECT_FALSE(cluster.GetMembership(3).HasLease());
}

TEST(JoinTest, DemotesNoControllerWhoseProcessEndsWithoutQuorum) {
  SimulatedCluster cluster({.node_count = 4, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  const size_t index = (cluster.FindActiveController().value() + 1) % 3;
  const NodeId node = cluster.GetMembership(index).GetNodeId();
  cluster.Kill(index);
  cluster.GetSimulator().RunFor(20s);
  cluster.GetNode(index).join_options.is_controller = false;
  cluster.StallConsensus(2s);
  cluster.Start(index);
  cluster.GetSimulator().RunFor(1s);
  cluster.LosePower(index);
  cluster.GetSimulator().RunFor(20s);
  EXPECT_TRUE(cluster.GetLatestMap().nodes.at(node).is_controller);

  ASSERT_TRUE(cluster.StartAll());
  EXPECT_FALSE(cluster.GetLatestMap().nodes.at(node).is_controller);
}

TEST(JoinTest, ReturnsLastSequenceAfterTwoFences) {
  SimulatedCluster cluster({.node_count = 4, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  const Incarnation first = cluster.GetMembership(3).GetIncarnation();
  ASSERT_TRUE(cluster.RunTask(3, cluster.GetMembership(3).ChangeMap(SetLogGroups{})));
  cluster.GetMachine(3).Pause();
  cluster.GetSimulator().RunFor(5s);
  const ClusterMap& map = cluster.GetMembership(0).GetMap();
  const size_t index =
      cluster.GetIndex(map.incarnations.at(map.incarnations.at(first).recoverer).node);
  Membership& recoverer = cluster.GetMembership(index);
  ASSERT_TRUE(cluster.RunTask(index, recoverer.ChangeMap(MarkReplayed{first, 42})));
  ASSERT_TRUE(cluster.RunTask(index, recoverer.ChangeMap(MarkRecovered{first})));

  for (int i = 0; i < 2; ++i) {
    cluster.GetMachine(3).Pause();
    cluster.GetSimulator().RunFor(20s);
    cluster.GetMachine(3).Resume();
    ASSERT_TRUE(cluster.WaitUntilHealthy());
  }
  EXPECT_EQ(cluster.GetMembership(3).GetIncarnation(), 6);
  EXPECT_EQ(cluster.RunTask(3, cluster.GetMembership(3).WaitForLastSequence(first)), 42);
}

TEST(LeaveTest, LetsOnlyOneReplicaOfGroupLeave) {
  SimulatedCluster cluster({.has_separate_controllers = true});
  ASSERT_TRUE(cluster.StartAll());
  const std::array incarnations = {cluster.GetMembership(1).GetIncarnation(),
                                   cluster.GetMembership(2).GetIncarnation()};
  for (const size_t index : {1, 2}) {
    Membership& membership = cluster.GetMembership(index);
    membership.GetScope().Spawn(membership.Leave(/*waits_for_replicas=*/true));
  }
  cluster.GetSimulator().RunFor(20s);
  const ClusterMap& map = cluster.GetLatestMap();
  EXPECT_NE(map.IsLive(incarnations[0]), map.IsLive(incarnations[1]));
  EXPECT_EQ(ComputeHealth(map), ClusterHealth::kDegraded);
}

TEST(OperatorTest, ReportsHealthSpaceAndResyncProgress) {
  SimulatedCluster cluster({.node_count = 6, .diskless_node_count = 1});
  ASSERT_TRUE(cluster.StartAll());
  const GroupId group = cluster.FindHomeGroup(1);
  for (const size_t index : cluster.ListReplicaIndexes(group)) {
    cluster.GetNode(index).disk->status.used_bytes = kGiB / 10 + 1;
    cluster.GetNode(index).disk->status.groups = {{group, kGiB / 10}};
  }
  cluster.GetMembership(2).SetResyncProgress({.remaining_bytes = 7});
  cluster.GetSimulator().RunFor(2s);
  Membership& diskless = cluster.GetMembership(5);
  EXPECT_EQ(diskless.GetClusterSpace().capacity_bytes, 5 * kGiB / 2);
  EXPECT_EQ(diskless.GetClusterSpace().used_bytes, kGiB / 10);
  EXPECT_EQ(diskless.GetDiskUtilization(cluster.GetDiskId(1)), 0.1);
  ClusterStatus status = QueryStatus(cluster);
  EXPECT_EQ(GetHealthName(status.health), "ok");
  EXPECT_EQ(status.resync.remaining_bytes, 7);

  cluster.Kill(3);
  cluster.GetSimulator().RunFor(5s);
  EXPECT_EQ(GetHealthName(QueryStatus(cluster).health), "degraded");
  cluster.Kill(4);
  cluster.GetSimulator().RunFor(5s);
  status = QueryStatus(cluster);
  EXPECT_EQ(GetHealthName(status.health), "unavailable");
  ASSERT_FALSE(status.unavailable_groups.empty());

  const GroupId lost = status.unavailable_groups.front();
  ASSERT_TRUE(RequestChange(cluster, DeclareGroupsLost{{lost}}));
  EXPECT_TRUE(
      cluster.WaitUntil([&] { return !diskless.GetMap().groups[lost].merge_disks.empty(); }));
}

TEST(OperatorTest, AddsDrainsAndRemovesNodes) {
  SimulatedCluster cluster({.node_count = 4, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  cluster.Start(cluster.AddNode());
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  EXPECT_EQ(QueryStatus(cluster).group_count, 5 * kHomeGroupCount);

  const NodeId drained = cluster.GetMembership(3).GetNodeId();
  ASSERT_TRUE(RequestChange(cluster, DrainNode{"node3"}));
  cluster.GetSimulator().RunFor(5s);
  EXPECT_EQ(QueryStatus(cluster).nodes.at(drained).disks.at(0).replica_count, 0);
  EXPECT_EQ(RequestChange(cluster, RemoveNode{"node3"}).error().code, ErrorCode::kConflict);
  cluster.Kill(3);
  cluster.GetSimulator().RunFor(5s);
  ASSERT_TRUE(RequestChange(cluster, RemoveNode{"node3"}));
  EXPECT_EQ(QueryStatus(cluster).nodes.size(), 4);
  EXPECT_EQ(QueryStatus(cluster).health, ClusterHealth::kOk);
}

TEST(OperatorTest, BackfillsAfterPermanentLoss) {
  SimulatedCluster cluster({.node_count = 4, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  cluster.Kill(3);
  EXPECT_FALSE(cluster.WaitUntilHealthy(590s));
  EXPECT_TRUE(cluster.WaitUntilHealthy(30s));
}

// Returns whether a replica whose disk is old becomes the only source of a group.
bool DoesOldDiskBecomeSource() {
  SimulatedCluster cluster({.has_separate_controllers = true, .completes_replicas = true});
  CHECK(cluster.StartAll());
  cluster.GetNode(0).disk->status.write_counter = 1000;
  cluster.GetSimulator().RunFor(5s);
  RemovePowerFromAll(cluster);
  cluster.GetNode(0).disk->status.write_counter = 10;
  for (const size_t index : {0, 2, 3, 4, 5}) cluster.Start(index);
  cluster.GetSimulator().RunFor(2min);
  const bool is_available = ComputeHealth(cluster.GetLatestMap()) != ClusterHealth::kUnavailable;
  cluster.Start(1);
  EXPECT_TRUE(cluster.WaitUntilHealthy());
  return is_available;
}

TEST(ColdStartTest, WaitsForCurrentReplicaIfOtherHasOldDisk) {
  EXPECT_FALSE(DoesOldDiskBecomeSource());
  // The write counter alone suffices for a disk that is this old.
  const ScopedRuleRemoval operator_override("merge_needs_verified_disk");
  EXPECT_FALSE(DoesOldDiskBecomeSource());
  const ScopedRuleRemoval removal("merge_checks_write_counters");
  EXPECT_TRUE(DoesOldDiskBecomeSource());
}

// After a power loss, the consensus store and the first node to boot have an old state. Returns
// whether the map still names a log that was opened after that state.
bool DoesMapSurviveRollback(uint64_t seed, bool is_store_empty) {
  SimulatedCluster cluster({.seed = seed, .node_count = 5, .completes_replicas = true});
  CHECK(cluster.StartAll());
  cluster.GetSimulator().RunFor(3s);
  const MemoryConsensusState old_state = cluster.GetConsensusState();
  const MemoryMapStorage old_storage = cluster.GetNode(0).map_storage;
  RestartAndHeal(cluster, 4);
  Membership& writer = cluster.GetMembership(4);
  const Incarnation incarnation = writer.GetIncarnation();
  CHECK(cluster.RunTask(4, writer.ChangeMap(SetLogGroups{7})));
  cluster.GetSimulator().RunFor(1min);
  const Version version = writer.GetVersionClock().IssueVersion();

  RemovePowerFromAll(cluster);
  cluster.GetConsensusState() = is_store_empty ? MemoryConsensusState{} : old_state;
  cluster.GetNode(0).map_storage = cluster.GetNode(1).map_storage = old_storage;
  cluster.Start(0);
  cluster.Start(1);
  cluster.GetSimulator().RunFor(15s);
  CHECK(cluster.StartAll());
  const ClusterMap& map = cluster.GetLatestMap();
  return HasLogGroup(map, incarnation, 7) &&
         cluster.GetMembership(0).GetVersionClock().IssueVersion() > version &&
         cluster.WaitUntil([&] { return ComputeHealth(map) == ClusterHealth::kDegraded; });
}

TEST(ColdStartTest, RestoresMapFromNodesIfConsensusStoreIsOld) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(DoesMapSurviveRollback(seed, /*is_store_empty=*/seed % 2 == 0)) << seed;
  }
  const ScopedRuleRemoval removal("nodes_persist_map");
  EXPECT_FALSE(DoesMapSurviveRollback(1, /*is_store_empty=*/false));
}

TEST(ColdStartTest, RestoresMapIfConsensusStoreIsRolledBackUnderRunningNodes) {
  SimulatedCluster cluster({.has_separate_controllers = true, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  const MemoryConsensusState old_state = cluster.GetConsensusState();
  cluster.Start(cluster.AddNode());
  cluster.GetSimulator().RunFor(10s);
  for (const size_t index : {3, 4, 5}) cluster.Kill(index);
  cluster.GetConsensusState() = old_state;
  const Epoch epoch = cluster.GetLatestMap().epoch;
  ASSERT_TRUE(cluster.StartAll());
  cluster.GetSimulator().RunFor(15s);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  EXPECT_GT(cluster.GetLatestMap().epoch, epoch + 1000);
}

// The only controller's machine loses its data, and the other node its power, as soon as an epoch
// has named a log. Returns whether the restored map names it.
bool DoesLogSurviveLossOfOnlyController(uint64_t seed) {
  SimulatedCluster cluster(
      {.seed = seed, .node_count = 2, .controller_count = 1, .completes_replicas = true});
  CHECK(cluster.StartAll());
  Membership& writer = cluster.GetMembership(1);
  const Incarnation incarnation = writer.GetIncarnation();
  CHECK(cluster.RunTask(1, writer.ChangeMap(SetLogGroups{7})));
  RemovePowerFromAll(cluster);
  cluster.GetConsensusState() = {};
  cluster.GetNode(0).map_storage.files.clear();
  CHECK(cluster.StartAll());
  return HasLogGroup(cluster.GetLatestMap(), incarnation, 7);
}

TEST(ColdStartTest, KeepsLastEpochIfOnlyControllerIsLost) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_TRUE(DoesLogSurviveLossOfOnlyController(seed)) << seed;
  }
  const ScopedRuleRemoval removal("map_persisted_before_use");
  EXPECT_FALSE(DoesLogSurviveLossOfOnlyController(1));
}

// The consensus store is empty after a takeover, and only the node that boots last has saved the
// last epoch. Returns whether the restored map has that epoch's change.
bool DoesLastEpochSurviveTakeover(uint64_t seed) {
  SimulatedCluster cluster({.seed = seed, .node_count = 5, .completes_replicas = true});
  CHECK(cluster.StartAll());
  cluster.GetSimulator().RunFor(3s);
  const MemoryMapStorage old_storage = cluster.GetNode(0).map_storage;
  Membership& writer = cluster.GetMembership(4);
  const Incarnation incarnation = writer.GetIncarnation();
  CHECK(cluster.RunTask(4, writer.ChangeMap(SetLogGroups{7})));
  cluster.GetSimulator().RunFor(10ms);
  RemovePowerFromAll(cluster);
  cluster.GetConsensusState() = {};
  for (size_t index = 0; index < 4; ++index) {
    cluster.GetNode(index).map_storage = old_storage;
    cluster.Start(index);
  }
  cluster.GetSimulator().RunFor(15s);
  if (!cluster.StartAll()) {
    EXPECT_EQ(QueryStatus(cluster).map_problems.diverged_nodes, std::vector<std::string>{"node4"});
    return false;
  }
  return HasLogGroup(cluster.GetLatestMap(), incarnation, 7);
}

TEST(ColdStartTest, TakeoverKeepsEpochThatOnlyOneNodeHas) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(DoesLastEpochSurviveTakeover(seed)) << seed;
  }
  const ScopedRuleRemoval removal("restore_waits_for_all_nodes");
  EXPECT_FALSE(DoesLastEpochSurviveTakeover(1));
}

// Returns whether nodes join a consensus store from before a takeover.
bool DoNodesJoinReplacedStore() {
  SimulatedCluster cluster({.has_separate_controllers = true, .completes_replicas = true});
  CHECK(cluster.StartAll());
  cluster.GetSimulator().RunFor(3s);
  cluster.GetConsensusState().entries["replaced"] = {};
  for (const MemoryConsensusState& state : {MemoryConsensusState(), cluster.GetConsensusState()}) {
    for (const size_t index : {3, 4, 5}) cluster.Kill(index);
    cluster.GetConsensusState() = state;
    CHECK(cluster.StartAll());
    cluster.GetSimulator().RunFor(15s);
    CHECK(cluster.WaitUntilHealthy());
    EXPECT_GT(cluster::GetGeneration(cluster.GetLatestMap().epoch), 0);
  }
  return cluster.GetConsensusState().entries.contains("replaced");
}

TEST(ColdStartTest, NodesRejectControllersFromBeforeTakeover) {
  EXPECT_FALSE(DoNodesJoinReplacedStore());
  const ScopedRuleRemoval removal("takeover_retires_store");
  EXPECT_TRUE(DoNodesJoinReplacedStore());
}

TEST(ClusterStatusTest, IsDegradedUntilRestartedControllerVotes) {
  for (const size_t controller_count : {2, 3}) {
    SimulatedCluster cluster({.controller_count = controller_count, .completes_replicas = true});
    bool is_voting = false;
    cluster.GetNode(1).join_options.is_voting = [&] { return is_voting; };
    ASSERT_TRUE(cluster.StartAll() && cluster.WaitUntilHealthy());
    // The second of two controllers does not vote until there is a third.
    EXPECT_EQ(QueryStatus(cluster).health,
              controller_count == 3 ? ClusterHealth::kDegraded : ClusterHealth::kOk);
    is_voting = true;
    cluster.GetSimulator().RunFor(1s);
    EXPECT_EQ(QueryStatus(cluster).health, ClusterHealth::kOk);
  }
}

class ScaleTest : public testing::TestWithParam<std::pair<size_t, size_t>> {};

TEST_P(ScaleTest, FormsFencesAndRestartsInFewEpochs) {
  const auto [node_count, storage_node_count] = GetParam();
  SimulatedCluster cluster({.node_count = node_count,
                            .diskless_node_count = node_count - storage_node_count,
                            .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  EXPECT_EQ(cluster.GetLatestMap().groups.size(), storage_node_count * kHomeGroupCount);
  cluster.GetSimulator().RunFor(1s);
  cluster.Kill(*cluster.FindActiveController());
  const ClusterMap& map = cluster.GetMembership(3).GetMap();
  ASSERT_TRUE(cluster.WaitUntil([&] { return map.incarnations.size() < node_count; }, 4500ms));
  ASSERT_TRUE(cluster.StartAll() && cluster.WaitUntilHealthy());

  const Epoch epoch = map.epoch;
  const Duration start_time = cluster.GetSimulator().GetTime();
  RemovePowerFromAll(cluster);
  ASSERT_TRUE(cluster.StartAll() && cluster.WaitUntilHealthy(10s));
  EXPECT_LT(cluster.GetLatestMap().epoch - epoch, 50);
  RecordProperty("cold_start_epoch_count", cluster.GetLatestMap().epoch - epoch);
  RecordProperty("cold_start_ms", (cluster.GetSimulator().GetTime() - start_time) / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Sizes, ScaleTest, testing::Values(std::pair(16, 16), std::pair(1000, 30)));
// Each of the 1,000 nodes holds its own map of 16,000 groups, which takes several GiB in all.
INSTANTIATE_TEST_SUITE_P(DISABLED_FullSize, ScaleTest, testing::Values(std::pair(1000, 1000)));

}  // namespace
}  // namespace wutong::cluster
