// Each test runs one execution with its safety rule, and again without it to show the failure.
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

// Suspends the listings of one store until it is opened.
struct ListingGate {
  // Suspends the listings of ranges that contain `number`.
  void Install(InterceptedStore::Hooks& hooks, BlockNumber number) {
    hooks.before_listing = [this, number](BlockRange range) {
      return WaitIfGated(range.Contains(number));
    };
  }
  Task<> WaitIfGated(bool is_gated) {
    if (!is_gated) co_return;
    is_reached = true;
    co_await opened.Wait();
  }

  bool is_reached = false;
  Event opened;
};

// A block is discarded while a replica is away, its tombstone is dropped, and the power fails.
std::string MergeAfterDroppedTombstone(bool is_home_away) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "revived");
  const size_t away = is_home_away ? 0 : cluster.GetSecondIndex();
  cluster.KillAndFence(away);
  cluster.DiscardBlocks(1);
  cluster.GetSimulator().RunFor(30s);
  cluster.WriteText(2, "recent");
  cluster.LosePowerOfStorageNodes();
  // The substitute, which has dropped no tombstone, stays down.
  cluster.Start(0);
  cluster.Start(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(1min);
  CHECK(cluster.RequestChange(cluster::TrustLiveDisks{}));
  EXPECT_EQ(cluster.ReadText(2), "recent");
  return cluster.ReadText(1);
}

TEST(ResyncRulesTest, MergeDoesNotReviveBlockBelowHighestFloor) {
  for (const bool is_home_away : {true, false}) {
    EXPECT_EQ(MergeAfterDroppedTombstone(is_home_away), "");
    const ScopedRuleRemoval removal("merge_floor");
    EXPECT_EQ(MergeAfterDroppedTombstone(is_home_away), "revived");
  }
}

// A block is written after the source's listing, and the horizon passes it.
std::string WriteAfterSourceListing() {
  ListingGate gate;
  BlockScenario cluster;
  cluster.StartHealthy();
  const size_t target = cluster.GetSecondIndex();
  cluster.KillAndFence(target);
  cluster.WriteText(1, "missed");
  gate.Install(cluster.GetHooks(target), cluster.GetNumber(2));
  cluster.Start(target);
  CHECK(cluster.WaitUntil([&] { return gate.is_reached; }));
  cluster.WriteText(2, "recent");
  cluster.GetSimulator().RunFor(5s);
  gate.opened.Set();
  cluster.RestartAndSettle();
  return cluster.ReadStoredText(target, 2);
}

TEST(ResyncRulesTest, TargetKeepsBlockWrittenAfterSourceListing) {
  EXPECT_EQ(WriteAfterSourceListing(), "recent");
  const ScopedRuleRemoval removal("snapshot_floor");
  EXPECT_EQ(WriteAfterSourceListing(), "");
}

// The source's horizon has passed a tombstone, and the target's has not. A duplicate of the deleted
// version reaches the target after its listing.
std::string WriteDeletedVersionDuringResync() {
  ListingGate start_gate;
  ListingGate copy_gate;
  Version bound = 0;
  BlockScenario cluster;
  cluster.StartHealthy();
  const size_t target = cluster.GetSecondIndex();
  bound = cluster.IssueVersion();
  cluster.GetMembership(cluster.GetClientIndex()).GetVersionClock().AddBoundSource([&] {
    return bound;
  });
  cluster.KillAndFence(target);
  const Block deleted = cluster.MakeTextBlock(1, "revived");
  cluster.WriteBlocks({deleted});
  cluster.DiscardBlocks(1);
  cluster.WriteText(2, "missed");
  const Version end_version = cluster.IssueVersion();
  start_gate.Install(cluster.GetHooks(0), cluster.GetNumber(kFirstCommitRecordIndex));
  cluster.GetHooks(target).before_write = [&](BlockNumber number) {
    return copy_gate.WaitIfGated(number == cluster.GetNumber(2));
  };
  cluster.Start(target);
  CHECK(cluster.WaitUntil([&] { return start_gate.is_reached; }));
  cluster.GetSimulator().RunFor(3s);
  cluster.PartitionFromControllers(target);
  bound = std::numeric_limits<Version>::max();
  CHECK(cluster.WaitUntil([&] { return cluster.GetMembership(0).GetHorizon() >= end_version; }));
  // The next attempt has the new floor.
  cluster.GetMachine(target).GetNetwork().ResetConnections();
  start_gate.opened.Set();
  CHECK(cluster.WaitUntil([&] { return copy_gate.is_reached; }));
  CHECK(cluster.GetMembership(target).GetHorizon() <= deleted.version);
  std::ignore = cluster.CallNode(
      target, WriteBlocksRequest{.epoch = cluster.GetLatestMap().epoch, .blocks = {deleted}});
  cluster.GetSimulator().GetNetwork().Heal();
  copy_gate.opened.Set();
  cluster.RestartAndSettle();
  return cluster.ReadStoredText(target, 1);
}

