// Calls between incarnations, and the eviction of nodes that fail them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

struct EchoRequest {
  static constexpr rpc::MethodId kMethod = 120;
  using Response = Buffer;

  Buffer payload;
  Duration delay{};
};

struct EchoServer {
  explicit EchoServer(Membership& membership) {
    membership.Serve<EchoRequest>([this, &membership](rpc::CallHeader header, EchoRequest request) {
      EXPECT_GE(membership.GetMap().epoch, header.epoch);
      payloads.emplace_back(request.payload.GetView());
      return Answer(std::move(request));
    });
  }
  static Task<Result<Buffer>> Answer(EchoRequest request) {
    co_await Sleep(request.delay);
    co_return request.payload;
  }

  std::vector<std::string> payloads;
};

Task<> CallRepeatedly(Membership& membership, NodeId peer, Duration delay) {
  while (true) {
    std::ignore = co_await membership.Call(peer, EchoRequest{.delay = delay});
    co_await Sleep(100ms);
  }
}

// Calls the first of `peers` that is live, with a request and a response that need full-size
// packets.
Task<> SendBulkCalls(Membership& membership, std::vector<NodeId> peers) {
  const EchoRequest request{Buffer::CopyFrom(std::string(64 * kKiB, 'x'))};
  for (;; co_await Sleep(100ms)) {
    const auto peer = std::ranges::find_if(
        peers, [&](NodeId node) { return membership.GetMap().nodes.at(node).incarnation != 0; });
    if (peer != peers.end())
      std::ignore = co_await membership.Call(*peer, request, {rpc::Channel::kBulk});
  }
}

// The parameter is the seed. The machines after the nodes are controllers.
class PeerCallTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 5;

  void SetUp() override {
    cluster_.start_incarnation = [](SimulatedNode& node) {
      return std::make_shared<EchoServer>(*node.membership);
    };
    ASSERT_TRUE(cluster_.StartAll());
    for (size_t index = 0; index < kNodeCount; ++index) {
      ids_.push_back(cluster_.GetMembership(index).GetNodeId());
      incarnations_.push_back(cluster_.GetMembership(index).GetIncarnation());
    }
    simulator_.RunFor(5s);
  }

  Task<Result<Buffer>> Call(size_t sender, size_t receiver, EchoRequest request = {}) {
    return cluster_.GetMembership(sender).Call(ids_[receiver], std::move(request));
  }
  void StartTraffic(Duration delay = 0s) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      Membership& membership = cluster_.GetMembership(index);
      for (const NodeId peer : ids_) {
        membership.GetScope().Spawn(CallRepeatedly(membership, peer, delay));
      }
    }
  }
  void PartitionFromControllers(size_t index) {
    for (size_t controller = kNodeCount; controller < cluster_.GetNodeCount(); ++controller) {
      simulator_.PartitionOneWay(cluster_.GetMachine(controller), cluster_.GetMachine(index));
    }
  }
  void StartBulkCalls(size_t sender, std::vector<NodeId> peers) {
    Membership& membership = cluster_.GetMembership(sender);
    membership.GetScope().Spawn(SendBulkCalls(membership, std::move(peers)));
  }

  // Each of `senders` must complete a large call within 6 s, and nobody may be fenced.
  void ExpectCallsAreRelayed(const std::vector<size_t>& senders, size_t receiver) {
    for (const size_t sender : senders) StartBulkCalls(sender, {ids_[receiver]});
    simulator_.RunFor(5900ms);
    const EchoRequest request{Buffer::CopyFrom(std::string(64 * kKiB, 'x'))};
    for (const size_t sender : senders) {
      Membership& membership = cluster_.GetMembership(sender);
      EXPECT_TRUE(cluster_.RunTask(
          sender, membership.Call(ids_[receiver], request, {rpc::Channel::kBulk, 30ms})));
    }
    simulator_.RunFor(1min);
    EXPECT_TRUE(ListFencedNodes().empty());
  }

  std::vector<size_t> ListFencedNodes() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (!cluster_.GetLatestMap().IsLive(incarnations_[index])) indexes.push_back(index);
    }
    return indexes;
  }

  SimulatedCluster cluster_{{.seed = GetParam(),
                             .node_count = kNodeCount,
                             .has_separate_controllers = true,
                             .completes_replicas = true}};
  sim_runtime::Simulator& simulator_ = cluster_.GetSimulator();
  std::vector<NodeId> ids_;
  std::vector<Incarnation> incarnations_;
};

