// Merges while a replica stays away, and merges into a full disk.
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "block/block_regions.h"
#include "block_testing/block_scenario.h"
#include "cluster/member/space_ledger.h"

namespace wutong::block {
namespace {

const cluster::GroupRecord& GetGroupRecord(BlockScenario& cluster) {
  return cluster.GetLatestMap().groups[cluster.GetGroup()];
}

bool WaitUntilMerged(BlockScenario& cluster) {
  return cluster.WaitUntil([&] { return cluster.GetLatestMap().IsWritable(cluster.GetGroup()); },
                           5min);
}

// Node 0 crashes, and its disk is restored to the state before its last two writes. The second
// replica is then lost permanently. Returns the two blocks.
std::string RestoreDiskAndLoseOtherReplica(uint64_t seed) {
  BlockScenario cluster(4, {.seed = seed});
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  cluster.WriteText(2, "+revived");
  cluster.DiscardBlocks(3);
  // Varies the phase of the heartbeats and of the floor updates.
  cluster.GetSimulator().RunFor(seed * 1370ms);
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  cluster.WriteText(1, "new");
  cluster.DiscardBlocks(2);
  cluster.KillAndFence(0);
  cluster.GetSimulator().RunFor(1s);
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.RestoreDisk(0, snapshot);
  cluster.Start(0);
  if (!WaitUntilMerged(cluster)) {
    return cluster.GetLatestMap().IsLost(cluster.GetGroup()) ? "lost" : "unverified";
  }
  return cluster.ReadText(1) + cluster.ReadText(2);
}

TEST(MergeTest, SubstituteHasWritesThatRestoredDiskLacks) {
  for (uint64_t seed = 1; seed <= 16; ++seed) {
    EXPECT_EQ(RestoreDiskAndLoseOtherReplica(seed), "new") << seed;
  }
  const ScopedRuleRemoval removal("substitute_copies_recent_writes");
  EXPECT_EQ(RestoreDiskAndLoseOtherReplica(1), "old+revived");
}

TEST(MergeTest, SurvivesPowerLossWhileReplicaIsDown) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "before");
  cluster.KillAndFence(0);
  cluster.WriteText(2, "during");
  cluster.GetSimulator().RunFor(10s);
  cluster.LosePowerOfStorageNodes();
  cluster.GetSimulator().RunFor(30s);
  cluster.StartStorageNodesExcept(0);
  ASSERT_TRUE(WaitUntilMerged(cluster));
  EXPECT_EQ(cluster.ReadText(1) + cluster.ReadText(2), "beforeduring");
}

TEST(MergeTest, SurvivesPowerLossDuringBackfill) {
  // A substitute that backfills makes no separate copy of the recent writes.
  BlockScenario cluster(4, {.backfill_delay = 1s});
  cluster.StartHealthy();
  cluster.WriteText(1, "before");
  for (size_t index = 1; index < cluster.GetClientIndex(); ++index) {
    cluster.GetHooks(index).before_listing = [](BlockRange /*range*/) -> Task<> {
      co_await Sleep(20s);
    };
  }
  cluster.KillAndFence(0);
  cluster.WriteText(2, "during");
  cluster.GetSimulator().RunFor(3s);
  cluster.LosePowerOfStorageNodes();
  for (size_t index = 1; index < cluster.GetClientIndex(); ++index) cluster.GetHooks(index) = {};
  cluster.GetSimulator().RunFor(30s);
  cluster.StartStorageNodesExcept(0);
  ASSERT_TRUE(WaitUntilMerged(cluster));
  EXPECT_EQ(cluster.ReadText(1) + cluster.ReadText(2), "beforeduring");
}

TEST(MergeTest, ReliesOnNodeThatWasFencedWithoutCrashing) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "new");
  cluster.PartitionFromControllers(0);
  cluster.Kill(cluster.GetSecondIndex());
  ASSERT_TRUE(cluster.WaitUntil([&] { return GetGroupRecord(cluster).write_set.empty(); }));
  cluster.GetSimulator().GetNetwork().Heal();
  ASSERT_TRUE(WaitUntilMerged(cluster));
  EXPECT_EQ(cluster.ReadText(1), "new");
}

// Returns whether the group merges without the operator after a power loss that destroys node 0.
bool MergeAfterPowerLoss(uint32_t replica_count) {
  BlockScenario cluster(4, {.replica_count = replica_count});
  cluster.StartHealthy();
  cluster.WriteText(1, "new");
  cluster.LosePowerOfStorageNodes();
  cluster.GetSimulator().RunFor(30s);
  cluster.StartStorageNodesExcept(0);
  const bool has_merged = WaitUntilMerged(cluster);
  EXPECT_TRUE(cluster.RequestChange(cluster::TrustLiveDisks{}));
  EXPECT_TRUE(WaitUntilMerged(cluster));
  EXPECT_EQ(cluster.ReadText(1), "new");
  return has_merged;
}

