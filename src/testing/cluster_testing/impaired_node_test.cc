// The demotion, eviction and return of nodes with broken links.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/link_state.h"
#include "cluster/protocol.h"
#include "cluster_testing/link_invariants.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

using sim_runtime::ConnectFilter;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Also opens a bulk connection, and needs full-size packets.
Task<> CallRepeatedly(Membership& membership, NodeId peer) {
  const ReachabilityProbeRequest request{Buffer::CopyFrom(std::string(4 * kKiB, 'x'))};
  for (;; co_await Sleep(300ms)) {
    for (const rpc::Channel channel : {rpc::Channel::kForeground, rpc::Channel::kBulk}) {
      std::ignore = co_await membership.Call(peer, request, {channel});
    }
  }
}

// The parameter is the seed. The first three nodes are controllers, and the last ones are
// ephemeral.
class ImpairedNodeTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kStorageNodeCount = 9;
  static constexpr size_t kNodeCount = kStorageNodeCount + 8;
  static constexpr size_t kFaultyIndex = 8;

  void SetUp() override {
    for (size_t index = kStorageNodeCount; index < kNodeCount; ++index) {
      cluster_.GetNode(index).join_options.is_ephemeral = true;
    }
    ASSERT_TRUE(cluster_.StartAll() && cluster_.WaitUntilHealthy());
    for (size_t index = 0; index < kNodeCount; ++index) {
      ids_.push_back(cluster_.GetMembership(index).GetNodeId());
      incarnations_.push_back(cluster_.GetMembership(index).GetIncarnation());
    }
    simulator_.RunFor(5s + GetParam() * 130ms);
  }

  // The first `caller_count` nodes call every storage node, also after they have rejoined.
  void StartTraffic(size_t caller_count = kStorageNodeCount) {
    cluster_.start_incarnation = [this, caller_count](SimulatedNode& node) {
      for (size_t peer = 0; node.index < caller_count && peer < kStorageNodeCount; ++peer) {
        if (peer == node.index) continue;
        node.membership->GetScope().Spawn(CallRepeatedly(*node.membership, ids_[peer]));
      }
      return std::shared_ptr<void>();
    };
    for (size_t index = 0; index < kNodeCount; ++index) {
      cluster_.start_incarnation(cluster_.GetNode(index));
    }
  }
  void Partition(size_t first, size_t second) {
    simulator_.Partition(cluster_.GetMachine(first), cluster_.GetMachine(second));
  }
  void DropLargePackets(size_t source) {
    for (size_t peer = 0; peer < kNodeCount; ++peer) {
      simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(source).GetNetwork(),
                                             cluster_.GetMachine(peer).GetNetwork(), 1400);
    }
  }

  // Like WaitUntil, but checks the invariant of every map.
  bool RunUntil(const std::function<bool()>& predicate, Duration timeout) {
    Epoch epoch = 0;
    return cluster_.WaitUntil(
        [&] {
          const ClusterMap& map = cluster_.GetLatestMap();
          if (std::exchange(epoch, map.epoch) != map.epoch) {
            EXPECT_EQ(CheckRolesOfImpairedNodes(map), std::nullopt);
          }
          return predicate();
        },
        timeout);
  }
  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  const NodeRecord& GetRecord(size_t index) {
    return cluster_.GetLatestMap().nodes.at(ids_[index]);
  }
  std::vector<size_t> ListNodes(const std::function<bool(size_t)>& predicate) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (predicate(index)) indexes.push_back(index);
    }
    return indexes;
  }
  std::vector<size_t> ListImpairedNodes() {
    return ListNodes([this](size_t index) { return IsImpaired(GetRecord(index)); });
  }
  std::vector<size_t> ListFencedNodes() {
    return ListNodes(
        [this](size_t index) { return !cluster_.GetLatestMap().IsLive(incarnations_[index]); });
  }
  // Returns another node of a group of kFaultyIndex that is no controller.
  size_t FindPartner() {
    for (size_t group = 0;; ++group) {
      const std::vector<size_t> indexes = cluster_.ListReplicaIndexes(group);
      if (indexes.front() == kFaultyIndex && indexes.back() >= 3) return indexes.back();
    }
  }

  SimulatedCluster cluster_{{.seed = GetParam(),
                             .node_count = kNodeCount,
                             .diskless_node_count = kNodeCount - kStorageNodeCount,
                             .completes_replicas = true,
                             .completes_recoveries = true}};
  sim_runtime::Simulator& simulator_ = cluster_.GetSimulator();
  std::vector<NodeId> ids_;
  std::vector<Incarnation> incarnations_;
};