TEST_P(PeerCallTest, PassesLocalRequestWithoutCopy) {
  const Buffer payload = Buffer::CopyFrom("frame");
  EXPECT_EQ(cluster_.RunTask(0, Call(0, 0, {payload})).value().data(), payload.data());
  EXPECT_EQ(cluster_.RunTask(0, Call(0, 1, {payload})).value(), payload);
  const auto result = cluster_.RunTask(
      0, cluster_.GetMembership(0).Call(ids_[0], EchoRequest{.delay = 2s}, {.timeout = 1s}));
  EXPECT_EQ(result.error().code, ErrorCode::kTimeout);
}

TEST_P(PeerCallTest, FailsPendingCallWhenPeerIsFenced) {
  cluster_.GetMachine(1).Pause();
  EXPECT_EQ(cluster_.RunTask(0, Call(0, 1), 4s).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
}

TEST_P(PeerCallTest, StartsRequestsInOrderOnceTheirEpochIsInstalled) {
  PartitionFromControllers(1);
  Membership& sender = cluster_.GetMembership(0);
  ASSERT_TRUE(cluster_.RunTask(0, sender.ChangeMap(SetLogGroups{})));
  const std::vector<std::string>& received = cluster_.GetComponents<EchoServer>(1).payloads;
  std::vector<std::string> sent;
  const auto send = [](Task<Result<Buffer>> call) -> Task<> { EXPECT_TRUE(co_await call); };
  for (int i = 0; i < 2000; ++i) {
    if (i == 100) {
      EXPECT_TRUE(received.empty());
      simulator_.GetNetwork().Heal();
    }
    sent.push_back(std::to_string(i));
    sender.GetScope().Spawn(send(Call(0, 1, {Buffer::CopyFrom(sent.back())})));
    simulator_.RunFor(200us);
  }
  simulator_.RunFor(2s);
  EXPECT_EQ(received, sent);
}

// Node 1 gets no answers, so it is fenced without learning of it.
TEST_P(PeerCallTest, RejectsRequestOfFencedSender) {
  PartitionFromControllers(1);
  ASSERT_TRUE(cluster_.WaitUntil([&] { return !ListFencedNodes().empty(); }, 15s));
  simulator_.RunFor(100ms);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
  EXPECT_EQ(cluster_.RunTask(1, Call(1, 0)).error().code, ErrorCode::kFenced);
  const ScopedRuleRemoval removal("fencing");
  EXPECT_TRUE(cluster_.RunTask(1, Call(1, 0)));
}

TEST_P(PeerCallTest, EvictsNodeThatCannotSendToItsPeers) {
  StartTraffic();
  for (size_t peer = 1; peer < kNodeCount; ++peer) {
    simulator_.PartitionOneWay(cluster_.GetMachine(0), cluster_.GetMachine(peer));
  }
  simulator_.RunFor(8s);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{0});
  simulator_.RunFor(1min);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{0});
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

TEST_P(PeerCallTest, EvictsOneOfTwoNodesThatReportEachOther) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  StartTraffic();
  simulator_.Partition(cluster_.GetMachine(0), cluster_.GetMachine(1));
  simulator_.RunFor(8s);
  ASSERT_EQ(ListFencedNodes().size(), 1);
  EXPECT_LE(ListFencedNodes().front(), 1);
}

TEST_P(PeerCallTest, EvictedNodeRejoinsWhenItsLinkWorksAndNotBefore) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  StartTraffic();
  simulator_.Partition(cluster_.GetMachine(0), cluster_.GetMachine(1));
  const Incarnation last_incarnation = cluster_.GetLatestMap().last_incarnation;
  simulator_.RunFor(5min);
  EXPECT_EQ(cluster_.GetLatestMap().last_incarnation, last_incarnation);
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(cluster_.WaitUntil(
      [&] { return cluster_.GetLatestMap().last_incarnation > last_incarnation; }, 3s));
}

