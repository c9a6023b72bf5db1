// The home writes and releases that a busy node of a large cluster adds to its other lock calls.
#include <gmock/gmock.h>

#include "block/write_relay.h"
#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

constexpr size_t kNodeCount = 40;
constexpr size_t kObserver = 0;
constexpr const char* kPiggybackMetric = "block_piggybacked_blocks_total";

// One node publishes by rename into a shared directory. Its blocks are then at each step at any
// time: unsent, in a master's batch, home without an acknowledgement, and acknowledged.
class PiggybackFarm : public FaultTestFarm {
 public:
  PiggybackFarm() : FaultTestFarm({.node_count = kNodeCount, .disk_size = 128 * kMiB}) {
    Call(kObserver, &PathClient::MakeDirectory, "/job");
    ShareDirectory("/job", kObserver, kObserver + 1);
    const fs::InodeNumber number = Call(kObserver, &PathClient::GetAttributes, "/job").inode;
    node::IncarnationComponents& components = *GetNode(kObserver)->GetIncarnation();
    RunFor(2s);
    directory_ = DecodeTagged<fs::Inode>(
                     RunTask(kObserver, components.block_client->Read({number})).value().data)
                     .value();
    for (const BlockNumber stripe : directory_.stripes) {
      replicas_ = ListReplicaIndexes(GetGroupId(stripe));
      if (std::ranges::min(replicas_) > kPeer && std::ranges::max(replicas_) < kWriter) break;
    }
    // A second writer keeps the directory shared.
    StartTask(kPeer, PublishFiles(kPeer, 300ms));
    StartTask(kWriter, PublishFiles(kWriter, 10ms));
    RunFor(3s);
  }

  // A replica of one stripe, of which the first is its master.
  size_t GetReplicaIndex(size_t position) const { return replicas_.at(position); }
  bool HasPendingBuckets() {
    return std::ranges::any_of(directory_.stripes, [this](BlockNumber stripe) {
      return GetNode(kWriter)->GetIncarnation()->log->HasPendingBlocks(
          {stripe, directory_.GetStripeSize()});
    });
  }
  void StopPublishing() {
    is_stopping_ = true;
    RunFor(100ms);
  }

  // At most one publish of the writer may have been interrupted.
  void ExpectPublishedFiles() {
    std::vector<std::string> names = Call(kObserver, &PathClient::ListDirectory, "/job");
    EXPECT_EQ(std::erase_if(names, [&](const auto& name) { return published_.contains(name); }),
              published_.size());
    EXPECT_THAT(names, testing::SizeIs(testing::Le(1)));
    ExpectClean(kObserver);
  }

  static constexpr size_t kPeer = 3;
  static constexpr size_t kWriter = kNodeCount - 1;

 private:
  Task<Result<>> PublishFiles(size_t index, Duration interval) {
    const PathClient client(GetFileSystem(index));
    for (int count = 0; !is_stopping_; ++count) {
      const std::string name = fmt::format("{}.{}", index, count);
      CO_TRY(co_await client.WriteFile("/job/" + name + ".part", name));
      CO_TRY(co_await client.Rename("/job/" + name + ".part", "/job/" + name));
      published_.insert(name);
      co_await Sleep(interval);
    }
    co_return {};
  }

  fs::Inode directory_;
  std::vector<size_t> replicas_;
  std::set<std::string> published_;
  bool is_stopping_ = false;
};

TEST(PiggybackTest, IdleWriterGetsItsBucketsHome) {
  PiggybackFarm farm;
  EXPECT_GT(farm.SumMetric(kPiggybackMetric), 200);
  farm.StopPublishing();
  EXPECT_TRUE(farm.WaitUntil([&] { return !farm.HasPendingBuckets(); },
                             (2 * block::kMaxPiggybackDelay) + 3s));
  farm.ExpectPublishedFiles();
}

TEST(PiggybackTest, NeedsFeatureLevel) {
  const ScopedOldFeatureLevel level(3);
  PiggybackFarm farm;
  farm.StopPublishing();
  EXPECT_EQ(farm.SumMetric(kPiggybackMetric), 0);
  farm.ExpectPublishedFiles();
}

// The master's batch never reaches the second replica, which then has to serve the stripe.
TEST(PiggybackTest, WriterKeepsBlocksUntilTheyAreHome) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  PiggybackFarm farm;
  const size_t master = farm.GetReplicaIndex(0);
  farm.GetSimulator().GetNetwork().SetBlocked(farm.GetMachine(master).GetNetwork(),
                                              farm.GetMachine(farm.GetReplicaIndex(1)).GetNetwork(),
                                              /*is_blocked=*/true);
  farm.RunFor(2s);
  farm.KillAndRecover(master, kObserver);
  farm.StopPublishing();
  farm.ExpectPublishedFiles();
}

enum class Victim : uint8_t { kWriter, kMaster, kSecondReplica, kWriterAndMaster };

// The second parameter selects a power loss instead of a pause that ends in a fence.
class PiggybackFaultTest : public testing::TestWithParam<std::tuple<Victim, bool>> {};

TEST_P(PiggybackFaultTest, KeepsPublishedFiles) {
  const auto [victim, is_power_loss] = GetParam();
  PiggybackFarm farm;
  ASSERT_GT(farm.GetMetric(farm.GetReplicaIndex(0), kPiggybackMetric), 0);
  std::map<size_t, Incarnation> victims;
  const auto add_victim = [&](size_t index) {
    victims[index] = farm.GetMembership(index).GetIncarnation();
  };
  if (victim == Victim::kWriter || victim == Victim::kWriterAndMaster) {
    add_victim(PiggybackFarm::kWriter);
  }
  if (victim != Victim::kWriter) add_victim(farm.GetReplicaIndex(victim == Victim::kSecondReplica));
  for (const auto& [index, incarnation] : victims) {
    is_power_loss ? farm.KillNode(index, /*is_power_loss=*/true) : farm.FreezeMachine(index);
  }
  for (const auto& [index, incarnation] : victims) farm.WaitForRecovery(incarnation, kObserver);
  farm.RunFor(2s);
  for (const auto& [index, incarnation] : victims) {
    is_power_loss ? farm.StartNode(index) : farm.ThawMachine(index);
  }
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.StopPublishing();
  ASSERT_TRUE(farm.WaitUntil([&] { return !farm.HasPendingBuckets(); }));
  // Once the log is trimmed, only the second replica has the buckets.
  farm.RunFor(3s);
  farm.KillAndRecover(PiggybackFarm::kWriter, kObserver);
  farm.StartNode(PiggybackFarm::kWriter);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.KillAndRecover(farm.GetReplicaIndex(0), kObserver);
  farm.ExpectPublishedFiles();
}

INSTANTIATE_TEST_SUITE_P(Faults, PiggybackFaultTest,
                         testing::Combine(testing::Values(Victim::kWriter, Victim::kMaster,
                                                          Victim::kSecondReplica,
                                                          Victim::kWriterAndMaster),
                                          testing::Bool()));

}  // namespace
}  // namespace wutong::sim