TEST_P(ImpairedNodeTest, OneBrokenLinkDemotesNobody) {
  StartTraffic();
  Partition(kFaultyIndex, 3);
  RunFor(20s);
  EXPECT_THAT(ListImpairedNodes(), IsEmpty());
}

TEST_P(ImpairedNodeTest, StaysDemotedAcrossRestartAndFailoverUntilBothDirectionsWork) {
  StartTraffic();
  for (const size_t peer : {3, 4, 5}) Partition(kFaultyIndex, peer);
  RunFor(6s);
  EXPECT_THAT(ListImpairedNodes(), ElementsAre(kFaultyIndex));
  EXPECT_THAT(ListFencedNodes(), IsEmpty());

  // It calls no peer from now on, so only its samples find the fault.
  cluster_.start_incarnation = nullptr;
  cluster_.Kill(kFaultyIndex);
  cluster_.Start(kFaultyIndex);
  const size_t active = cluster_.FindActiveController().value();
  cluster_.RunTask(active, cluster_.GetNode(active).controller->HandOver());
  const auto is_promoted = [this] { return ListImpairedNodes().empty(); };
  EXPECT_FALSE(RunUntil(is_promoted, 40s));
  simulator_.GetNetwork().Heal();
  sim_runtime::SimulatedHost& host = cluster_.GetMachine(kFaultyIndex).GetNetwork();
  host.SetConnectFilters(ConnectFilter::kReject, ConnectFilter::kAccept);
  EXPECT_FALSE(RunUntil(is_promoted, 40s));
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(RunUntil(is_promoted, 30s));
}

TEST_P(ImpairedNodeTest, EvictedNodeRejoinsOnlyWhenPeersCanCallIt) {
  cluster_.GetMachine(kFaultyIndex)
      .GetNetwork()
      .SetConnectFilters(ConnectFilter::kDrop, ConnectFilter::kAccept);
  StartTraffic();
  const auto is_member = [this] { return GetRecord(kFaultyIndex).incarnation != 0; };
  ASSERT_TRUE(RunUntil(std::not_fn(is_member), 6s));
  EXPECT_FALSE(RunUntil(is_member, 40s));
  EXPECT_THAT(ListFencedNodes(), ElementsAre(kFaultyIndex));
  {
    const ScopedRuleRemoval removal("rejoin_probes_both_directions");
    ASSERT_TRUE(RunUntil(is_member, 6s));
  }
  ASSERT_TRUE(RunUntil(std::not_fn(is_member), 10s));
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(RunUntil(is_member, 10s));
}

TEST_P(ImpairedNodeTest, EvictsEphemeralNodesThatReachOnlyControllers) {
  StartTraffic(kNodeCount);
  for (size_t index = kStorageNodeCount; index < kNodeCount; ++index) {
    for (size_t peer = 3; peer < kStorageNodeCount; ++peer) Partition(index, peer);
  }
  const auto list_ephemeral_nodes = [this] {
    return ListNodes([](size_t index) { return index >= kStorageNodeCount; });
  };
  RunFor(6s);
  EXPECT_EQ(ListFencedNodes(), list_ephemeral_nodes());
  const Incarnation last_incarnation = cluster_.GetLatestMap().last_incarnation;
  RunFor(20s);
  EXPECT_EQ(ListFencedNodes(), list_ephemeral_nodes());
  EXPECT_EQ(cluster_.GetLatestMap().last_incarnation, last_incarnation);
}

TEST_P(ImpairedNodeTest, EvictsFaultyStorageNodeInsteadOfItsEphemeralCallers) {
  StartTraffic(kNodeCount);
  RunFor(1s);
  DropLargePackets(kFaultyIndex);
  RunFor(10s);
  EXPECT_THAT(ListFencedNodes(), ElementsAre(kFaultyIndex));
}

