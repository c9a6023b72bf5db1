// A node is paused for 20 s, fenced meanwhile, and resumed.
#include <fcntl.h>
#include <gmock/gmock.h>

#include "cluster/protocol.h"
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kWriter = 4;  // It has no disk, so all its writes cross the network.
constexpr Duration kPauseTime = 20s;
constexpr uint64_t kPlacementCount = 10;

struct RejectedWrites {
  int64_t metadata_count = 0;
  int64_t log_count = 0;
  int64_t data_count = 0;
  int64_t below_floor_count = 0;
};

// With `stops_early`, it returns before the writer learns of its fence.
RejectedWrites ResumeWriterWithPendingWrites(uint64_t seed, bool stops_early = false) {
  const ScopedRuleRemoval removal("calls_are_relayed");
  FaultTestFarm farm({.seed = seed, .node_count = 5, .diskless_node_count = 1});
  const std::string large = GenerateBytes(1, 3 * kMiB);
  // This reserves data addresses in each group that the writer uses.
  farm.Call(kWriter, &PathClient::WriteFile, "/first", std::string(20 * kMiB, 'x'));
  farm.Call(kWriter, &PathClient::Unlink, "/first");
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/large", O_WRONLY | O_CREAT);
  farm.Call(kWriter, &PathClient::WriteFile, "/closed", "old");

  // The inode of /closed is not home yet. No write can leave, and each is retried after the pause.
  farm.SetIsolated(kWriter, true);
  farm.Call(kWriter, &PathClient::Write, handle, 0, large);
  const auto creation = farm.StartCall(kWriter, &PathClient::MakeDirectory, "/directory");
  farm.RunFor(1s);
  farm.GetMachine(kWriter).Pause();
  farm.GetMachine(kWriter).GetNetwork().ResetConnections();
  farm.Call(kPeer, &PathClient::WriteFile, "/closed", "new");
  farm.RunFor(kPauseTime);

  // Without the active controller, the writer cannot learn of its fence.
  farm.SetIsolated(kWriter, false);
  farm.GetSimulator().Partition(farm.GetMachine(kWriter),
                                farm.GetMachine(farm.FindActiveController().value()));
  farm.GetMachine(kWriter).Resume();
  farm.RunFor(2s);
  EXPECT_FALSE(creation->has_value());
  if (stops_early) {
    return {.below_floor_count = farm.SumMetric("block_below_floor_writes_rejected_total")};
  }
  farm.GetSimulator().GetNetwork().Heal();

  EXPECT_TRUE(farm.WaitForCall(creation));
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_TRUE(farm.ReadTree(kPeer) ==
              (Tree{{"/closed", "new"}, {"/directory/", ""}, {"/large", large}}));
  farm.ExpectClean();
  const int64_t log_count = farm.SumMetric("block_fenced_log_writes_rejected_total");
  const int64_t data_count = farm.SumMetric("block_fenced_data_writes_rejected_total");
  return {farm.SumMetric("block_fenced_writes_rejected_total") - log_count - data_count, log_count,
          data_count};
}

TEST(FencingTest, RejectsStaleMetadataLogAndDataWrites) {
  for (uint64_t seed = 1; seed <= kPlacementCount; ++seed) {
    const RejectedWrites rejected = ResumeWriterWithPendingWrites(seed);
    EXPECT_GT(rejected.metadata_count, 0) << seed;
    EXPECT_GT(rejected.log_count, 0) << seed;
    EXPECT_GT(rejected.data_count, 0) << seed;
  }
}

// Returns whether a fenced node's write leaves the block as it was. The fenced node has the
// cluster's latest version, as it would after a message of a peer, so only the fence can stop it.
bool OverwriteInodeAfterFence() {
  const ScopedRuleRemoval removal("calls_are_relayed");
  FaultTestFarm farm({.node_count = 5, .diskless_node_count = 1});
  farm.Call(kPeer, &PathClient::WriteFile, "/file", "contents");
  const size_t controller = farm.FindActiveController().value();
  farm.GetMachine(kWriter).Pause();
  farm.GetSimulator().Partition(farm.GetMachine(kWriter), farm.GetMachine(controller));
  farm.RunFor(kPauseTime);
  farm.GetMachine(kWriter).Resume();

  const fs::InodeNumber inode = farm.Call(kPeer, &PathClient::GetAttributes, "/file").inode;
  const Version version = farm.GetMembership(kPeer).GetVersionClock().IssueVersion() + kGiB;
  block::BlockClient& blocks = *farm.GetNode(kWriter)->GetIncarnation()->block_client;
  farm.GetMembership(kWriter).GetScope().Spawn(
      [](block::BlockClient& blocks, Block block) -> Task<> {
        std::ignore = co_await blocks.Write(std::vector{std::move(block)});
      }(blocks, MakeTombstone({inode, 1}, version)));
  farm.RunFor(1s);
  return std::ranges::all_of(farm.ListReplicaIndexes(GetGroupId(inode)), [&](size_t index) {
    return farm.RunTask(index, farm.GetStore(index).Read({inode}))->IsPresent();
  });
}