TEST(MergeTest, PowerLossThatDestroysReplicaNeedsOperatorOrThirdReplica) {
  EXPECT_FALSE(MergeAfterPowerLoss(2));
  EXPECT_TRUE(MergeAfterPowerLoss(3));
}

// Node 0 resyncs an old block, crashes at once, and is restored to the state before the resync.
std::string RestoreDiskFromBeforeResync() {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  cluster.KillAndFence(0);
  cluster.WriteText(1, "new");
  cluster.GetSimulator().RunFor(10s);
  bool is_listing = false;
  Event listing_resumed;
  cluster.GetHooks(0).before_listing = [&](BlockRange /*range*/) {
    is_listing = true;
    return listing_resumed.Wait();
  };
  cluster.Start(0);
  CHECK(cluster.WaitUntil([&] { return is_listing; }));
  cluster.GetSimulator().RunFor(5s);
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  listing_resumed.Set();
  CHECK(cluster.WaitUntil(
      [&] { return GetGroupRecord(cluster).GetPrimary() == GetGroupRecord(cluster).home_node; }));
  cluster.KillAndFence(0);
  cluster.GetSimulator().RunFor(1s);
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.GetHooks(0) = {};
  cluster.RestoreDisk(0, snapshot);
  cluster.Start(0);
  cluster.GetSimulator().RunFor(2min);
  cluster.RestartAndSettle();
  return cluster.ReadText(1);
}

TEST(MergeTest, WriteCounterCoversCompletedResync) {
  EXPECT_EQ(RestoreDiskFromBeforeResync(), "new");
  // The saves of the map would raise the counter too.
  const ScopedRuleRemoval save_removal("map_persisted_before_use");
  EXPECT_EQ(RestoreDiskFromBeforeResync(), "new");
  const ScopedRuleRemoval removal("copies_are_counted");
  EXPECT_EQ(RestoreDiskFromBeforeResync(), "old");
}

// Node 0 misses `missed_mib` of writes, the other replica is lost, and node 0 returns with a full
// disk. Returns the index of the node that has merged the group.
size_t MergeWithFullDisk(uint64_t missed_mib, Version filler_version = 1) {
  BlockScenario cluster(5);
  cluster.disk_bytes = 256 * kMiB;
  cluster.StartHealthy();
  cluster.WriteText(1, "before");
  const std::string contents(kMaxBlockSize, 'x');
  GroupId filler = cluster.GetGroup() + 1;
  while (cluster.ListReplicaIndexes(filler).back() == cluster.GetSecondIndex()) ++filler;
  const Buffer data = Buffer::CopyFrom(contents);
  // On both replicas, so that the controller knows that no other disk has room for it.
  for (const size_t node : cluster.ListReplicaIndexes(filler)) {
    for (uint64_t index = 0; cluster.RunTask(
             node, cluster.GetStore(node).Write(
                       {MakeBlock(MakeBlockNumber(filler, index), filler_version, data)},
                       {.is_file_data = true}));) {
      ++index;
    }
  }
  cluster.KillAndFence(0);
  for (uint64_t index = 0; index < missed_mib; ++index) cluster.WriteText(2 + index, contents);
  cluster.GetSimulator().RunFor(1s);
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.Start(0);
  EXPECT_TRUE(WaitUntilMerged(cluster));
  const size_t merge_target = cluster.GetIndex(GetGroupRecord(cluster).GetPrimary().value());
  EXPECT_EQ(cluster.ReadText(1), "before");
  for (uint64_t index = 0; index < missed_mib; ++index) {
    EXPECT_TRUE(cluster.ReadText(2 + index) == contents) << index;
  }
  cluster.DiscardBlocks(2, missed_mib);
  return merge_target;
}

TEST(MergeTest, FullDiskMergesSmallDifferenceIntoItsReserve) { EXPECT_EQ(MergeWithFullDisk(2), 0); }

TEST(MergeTest, AnotherNodeMergesForFullDisk) { EXPECT_NE(MergeWithFullDisk(32), 0); }

// A substitute copies the filler as recent writes.
TEST(MergeTest, MergeCompletesWhileSubstituteFillsThirdDisk) {
  EXPECT_EQ(MergeWithFullDisk(2, Version{1} << 60), 0);
  EXPECT_NE(MergeWithFullDisk(32, Version{1} << 60), 0);
}

