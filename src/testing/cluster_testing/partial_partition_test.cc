// Machines that lose only some of their links.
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
  for (size_t index = 0; index < 4; ++index) {
    if (index != active_) DropFrames(4, index);
  }
  Membership& faulty = cluster_.GetMembership(4);
  faulty.GetScope().Spawn(CallRepeatedly(faulty, cluster_.GetMembership(3).GetNodeId()));
  simulator_.RunFor(1min);
  for (size_t index = 0; index < kNodeCount; ++index)
    EXPECT_EQ(IsFenced(index), index == 4) << index;
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartialPartitionTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace wutong::cluster