TEST(ResyncRulesTest, TargetRefusesVersionBelowFloorOfSource) {
  EXPECT_EQ(WriteDeletedVersionDuringResync(), "");
  const ScopedRuleRemoval removal("sync_floor");
  EXPECT_EQ(WriteDeletedVersionDuringResync(), "revived");
}

// The source reports a floor below a tombstone, and the horizon passes it before the listing.
std::string AdvanceHorizonDuringResync() {
  ListingGate gate;
  Version bound = 0;
  BlockScenario cluster;
  cluster.StartHealthy();
  const size_t target = cluster.GetSecondIndex();
  bound = cluster.IssueVersion();
  cluster.GetMembership(cluster.GetClientIndex()).GetVersionClock().AddBoundSource([&] {
    return bound;
  });
  cluster.WriteText(1, "revived");
  cluster.KillAndFence(target);
  cluster.DiscardBlocks(1);
  gate.Install(cluster.GetHooks(target), cluster.GetNumber(kFirstCommitRecordIndex));
  cluster.Start(target);
  CHECK(cluster.WaitUntil([&] { return gate.is_reached; }));
  bound = std::numeric_limits<Version>::max();
  cluster.GetSimulator().RunFor(30s);
  gate.opened.Set();
  cluster.RestartAndSettle();
  return cluster.ReadStoredText(target, 1);
}

TEST(ResyncRulesTest, SourceKeepsTombstonesDuringResync) {
  EXPECT_EQ(AdvanceHorizonDuringResync(), "");
  const ScopedRuleRemoval removal("pinned_floor");
  EXPECT_EQ(AdvanceHorizonDuringResync(), "revived");
}

TEST(ResyncRulesTest, SourceThatResyncsMeanwhileRevivesNoBlock) {
  ListingGate gate;
  Version bound = 0;
  BlockScenario cluster(3, {.replica_count = 3});
  cluster.StartHealthy();
  bound = cluster.IssueVersion();
  cluster.GetMembership(cluster.GetClientIndex()).GetVersionClock().AddBoundSource([&] {
    return bound;
  });
  cluster.WriteText(1, "revived");
  cluster.KillAndFence(0);
  cluster.DiscardBlocks(1);
  gate.Install(cluster.GetHooks(0), cluster.GetNumber(kFirstCommitRecordIndex));
  cluster.Start(0);
  ASSERT_TRUE(cluster.WaitUntil([&] { return gate.is_reached; }));
  bound = std::numeric_limits<Version>::max();
  cluster.GetSimulator().RunFor(10s);
  for (const size_t source : {1, 2}) {
    cluster.KillAndFence(source);
    cluster.Start(source);
    cluster.GetSimulator().RunFor(30s);
    // Otherwise the old connection would fail the target's next call, and so its attempt.
    std::ignore = cluster.RunTask(
        0, cluster.GetMembership(0).Call(cluster.GetMembership(source).GetNodeId(),
                                         ReadBlockRequest{}, {rpc::Channel::kBackground}));
  }
  gate.opened.Set();
  cluster.RestartAndSettle();
  EXPECT_EQ(cluster.ReadStoredText(0, 1), "");
}