TEST_P(PeerCallTest, EvictsOneEndOfPathThatDropsLargePacketsUntilItIsRepaired) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  StartTraffic();
  StartBulkCalls(0, {ids_[1]});
  // Either the requests or the responses are dropped.
  const size_t source = GetParam() % 2;
  simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(source).GetNetwork(),
                                         cluster_.GetMachine(1 - source).GetNetwork(), 1400);
  const Incarnation last_incarnation = cluster_.GetLatestMap().last_incarnation;
  simulator_.RunFor(12s);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
  simulator_.RunFor(2min);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
  EXPECT_EQ(cluster_.GetLatestMap().last_incarnation, last_incarnation);
  simulator_.GetNetwork().Heal();
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

TEST_P(PeerCallTest, EvictsNodeThatDropsLargePacketsWithinSixSeconds) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  for (const size_t peer : {0, 2, 3}) StartBulkCalls(peer, {ids_[1]});
  simulator_.RunFor(1s);
  for (const size_t peer : {0, 2, 3}) {
    simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(1).GetNetwork(),
                                           cluster_.GetMachine(peer).GetNetwork(), 1400);
  }
  simulator_.RunFor(5500ms);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
}

TEST_P(PeerCallTest, EvictsNodeThatDropsLargePacketsAndAnswersSmallCallsWithinSixSeconds) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  StartTraffic();
  for (const size_t peer : {0, 2, 3}) StartBulkCalls(peer, {ids_[1]});
  simulator_.RunFor(1s);
  for (const size_t peer : {0, 2, 3}) {
    simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(1).GetNetwork(),
                                           cluster_.GetMachine(peer).GetNetwork(), 1400);
  }
  simulator_.RunFor(5500ms);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{1});
}

// An open bug. KeepsSlowNodeWhoseConnectionsAreReset forbids the eviction that would end the call.
TEST_P(PeerCallTest, SlowLinkDelaysCallByUnderSixSeconds) {
  cluster_.GetMachine(1).GetNetwork().SetBandwidth(256 * kKiB, 256 * kKiB);
  const Duration start_time = simulator_.GetTime();
  const EchoRequest request{Buffer::CopyFrom(std::string(kMiB, 'x'))};
  std::ignore = cluster_.RunTask(
      0, cluster_.GetMembership(0).Call(ids_[1], request, {rpc::Channel::kBulk, 1min}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(simulator_.GetTime() - start_time, 6s), "start_time");
}

TEST_P(PeerCallTest, EvictsOnlyCallerIfItDropsLargePacketsToEveryNode) {
  for (size_t peer = 1; peer < cluster_.GetNodeCount(); ++peer) {
    simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(0).GetNetwork(),
                                           cluster_.GetMachine(peer).GetNetwork(), 1400);
  }
  StartBulkCalls(0, {ids_[1]});
  simulator_.RunFor(5500ms);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{0});
}

TEST_P(PeerCallTest, EvictsFaultyCallerInsteadOfEachPeerInTurn) {
  for (size_t peer = 1; peer < kNodeCount; ++peer) {
    simulator_.Partition(cluster_.GetMachine(0), cluster_.GetMachine(peer));
  }
  StartBulkCalls(0, {ids_.begin() + 1, ids_.end()});
  simulator_.RunFor(1min);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{0});
  EXPECT_TRUE(cluster_.IsReady(1));
}

TEST_P(PeerCallTest, RelaysCallsOfCutLink) {
  StartTraffic();
  simulator_.Partition(cluster_.GetMachine(0), cluster_.GetMachine(1));
  ExpectCallsAreRelayed({0}, 1);
}

TEST_P(PeerCallTest, RelaysCallsOfNodeThatDropsLargePacketsToMostPeers) {
  StartTraffic();
  for (const size_t peer : {0, 2, 3}) {
    simulator_.GetNetwork().LimitFrameSize(cluster_.GetMachine(1).GetNetwork(),
                                           cluster_.GetMachine(peer).GetNetwork(), 1400);
  }
  ExpectCallsAreRelayed({0, 2, 3}, 1);
}

