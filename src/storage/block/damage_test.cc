// Damage to one disk's sectors, index or journal is repaired from the other replica, and never
// gives a wrong answer.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "block/block_regions.h"
#include "block/lost_ranges.h"
#include "block_testing/block_scenario.h"
#include "store/damaged_ranges.h"

namespace wutong::block {
namespace {

using ::testing::IsEmpty;

constexpr uint64_t kBlockCount = 600;
constexpr uint64_t kDamagedIndex = 300;
// Leaves then straddle the ranges of the digest tree, so that a resync reads them.
constexpr uint64_t kStride = uint64_t{1} << 36;

class DamageTest : public testing::Test {
 protected:
  DamageTest() { SetLogLevel(LogLevel::kOff); }
  ~DamageTest() override { SetLogLevel(GetEnvironmentLogLevel().value_or(LogLevel::kWarning)); }

  static std::string MakeText(uint64_t index, size_t size = 100) {
    return fmt::format("{:.<{}}", fmt::format("block {} ", index), size);
  }

  uint64_t GetIndex(uint64_t position) const { return first_index_ + (position * stride_); }

  // Afterwards the blocks are in the indexes, and in no cache.
  void WriteBlocks(size_t size = 100) {
    cluster_.StartHealthy();
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      cluster_.WriteText(GetIndex(index), MakeText(index, size));
    }
    size_ = size;
    cluster_.GetSimulator().RunFor(10s);
    cluster_.LosePowerOfStorageNodes();
    cluster_.RestartAndSettle();
  }

  std::vector<uint64_t> FindText(size_t node, std::string_view text) {
    std::vector<uint64_t> offsets;
    for (const auto& [page_index, page] : GetDisk(node).CopyImage()) {
      const size_t offset = std::string_view(page->data(), page->size()).find(text);
      if (offset != std::string_view::npos) offsets.push_back(page_index * page->size() + offset);
    }
    EXPECT_FALSE(offsets.empty());
    return offsets;
  }
  void DamageEveryCopy(size_t node, uint64_t index = kDamagedIndex) {
    for (const uint64_t offset : FindText(node, MakeText(index, 16))) GetDisk(node).FlipBit(offset);
  }

  // Reads through the client, or from the store of `node`. The other blocks must be right.
  size_t CountCorruptBlocks(std::optional<size_t> node = std::nullopt) {
    size_t count = 0;
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      const Result<Block> block =
          node ? cluster_.RunTask(
                     *node, cluster_.GetStore(*node).Read({cluster_.GetNumber(GetIndex(index))}))
               : cluster_.ReadBlock(GetIndex(index));
      count += IsCorrupt(block);
      EXPECT_TRUE(IsCorrupt(block) || (block && block->data.GetView() == MakeText(index, size_)))
          << "index=" << index;
    }
    return count;
  }

  void ExpectIntactReplicas() {
    cluster_.GetSimulator().RunFor(20s);
    for (const size_t node : cluster_.ListReplicaIndexes(cluster_.GetGroup())) {
      EXPECT_EQ(CountCorruptBlocks(node), 0) << "node=" << node;
    }
    EXPECT_THAT(cluster_.ListDifferences(), IsEmpty());
  }

  sim_runtime::SimulatedDisk& GetDisk(size_t node) { return cluster_.GetMachine(node).GetDisk(); }

  BlockScenario cluster_;
  uint64_t first_index_ = 0;
  uint64_t stride_ = 1;
  size_t size_ = 0;
};

TEST_F(DamageTest, ReadRepairsAnUnreadableSector) {
  WriteBlocks(5000);
  const Epoch epoch = cluster_.GetLatestMap().epoch;
  for (const uint64_t offset : FindText(0, MakeText(kDamagedIndex))) {
    GetDisk(0).SetUnreadable(offset, 1, sim_runtime::SectorFault::kPermanent);
  }
  EXPECT_TRUE(cluster_.RunTask(0, cluster_.GetServer(0).Read(cluster_.GetNumber(kDamagedIndex))));
  ExpectIntactReplicas();
  EXPECT_EQ(cluster_.GetLatestMap().epoch, epoch);
}

TEST_F(DamageTest, DrainingDiskThatMissesMergeKeepsLastValidCopy) {
  WriteBlocks(5000);
  const size_t draining = cluster_.GetSecondIndex();
  for (const size_t node : {size_t{0}, draining}) {
    cluster_.GetHooks(node).before_listing = [](BlockRange) { return SleepFor(1h); };
  }
  ASSERT_TRUE(cluster_.RequestDrain(draining));
  cluster_.GetSimulator().RunFor(5s);
  cluster_.KillAndFence(0);
  // After the backfill delay node 0 is not assigned, so another disk becomes the merge target.
  cluster_.GetSimulator().RunFor(11min);
  cluster_.KillAndFence(draining);
  for (const size_t node : {size_t{0}, draining}) cluster_.GetHooks(node) = {};
  DamageEveryCopy(0);
  cluster_.Start(0);
  cluster_.GetSimulator().RunFor(1min);
  EXPECT_EQ(CountCorruptBlocks(), 1);
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(20s);
  EXPECT_EQ(CountCorruptBlocks(), 0);
}