// Node 0 returns after the loss of its group has been accepted, and all nodes then lose power.
// Returns the block that only it has. A log that waits for the group would hold the horizon.
std::string MergeWithGivenUpDisk(bool holds_horizon) {
  const auto delay_listing = [](BlockRange) -> Task<> { co_await Sleep(1min); };
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.GetSimulator().RunFor(1min);
  if (holds_horizon) {
    cluster.GetMembership(cluster.GetClientIndex())
        .GetVersionClock()
        .AddBoundSource([version = cluster.IssueVersion()] { return version; });
  }
  cluster.WriteText(1, "given up");
  cluster.GetSimulator().RunFor(5s);
  // A substitute would copy a block above the horizon, which would then not be lost.
  if (holds_horizon) {
    cluster.GetHooks(cluster.GetSecondIndex()).before_listing = delay_listing;
  }
  cluster.KillAndFence(0);
  cluster.KillAndFence(cluster.GetSecondIndex());
  EXPECT_TRUE(cluster.RequestChange(cluster::DeclareGroupsLost{{cluster.GetGroup()}}));
  cluster.GetSimulator().RunFor(6s);
  EXPECT_TRUE(WaitUntilMerged(cluster));
  EXPECT_EQ(cluster.ReadText(1), "");
  // The resync of node 0 does not end before the power loss.
  cluster.GetHooks(0).before_listing = delay_listing;
  cluster.Start(0);
  EXPECT_TRUE(cluster.WaitUntil(
      [&] { return std::ranges::count(cluster.ListReplicaIndexes(cluster.GetGroup()), 0) > 0; }));
  cluster.LosePowerOfStorageNodes();
  cluster.GetHooks(0) = {};
  cluster.StartStorageNodesExcept(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(1min);
  return cluster.ReadText(1);
}

TEST(MergeTest, DiskThatReturnsAfterAnAcceptedLossRevivesNoBlock) {
  EXPECT_EQ(MergeWithGivenUpDisk(/*holds_horizon=*/false), "");
  EXPECT_EQ(MergeWithGivenUpDisk(/*holds_horizon=*/true), "");
  const ScopedRuleRemoval removal("drop_obsolete_copies");
  EXPECT_EQ(MergeWithGivenUpDisk(/*holds_horizon=*/false), "");
  EXPECT_EQ(MergeWithGivenUpDisk(/*holds_horizon=*/true), "given up");
}

double GetUtilization(BlockScenario& cluster, size_t index) {
  const store::StoreUsage usage = cluster.GetStore(index).GetUsage();
  return static_cast<double>(usage.used_bytes) / usage.capacity_bytes;
}

// Writes blocks of one of the node's own groups only to its disk. Returns a range that has them.
BlockRange FillDisk(BlockScenario& cluster, size_t index, double utilization) {
  const Buffer data = Buffer::CopyFrom(std::string(64 * kKiB, 'x'));
  const BlockRange filler{MakeBlockNumber(cluster.FindHomeGroup(index), 1), 10'000};
  for (BlockNumber number = filler.first; GetUtilization(cluster, index) < utilization; ++number) {
    CHECK(cluster.RunTask(index, cluster.GetStore(index).Write({MakeBlock(number, 1, data)}, {})));
  }
  return filler;
}

TEST(FullSubstituteTest, CopyOfRecentWritesLeavesSpaceForTombstones) {
  BlockScenario cluster(3);
  cluster.disk_bytes = 64 * kMiB;
  cluster.StartHealthy();
  const size_t substitute = 3 - cluster.GetSecondIndex();
  FillDisk(cluster, substitute, 0.96);
  for (uint64_t index = 0; index < 16; ++index) {
    cluster.WriteText(kFirstFileDataIndex + index, std::string(256 * kKiB, 'x'));
  }
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(30s);
  EXPECT_GT(cluster.GetMetric(substitute, "resync_recent_bytes_total"), 0);
  EXPECT_LT(GetUtilization(cluster, substitute), cluster::kFullSubstituteUtilization);
}

TEST(FullSubstituteTest, CopyOfSmallRecentWritesLeavesSpaceForTombstones) {
  for (const size_t block_size : {2, 5000}) {
    BlockScenario cluster(3);
    cluster.disk_bytes = 64 * kMiB;
    cluster.StartHealthy();
    const size_t substitute = 3 - cluster.GetSecondIndex();
    FillDisk(cluster, substitute, 0.96);
    std::vector<Block> blocks;
    for (uint64_t index = 0; index < 2 * kMiB / (block_size + 100); ++index) {
      blocks.push_back(
          cluster.MakeTextBlock(kFirstFileDataIndex + index, std::string(block_size, 'x')));
      if (blocks.size() == 100) cluster.WriteBlocks(std::exchange(blocks, {}));
    }
    cluster.KillAndFence(cluster.GetSecondIndex());
    cluster.GetSimulator().RunFor(30s);
    EXPECT_GT(cluster.GetMetric(substitute, "resync_recent_bytes_total"), 0);
    EXPECT_LT(GetUtilization(cluster, substitute), cluster::kFullSubstituteUtilization)
        << "block_size=" << block_size;
  }
}

TEST(FullSubstituteTest, CopyOfRecentMetadataCompletes) {
  BlockScenario cluster(3);
  cluster.disk_bytes = 64 * kMiB;
  cluster.StartHealthy();
  const size_t substitute = 3 - cluster.GetSecondIndex();
  FillDisk(cluster, substitute, 0.995);
  cluster.WriteText(1, "recent");
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.WaitForCopyOfRecentWrites();
  EXPECT_EQ(cluster.ReadStoredText(substitute, 1), "recent");
}

TEST(FullSubstituteTest, MoveThatIsInProgressLeavesSpaceForTombstones) {
  BlockScenario cluster;
  cluster.disk_bytes = 64 * kMiB;
  cluster.StartHealthy();
  for (uint64_t index = 0; index < 8; ++index) {
    cluster.WriteText(kFirstFileDataIndex + index, std::string(256 * kKiB, 'x'));
  }
  cluster.GetSimulator().RunFor(20s);
  Event listing_resumed;
  for (size_t node = 0; node < cluster.GetClientIndex(); ++node) {
    cluster.GetHooks(node).before_listing = [&](BlockRange) { return listing_resumed.Wait(); };
  }
  ASSERT_TRUE(cluster.RequestDrain(cluster.GetSecondIndex()));
  ASSERT_TRUE(cluster.WaitUntil([&] { return GetGroupRecord(cluster).write_set.size() == 3; }));
  const size_t target = cluster.ListReplicaIndexes(cluster.GetGroup()).back();
  cluster.KillAndFence(6 - cluster.GetSecondIndex() - target);
  // Writers take the room that the move was planned for.
  FillDisk(cluster, target, 0.96);
  listing_resumed.Set();
  EXPECT_FALSE(cluster.WaitUntil(
      [&] { return GetUtilization(cluster, target) >= cluster::kFullSubstituteUtilization; }, 30s));
  EXPECT_GT(cluster.GetMetric(target, "resync_copied_bytes_total"), 0);
}

TEST(FullDiskTest, AcceptsCopyOfLogWithManySmallRecords) {
  constexpr uint64_t kRecordCount = 1600;
  BlockScenario cluster(3);
  cluster.disk_bytes = 64 * kMiB;
  cluster.StartHealthy();
  FillDisk(cluster, cluster.GetSecondIndex(), 1.002);
  std::vector<Block> records;
  records.reserve(kRecordCount);
  for (uint64_t slot = 0; slot < kRecordCount; ++slot) {
    records.push_back(cluster.MakeTextBlock(kFirstCommitRecordIndex + kRingOffset + (8 * slot),
                                            std::string(300, 'x')));
  }
  EXPECT_TRUE(cluster.RunTask(0, RunWithTimeout(cluster.GetClient(0).Write(records), 5s)));
}

TEST(FullSubstituteTest, MergeRevivesNoDiscardedFileData) {
  constexpr uint64_t kBlockCount = 20;
  BlockScenario cluster(3);
  cluster.disk_bytes = 64 * kMiB;
  cluster.StartHealthy();
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    cluster.WriteText(kFirstFileDataIndex + index, "data");
  }
  cluster.GetSimulator().RunFor(20s);
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.GetSimulator().RunFor(5s);
  const size_t substitute = cluster.ListReplicaIndexes(cluster.GetGroup()).back();
  const BlockRange filler = FillDisk(cluster, substitute, 1.002);
  for (uint64_t index = 0; index < kBlockCount; index += 2) {
    cluster.DiscardBlocks(kFirstFileDataIndex + index);
  }
  cluster.GetSimulator().RunFor(30s);

  cluster.WriteBlocks({MakeTombstone(filler, cluster.IssueVersion())});
  cluster.KillAndFence(0);
  cluster.RestoreDisk(0, {});
  cluster.RestartAndSettle();
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    EXPECT_EQ(cluster.ReadText(kFirstFileDataIndex + index), index % 2 == 0 ? "" : "data");
  }
}

}  // namespace
}  // namespace wutong::block