TEST_P(ImpairedNodeTest, KeepsLastCompleteReplicaAndEvictsNoCallerInstead) {
  const size_t partner = FindPartner();
  StartTraffic();
  RunFor(1s);
  for (const size_t index : {kFaultyIndex, partner}) DropLargePackets(index);
  testing::internal::CaptureStderr();
  const auto has_unavailable_group = [this] {
    return std::ranges::count(cluster_.GetLatestMap().groups, nullptr,
                              &GroupRecord::FindPrimaryReplica) > 0;
  };
  EXPECT_FALSE(RunUntil(has_unavailable_group, 40s));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr("the last complete replica"));
  EXPECT_THAT(ListFencedNodes(), ElementsAre(testing::AnyOf(kFaultyIndex, partner)));
}

TEST_P(ImpairedNodeTest, CallToLastReplicaWithWrongMtuEnds) {
  const size_t partner = FindPartner();
  StartTraffic();
  RunFor(1s);
  for (const size_t index : {kFaultyIndex, partner}) DropLargePackets(index);
  RunFor(20s);
  // The reply is as large as the request. The call ends with it, or with the fence of the node.
  const auto call_node = [this](size_t index) -> Task<> {
    const ReachabilityProbeRequest request{Buffer::CopyFrom(std::string(4 * kKiB, 'x'))};
    Membership& membership = cluster_.GetMembership(0);
    while (membership.GetMap().IsLive(incarnations_[index]) &&
           !co_await membership.Call(ids_[index], request, {rpc::Channel::kBulk})) {
      co_await Sleep(100ms);
    }
  };
  const bool have_calls_ended =
      std::ranges::all_of(std::array{kFaultyIndex, partner}, [&](size_t index) {
        return simulator_.TryRunTask(cluster_.GetMachine(0), call_node(index), 6s).has_value();
      });
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_calls_ended), "have_calls_ended");
}

TEST_P(ImpairedNodeTest, EvictsBothReplicasWithoutRule) {
  const ScopedRuleRemoval removal("eviction_keeps_replica");
  const size_t partner = FindPartner();
  StartTraffic();
  RunFor(1s);
  for (const size_t index : {kFaultyIndex, partner}) DropLargePackets(index);
  RunFor(10s);
  EXPECT_THAT(ListFencedNodes(), ElementsAre(partner, kFaultyIndex));
}

TEST_P(ImpairedNodeTest, PromotesNodeWithBrokenLinksWithoutRule) {
  const ScopedRuleRemoval removal("impaired_node_gains_no_role");
  StartTraffic();
  for (const size_t peer : {3, 4, 5}) Partition(kFaultyIndex, peer);
  ASSERT_TRUE(RunUntil([this] { return !ListImpairedNodes().empty(); }, 6s));
  EXPECT_TRUE(RunUntil([this] { return ListImpairedNodes().empty(); }, 20s));
}

TEST_P(ImpairedNodeTest, NodeThatRejoinsForMergeGainsNoOtherRole) {
  const size_t partner = FindPartner();
  cluster_.GetMachine(kFaultyIndex)
      .GetNetwork()
      .SetConnectFilters(ConnectFilter::kDrop, ConnectFilter::kAccept);
  for (const size_t caller : {0, 1, 2}) {
    Membership& membership = cluster_.GetMembership(caller);
    membership.GetScope().Spawn(CallRepeatedly(membership, ids_[kFaultyIndex]));
  }
  ASSERT_TRUE(RunUntil([this] { return !ListFencedNodes().empty(); }, 6s));
  cluster_.LosePower(partner);
  ASSERT_TRUE(RunUntil([this] { return GetRecord(kFaultyIndex).incarnation != 0; }, 20s));
  EXPECT_EQ(GetRecord(kFaultyIndex).stability.standing, NodeStanding::kLinksUnverified);
  RunFor(1s);
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(RunUntil([this] { return GetRecord(kFaultyIndex).stability.IsTrusted(); }, 20s));
  cluster_.Start(partner);
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ImpairedNodeTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace wutong::cluster