TEST_F(DamageTest, FailedDiskReturnsWithChangedRowOfLostLeaf) {
  WriteBlocks();
  DamageEveryCopy(0);
  cluster_.WriteText(kDamagedIndex, MakeText(kDamagedIndex));
  const size_t failed = cluster_.GetSecondIndex();
  GetDisk(failed).SetFailing(true);
  cluster_.WriteText(0, MakeText(0));
  cluster_.GetSimulator().RunFor(20s);
  cluster_.KillAndFence(failed);
  GetDisk(failed).SetFailing(false);
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(20s);
  EXPECT_EQ(CountCorruptBlocks(), 0);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, BackfillOfLostLeafWaitsUntilFailedDiskIsRemoved) {
  WriteBlocks();
  DamageEveryCopy(0);
  const size_t failed = cluster_.GetSecondIndex();
  GetDisk(failed).SetFailing(true);
  cluster_.WriteText(0, MakeText(0));
  cluster_.GetSimulator().RunFor(1min);
  EXPECT_FALSE(cluster_.GetLatestMap().IsHealthy(cluster_.GetGroup()));
  cluster_.WriteText(1, MakeText(1));
  const size_t corrupt_count = CountCorruptBlocks();
  EXPECT_THAT(corrupt_count, testing::AllOf(testing::Gt(0), testing::Lt(40)));

  ASSERT_TRUE(
      cluster_.RequestChange(cluster::RemoveDisk{cluster_.GetMachine(failed).GetName(), "disk"}));
  EXPECT_TRUE(cluster_.WaitUntil(
      [this] { return cluster_.GetLatestMap().IsHealthy(cluster_.GetGroup()); }, 20s));
  cluster_.KillAndFence(0);
  EXPECT_EQ(CountCorruptBlocks(), corrupt_count);
}

TEST_F(DamageTest, OneDamagedBlockStartsAScrubThatFindsTheOthers) {
  WriteBlocks(5000);
  for (const uint64_t index : {10, 200, 500}) DamageEveryCopy(0, index);
  EXPECT_TRUE(cluster_.RunTask(0, cluster_.GetServer(0).Read(cluster_.GetNumber(10))));
  cluster_.GetSimulator().RunFor(1min);
  EXPECT_EQ(CountCorruptBlocks(0), 0);
}

TEST_F(DamageTest, UnreadableSectorOfTheLastCopyCostsOneBlock) {
  WriteBlocks(5000);
  cluster_.KillAndFence(cluster_.GetSecondIndex());
  cluster_.RestoreDisk(cluster_.GetSecondIndex(), {});
  for (const uint64_t offset : FindText(0, MakeText(kDamagedIndex)))
    GetDisk(0).SetUnreadable(offset);
  cluster_.RestartAndSettle();
  EXPECT_EQ(CountCorruptBlocks(), 1);
}

TEST_F(DamageTest, PrimaryAnswersForALostLeafOnceItIsRefilled) {
  WriteBlocks();
  DamageEveryCopy(0);
  const auto page =
      cluster_.RunTask(0, cluster_.GetServer(0).Scan({{cluster_.GetNumber(0), 1000}}));
  ASSERT_TRUE(page);
  EXPECT_EQ(page->blocks.size(), kBlockCount);
  EXPECT_EQ(cluster_.GetStore(0).GetLostPageCount(), 1);
  EXPECT_LT(cluster_.GetMetric(0, "resync_copied_bytes_total"), 4 * kKiB);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, ReplicasRefillEachOther) {
  WriteBlocks();
  DamageEveryCopy(0, 100);
  DamageEveryCopy(cluster_.GetSecondIndex(), 500);
  EXPECT_GT(CountCorruptBlocks(0), 0);
  EXPECT_GT(CountCorruptBlocks(cluster_.GetSecondIndex()), 0);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, ComparisonContinuesAfterALeafThatEveryReplicaHasLost) {
  WriteBlocks();
  for (const size_t node : {size_t{0}, cluster_.GetSecondIndex()}) DamageEveryCopy(node);
  const size_t client = cluster_.GetClientIndex();
  const auto comparison = cluster_.RunTask(
      client, CompareReplicas(cluster_.GetMembership(client), cluster_.GetClient(client),
                              GetGroupRange(cluster_.GetGroup()), true));
  ASSERT_TRUE(comparison);
  EXPECT_EQ(comparison->remainder.count, 0);
  ASSERT_FALSE(comparison->corrupt_blocks.empty());
  EXPECT_TRUE(comparison->corrupt_blocks.front().range.Contains(cluster_.GetNumber(kDamagedIndex)));
}

TEST_F(DamageTest, OverlappingLostRangesCostOnlyTheirIntersection) {
  WriteBlocks();
  const Version version = cluster_.IssueVersion();
  for (const auto& [node, index] : {std::pair(size_t{0}, 100), {cluster_.GetSecondIndex(), 130}}) {
    ASSERT_TRUE(cluster_.RunTask(
        node, cluster_.GetStore(node).MarkDamaged({{cluster_.GetNumber(index), 40}, version})));
  }
  cluster_.GetSimulator().RunFor(30s);
  EXPECT_EQ(CountCorruptBlocks(0), 10);
  EXPECT_EQ(CountCorruptBlocks(cluster_.GetSecondIndex()), 10);
}

TEST_F(DamageTest, ScrubRefillsALostLeaf) {
  cluster_.server_options.scrub_pause = 2min;
  WriteBlocks();
  DamageEveryCopy(0);
  cluster_.GetSimulator().RunFor(3min);
  EXPECT_EQ(cluster_.GetStore(0).GetLostPageCount(), 1);
  EXPECT_EQ(CountCorruptBlocks(0), 0);
}

