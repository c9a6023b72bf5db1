// Machines that lose only some of their links.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/protocol.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

Task<> CallRepeatedly(Membership& membership, NodeId peer) {
  for (;; co_await Sleep(100ms)) {
    std::ignore = co_await membership.Call(peer, ReachabilityProbeRequest{});
  }
}

Task<> CallUntilAnswered(Membership& membership, NodeId peer) {
  while (!co_await membership.Call(peer, ReachabilityProbeRequest{})) co_await Sleep(100ms);
}

class PartialPartitionTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 5;

  void SetUp() override {
    ASSERT_TRUE(cluster_.StartAll());
    simulator_.RunFor(5s + GetParam() * 37ms);
    for (size_t index = 0; index < kNodeCount; ++index) {
      incarnations_.push_back(cluster_.GetMembership(index).GetIncarnation());
    }
    active_ = cluster_.FindActiveController().value();
  }

  void DropFrames(size_t source, size_t destination) {
    simulator_.PartitionOneWay(cluster_.GetMachine(source), cluster_.GetMachine(destination));
  }
  bool IsFenced(size_t index) { return !cluster_.GetLatestMap().IsLive(incarnations_[index]); }

  SimulatedCluster cluster_{
      {.seed = GetParam(), .node_count = kNodeCount, .completes_replicas = true}};
  sim_runtime::Simulator& simulator_ = cluster_.GetSimulator();
  std::vector<Incarnation> incarnations_;
  size_t active_ = 0;
};

TEST_P(PartialPartitionTest, StandbyReplacesControllerThatTwoNodesCannotReach) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  for (const size_t index : {3, 4}) DropFrames(index, active_);
  simulator_.RunFor(2min);
  EXPECT_NE(cluster_.FindActiveController(), active_);
  EXPECT_FALSE(IsFenced(3) || IsFenced(4));
}

TEST_P(PartialPartitionTest, UnreachableStandbyDoesNotKeepTerm) {
  const size_t unreachable = (active_ + 1) % 3;
  for (const size_t index : {3, 4}) DropFrames(index, unreachable);
  cluster_.RunTask(active_, cluster_.GetNode(active_).controller->HandOver());
  simulator_.RunFor(2min);
  EXPECT_NE(cluster_.FindActiveController(), unreachable);
  EXPECT_FALSE(IsFenced(3) || IsFenced(4));
}

TEST_P(PartialPartitionTest, NodesThatReceiveNothingAreFencedAndEndFewTerms) {
  for (const size_t controller : {0, 1, 2}) {
    for (const size_t index : {3, 4}) DropFrames(controller, index);
  }
  simulator_.RunFor(15s);
  EXPECT_TRUE(IsFenced(3) && IsFenced(4));
  const std::optional<size_t> active = cluster_.FindActiveController();
  EXPECT_FALSE(cluster_.WaitUntil([&] { return cluster_.FindActiveController() != active; }, 2min));
}

TEST_P(PartialPartitionTest, EvictsFaultyNodeThatCallsOnlyOnePeer) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  for (size_t index = 0; index < 4; ++index) {
    if (index != active_) DropFrames(4, index);
  }
  Membership& faulty = cluster_.GetMembership(4);
  faulty.GetScope().Spawn(CallRepeatedly(faulty, cluster_.GetMembership(3).GetNodeId()));
  simulator_.RunFor(1min);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_EQ(IsFenced(index), index == 4) << index;
}

TEST_P(PartialPartitionTest, RelaysHeartbeatsOfNodesThatCannotReachController) {
  for (const size_t index : {3, 4}) DropFrames(index, active_);
  const auto lacks_lease = [&] {
    return !cluster_.GetMembership(3).HasLease() || !cluster_.GetMembership(4).HasLease();
  };
  EXPECT_FALSE(cluster_.WaitUntil(lacks_lease, 2min));
}

TEST_P(PartialPartitionTest, NewProcessJoinsThroughRelayOfItsSavedMap) {
  cluster_.Kill(4);
  DropFrames(4, active_);
  cluster_.Start(4);
  EXPECT_TRUE(cluster_.WaitUntil([&] { return cluster_.IsReady(4); }, 10s));
}

TEST_P(PartialPartitionTest, NewProcessWithoutSavedMapJoinsThroughRelay) {
  cluster_.Kill(4);
  cluster_.GetNode(4).map_storage.files.clear();
  DropFrames(4, active_);
  cluster_.Start(4);
  const bool has_joined = cluster_.WaitUntil([&] { return cluster_.IsReady(4); }, 30s);
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_joined), "has_joined");
}

TEST_P(PartialPartitionTest, RelaysCallsOfNodeThatReachesOnlyController) {
  for (size_t index = 0; index < 4; ++index) {
    if (index != active_) DropFrames(4, index);
  }
  Membership& faulty = cluster_.GetMembership(4);
  const NodeId peer = cluster_.GetMembership(3).GetNodeId();
  cluster_.RunTask(4, CallUntilAnswered(faulty, peer), 6s);
  faulty.GetScope().Spawn(CallRepeatedly(faulty, peer));
  simulator_.RunFor(1min);
  for (size_t index = 0; index < kNodeCount; ++index) EXPECT_FALSE(IsFenced(index)) << index;
}

