#include "cluster/barrier.h"

#include <gmock/gmock.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

using testing::ElementsAre;

// Node N has incarnation N + 1. The nodes with odd ids are ephemeral.
ClusterMap MakeMap(NodeId node_count) {
  ClusterMap map;
  for (NodeId id = 0; id < node_count; ++id) {
    map.nodes[id] = {.name = std::to_string(id), .is_ephemeral = id % 2 == 1};
    map.incarnations[id + 1] = {.node = id};
  }
  return map;
}

TEST(BarrierStateTest, EachEndStateReplacesAnAnswer) {
  const ClusterMap first_map = MakeMap(4);
  ClusterMap map = MakeMap(5);  // The fifth has joined later.
  map.incarnations.at(2).state = map.incarnations.at(3).state = IncarnationState::kFenced;
  map.incarnations.at(3).last_sequence = 7;
  map.incarnations.erase(4);
  for (const auto& [end_state, expected_pending] :
       std::map<EndState, std::set<Incarnation>>{{EndState::kFenced, {1}},
                                                 {EndState::kReplayed, {1, 2}},
                                                 {EndState::kRecovered, {1, 2, 3}}}) {
    BarrierState state(first_map, end_state);
    EXPECT_FALSE(state.HasMissingAnswer());
    state.ApplyMap(map);
    EXPECT_EQ(state.GetPending(), expected_pending);
    EXPECT_TRUE(state.HasMissingAnswer());
    EXPECT_FALSE(state.RecordAnswer(4));
    EXPECT_FALSE(state.RecordAnswer(5));
  }
}

TEST(BarrierStateTest, AnswerOutlastsFence) {
  ClusterMap map = MakeMap(4);
  BarrierState state(map, EndState::kRecovered, &NodeRecord::is_ephemeral);
  EXPECT_THAT(state.GetPending(), ElementsAre(2, 4));
  EXPECT_TRUE(state.RecordAnswer(2));
  EXPECT_FALSE(state.RecordAnswer(2));
  EXPECT_EQ(state.DescribePending(map), R"(node "3" has not answered)");
  map.incarnations.erase(2);
  map.incarnations.at(4).state = IncarnationState::kFenced;
  state.ApplyMap(map);
  EXPECT_FALSE(state.HasMissingAnswer());
  EXPECT_EQ(state.DescribePending(map), R"(the log of node "3" is not recovered yet)");
}

struct QuestionRequest {
  static constexpr rpc::MethodId kMethod = 120;
  using Response = rpc::EmptyResponse;
};

class BarrierTest : public testing::Test {
 protected:
  void StartNodes(size_t node_count) {
    cluster_.emplace(SimulatedClusterOptions{.node_count = node_count,
                                             .diskless_node_count = node_count - 3,
                                             .completes_replicas = true,
                                             .completes_recoveries = true});
    call_counts_.resize(node_count);
    delays_.resize(node_count);
    cluster_->start_incarnation = [this](SimulatedNode& node) {
      node.membership->Serve<QuestionRequest>(
          [this, index = node.index](rpc::CallHeader, QuestionRequest) { return Answer(index); });
      return std::make_shared<int>();
    };
    ASSERT_TRUE(cluster_->StartAll());
    ASSERT_TRUE(cluster_->WaitUntilHealthy());
  }
  rpc::ResponseTask<QuestionRequest> Answer(size_t index) {
    ++call_counts_[index];
    co_await Sleep(delays_[index]);
    co_return rpc::EmptyResponse{};
  }
  Task<> AskAllNodes() {
    Membership& membership = cluster_->GetMembership(0);
    BarrierState state(membership.GetMap(), EndState::kFenced);
    co_await RunBarrier(membership, state, QuestionRequest{}, rpc::Channel::kForeground,
                        [this](Incarnation, rpc::EmptyResponse) { ++answer_count_; });
    has_ended_ = true;
  }
  void StartBarrier() { cluster_->GetMembership(0).GetScope().Spawn(AskAllNodes()); }
  void RunFor(Duration duration) { cluster_->GetSimulator().RunFor(duration); }

  std::vector<int> call_counts_;
  std::vector<Duration> delays_;
  size_t answer_count_ = 0;
  bool has_ended_ = false;
  std::optional<SimulatedCluster> cluster_;
};

TEST_F(BarrierTest, KeepsAnswersAndIgnoresLaterJoiner) {
  StartNodes(6);
  delays_[3] = 20s;
  delays_[4] = 1h;
  StartBarrier();
  RunFor(1s);
  for (const size_t index : {4, 5}) {
    cluster_->LosePower(index);
    cluster_->Start(index);
  }
  RunFor(18s);
  EXPECT_FALSE(has_ended_);
  RunFor(2s);
  EXPECT_TRUE(has_ended_);
  EXPECT_THAT(call_counts_, testing::Each(1));
  EXPECT_EQ(answer_count_, 5);
}

TEST_F(BarrierTest, RepeatsOnlyCallWhoseConnectionIsReset) {
  StartNodes(5);
  delays_[4] = 1s;
  StartBarrier();
  RunFor(500ms);
  cluster_->GetMachine(4).GetNetwork().ResetConnections();
  RunFor(2s);
  EXPECT_TRUE(has_ended_);
  EXPECT_THAT(call_counts_, ElementsAre(1, 1, 1, 1, 2));
  EXPECT_EQ(answer_count_, 5);
}

TEST_F(BarrierTest, SilentNodesDelayOtherCallsOnlyBriefly) {
  StartNodes(300);
  std::ranges::fill(delays_, 5s);
  StartBarrier();
  RunFor(90ms);
  EXPECT_EQ(std::ranges::count(call_counts_, 1), 256);
  RunFor(90ms);
  EXPECT_THAT(call_counts_, testing::Each(1));
  RunFor(5s);
  EXPECT_TRUE(has_ended_);
}

}  // namespace
}  // namespace wutong::cluster