using sim_runtime::ConnectFilter;

class BlockedConnectTest : public PeerCallTest {
 protected:
  static constexpr size_t kFaultyIndex = 0;

  // Every pair of nodes keeps exchanging calls on an established connection.
  void ExpectOnlyFaultyNodeIsEvicted(ConnectFilter incoming, ConnectFilter outgoing,
                                     bool is_caller) {
    StartTraffic();
    simulator_.RunFor(1s + GetParam() * 53ms);
    cluster_.GetMachine(kFaultyIndex).GetNetwork().SetConnectFilters(incoming, outgoing);
    const size_t peer = 1 + GetParam() % (kNodeCount - 1);
    StartBulkCalls(is_caller ? kFaultyIndex : peer, {ids_[is_caller ? peer : kFaultyIndex]});
    const Incarnation last_incarnation = cluster_.GetLatestMap().last_incarnation;
    simulator_.RunFor(5500ms);
    EXPECT_EQ(ListFencedNodes(), std::vector{kFaultyIndex});
    simulator_.RunFor(1min);
    EXPECT_EQ(ListFencedNodes(), std::vector{kFaultyIndex});
    if (outgoing != ConnectFilter::kAccept) {
      EXPECT_EQ(cluster_.GetLatestMap().last_incarnation, last_incarnation);
    }
    simulator_.GetNetwork().Heal();
    EXPECT_TRUE(cluster_.WaitUntilHealthy(5min));
  }
};

TEST_P(BlockedConnectTest, EvictsCallerWhoseConnectionsAreDropped) {
  ExpectOnlyFaultyNodeIsEvicted(ConnectFilter::kDrop, ConnectFilter::kDrop, /*is_caller=*/true);
}

TEST_P(BlockedConnectTest, EvictsCallerWhoseConnectionsAreRejected) {
  ExpectOnlyFaultyNodeIsEvicted(ConnectFilter::kAccept, ConnectFilter::kReject, /*is_caller=*/true);
}

TEST_P(BlockedConnectTest, EvictsReceiverThatDropsConnections) {
  ExpectOnlyFaultyNodeIsEvicted(ConnectFilter::kDrop, ConnectFilter::kDrop, /*is_caller=*/false);
}

TEST_P(BlockedConnectTest, EvictsReceiverThatRejectsConnections) {
  ExpectOnlyFaultyNodeIsEvicted(ConnectFilter::kReject, ConnectFilter::kAccept,
                                /*is_caller=*/false);
}

TEST_P(BlockedConnectTest, KeepsNodeThatDropsConnectionsForUnderTwoSeconds) {
  StartTraffic();
  simulator_.RunFor(1s + GetParam() * 53ms);
  cluster_.GetMachine(1).GetNetwork().SetConnectFilters(ConnectFilter::kDrop, ConnectFilter::kDrop);
  StartBulkCalls(0, {ids_[1]});
  simulator_.RunFor(1950ms);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  EXPECT_TRUE(ListFencedNodes().empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BlockedConnectTest, testing::Range<uint64_t>(1, 11));

TEST_P(PeerCallTest, KeepsSlowNodeWhoseConnectionsAreReset) {
  sim_runtime::SimulatedHost& host = cluster_.GetMachine(1).GetNetwork();
  host.SetBandwidth(256 * kKiB, 256 * kKiB);
  host.SetExtraLatency(50ms);
  StartTraffic();
  for (const size_t sender : {0, 2, 3}) StartBulkCalls(sender, {ids_[1]});
  for (int i = 0; i < 10; ++i) {
    simulator_.RunFor(10s);
    host.ResetConnections();
  }
  EXPECT_TRUE(ListFencedNodes().empty());
}

TEST_P(PeerCallTest, EvictsNodeThatIsReportedUnresponsive) {
  cluster_.GetMembership(0).ReportUnresponsivePeer(ids_[3]);
  simulator_.RunFor(6s);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{3});
}