TEST(FencingTest, StaleWriteChangesNoBlock) {
  ExpectRuleIsNeeded("fencing", OverwriteInodeAfterFence);
}

// Likewise, but the fenced node has no direct link to either replica.
bool OverwriteInodeThroughRelayAfterFence() {
  constexpr size_t kRelayedWriter = 7;
  FaultTestFarm farm({.node_count = kRelayedWriter + 1, .diskless_node_count = 1});
  const auto partition_writer = [&farm](size_t index) {
    farm.GetSimulator().Partition(farm.GetMachine(kRelayedWriter), farm.GetMachine(index));
  };
  // A route to the controller would tell the writer of its fence before it has written.
  const size_t controller = farm.FindActiveController().value();
  fs::InodeNumber inode = 0;
  std::vector<size_t> replicas{controller};
  for (size_t index = 0; std::ranges::count(replicas, controller) > 0; ++index) {
    const std::string path = fmt::format("/file{}", index);
    farm.Call(index % kRelayedWriter, &PathClient::WriteFile, path, "contents");
    inode = farm.Call(kPeer, &PathClient::GetAttributes, path).inode;
    replicas = farm.ListReplicaIndexes(GetGroupId(inode));
  }
  cluster::Membership& writer = farm.GetMembership(kRelayedWriter);
  for (const size_t index : replicas) {
    partition_writer(index);
    farm.StartTask(kRelayedWriter, writer.Call(farm.GetMembership(index).GetNodeId(),
                                               cluster::ReachabilityProbeRequest{}));
  }
  farm.RunFor(2s);
  EXPECT_EQ(farm.GetMetric(kRelayedWriter, "rpc_relayed_peers"), replicas.size());
  farm.GetMachine(kRelayedWriter).Pause();
  partition_writer(controller);
  farm.RunFor(kPauseTime);
  farm.GetMachine(kRelayedWriter).Resume();

  const Version version = farm.GetMembership(kPeer).GetVersionClock().IssueVersion() + kGiB;
  block::BlockClient& blocks = *farm.GetNode(kRelayedWriter)->GetIncarnation()->block_client;
  writer.GetScope().Spawn([](block::BlockClient& blocks, Block block) -> Task<> {
    std::ignore = co_await blocks.Write(std::vector{std::move(block)});
  }(blocks, MakeTombstone({inode, 1}, version)));
  farm.RunFor(1s);
  return std::ranges::all_of(replicas, [&](size_t index) {
    const bool is_rejected = farm.GetMetric(index, "block_fenced_writes_rejected_total") > 0;
    const bool is_present = farm.RunTask(index, farm.GetStore(index).Read({inode}))->IsPresent();
    EXPECT_EQ(is_present, is_rejected);
    return is_present;
  });
}

TEST(FencingTest, StaleWriteThroughRelayChangesNoBlock) {
  ExpectRuleIsNeeded("fencing", OverwriteInodeThroughRelayAfterFence);
}

// The stale writes then reach the check of their versions.
TEST(FencingTest, StaleWritesPassWithoutFencingRule) {
  const ScopedRuleRemoval removal("fencing");
  // A write waits instead if one of its replicas is on the unreachable controller.
  int64_t below_floor_count = 0;
  testing::internal::CaptureStderr();
  for (uint64_t seed = 1; seed <= kPlacementCount; ++seed)
    below_floor_count +=
        ResumeWriterWithPendingWrites(seed, /*stops_early=*/true).below_floor_count;
  // The counter includes file data. Only the writer's log reports this refusal.
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("cannot write log or metadata blocks[^\n]* below horizon"));
  EXPECT_GT(below_floor_count, 0);
}

// The parameter is the size of the writes.
class PausedWriterTest : public testing::TestWithParam<size_t> {
 protected:
  // Leaves `/file` open with one flushed and one buffered write.
  void SetUp() override {
    handle_ = farm_.Call(kWriter, &PathClient::Open, "/file", O_RDWR | O_CREAT);
    farm_.Call(kWriter, &PathClient::Write, handle_, std::nullopt, flushed_);
    ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Flush(handle_)));
    farm_.Call(kWriter, &PathClient::Write, handle_, std::nullopt, buffered_);
    incarnation_ = farm_.GetMembership(kWriter).GetIncarnation();
    farm_.GetMachine(kWriter).Pause();
    farm_.RunFor(kPauseTime);
  }

  void TearDown() override {
    EXPECT_NE(farm_.GetMembership(kWriter).GetIncarnation(), incarnation_);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
    farm_.ExpectClean();
  }

  FaultTestFarm farm_{{.node_count = 5}};
  const std::string flushed_ = GenerateBytes(1, GetParam());
  const std::string buffered_ = GenerateBytes(2, GetParam());
  fs::HandleId handle_ = 0;
  Incarnation incarnation_ = 0;
};

