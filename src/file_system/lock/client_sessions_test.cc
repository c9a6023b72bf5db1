#include "lock/client_sessions.h"

#include <gtest/gtest.h>

#include "cluster_testing/simulated_cluster.h"

namespace wutong::lock {
namespace {

constexpr size_t kBlockSize = 64 * kKiB;
constexpr size_t kMessageCount = 1000;

// Handles no second message until `unblocked` is set.
struct BlockingMaster final : ClientSessions::Handler {
  explicit BlockingMaster(cluster::Membership& membership)
      : sessions(membership, *this, /*max_page_count=*/2) {}

  std::optional<Task<>> HandleMessage(Incarnation /*client*/, ClientMessage& message) override {
    numbers.push_back(std::get<StageMessage>(message.body).block.range.first);
    return unblocked.Wait();
  }
  bool IsAwaiting(Incarnation /*client*/) const override { return false; }

  ClientSessions sessions;
  Event unblocked;
  std::vector<BlockNumber> numbers;
};

// Returns the bytes that a client sends to a blocked master.
uint64_t MeasureBacklog() {
  cluster::SimulatedCluster cluster({.completes_replicas = true});
  cluster.start_incarnation = [](cluster::SimulatedNode& node) {
    return std::make_shared<BlockingMaster>(*node.membership);
  };
  CHECK(cluster.StartAll());
  auto& master = cluster.GetComponents<BlockingMaster>(0);
  const auto stream = std::make_shared<StreamToMaster>(
      cluster.GetMembership(1), cluster.GetMembership(0).GetNodeId(), [](MasterMessage&&) {});
  const sim_runtime::SimulatedNetwork& network = cluster.GetSimulator().GetNetwork();
  const uint64_t initial_byte_count = network.GetByteCount();
  const Buffer data = Buffer::CopyFrom(std::string(kBlockSize, 'x'));
  for (BlockNumber number = 0; number < kMessageCount; ++number) {
    stream->Send({.body = StageMessage{MakeBlock(number, 1, data)}}, Urgency::kImmediate);
  }
  cluster.GetSimulator().RunFor(10s);
  const uint64_t byte_count = network.GetByteCount() - initial_byte_count;

  master.unblocked.Set();
  cluster.GetSimulator().RunFor(1s);
  EXPECT_EQ(master.numbers.size(), kMessageCount);
  EXPECT_TRUE(std::ranges::is_sorted(master.numbers));
  EXPECT_TRUE(cluster.IsHealthy());
  return byte_count;
}

TEST(ClientSessionsTest, BlockedSessionStopsItsClient) {
  EXPECT_LT(MeasureBacklog(), 8 * kMiB);
  const ScopedRuleRemoval removal("lock_backlog_is_bounded");
  EXPECT_GT(MeasureBacklog(), kMessageCount * kBlockSize);
}

}  // namespace
}  // namespace wutong::lock