TEST_P(PeerCallTest, DetachesHungDiskUntilItRecovers) {
  StartTraffic();
  cluster_.GetNode(2).disk->is_making_progress = false;
  simulator_.RunFor(30s);
  EXPECT_EQ(ListFencedNodes(), std::vector<size_t>{});
  EXPECT_TRUE(cluster_.GetMembership(2).HasLease());
  for (const auto& [id, disk] : cluster_.GetLatestMap().disks) {
    EXPECT_EQ(disk.state == cluster::DiskState::kOffline, id == cluster_.GetDiskId(2));
  }
  for (const cluster::GroupRecord& group : cluster_.GetLatestMap().groups) {
    EXPECT_TRUE(group.IsWritable() && group.FindReplica(cluster_.GetDiskId(2)) == nullptr);
  }
  cluster_.GetNode(2).disk->is_making_progress = true;
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

TEST_P(PeerCallTest, KeepsNodeWhoseRenewalsWereLostForShortTime) {
  simulator_.GetNetwork().GetOptions().reset_after_partition_probability = 1;
  PartitionFromControllers(1);
  simulator_.RunFor(1900ms);
  simulator_.GetNetwork().Heal();
  simulator_.RunFor(10s);
  EXPECT_TRUE(ListFencedNodes().empty());
}

// The connections survive, and resend a heartbeat after 1.7 s and next after 3.6 s.
TEST_P(PeerCallTest, KeepsNodeThatIsIsolatedForUnderTwoSecondsAtAnyHeartbeatPhase) {
  sim_runtime::SimulatedNetwork& network = simulator_.GetNetwork();
  network.GetOptions().reset_after_partition_probability = 0;
  network.GetOptions().first_retransmission_timeout = 240ms;
  for (int outage_index = 0; outage_index < 22; ++outage_index) {
    simulator_.RunFor(simulator_.GetRandom()() % 500 * 1ms);
    network.SetIsolated(cluster_.GetMachine(1).GetNetwork(), true);
    simulator_.RunFor(1950ms);
    network.Heal();
    simulator_.RunFor(5s);
    ASSERT_TRUE(ListFencedNodes().empty()) << "outage_index=" << outage_index;
  }
}

TEST_P(PeerCallTest, KeepsBusyNodes) {
  StartTraffic(/*delay=*/20s);
  simulator_.RunFor(1min);
  EXPECT_TRUE(ListFencedNodes().empty());
}

TEST_P(PeerCallTest, OpensNoConnectionToBusyNodes) {
  StartTraffic(/*delay=*/20s);
  simulator_.RunFor(100ms);
  const auto connection_count = cluster_.SumMetric(rpc::kAcceptedConnectionsMetric);
  simulator_.RunFor(10s);
  EXPECT_EQ(cluster_.SumMetric(rpc::kAcceptedConnectionsMetric), connection_count);
}

TEST_P(PeerCallTest, KeepsNodesThatAreStarvedOfCpu) {
  StartTraffic();
  for (int i = 0; i < 100; ++i) {
    sim_runtime::SimulatedMachine& machine = cluster_.GetMachine(simulator_.GetRandom()() % 8);
    machine.Pause();
    simulator_.RunFor(simulator_.GetRandom()() % 2400 * 1ms);
    machine.Resume();
    simulator_.RunFor(20ms);
  }
  simulator_.RunFor(10s);
  EXPECT_TRUE(ListFencedNodes().empty());
}

TEST_P(PeerCallTest, WaitsLongerWhenManyNodesAreSilent) {
  for (size_t index = 0; index < 3; ++index) cluster_.GetMachine(index).Pause();
  simulator_.RunFor(10s);
  for (size_t index = 0; index < 3; ++index) cluster_.GetMachine(index).Resume();
  simulator_.RunFor(10s);
  EXPECT_TRUE(ListFencedNodes().empty());

  for (size_t index = 0; index < 3; ++index) cluster_.Kill(index);
  simulator_.RunFor(20s);
  EXPECT_EQ(ListFencedNodes(), (std::vector<size_t>{0, 1, 2}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PeerCallTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace wutong::cluster