TEST_F(DamageTest, MergeKeepsWhatEitherReplicaHasLost) {
  stride_ = kStride;
  WriteBlocks();
  // The replicas' lost leaves then differ from the other's.
  for (const uint64_t index : {101, 501}) cluster_.WriteText(GetIndex(index), MakeText(index));
  cluster_.LosePowerOfStorageNodes();
  DamageEveryCopy(0, 100);
  DamageEveryCopy(cluster_.GetSecondIndex(), 500);
  cluster_.RestartAndSettle();
  EXPECT_EQ(cluster_.GetStore(0).GetLostPageCount(), 1);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, ReturningReplicaKeepsWhatItsSourceHasLost) {
  stride_ = kStride;
  WriteBlocks();
  cluster_.KillAndFence(cluster_.GetSecondIndex());
  cluster_.GetSimulator().RunFor(20s);
  cluster_.KillAndFence(0);
  DamageEveryCopy(0);
  cluster_.Start(0);
  EXPECT_GT(CountCorruptBlocks(), 0);
  cluster_.RestartAndSettle();
  ExpectIntactReplicas();
}

TEST_F(DamageTest, SlowBadSectorIsRepairedAfterTheDiskReturns) {
  WriteBlocks(5000);
  GetDisk(0).GetOptions().read_error_latency = 7s;
  for (const uint64_t offset : FindText(0, MakeText(kDamagedIndex)))
    GetDisk(0).SetUnreadable(offset);
  std::ignore = cluster_.RunTask(0, cluster_.GetServer(0).Read(cluster_.GetNumber(kDamagedIndex)));
  cluster_.GetSimulator().RunFor(10s);
  EXPECT_EQ(cluster_.GetMetric(0, "block_repairs_total"), 1);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, LostLeafOfTheLastCopyIsNotAbsentOnANewReplica) {
  WriteBlocks();
  DamageEveryCopy(0);
  cluster_.KillAndFence(cluster_.GetSecondIndex());
  cluster_.RestoreDisk(cluster_.GetSecondIndex(), {});
  cluster_.RestartAndSettle();
  EXPECT_THAT(CountCorruptBlocks(), testing::AllOf(testing::Gt(0), testing::Lt(40)));
  cluster_.KillAndFence(0);
  EXPECT_THAT(CountCorruptBlocks(), testing::AllOf(testing::Gt(0), testing::Lt(40)));
}

TEST_F(DamageTest, HungReadOfTheIndexDetachesTheDiskUntilItRecovers) {
  WriteBlocks();
  const Incarnation incarnation = cluster_.GetMembership(0).GetIncarnation();
  const auto is_detached = [&] { return !cluster_.GetLatestMap().IsOnline(cluster_.GetDiskId(0)); };
  const auto read = [](store::BlockStore& store, BlockNumber number) -> Task<> {
    EXPECT_TRUE(co_await store.Read({number}));
  };
  GetDisk(0).SetHung(true);
  cluster_.GetMachine(0).GetScope().Spawn(
      read(cluster_.GetStore(0), cluster_.GetNumber(kDamagedIndex)));
  ASSERT_TRUE(cluster_.WaitUntil(is_detached, 5500ms));
  cluster_.GetSimulator().RunFor(50s);
  EXPECT_TRUE(is_detached() && cluster_.GetLatestMap().IsLive(incarnation));
  GetDisk(0).SetHung(false);
  EXPECT_TRUE(cluster_.WaitUntilHealthy());
}

// Overwrites block 1, cuts the power, and makes that write's batch unreadable on node 0.
void LoseBatch(BlockScenario& cluster, size_t later_write_count) {
  cluster.StartHealthy();
  cluster.WriteText(1, "old contents");
  cluster.GetSimulator().RunFor(10s);
  cluster.WriteText(1, "new contents");
  for (size_t i = 0; i < later_write_count; ++i) cluster.WriteText(2 + i, "later");
  // The controller then has the write counters, and the blocks are still only in the journals.
  cluster.GetSimulator().RunFor(3s);
  cluster.LosePowerOfStorageNodes();
  sim_runtime::SimulatedDisk& disk = cluster.GetMachine(0).GetDisk();
  for (const auto& [page_index, page] : disk.CopyImage()) {
    if (std::string_view(page->data(), page->size()).contains("new contents")) {
      disk.SetUnreadable(page_index * page->size());
    }
  }
}

TEST_F(DamageTest, ReplicaThatDropsABatchIsNotCompleteUntilItHasResynced) {
  for (const size_t later_write_count : {0, 3}) {
    BlockScenario cluster;
    LoseBatch(cluster, later_write_count);
    cluster.StartStorageNodesExcept(cluster.GetSecondIndex());
    cluster.GetSimulator().RunFor(2min);
    EXPECT_EQ(cluster.ReadStoredText(0, 1), "old contents");
    EXPECT_FALSE(cluster.GetLatestMap().IsWritable(cluster.GetGroup()));
    cluster.RestartAndSettle();
    EXPECT_EQ(cluster.ReadStoredText(0, 1), "new contents");
    EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
  }
}