TEST(ResyncRulesTest, InterruptedReplacementOfAbandonedVersionLosesNoBlock) {
  for (const size_t size : {10, 100'000}) {
    ListingGate gate;
    BlockScenario cluster;
    cluster.StartHealthy();
    const size_t target = cluster.GetSecondIndex();
    const std::string acknowledged(size, 'a');
    cluster.WriteText(1, acknowledged);
    ASSERT_TRUE(cluster.RunTask(
        target, cluster.GetStore(target).Write({cluster.MakeTextBlock(1, "abandoned")}, {})));
    cluster.GetSimulator().RunFor(10s);
    cluster.KillAndFence(target);
    cluster.GetHooks(0).before_read = [&gate](BlockNumber) { return gate.WaitIfGated(true); };
    cluster.Start(target);
    cluster.GetSimulator().RunFor(3s);
    ASSERT_TRUE(gate.is_reached);
    // A merge without the source would serve this.
    EXPECT_EQ(cluster.ReadStoredText(target, 1), "abandoned");
    gate.opened.Set();
    cluster.RestartAndSettle();
    cluster.WriteText(2, std::string(kMiB, 'b'));
    EXPECT_TRUE(cluster.ReadStoredText(target, 1) == acknowledged);
  }
}

// A write of a record and its data reaches only the source, just before it lists the records.
std::string WriteRecordDuringResync() {
  ListingGate gate;
  BlockScenario cluster;
  cluster.StartHealthy();
  const size_t target = cluster.GetSecondIndex();
  cluster.KillAndFence(target);
  cluster.WaitForCopyOfRecentWrites();
  gate.Install(cluster.GetHooks(0), cluster.GetNumber(kFirstCommitRecordIndex));
  cluster.Start(target);
  CHECK(cluster.WaitUntil([&] { return gate.is_reached; }));
  const WriteBlocksRequest request{
      .epoch = cluster.GetLatestMap().epoch,
      .blocks = {cluster.MakeTextBlock(1, "data"),
                 cluster.MakeTextBlock(kFirstCommitRecordIndex, "record")}};
  CHECK(cluster.CallNode(0, request));
  gate.opened.Set();
  cluster.RestartAndSettle();
  EXPECT_EQ(cluster.ReadStoredText(target, kFirstCommitRecordIndex), "record");
  return cluster.ReadStoredText(target, 1);
}

TEST(ResyncRulesTest, TargetHasDataOfEachCopiedRecord) {
  EXPECT_EQ(WriteRecordDuringResync(), "data");
  const ScopedRuleRemoval removal("commit_records_last");
  EXPECT_EQ(WriteRecordDuringResync(), "");
}

// After a power loss, a replica boots from a copy of its disk that is `disk_age` old, and the other
// replica boots `boot_delay` later.
std::string BootOldDiskFirst(Duration disk_age, Duration boot_delay) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  cluster.WriteText(1, "new");
  cluster.GetSimulator().RunFor(disk_age);
  cluster.LosePowerOfStorageNodes();
  cluster.RestoreDisk(0, snapshot);
  cluster.GetSimulator().RunFor(30s);
  cluster.StartStorageNodesExcept(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(boot_delay);
  cluster.RestartAndSettle();
  return cluster.ReadText(1);
}

TEST(ResyncRulesTest, MergeDoesNotRelyOnOneDiskAfterItsCrash) {
  EXPECT_EQ(BootOldDiskFirst(0s, 10min), "new");
  const ScopedRuleRemoval removal("merge_needs_verified_disk");
  EXPECT_EQ(BootOldDiskFirst(0s, 10min), "old");
}

// The rule above also stops the next executions. Their own rules protect an operator who overrides
// it.
TEST(ResyncRulesTest, MergeWaitsForEveryMemberOfLastWriteSet) {
  EXPECT_EQ(BootOldDiskFirst(0s, 20s), "new");
  const ScopedRuleRemoval operator_override("merge_needs_verified_disk");
  EXPECT_EQ(BootOldDiskFirst(0s, 20s), "new");
  const ScopedRuleRemoval removal("merge_waits");
  EXPECT_EQ(BootOldDiskFirst(0s, 20s), "old");
}

TEST(ResyncRulesTest, MergeDoesNotTrustDiskWithOldWriteCounter) {
  EXPECT_EQ(BootOldDiskFirst(2min, 2min), "new");
  const ScopedRuleRemoval operator_override("merge_needs_verified_disk");
  EXPECT_EQ(BootOldDiskFirst(2min, 2min), "new");
  const ScopedRuleRemoval removal("merge_checks_write_counters");
  EXPECT_EQ(BootOldDiskFirst(2min, 2min), "old");
}

// A disk is copied while its node is down. The node starts, acknowledges one write and loses power
// before its next heartbeat. It boots from the copy, and the other replica is two minutes late.
std::string BootCopyFromBeforeLastStart() {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  cluster.KillAndFence(0);
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  cluster.Start(0);
  CHECK(cluster.WaitUntil([&] {
    const cluster::GroupRecord& group =
        cluster.GetMembership(cluster.GetClientIndex()).GetMap().groups[cluster.GetGroup()];
    return std::ranges::is_permutation(group.write_set, group.assigned_disks, {},
                                       &cluster::Replica::disk);
  }));
  cluster.WriteText(1, "new");
  cluster.LosePowerOfStorageNodes();
  cluster.RestoreDisk(0, snapshot);
  cluster.GetSimulator().RunFor(30s);
  cluster.StartStorageNodesExcept(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(2min);
  cluster.RestartAndSettle();
  return cluster.ReadText(1);
}

TEST(ResyncRulesTest, MergeDoesNotTrustCopyFromBeforeLastStart) {
  EXPECT_EQ(BootCopyFromBeforeLastStart(), "new");
  const ScopedRuleRemoval no_later_counter("copies_are_counted");
  const ScopedRuleRemoval operator_override("merge_needs_verified_disk");
  EXPECT_EQ(BootCopyFromBeforeLastStart(), "new");
  const ScopedRuleRemoval removal("join_raises_write_counter");
  EXPECT_EQ(BootCopyFromBeforeLastStart(), "old");
}

// After a power loss, the consensus store and one replica are both restored from a minute ago. The
// other replica is two minutes late.
std::string BootOldDiskWithOldConsensusStore() {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  const cluster::MemoryConsensusState old_state = cluster.GetConsensusState();
  cluster.Kill(cluster.GetClientIndex());
  cluster.RestartAndSettle();
  cluster.WriteText(1, "new");
  cluster.GetSimulator().RunFor(1min);
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.LosePower(index);
  cluster.RestoreDisk(0, snapshot);
  cluster.GetConsensusState() = old_state;
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
    if (index != cluster.GetSecondIndex()) cluster.Start(index);
  }
  cluster.GetSimulator().RunFor(2min);
  cluster.RestartAndSettle();
  return cluster.ReadText(1);
}

TEST(ResyncRulesTest, MergeDoesNotTrustOneDiskAfterLossOfWriteCounters) {
  EXPECT_EQ(BootOldDiskWithOldConsensusStore(), "new");
  const ScopedRuleRemoval operator_override("merge_needs_verified_disk");
  const ScopedRuleRemoval no_witnesses("nodes_witness_write_counters");
  EXPECT_EQ(BootOldDiskWithOldConsensusStore(), "new");
  const ScopedRuleRemoval removal("restore_distrusts_write_counters");
  EXPECT_EQ(BootOldDiskWithOldConsensusStore(), "old");
}

// Returns the first complete replica of the default group that is neither of its original two.
std::optional<size_t> FindNewCompleteReplica(BlockScenario& cluster) {
  for (const cluster::Replica& replica :
       cluster.GetLatestMap().groups[cluster.GetGroup()].write_set) {
    const size_t index = cluster.GetIndex(replica.node);
    if (replica.is_complete && index != 0 && index != cluster.GetSecondIndex()) return index;
  }
  return std::nullopt;
}

// A drained replica keeps its lease and its old map, and reads its own copy after a write.
std::optional<std::string> ReadAtDrainedReplica() {
  BlockScenario cluster;
  cluster.StartHealthy();
  const size_t drained = cluster.GetSecondIndex();
  cluster.WriteText(1, "old");
  cluster.PartitionFromControllers(drained);
  CHECK(cluster.RequestDrain(drained));
  CHECK(cluster.WaitUntil([&] { return FindNewCompleteReplica(cluster).has_value(); }));
  cluster.GetSimulator().RunFor(300ms);
  const Incarnation incarnation = cluster.GetMembership(drained).GetIncarnation();
  cluster.WriteText(1, "new");
  CHECK(cluster.GetMembership(drained).GetIncarnation() == incarnation);
  const auto block = cluster.GetSimulator().TryRunTask(
      cluster.GetMachine(drained), cluster.GetClient(drained).Read({cluster.GetNumber(1)}), 100ms);
  if (!block) return std::nullopt;
  return std::string(block->value().data.GetView());
}

TEST(ResyncRulesTest, DrainedReplicaServesNoStaleRead) {
  EXPECT_NE(ReadAtDrainedReplica(), "old");
  const ScopedRuleRemoval removal("two_epoch_removal");
  EXPECT_EQ(ReadAtDrainedReplica(), "old");
}

// A replica joins and resyncs. Then a writer that has the old map writes.
std::string WriteWithOldMap() {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  cluster.PartitionFromControllers(cluster.GetClientIndex());
  cluster.PartitionFromControllers(cluster.GetSecondIndex());
  CHECK(cluster.RequestDrain(cluster.GetSecondIndex()));
  CHECK(cluster.WaitUntil([&] { return FindNewCompleteReplica(cluster).has_value(); }));
  const size_t joined = *FindNewCompleteReplica(cluster);
  cluster.GetSimulator().ScheduleAfter(100ms, [&] { cluster.GetSimulator().GetNetwork().Heal(); });
  cluster.WriteText(1, "new");
  EXPECT_EQ(cluster.GetMetric(0, "block_stale_epoch_writes_rejected_total") > 0,
            IsRuleEnabled("write_set_epoch"));
  return cluster.ReadStoredText(joined, 1);
}

TEST(ResyncRulesTest, WriteWithOldMapReachesJoinedReplica) {
  EXPECT_EQ(WriteWithOldMap(), "new");
  const ScopedRuleRemoval removal("write_set_epoch");
  EXPECT_EQ(WriteWithOldMap(), "old");
}

}  // namespace
}  // namespace wutong::block
