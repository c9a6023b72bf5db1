#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

using testing::IsEmpty;

constexpr size_t kDataBytes = 64 * kKiB;

std::string MakeData(uint64_t index, std::string_view generation = "first") {
  std::string data = fmt::format("block {} {}.", index, generation);
  data.resize(kDataBytes, 'x');
  return data;
}

void WriteData(BlockScenario& cluster, uint64_t count, std::string_view generation = "first") {
  for (uint64_t index = 0; index < count; ++index) {
    cluster.WriteText(index, MakeData(index, generation));
  }
}

void ExpectStoredData(BlockScenario& cluster, size_t node, uint64_t count,
                      std::string_view generation = "first") {
  for (uint64_t index = 0; index < count; ++index) {
    ASSERT_TRUE(cluster.ReadStoredText(node, index) == MakeData(index, generation)) << index;
  }
}

// Flips a bit of every page of the node's disk that starts with the data of block `index`.
void CorruptData(BlockScenario& cluster, size_t node, uint64_t index) {
  CHECK(cluster.RunTask(node, cluster.GetStore(node).RefreshDigests()));
  sim_runtime::SimulatedDisk& disk = cluster.GetMachine(node).GetDisk();
  const std::string prefix = MakeData(index).substr(0, 32);
  for (const auto& [page_index, page] : disk.CopyImage()) {
    if (std::string_view(page->data(), prefix.size()) != prefix) continue;
    disk.FlipBit(page_index * Buffer::kPageSize + 100);
  }
  CHECK(IsCorrupt(cluster.RunTask(node, cluster.GetStore(node).Read({cluster.GetNumber(index)}))));
}

TEST(ResyncTest, CostFollowsWhatChanged) {
  constexpr uint64_t kBlockCount = 100'000;
  constexpr uint64_t kStride = 64;
  BlockScenario cluster;
  cluster.StartHealthy();
  std::vector<Block> blocks;
  blocks.reserve(kBlockCount);
  for (uint64_t i = 0; i < kBlockCount; ++i) {
    blocks.push_back(cluster.MakeTextBlock(i * kStride, "entry"));
  }
  cluster.WriteBlocks(std::move(blocks));

  for (const uint64_t change_count : {0, 10, 100}) {
    cluster.KillAndFence(0);
    for (uint64_t i = 0; i < change_count; ++i) {
      cluster.WriteText((i * 997 + change_count) * kStride, MakeData(i));
      cluster.DiscardBlocks((i * 991 + 500 + change_count) * kStride);
    }
    const int64_t copied_bytes = cluster.SumMetric("resync_copied_bytes_total");
    const int64_t listed_count = cluster.SumMetric("resync_listed_entries_total");
    cluster.RestartAndSettle();
    EXPECT_EQ(cluster.SumMetric("resync_copied_bytes_total") - copied_bytes,
              change_count * kDataBytes);
    // Each change costs at most the listing of one leaf of the digest tree.
    EXPECT_LE(cluster.SumMetric("resync_listed_entries_total") - listed_count,
              2 * change_count * (1 << store::kDigestLeafBitCount) / kStride);
    cluster.GetSimulator().RunFor(30s);
  }
  EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
}

TEST(ResyncTest, ReturningReplicaServesNoReadBeforeItCatchesUp) {
  BlockScenario cluster;
  cluster.StartHealthy();
  cluster.WriteText(1, "old");
  cluster.KillAndFence(0);
  cluster.WriteText(1, "new");
  cluster.GetHooks(0).before_listing = [](BlockRange) { return SleepFor(1s); };
  ASSERT_TRUE(cluster.StartAll());
  EXPECT_EQ(cluster.ReadStoredText(0, 1), "old");
  EXPECT_EQ(cluster.CallNode(0, ReadBlockRequest{{cluster.GetNumber(1)}}).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(cluster.RunTask(0, cluster.GetClient(0).Read({cluster.GetNumber(1)}))->data.GetView(),
            "new");
}

TEST(ResyncTest, OldDiskCatchesUpWithoutRevivingBlocks) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 40);
  const DiskSnapshot snapshot = cluster.CopyDisk(0);
  WriteData(cluster, 20, "second");
  cluster.DiscardBlocks(20, 10);
  cluster.GetSimulator().RunFor(1min);
  cluster.DiscardBlocks(30, 10);
  cluster.Kill(0);
  cluster.RestoreDisk(0, snapshot);
  cluster.RestartAndSettle();
  ExpectStoredData(cluster, 0, 20, "second");
  for (int index = 20; index < 40; ++index) EXPECT_EQ(cluster.ReadStoredText(0, index), "");
  EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
}