TEST_F(DamageTest, LastReplicaThatDropsABatchServesNoOldContents) {
  const auto is_group_served = [](size_t later_write_count) {
    BlockScenario cluster;
    LoseBatch(cluster, later_write_count);
    cluster.RestoreDisk(cluster.GetSecondIndex(), {});
    CHECK(cluster.StartAll());
    cluster.GetSimulator().RunFor(2min);
    return cluster.GetLatestMap().IsWritable(cluster.GetGroup());
  };
  EXPECT_FALSE(is_group_served(0));
  EXPECT_FALSE(is_group_served(3));
  const ScopedRuleRemoval removal("lost_batch_resets_write_counter");
  EXPECT_TRUE(is_group_served(3));
}

TEST_F(DamageTest, BlockThatWasUnreadableDuringAResyncIsCopiedLater) {
  WriteBlocks(5000);
  const size_t target = cluster_.GetSecondIndex();
  // A lower offset is in the journal.
  const uint64_t offset = std::ranges::max(FindText(0, MakeText(kDamagedIndex, 16)));
  GetDisk(0).FlipBit(offset);
  cluster_.KillAndFence(target);
  cluster_.RestoreDisk(target, {});
  ASSERT_TRUE(cluster_.StartAll() && cluster_.WaitUntilHealthy());
  cluster_.LosePowerOfStorageNodes();
  ASSERT_TRUE(cluster_.StartAll() && cluster_.WaitUntilHealthy());
  GetDisk(0).FlipBit(offset);
  ExpectIntactReplicas();
}

TEST_F(DamageTest, DiskThatWasDrainedWhileAbsentSuppliesTheLastValidCopy) {
  WriteBlocks(5000);
  DamageEveryCopy(0);
  const size_t drained = cluster_.GetSecondIndex();
  cluster_.KillAndFence(drained);
  cluster_.GetSimulator().RunFor(11min);
  ASSERT_TRUE(cluster_.RequestDrain(drained));
  ASSERT_TRUE(cluster_.StartAll());
  ExpectIntactReplicas();
  cluster_.GetSimulator().RunFor(20s);
  EXPECT_THAT(cluster_.GetStore(drained).ListGroups(), IsEmpty());
}

TEST_F(DamageTest, DiskThatLostItsAssignmentWhileOfflineSuppliesTheLastValidCopy) {
  WriteBlocks(5000);
  DamageEveryCopy(0);
  cluster_.KillAndFence(cluster_.GetSecondIndex());
  for (const size_t node : {size_t{0}, cluster_.GetSecondIndex()}) {
    ASSERT_TRUE(cluster_.RequestDrain(node));
    cluster_.GetSimulator().RunFor(20s);
  }
  ASSERT_TRUE(cluster_.StartAll());
  ExpectIntactReplicas();
}

TEST_F(DamageTest, FirstOfTwoReturningDisksSuppliesTheLastValidCopy) {
  WriteBlocks(5000);
  DamageEveryCopy(0);
  for (int round = 0; round < 2; ++round) {
    const std::vector<size_t> replicas = cluster_.ListReplicaIndexes(cluster_.GetGroup());
    cluster_.KillAndFence(std::ranges::max(replicas));
    cluster_.GetSimulator().RunFor(11min);
  }
  ASSERT_EQ(CountCorruptBlocks(), 1);
  // The group is then planned only after both disks have returned.
  cluster_.LosePowerOfStorageNodes();
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(20s);
  // Only a read or a scrub makes the damaged disk repair its own copy.
  for (const size_t node : cluster_.ListReplicaIndexes(cluster_.GetGroup())) {
    EXPECT_TRUE(cluster_.CallNode(node, ReadBlockRequest{{cluster_.GetNumber(kDamagedIndex)}}));
  }
  ExpectIntactReplicas();
}

// The parameter is the delay of each read on the disk that has the valid copy.
class PlaceholderTest : public DamageTest, public testing::WithParamInterface<Duration> {};

TEST_P(PlaceholderTest, ReturningDiskSuppliesItsCopyBeforeItsResyncEnds) {
  WriteBlocks(5000);
  DamageEveryCopy(0);
  const size_t returning = cluster_.GetSecondIndex();
  cluster_.KillAndFence(returning);
  cluster_.GetSimulator().RunFor(11min);
  const size_t backfilled = std::ranges::max(cluster_.ListReplicaIndexes(cluster_.GetGroup()));
  ASSERT_EQ(cluster_.GetStore(backfilled).ListPlaceholders(cluster_.GetGroup()).size(), 1);
  cluster_.KillAndFence(0);
  cluster_.GetHooks(returning).before_read = [](BlockNumber) { return SleepFor(GetParam()); };
  cluster_.Start(returning);
  ASSERT_TRUE(cluster_.WaitUntil([&] {
    const cluster::Replica* replica =
        FindReplica(cluster_.GetLatestMap(), cluster_.GetGroup(), cluster_.GetDiskId(returning));
    return replica != nullptr && replica->is_complete;
  }));
  EXPECT_TRUE(cluster_.RunTask(
      backfilled, cluster_.GetStore(backfilled).Read({cluster_.GetNumber(kDamagedIndex)})));
}

INSTANTIATE_TEST_SUITE_P(ReadDelays, PlaceholderTest, testing::Values(0s, 1s));