TEST_P(PausedWriterTest, OpenFileSurvivesIfPeersOnlyReadAndRenameIt) {
  EXPECT_TRUE(farm_.Call(kPeer, &PathClient::ReadFile, "/file") == flushed_);
  // The peer cannot tell whether the writer will return with its buffer.
  EXPECT_EQ(GetErrno(farm_.TryCall(kPeer, &PathClient::Rename, "/file", "/renamed",
                                   fs::RenameMode::kReplace)),
            EIO);
  const fs::InodeNumber inode = farm_.Call(kPeer, &PathClient::GetAttributes, "/file").inode;
  EXPECT_TRUE(farm_.RunTask(kPeer, farm_.GetFileSystem(kPeer).ReleaseLostWrites(inode)).value());
  farm_.Call(kPeer, &PathClient::Rename, "/file", "/renamed", fs::RenameMode::kReplace);
  farm_.GetMachine(kWriter).Resume();
  farm_.Call(kWriter, &PathClient::Write, handle_, std::nullopt, "end");
  farm_.Call(kWriter, &PathClient::Close, handle_);
  EXPECT_TRUE(farm_.ReadTree(kPeer) == (Tree{{"/renamed", flushed_ + buffered_ + "end"}}));
}

TEST_P(PausedWriterTest, RefusedRenameSucceedsOnceTheWriterHasStoredItsBuffer) {
  EXPECT_EQ(GetErrno(farm_.TryCall(kPeer, &PathClient::Rename, "/file", "/renamed",
                                   fs::RenameMode::kReplace)),
            EIO);
  farm_.GetMachine(kWriter).Resume();
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.Call(kWriter, &PathClient::GetAttributes, "/file");
  farm_.Call(kPeer, &PathClient::Rename, "/file", "/renamed", fs::RenameMode::kReplace);
  EXPECT_TRUE(farm_.ReadTree(kPeer) == (Tree{{"/renamed", flushed_ + buffered_}}));
}

TEST_P(PausedWriterTest, OpenFileFailsIfPeerChangedIt) {
  farm_.Call(kPeer, &PathClient::WriteFile, "/file", "peer");
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Write, handle_, std::nullopt, "end")),
            EIO);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle_)), EIO);
  EXPECT_EQ(farm_.ReadTree(kWriter), (Tree{{"/file", "peer"}}));
}

TEST_P(PausedWriterTest, OpenDoesNotFailForDroppedWritesOfOtherHandle) {
  farm_.Call(kPeer, &PathClient::WriteFile, "/file", "peer");
  const fs::InodeNumber inode = farm_.Call(kPeer, &PathClient::GetAttributes, "/file").inode;
  farm_.GetMachine(kWriter).Resume();
  EXPECT_TRUE(
      farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Open(inode, {.is_writable = true})));
}

INSTANTIATE_TEST_SUITE_P(Sizes, PausedWriterTest, testing::Values(100, 100 * kKiB, 3 * kMiB));

// The node is isolated at each moment of the call, in steps of 20 us.
TEST(FencingTest, ReplayedHolePunchIsNotRepeated) {
  constexpr size_t kNode = 3;
  int replayed_count = 0;
  for (Duration delay = 0us; delay < 1ms; delay += 20us) {
    FaultTestFarm farm;
    farm.Call(kNode, &PathClient::WriteFile, "/file", "old");
    const fs::HandleId handle = farm.Call(kNode, &PathClient::Open, "/file", O_WRONLY);
    const Incarnation incarnation = farm.GetMembership(kNode).GetIncarnation();
    const auto punch =
        farm.StartTask(kNode, farm.GetFileSystem(kNode).Allocate(
                                  handle, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 3));
    farm.RunFor(delay);
    farm.SetIsolated(kNode, true);
    farm.WaitForRecovery(incarnation, 0);
    if (punch->has_value() || farm.Call(0, &PathClient::ReadFile, "/file") == "old") continue;
    ++replayed_count;
    farm.Call(0, &PathClient::WriteFile, "/file", "new");
    farm.SetIsolated(kNode, false);
    EXPECT_TRUE(farm.WaitForCall(punch));
    EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/file"), "new");
  }
  EXPECT_GT(replayed_count, 0);
}

}  // namespace
}  // namespace wutong::sim