TEST(ResyncTest, EmptyDiskIsRefilled) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 40);
  std::vector<Block> entries;
  for (uint64_t i = 1; i <= 10'000; ++i) entries.push_back(cluster.MakeTextBlock(i << 34, "entry"));
  cluster.WriteBlocks(entries);
  cluster.Kill(0);
  cluster.RestoreDisk(0, {});
  cluster.RestartAndSettle();
  ExpectStoredData(cluster, 0, 40);
  EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
}

TEST(ResyncTest, FullDiskResyncsSmallDifferenceIntoItsReserve) {
  BlockScenario cluster(2);
  cluster.disk_bytes = 128 * kMiB;
  cluster.StartHealthy();
  const auto write_to_store = [&](size_t node, uint64_t index) {
    const Block block =
        MakeBlock(cluster.GetNumber(index), 1, Buffer::CopyFrom(std::string(256 * kKiB, 'x')));
    return cluster.RunTask(node,
                           cluster.GetStore(node).Write({block}, {.is_file_data = node == 0}));
  };
  // Node 1 ends with one block that node 0 has no room for.
  uint64_t index = 0;
  while (write_to_store(1, index) && write_to_store(0, index)) ++index;
  cluster.KillAndFence(0);
  cluster.RestartAndSettle();
  EXPECT_EQ(cluster.ReadStoredText(0, index).size(), 256 * kKiB);
}

TEST(ResyncTest, ResumesAfterFailureOfEitherEndAndReportsProgress) {
  constexpr uint64_t kBlockCount = 600;
  for (const bool fails_source : {false, true}) {
    BlockScenario cluster;
    cluster.StartHealthy();
    const DiskSnapshot old_disk = cluster.CopyDisk(0);
    WriteData(cluster, kBlockCount);
    cluster.KillAndFence(0);
    cluster.RestoreDisk(0, old_disk);
    cluster.WriteText(kBlockCount, "degraded");
    cluster.GetMachine(cluster.GetSecondIndex()).GetDisk().GetOptions().bytes_per_second = 8 * kMiB;
    cluster.Start(0);
    ASSERT_TRUE(cluster.WaitUntil([&] {
      return cluster.GetMetric(0, "resync_copied_bytes_total") >
             int64_t{kBlockCount * kDataBytes / 2};
    }));
    const size_t client = cluster.GetClientIndex();
    const cluster::ResyncProgress progress =
        cluster
            .RunTask(client, cluster::QueryClusterStatus(*cluster.GetNode(client).rpc,
                                                         cluster.GetControllerAddresses()))
            .value()
            .resync;
    EXPECT_GT(progress.copied_bytes, 0);
    EXPECT_GT(progress.remaining_bytes, 0);
    EXPECT_GT(progress.bytes_per_second, 0);

    cluster.LosePower(fails_source ? cluster.GetSecondIndex() : 0);
    cluster.GetSimulator().RunFor(10s);
    cluster.RestartAndSettle();
    ExpectStoredData(cluster, 0, kBlockCount);
    EXPECT_EQ(cluster.ReadStoredText(0, kBlockCount), "degraded");
    EXPECT_LT(cluster.SumMetric("resync_copied_bytes_total"), kBlockCount * kDataBytes * 11 / 10);
    EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
  }
}

TEST(ResyncTest, OldReplicaAndSubstituteMergeAfterLossOfOnlyCompleteReplica) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 10);
  cluster.KillAndFence(0);
  cluster.DiscardBlocks(9);
  cluster.WriteText(10, "degraded");
  // Until then, the two failures count as one, after which nothing proves the old disk current.
  cluster.WaitForCopyOfRecentWrites();
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.Start(0);
  EXPECT_EQ(cluster.ReadText(10), "degraded");
  EXPECT_EQ(cluster.ReadText(9), "");
  ExpectStoredData(cluster, 0, 9);
}