TEST_F(DamageTest, ReplicaRepairsItsPlaceholderWhenTheWriteSetChanges) {
  WriteBlocks(5000);
  const BlockNumber number = cluster_.GetNumber(kDamagedIndex);
  const Version version = cluster_.ReadBlock(kDamagedIndex).value().version;
  // No resync gets as far as its digests.
  for (size_t node = 0; node < cluster_.GetClientIndex(); ++node) {
    cluster_.GetHooks(node).before_listing = [number](BlockRange range) {
      return SleepFor(range == BlockRange{number, 1} ? 0s : 1h);
    };
  }
  store::BlockStore& store = cluster_.GetStore(0);
  ASSERT_TRUE(cluster_.RunTask(
      0, store.Write({store::MakeCorruptBlock({{number, 1}, version})}, {.is_repair = true})));
  ASSERT_TRUE(cluster_.RunTask(0, store.RefreshDigests()));
  ASSERT_TRUE(IsCorrupt(cluster_.RunTask(0, store.Read({number}))));
  ASSERT_TRUE(cluster_.RequestChange(cluster::SetReplicaCount{3}));
  cluster_.GetSimulator().RunFor(2s);
  EXPECT_TRUE(cluster_.RunTask(0, store.Read({number})));
}

TEST_F(DamageTest, LowerReplicaCountKeepsTheLastValidCopyOfUnreadBlocks) {
  WriteBlocks(5000);
  ASSERT_TRUE(cluster_.RequestChange(cluster::SetReplicaCount{3}));
  cluster_.GetSimulator().RunFor(1min);
  cluster_.LosePowerOfStorageNodes();
  cluster_.RestartAndSettle();
  const auto nodes = cluster_.ListReplicaIndexes(cluster_.GetGroup());
  ASSERT_EQ(nodes.size(), 3);
  // Each node has the only valid copy of one block.
  for (const size_t valid_node : nodes) {
    for (const size_t node : nodes) {
      if (node != valid_node) DamageEveryCopy(node, kDamagedIndex + (10 * valid_node));
    }
  }
  ASSERT_TRUE(cluster_.RequestChange(cluster::SetReplicaCount{2}));
  cluster_.GetSimulator().RunFor(20s);
  EXPECT_EQ(cluster_.ListReplicaIndexes(cluster_.GetGroup()).size(), 2);
  EXPECT_EQ(CountCorruptBlocks(), 0);
}

TEST_F(DamageTest, ReturningDiskRepairsUnreadDamageBeforeItDisplacesItsReplacement) {
  WriteBlocks(5000);
  const size_t returning = cluster_.GetSecondIndex();
  cluster_.KillAndFence(returning);
  cluster_.GetSimulator().RunFor(11min);
  ASSERT_TRUE(cluster_.GetLatestMap().IsHealthy(cluster_.GetGroup()));
  for (const size_t node : {size_t{0}, returning}) DamageEveryCopy(node);
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(20s);
  ASSERT_THAT(cluster_.ListReplicaIndexes(cluster_.GetGroup()),
              testing::UnorderedElementsAre(0, returning));
  EXPECT_EQ(CountCorruptBlocks(), 0);
}

// Its journal has a row in the range of the leaf, with an older version than another row there.
TEST_F(DamageTest, ReturningDiskWithLostLeafDisplacesItsReplacement) {
  WriteBlocks();
  const size_t returning = cluster_.GetSecondIndex();
  const Block block = cluster_.ReadBlock(kDamagedIndex).value();
  Block late_write = block;
  ++late_write.version;
  for (const size_t node : {size_t{0}, returning}) {
    ASSERT_TRUE(cluster_.RunTask(node, cluster_.GetStore(node).Write({late_write}, {})));
  }
  cluster_.KillAndFence(returning);
  cluster_.GetSimulator().RunFor(11min);
  DamageEveryCopy(returning, kDamagedIndex + 1);
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(1min);
  EXPECT_THAT(cluster_.ListReplicaIndexes(cluster_.GetGroup()),
              testing::UnorderedElementsAre(0, returning));
  EXPECT_EQ(CountCorruptBlocks(returning), 0);
}

TEST_F(DamageTest, DisplacedDiskKeepsLastValidCopyUntilPlaceholdersAreRepaired) {
  WriteBlocks(5000);
  const BlockNumber number = cluster_.GetNumber(kDamagedIndex);
  const Version version = cluster_.ReadBlock(kDamagedIndex).value().version;
  const size_t returning = cluster_.GetSecondIndex();
  const auto store_placeholder = [&](size_t node) {
    store::BlockStore& store = cluster_.GetStore(node);
    ASSERT_TRUE(cluster_.RunTask(
        node, store.Write({store::MakeCorruptBlock({{number, 1}, version})}, {.is_repair = true})));
    ASSERT_TRUE(cluster_.RunTask(node, store.RefreshDigests()));
  };
  store_placeholder(returning);
  cluster_.KillAndFence(returning);
  cluster_.GetSimulator().RunFor(11min);
  const size_t displaced = std::ranges::max(cluster_.ListReplicaIndexes(cluster_.GetGroup()));
  // Every request for the valid copy times out until the returning disk has replaced this one.
  cluster_.GetHooks(displaced).before_read = [number](BlockNumber read_number) {
    return SleepFor(read_number == number ? 3s : 0s);
  };
  store_placeholder(0);
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(1min);
  ASSERT_THAT(cluster_.ListReplicaIndexes(cluster_.GetGroup()),
              testing::UnorderedElementsAre(0, returning));

  cluster_.GetHooks(displaced) = {};
  ExpectIntactReplicas();
  cluster_.GetSimulator().RunFor(20s);
  EXPECT_EQ(std::ranges::count(cluster_.GetStore(displaced).ListGroups(), cluster_.GetGroup()), 0);
}