TEST_P(PartialPartitionTest, NewControllerRelaysEarlierEmptyReports) {
  Membership& client = cluster_.GetMembership(4);
  const Epoch primary_epoch = client.GetMap().groups[0].primary_epoch;
  ASSERT_TRUE(cluster_.RunTask(4, client.PublishEmptyReport({primary_epoch, primary_epoch})));
  cluster_.RunTask(active_, cluster_.GetNode(active_).controller->HandOver());
  simulator_.RunFor(2s);
  const Result<CollectedEmptyReports> reports =
      cluster_.RunTask(3, cluster_.GetMembership(3).CollectEmptyReports(primary_epoch, {0}));
  EXPECT_TRUE(reports.value().excluded_groups_by_client.contains(incarnations_[4]));
}

// An open bug: an operator takes over on node 0, although the other controllers are only cut off.
TEST(WrongTakeoverTest, NoGroupIsWritableInBothClusters) {
  MemoryConsensusState empty_state;
  SimulatedCluster cluster({.node_count = 4, .replica_count = 3, .completes_replicas = true});
  ASSERT_TRUE(cluster.StartAll());
  cluster.GetSimulator().RunFor(5s);
  for (const size_t first : {0, 3}) {
    for (const size_t second : {1, 2}) {
      cluster.GetSimulator().Partition(cluster.GetMachine(first), cluster.GetMachine(second));
    }
  }
  cluster.Kill(0);
  cluster.Start(0);
  SimulatedNode& node = cluster.GetNode(0);
  node.controller.reset();
  node.consensus_store = std::make_unique<MemoryConsensusStore>(empty_state, [] { return true; });
  node.controller = StartController(node.machine, *node.rpc, *node.consensus_store, {});
  cluster.GetSimulator().RunFor(2min);

  const auto is_writable = [&](size_t index, GroupId group) {
    return cluster.IsReady(index) && cluster.GetMembership(index).HasLease() &&
           cluster.GetMembership(index).GetMap().IsWritable(group);
  };
  size_t split_group_count = 0;
  for (size_t group = 0; group < cluster.GetLatestMap().groups.size(); ++group) {
    split_group_count += is_writable(0, group) && is_writable(1, group);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(split_group_count, 0), "split_group_count");
}

// Returns the time until no call across a cut between two racks is pending.
Duration MeasureRackPartition(bool has_failure_domains) {
  constexpr size_t kRackSize = 4;
  SimulatedCluster cluster({.node_count = 3 * kRackSize, .completes_replicas = true});
  for (size_t index = 0; has_failure_domains && index < cluster.GetNodeCount(); ++index) {
    cluster.GetNode(index).join_options.failure_domain = std::to_string(index / kRackSize);
  }
  CHECK(cluster.StartAll() && cluster.WaitUntilHealthy());
  sim_runtime::Simulator& simulator = cluster.GetSimulator();
  simulator.RunFor(5s);
  // The first rack has the controllers, and reaches both others.
  std::vector<std::pair<Incarnation, Incarnation>> pairs;
  std::set<Incarnation> answered_callers;
  const auto call_peer = [&](Membership& membership, NodeId peer) -> Task<> {
    co_await CallUntilAnswered(membership, peer);
    answered_callers.insert(membership.GetIncarnation());
  };
  for (size_t caller = kRackSize; caller < 2 * kRackSize; ++caller) {
    for (size_t peer = 2 * kRackSize; peer < 3 * kRackSize; ++peer) {
      simulator.Partition(cluster.GetMachine(caller), cluster.GetMachine(peer));
    }
    Membership& membership = cluster.GetMembership(caller);
    const Membership& peer = cluster.GetMembership(caller + kRackSize);
    membership.GetScope().Spawn(call_peer(membership, peer.GetNodeId()));
    pairs.emplace_back(membership.GetIncarnation(), peer.GetIncarnation());
  }
  const Duration start_time = simulator.GetTime();
  // A caller keeps its locks until its call is answered, or one end is fenced.
  const auto is_call_pending = [&](const auto& pair) {
    return !answered_callers.contains(pair.first) && cluster.GetLatestMap().IsLive(pair.first) &&
           cluster.GetLatestMap().IsLive(pair.second);
  };
  EXPECT_TRUE(cluster.WaitUntil([&] { return std::ranges::none_of(pairs, is_call_pending); }, 20s));
  std::set<std::string> fenced_domains;
  for (const auto& [id, node] : cluster.GetLatestMap().nodes) {
    if (node.incarnation == 0) fenced_domains.insert(node.failure_domain);
  }
  if (IsRuleEnabled("calls_are_relayed")) {
    EXPECT_TRUE(fenced_domains.empty());
  } else {
    EXPECT_TRUE(!has_failure_domains || fenced_domains.size() == 1);
  }
  return simulator.GetTime() - start_time;
}

TEST(RackPartitionTest, EvictsOneSideWithinSixSeconds) {
  const ScopedRuleRemoval relay_removal("calls_are_relayed");
  EXPECT_LT(MeasureRackPartition(/*has_failure_domains=*/true), 6s);
  const ScopedRuleRemoval removal("cut_is_no_congestion");
  EXPECT_GT(MeasureRackPartition(/*has_failure_domains=*/true), 6s);
}

TEST(RackPartitionTest, DelaysCallByUnderSixSecondsWithoutFailureDomains) {
  EXPECT_LT(MeasureRackPartition(/*has_failure_domains=*/false), 6s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartitionTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace wutong::cluster