// An expected failure: nothing proves that the returning disk is no old copy.
TEST(ResyncTest, FirstReplicaSufficesIfSecondFailsBeforeCopyOfRecentWrites) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 10);
  cluster.GetHooks(cluster.GetSecondIndex()).before_listing = [](BlockRange) -> Task<> {
    co_await Sleep(1h);
  };
  cluster.KillAndFence(0);
  cluster.KillAndFence(cluster.GetSecondIndex());
  cluster.Start(0);
  cluster.GetSimulator().RunFor(2min);
  const bool is_writable = cluster.GetLatestMap().IsWritable(cluster.GetGroup());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_writable), "is_writable");
}

TEST(ResyncTest, BackfillSurvivesLossOfBothOriginalReplicas) {
  BlockScenario cluster(5, {.backfill_delay = 20s});
  cluster.StartHealthy();
  WriteData(cluster, 10);
  for (const size_t index : {size_t{0}, cluster.GetSecondIndex()}) {
    cluster.KillAndFence(index);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
  }
  for (const size_t index : cluster.ListReplicaIndexes(cluster.GetGroup())) {
    ExpectStoredData(cluster, index, 10);
  }
}

TEST(ResyncTest, SingleCopyGroupGoesFirst) {
  BlockScenario cluster(4, {.replica_count = 3});
  cluster.StartHealthy();
  // Node 0 has both groups. Only the default group is also on the second node.
  const size_t second = cluster.GetSecondIndex();
  GroupId redundant_group = 0;
  while (std::ranges::count(cluster.ListReplicaIndexes(redundant_group), second) > 0) {
    ++redundant_group;
  }
  const BlockNumber redundant_number = MakeBlockNumber(redundant_group, 1);
  cluster.KillAndFence(0);
  cluster.WriteText(1, "single");
  cluster.WriteBlocks(
      {MakeBlock(redundant_number, cluster.IssueVersion(), Buffer::CopyFrom("redundant"))});
  cluster.KillAndFence(second);

  std::vector<BlockNumber> fetched_numbers;
  for (size_t index = 1; index < 4; ++index) {
    cluster.GetHooks(index).before_read = [&](BlockNumber number) {
      fetched_numbers.push_back(number);
      return SleepFor(0s);
    };
    cluster.GetHooks(index).before_listing = [&](BlockRange range) {
      return SleepFor(GetGroupId(range.first) == cluster.GetGroup() ? 2s : 0s);
    };
  }
  cluster.Start(0);
  ASSERT_TRUE(cluster.WaitUntil([&] { return fetched_numbers.size() >= 2; }));
  EXPECT_THAT(fetched_numbers, testing::ElementsAre(cluster.GetNumber(1), redundant_number));
}

TEST(ResyncTest, DrainedNodeDropsItsGroups) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 10);
  ASSERT_TRUE(cluster.RequestDrain(0));
  ASSERT_TRUE(cluster.WaitUntil([&] { return cluster.GetStore(0).ListGroups().empty(); }));
  EXPECT_EQ(cluster.ReadStoredText(0, 0), "");
  for (const size_t index : cluster.ListReplicaIndexes(cluster.GetGroup())) {
    ExpectStoredData(cluster, index, 10);
  }
}

TEST(ResyncTest, ColdStartKeepsEveryGroup) {
  constexpr size_t kNodeCount = 16;
  BlockScenario cluster(kNodeCount);
  cluster.StartHealthy();
  std::vector<Block> blocks;
  blocks.reserve(kNodeCount * cluster::kHomeGroupCount);
  for (GroupId group = 0; group < kNodeCount * cluster::kHomeGroupCount; ++group) {
    blocks.push_back(
        MakeBlock(MakeBlockNumber(group, 1), cluster.IssueVersion(), Buffer::CopyFrom("entry")));
  }
  cluster.WriteBlocks(blocks);
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index) cluster.LosePower(index);
  const Duration start_time = cluster.GetSimulator().GetTime();
  cluster.RestartAndSettle();
  RecordProperty("simulated_cold_start_ms", (cluster.GetSimulator().GetTime() - start_time) / 1ms);
  for (const Block& block : blocks) {
    EXPECT_EQ(cluster.RunTask(0, cluster.GetClient(0).Read({block.range.first}))->data, block.data);
  }
  EXPECT_THAT(cluster.ListDifferences(), IsEmpty());
}

TEST(RepairTest, ReadAndScanRepairCorruptCopy) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 3);
  CorruptData(cluster, 0, 1);
  EXPECT_EQ(
      cluster.RunTask(0, cluster.GetServer(0).Read(cluster.GetNumber(1))).value().data.GetView(),
      MakeData(1));
  CorruptData(cluster, 0, 2);
  EXPECT_EQ(cluster.RunTask(0, cluster.GetServer(0).Scan({{cluster.GetNumber(0), 3}}))
                .value()
                .blocks.size(),
            3);
  ExpectStoredData(cluster, 0, 3);
  EXPECT_EQ(cluster.GetMetric(0, "block_repairs_total"), 2);
}