TEST_F(DamageTest, RestartsBesideAPermanentlyLostBlockDoNotGrowTheMap) {
  WriteBlocks(5000);
  DamageEveryCopy(0);
  cluster_.KillAndFence(cluster_.GetSecondIndex());
  cluster_.RestoreDisk(cluster_.GetSecondIndex(), {});
  for (int round = 0; round < 6; ++round) {
    cluster_.RestartAndSettle();
    cluster_.KillAndFence(cluster_.ListReplicaIndexes(cluster_.GetGroup()).at(round % 2));
    cluster_.GetSimulator().RunFor(2min);
  }
  cluster_.RestartAndSettle();
  cluster_.GetSimulator().RunFor(1min);
  const cluster::GroupRecord group = cluster_.GetLatestMap().groups[cluster_.GetGroup()];
  // One set for each of the two disks outside the write set.
  EXPECT_LE(group.past_write_sets.size(), 2);
  cluster_.GetSimulator().RunFor(5min);
  EXPECT_TRUE(cluster_.GetLatestMap().groups[cluster_.GetGroup()] == group);
  EXPECT_EQ(CountCorruptBlocks(), 1);
}

class RemovedDiskTest : public DamageTest {
 protected:
  // Node 0 loses a leaf that `change_leaf` has changed since the other replica left.
  void LoseLeafAndReturnRemovedDisk(const std::function<void()>& change_leaf,
                                    Duration checkpoint_delay = 20s) {
    const size_t removed = cluster_.GetSecondIndex();
    cluster_.KillAndFence(removed);
    change_leaf();
    cluster_.GetSimulator().RunFor(checkpoint_delay);
    cluster_.KillAndFence(0);
    DamageEveryCopy(0);
    cluster_.Start(0);
    cluster_.GetSimulator().RunFor(1min);
    ASSERT_TRUE(
        cluster_.RequestChange(cluster::RemoveNode{cluster_.GetMachine(removed).GetName()}));
    cluster_.GetSimulator().RunFor(1min);
    cluster_.RestartAndSettle();
    cluster_.GetSimulator().RunFor(1min);
  }
};

TEST_F(RemovedDiskTest, SuppliesMetadataOfALostLeafThatHasChanged) {
  WriteBlocks();
  LoseLeafAndReturnRemovedDisk([&] { cluster_.WriteText(kDamagedIndex, MakeText(kDamagedIndex)); });
  EXPECT_EQ(CountCorruptBlocks(), 0);
  ExpectIntactReplicas();
}

// The parameter is the number of blocks that one tombstone discards.
class DiscardBesideRemovedDiskTest : public RemovedDiskTest,
                                     public testing::WithParamInterface<uint64_t> {};

TEST_P(DiscardBesideRemovedDiskTest, SuppliesMetadataAndRevivesNoBlock) {
  stride_ = 8;
  WriteBlocks();
  const uint64_t first_index = GetIndex(kDamagedIndex) + 1;
  for (uint64_t offset = 0; offset < 6; ++offset) cluster_.WriteText(first_index + offset, "old");
  cluster_.GetSimulator().RunFor(20s);
  LoseLeafAndReturnRemovedDisk(
      [&] {
        // The first tombstone expires on node 0, and the second does not.
        cluster_.DiscardBlocks(first_index, GetParam());
        cluster_.WriteText(first_index + 2, "new");
        cluster_.GetSimulator().RunFor(1min);
        cluster_.WriteText(first_index + 3, "new");
        cluster_.GetSimulator().RunFor(14s);
        cluster_.DiscardBlocks(first_index + 4, GetParam());
      },
      /*checkpoint_delay=*/6s);
  EXPECT_EQ(CountCorruptBlocks(), 0);
  const std::string kept = GetParam() == 1 ? "old" : "";
  const std::array<std::string, 6> expected_texts{"", kept, "new", "new", "", kept};
  for (uint64_t offset = 0; offset < expected_texts.size(); ++offset) {
    const Result<Block> block = cluster_.ReadBlock(first_index + offset);
    EXPECT_TRUE(block && block->data.GetView() == expected_texts[offset]) << "offset=" << offset;
  }
  ExpectIntactReplicas();
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, DiscardBesideRemovedDiskTest, testing::Values(1, 2));

TEST_F(RemovedDiskTest, ServesNoMetadataOfALeafWhoseLatestRowIsLost) {
  WriteBlocks();
  LoseLeafAndReturnRemovedDisk([&] {
    cluster_.WaitForCopyOfRecentWrites();
    const Block lost_block = cluster_.MakeTextBlock(kDamagedIndex, MakeText(kDamagedIndex));
    ASSERT_TRUE(cluster_.RunTask(0, cluster_.GetStore(0).Write({lost_block}, {})));
  });
  // Any of the returned rows may be the outdated one, so all are hidden until the loss is accepted.
  EXPECT_TRUE(IsCorrupt(cluster_.ReadBlock(kDamagedIndex)));
  const size_t corrupt_count = CountCorruptBlocks();
  // An open bug: only one of them has changed. See docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(corrupt_count, 1), "corrupt_count");
  size_t salvaged_count = 0;
  const SalvageFunction salvage = [&salvaged_count](const Block& block) {
    ++salvaged_count;
    return block.data;
  };
  const size_t node = cluster_.ListReplicaIndexes(cluster_.GetGroup()).front();
  ASSERT_TRUE(cluster_.RunTask(
      node,
      DiscardLostRanges(cluster_.GetMembership(node), cluster_.GetDiskId(node),
                        cluster_.GetStore(node), GetGroupRange(cluster_.GetGroup()), salvage)));
  EXPECT_EQ(salvaged_count, corrupt_count);
  ExpectIntactReplicas();
}

TEST_F(RemovedDiskTest, SuppliesFileDataOfALostLeafThatHasChanged) {
  first_index_ = kFirstFileDataIndex;
  stride_ = 2;
  WriteBlocks();
  const uint64_t added_index = GetIndex(kDamagedIndex) + 1;
  LoseLeafAndReturnRemovedDisk([&] { cluster_.WriteText(added_index, "later"); });
  EXPECT_EQ(cluster_.ReadText(added_index), "later");
  ExpectIntactReplicas();
}

TEST_F(RemovedDiskTest, SuppliesFileDataOfARangeThatStaysDamaged) {
  first_index_ = kFirstFileDataIndex;
  stride_ = 2;
  WriteBlocks();
  // No other disk has this block, so no digest matches that of the lost leaf.
  const Block lost_block = cluster_.MakeTextBlock(GetIndex(kDamagedIndex) + 1, "lost");
  LoseLeafAndReturnRemovedDisk([&] {
    cluster_.WaitForCopyOfRecentWrites();
    ASSERT_TRUE(cluster_.RunTask(0, cluster_.GetStore(0).Write({lost_block}, {})));
  });
  EXPECT_TRUE(IsCorrupt(cluster_.ReadBlock(GetBlockIndex(lost_block.range.first))));
  const GroupId group = cluster_.GetGroup();
  for (const size_t node : cluster_.ListReplicaIndexes(group)) {
    ASSERT_FALSE(cluster_.GetStore(node).ListDamagedRanges(group).empty());
    EXPECT_EQ(CountCorruptBlocks(node), 0) << "node=" << node;
  }

  // Accepting the loss of the range keeps those blocks.
  for (const size_t node : cluster_.ListReplicaIndexes(group)) {
    const Result<bool> has_damage = cluster_.RunTask(
        node, DiscardLostRanges(cluster_.GetMembership(node), cluster_.GetDiskId(node),
                                cluster_.GetStore(node), GetGroupRange(group)));
    ASSERT_TRUE(has_damage);
  }
  ExpectIntactReplicas();
  for (const size_t node : cluster_.ListReplicaIndexes(group)) {
    EXPECT_THAT(cluster_.GetStore(node).ListDamagedRanges(group), IsEmpty());
  }
}

TEST_F(DamageTest, RangeRepairEndsWhenItsDiskLeavesTheGroup) {
  WriteBlocks();
  const GroupId group = cluster_.GetGroup();
  cluster_.GetHooks(0).before_write = [group](BlockNumber number) {
    return SleepFor(GetGroupId(number) == group ? 30s : 0s);
  };
  DamageEveryCopy(0);
  EXPECT_GT(CountCorruptBlocks(0), 0);
  cluster_.GetSimulator().RunFor(5s);
  ASSERT_TRUE(cluster_.RequestDrain(0));
  cluster_.GetSimulator().RunFor(2min);
  EXPECT_THAT(cluster_.GetStore(0).ListGroups(), IsEmpty());
}

TEST_F(DamageTest, DrainThatLeavesTooFewDomainsIsRefusedWhileGroupsAreUnavailable) {
  BlockScenario cluster(3, {.replica_count = 3});
  cluster.StartHealthy();
  for (const size_t node : {0, 1, 2}) cluster.KillAndFence(node);
  const Result<> result = cluster.RequestDrain(1);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
}

TEST_F(DamageTest, DiskThatReturnsAfterItsRemovalSuppliesTheLastValidCopy) {
  cluster_.StartHealthy();
  const size_t client = cluster_.GetClientIndex();
  const Buffer data = Buffer::CopyFrom(MakeText(kDamagedIndex, 200 * kKiB));
  // Rebalancing returns some of the groups to the disk in any case.
  std::vector<Block> blocks;
  for (size_t group = 0; group < cluster_.GetLatestMap().groups.size(); ++group) {
    if (std::ranges::count(cluster_.ListReplicaIndexes(group), 0) == 0) continue;
    blocks.push_back(MakeBlock(MakeBlockNumber(group, 1), cluster_.IssueVersion(), data));
  }
  cluster_.WriteBlocks(blocks);
  cluster_.GetSimulator().RunFor(10s);
  for (size_t node = 1; node < client; ++node) DamageEveryCopy(node);
  cluster_.KillAndFence(0);
  ASSERT_TRUE(cluster_.RequestChange(cluster::RemoveNode{cluster_.GetMachine(0).GetName()}));
  const auto count_corrupt_blocks = [&] {
    cluster_.GetSimulator().RunFor(20s);
    return std::ranges::count_if(blocks, [&](const Block& block) {
      return IsCorrupt(
          cluster_.RunTask(client, cluster_.GetClient(client).Read({block.range.first})));
    });
  };
  EXPECT_EQ(count_corrupt_blocks(), blocks.size());
  ASSERT_TRUE(cluster_.StartAll());
  EXPECT_EQ(count_corrupt_blocks(), 0);
  EXPECT_THAT(cluster_.ListDifferences(), IsEmpty());
}