TEST(RepairTest, ScrubRepairsUnreadBlock) {
  BlockScenario cluster;
  cluster.server_options.scrub_pause = 1min;
  cluster.StartHealthy();
  WriteData(cluster, 20);
  CorruptData(cluster, 0, 7);
  ASSERT_TRUE(
      cluster.WaitUntil([&] { return cluster.GetMetric(0, "scrub_passes_total") > 0; }, 2min));
  ExpectStoredData(cluster, 0, 20);
}

TEST(RepairTest, ScrubResumesAfterEachRestart) {
  constexpr uint64_t kBlockCount = 100;
  constexpr size_t kBlockSize = 64 * kKiB;
  BlockScenario cluster;
  cluster.server_options.scrub_pause = 1min;
  cluster.server_options.scrub_bytes_per_second = kBlockCount * kBlockSize / 300;
  cluster.StartHealthy();
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    cluster.WriteText(index, std::string(kBlockSize, 'x'));
  }
  // Each run scrubs for 130 s of the 300 s that the group takes.
  for (int run_index = 0; run_index < 3; ++run_index) {
    ASSERT_EQ(cluster.GetMetric(0, "scrub_passes_total"), 0);
    cluster.KillAndFence(0);
    cluster.RestartAndSettle();
    cluster.GetSimulator().RunFor(190s);
  }
  EXPECT_EQ(cluster.GetMetric(0, "scrub_passes_total"), 1);
  EXPECT_GE(cluster.GetMetric(0, "scrub_bytes_total"), kBlockCount * kBlockSize);
}

TEST(RepairTest, ReadFailsIfEveryCopyIsCorrupt) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 1);
  CorruptData(cluster, 0, 0);
  CorruptData(cluster, cluster.GetSecondIndex(), 0);
  EXPECT_TRUE(IsCorrupt(cluster.ReadBlock(0)));
}

Task<> ReadRepeatedly(BlockClient& client, BlockNumber number) {
  while (true) {
    CHECK(co_await client.Read({number}));
    co_await Sleep(5ms);
  }
}

TEST(ResyncTest, SourceUnderLoadSendsSlicesThatBecomeDurable) {
  constexpr uint64_t kBlockCount = 4;
  BlockScenario cluster;
  cluster.StartHealthy();
  std::vector<std::string> contents;
  for (uint64_t index = 0; index <= kBlockCount; ++index) {
    contents.push_back(MakeData(index));
    contents.back().resize(kMaxBlockSize, 'y');
    cluster.WriteText(index, contents.back());
  }
  const size_t source = cluster.GetSecondIndex();
  CorruptData(cluster, source, kBlockCount);
  cluster.KillAndFence(0);
  cluster.RestoreDisk(0, {});
  cluster.GetMembership(source).GetScope().Spawn(
      ReadRepeatedly(cluster.GetClient(source), cluster.GetNumber(0)));
  cluster.GetSimulator().RunFor(1s);
  ASSERT_TRUE(cluster.StartAll());
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  const std::string metric =
      fmt::format("rpc_method_{}_requests_total", FetchSliceRequest::kMethod);
  EXPECT_GE(cluster.GetMetric(source, metric), 8 * kBlockCount);

  cluster.LosePowerOfStorageNodes();
  cluster.RestartAndSettle();
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    EXPECT_TRUE(cluster.ReadStoredText(0, index) == contents[index]) << index;
  }
  EXPECT_TRUE(IsCorrupt(cluster.ReadBlock(kBlockCount)));
}

TEST(RepairTest, CorruptOnlyCopyStaysAnErrorAfterResync) {
  BlockScenario cluster;
  cluster.StartHealthy();
  WriteData(cluster, 3);
  CorruptData(cluster, cluster.GetSecondIndex(), 2);
  cluster.Kill(0);
  cluster.RestoreDisk(0, {});
  cluster.RestartAndSettle();
  ExpectStoredData(cluster, 0, 2);
  EXPECT_TRUE(IsCorrupt(cluster.ReadBlock(2)));
}

}  // namespace
}  // namespace wutong::block