// The parameter selects the replica that has the only, corrupt copy of a write.
class UnacknowledgedDamageTest : public DamageTest, public testing::WithParamInterface<size_t> {
 protected:
  // Calls `stop_nodes` with the other replica. Returns whether that one then reports the log record
  // as absent, and not as corrupt.
  bool IsLogReadableAfter(const std::function<void(size_t)>& stop_nodes) {
    const std::vector<size_t> replicas = cluster_.ListReplicaIndexes(cluster_.GetGroup());
    const size_t damaged = replicas[GetParam()];
    const size_t intact = replicas[1 - GetParam()];
    const Block block = cluster_.MakeTextBlock(kDamagedIndex, MakeText(kDamagedIndex, 200 * kKiB));
    cluster_.GetMembership(cluster_.GetClientIndex())
        .GetVersionClock()
        .AddBoundSource([version = block.version] { return version; });
    record_ = cluster_.MakeTextBlock(kFirstCommitRecordIndex, block.data.GetView());
    EXPECT_TRUE(cluster_.RunTask(damaged, cluster_.GetStore(damaged).Write({block, record_}, {})));
    DamageEveryCopy(damaged);
    stop_nodes(intact);
    cluster_.RestartAndSettle();

    const Result<Block> stored =
        cluster_.RunTask(intact, cluster_.GetStore(intact).Read({record_.range.first}));
    EXPECT_TRUE(IsCorrupt(stored) || !stored.value().IsPresent());
    cluster_.WriteBlocks({block});
    EXPECT_TRUE(cluster_.ReadText(kDamagedIndex) == block.data.GetView());
    return stored.has_value();
  }

  Block record_;
};

TEST_P(UnacknowledgedDamageTest, LogStaysReadableAndItsReplayRepairsTheBlock) {
  cluster_.StartHealthy();
  const bool is_readable = IsLogReadableAfter([&](size_t) { cluster_.LosePowerOfStorageNodes(); });
  // See docs/known-issues.md. The disks have the same state as in the next test.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");
}

TEST_P(UnacknowledgedDamageTest, AcknowledgedRecordIsNotAbsentOnARestoredDisk) {
  cluster_.StartHealthy();
  EXPECT_FALSE(IsLogReadableAfter([&](size_t intact) {
    const DiskSnapshot snapshot = cluster_.CopyDisk(intact);
    cluster_.WriteBlocks({record_});
    cluster_.LosePowerOfStorageNodes();
    cluster_.RestoreDisk(intact, snapshot);
  }));
}

TEST_P(UnacknowledgedDamageTest, LogStaysReadableOnANodeThatHasNotCrashed) {
  cluster_.StartHealthy();
  EXPECT_TRUE(IsLogReadableAfter([&](size_t intact) {
    cluster_.PartitionFromControllers(intact);
    for (size_t index = 0; index < cluster_.GetClientIndex(); ++index) {
      if (index != intact) cluster_.LosePower(index);
    }
    cluster_.GetSimulator().RunFor(20s);
    cluster_.GetSimulator().GetNetwork().Heal();
  }));
}

TEST_P(UnacknowledgedDamageTest, LogStaysReadableIfTwoReplicasLackTheRecord) {
  cluster_.StartHealthy();
  ASSERT_TRUE(cluster_.RequestChange(cluster::SetReplicaCount{3}));
  cluster_.GetSimulator().RunFor(10s);
  EXPECT_TRUE(IsLogReadableAfter([&](size_t) { cluster_.LosePowerOfStorageNodes(); }));
}

TEST_P(UnacknowledgedDamageTest, FileDataOfALostLeafDoesNotLookDiscardedBesideItsRecord) {
  cluster_.StartHealthy();
  const size_t damaged = cluster_.ListReplicaIndexes(cluster_.GetGroup())[GetParam()];
  record_ = cluster_.MakeTextBlock(kFirstCommitRecordIndex, "record");
  cluster_.GetMembership(cluster_.GetClientIndex())
      .GetVersionClock()
      .AddBoundSource([version = record_.version] { return version; });
  store::BlockStore& store = cluster_.GetStore(damaged);
  ASSERT_TRUE(cluster_.RunTask(damaged, store.Write({record_}, {})));
  const store::DamagedRange lost_data{
      {cluster_.GetNumber(kDamagedIndex), 1}, cluster_.IssueVersion(), /*digest=*/1};
  ASSERT_TRUE(cluster_.RunTask(damaged, store.MarkDamaged(lost_data)));
  cluster_.LosePowerOfStorageNodes();
  cluster_.RestartAndSettle();
  ASSERT_EQ(cluster_.ReadText(kFirstCommitRecordIndex), "record");
  // A recovery replays the record only if its file data is present or has a tombstone.
  for (const size_t node : cluster_.ListReplicaIndexes(cluster_.GetGroup())) {
    const Result<Block> data = cluster_.CallNode(
        node, ReadBlockRequest{{.number = lost_data.range.first, .chunk_count = 0}});
    EXPECT_TRUE(data ? data->version == 0 : node == damaged) << "node=" << node;
  }
}

INSTANTIATE_TEST_SUITE_P(Replicas, UnacknowledgedDamageTest, testing::Values(0, 1));

}  // namespace
}  // namespace wutong::block
