#include "store/reserved_group.h"
#include "store/store_test_fixture.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST_F(StoreTest, RefusesDiskOfAnotherCluster) {
  options_.cluster_id = 8;
  ExpectRefusal(ErrorCode::kConflict, "belongs to cluster 0000000000000007");
}

TEST_F(StoreTest, RefusesNewerFormatVersion) {
  const Buffer payload = Encode(kLatestFormatVersion + 1, std::string("another layout"));
  const Buffer page = EncodeFrame(kSuperblockMagic, {{payload}});
  ASSERT_TRUE(Run(disk_->Write(0, {page}, true)));
  ExpectRefusal(ErrorCode::kConflict, "format version 5");
}

TEST_F(StoreTest, DiskWithAClusterMapHasAFormatVersionThatThePreviousReleaseRefuses) {
  for (const auto& [group, expected_version] : {std::pair(GroupId{0}, 2), {kReservedGroup, 3}}) {
    const Block block = MakeFilledBlock(MakeBlockNumber(group, 0), 1, 100);
    ASSERT_TRUE(Write(block));
    Checkpoint();
    ASSERT_TRUE(Restart());
    EXPECT_EQ(Run(store_->Read({block.range.first})).value().data, block.data);
    EXPECT_EQ(DecodeSuperblock(Run(disk_->Read(0, kPageSize))).value().layout.format_version,
              expected_version);
  }
}

TEST_F(StoreTest, RefusesForeignContents) {
  for (const uint64_t offset : {uint64_t{1080}, 64 * kKiB, 16 * kMiB - 1}) {
    ReplaceDisk(16 * kMiB);
    disk_->FlipBit(offset);
    ExpectRefusal(ErrorCode::kConflict, "not a Wutong store");
  }
}

TEST_F(StoreTest, RefusesUnusableSizes) {
  ReplaceDisk(kMiB);
  ExpectRefusal(ErrorCode::kInvalidArgument, "disk bytes");
  ReplaceDisk(4 * kMiB);
  options_.journal_bytes = 3 * kMiB;
  ExpectRefusal(ErrorCode::kInvalidArgument, "journal_bytes");
}

TEST_F(StoreTest, RefusesTruncatedDisk) {
  sim_runtime::SimulatedDisk::Image image = disk_->CopyImage();
  ReplaceDisk(8 * kMiB);
  disk_->RestoreImage(std::move(image));
  ExpectRefusal(ErrorCode::kCorrupt, "was formatted with");
}

TEST_F(StoreTest, OldCopyOfTheDiskHasOldContentsAndALowerWriteCounter) {
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  Checkpoint();
  const sim_runtime::SimulatedDisk::Image old_image = disk_->CopyImage();
  ASSERT_TRUE(Write(MakeFilledBlock(1, 2, 100)));
  Checkpoint();
  const uint64_t new_write_counter = store_->GetWriteCounter();
  ASSERT_TRUE(Restart());
  EXPECT_EQ(store_->GetWriteCounter(), new_write_counter);

  disk_->RestoreImage(old_image);
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(1).version, 1);
  EXPECT_LT(store_->GetWriteCounter(), new_write_counter);
}

TEST_F(StoreTest, DropsLastBatchWithIncompleteData) {
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  ASSERT_TRUE(
      Run(store_->Write({MakeFilledBlock(1, 2, 100), MakeFilledBlock(2, 2, 200 * kKiB)}, {})));
  // After a crash during the flush, the third page of the journal has no commit marker.
  disk_->FlipBit(kJournalOffset + (2 * kPageSize));
  disk_->FlipBit(GetDataOffset());
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(1).version, 1);
  disk_->FlipBit(GetDataOffset());
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(2).version, 0);
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes + kNodeBytes);
}

TEST_F(StoreTest, DetectsAndRepairsCorruptData) {
  const Block block = MakeFilledBlock(1, 1, 100 * kKiB);
  ASSERT_TRUE(Write(block));
  Checkpoint();
  disk_->FlipBit(GetDataOffset() + 5);
  EXPECT_EQ(Run(store_->Read({1})).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(Run(store_->Scan({kGroup})).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(Run(store_->Read({1, 2, 5})).value().data, block.data.Slice(64 * kKiB, 36 * kKiB));
  EXPECT_TRUE(store_->IsMakingProgress());

  ASSERT_TRUE(Write(block, {.is_repair = true}));
  EXPECT_EQ(Read(1).data, block.data);
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(1).data, block.data);
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes + kNodeBytes + 100 * kKiB);
}

TEST_F(StoreTest, RejectsMalformedRequests) {
  Block without_checksums = MakeFilledBlock(1, 1, 10);
  without_checksums.checksums.clear();
  for (const Block& block : {without_checksums, MakeFilledBlock(1, 0, 10), MakeTombstone({1, 0}, 1),
                             MakeTombstone({1, kGroup.count}, 1)}) {
    EXPECT_EQ(Write(block).error().code, ErrorCode::kInvalidArgument);
  }
  const std::vector<Block> too_many(1000, MakeFilledBlock(1, 1, 500));
  EXPECT_EQ(Run(store_->Write(too_many, {})).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(Run(store_->ListDigests({0, 4096})).error().code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(ListSummaries(), IsEmpty());
}

TEST_F(StoreTest, FullDiskAcceptsMetadataAndTombstones) {
  const uint64_t block_count = FillDisk(0, 256 * kKiB, /*is_file_data=*/true);
  EXPECT_EQ(block_count, store_->GetUsage().capacity_bytes / (256 * kKiB));
  EXPECT_GE(FillDisk(1000, 4 * kKiB, /*is_file_data=*/false), 256);
  ASSERT_TRUE(Restart());
  EXPECT_TRUE(Write(MakeFilledBlock(5000, 1, 60)));
  EXPECT_TRUE(Write(MakeTombstone({0, 2000}, 2)));
  EXPECT_EQ(FillDisk(10000, 256 * kKiB, /*is_file_data=*/true), block_count);
}

TEST_F(StoreTest, DiskThatIsFullOfIndexRowsAcceptsTombstones) {
  BlockNumber block_count = 0;
  const auto get_number = [](uint64_t index) { return index * kGoldenRatio >> 14; };
  while (Write(MakeFilledBlock(get_number(block_count), 1, 500), {Durability::kVisible})) {
    ++block_count;
  }
  EXPECT_GT(block_count * 500 * kPageCopyCount, 8 * kMiB);
  ASSERT_TRUE(Restart());
  for (BlockNumber index = 0; index < block_count;) {
    std::vector<Block> tombstones;
    while (index < block_count && tombstones.size() < 2000) {
      tombstones.push_back(MakeTombstone({get_number(index++), 1}, 2));
    }
    ASSERT_TRUE(Run(store_->Write(std::move(tombstones), {})));
  }
  ASSERT_TRUE(Run(store_->RaiseFloor({0, 1, 2, 3}, 3)));
  Checkpoint();
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes);
}

TEST_F(StoreTest, ReportsTheUsageOfEachGroup) {
  ASSERT_TRUE(Write(MakeFilledBlock(MakeBlockNumber(3, 0), 1, kMiB)));
  ASSERT_TRUE(Write(MakeFilledBlock(MakeBlockNumber(5, 0), 1, 5000)));
  using Usage = std::pair<GroupId, uint64_t>;
  EXPECT_THAT(store_->ListGroupUsage(), ElementsAre(Usage(3, kMiB), Usage(5, 8 * kKiB)));
  ASSERT_TRUE(Restart());
  EXPECT_THAT(store_->ListGroupUsage(),
              ElementsAre(Usage(3, kMiB + kNodeBytes), Usage(5, 8 * kKiB + kNodeBytes)));
}

TEST_F(StoreTest, CheckpointTakesThreeFlushes) {
  for (GroupId group = 0; group < 8; ++group) {
    ASSERT_TRUE(Write(MakeFilledBlock(MakeBlockNumber(group, 0), 1, 100 + 200 * group)));
  }
  const uint64_t flush_count = disk_->GetStatistics().flush_count;
  Checkpoint();
  EXPECT_EQ(disk_->GetStatistics().flush_count, flush_count + 3);
}

TEST_F(StoreTest, StoresLargeBlockInFragmentedSpace) {
  const uint64_t block_count = FillDisk(0, 4 * kKiB, /*is_file_data=*/false);
  for (BlockNumber number = 0; number < block_count; number += 2) {
    ASSERT_TRUE(Write(MakeTombstone({number, 1}, 2), {Durability::kVisible}));
  }
  EXPECT_EQ(FillDisk(10000, kMiB, /*is_file_data=*/false), (block_count + 1) / 2 / 256);
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(10000).data, MakeFilledBlock(10000, 1, kMiB).data);
  EXPECT_EQ(Read(1).data, MakeFilledBlock(1, 1, 4 * kKiB).data);
}

TEST_F(StoreTest, AllocatesFromRegionsThatDoNotFitInMemory) {
  ReplaceDisk(400 * kMiB);
  options_.memory_budget_bytes = 64 * kKiB;
  ASSERT_TRUE(Restart());
  const uint64_t block_count = FillDisk(0, kMiB, /*is_file_data=*/true);
  for (BlockNumber number = 0; number < block_count; number += 50) {
    ASSERT_TRUE(Write(MakeTombstone({number, 1}, 2)));
  }
  ASSERT_TRUE(Restart());
  EXPECT_EQ(FillDisk(1000, kMiB, /*is_file_data=*/true), (block_count + 49) / 50);
  for (BlockNumber number = 0; number < block_count; ++number) {
    EXPECT_EQ(Read(number).IsPresent(), number % 50 != 0);
  }
}

TEST_F(StoreTest, ReusesFreedPagesBeforeUntouchedOnes) {
  for (BlockNumber number = 0; number < 8; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 1, kMiB)));
    ASSERT_TRUE(Write(MakeTombstone({number, 1}, 2)));
    Checkpoint();
  }
  // The part beyond 1 MiB is for the pages of the index, the space map and the manifest.
  const auto is_data_page = [this](uint64_t offset) { return offset >= GetDataOffset(); };
  EXPECT_LT(std::ranges::count_if(disk_->ListPageOffsets(), is_data_page), 1.2 * kMiB / kPageSize);
}

TEST_F(StoreTest, ConcurrentWritesShareFlushes) {
  const uint64_t flush_count = disk_->GetStatistics().flush_count;
  std::vector<Task<Result<>>> writes;
  writes.reserve(10);
  for (BlockNumber number = 0; number < 10; ++number) {
    writes.push_back(store_->Write({MakeFilledBlock(number, 1, 100 + number * 5'000)},
                                   {static_cast<Durability>(number % 3)}));
  }
  ASSERT_TRUE(Run(WhenAllSucceed(std::move(writes))));
  ASSERT_TRUE(Write(MakeFilledBlock(2, 1, 10'100), {Durability::kDeferred}));
  // The second flush is that of the commit marker.
  EXPECT_EQ(disk_->GetStatistics().flush_count, flush_count + 2);
  EXPECT_EQ(GetMetric("store_flushes_total"), flush_count + 2);
}

TEST_F(StoreTest, MediumBlocksBypassTheJournalOnlyOnABusyDisk) {
  constexpr std::string_view kPattern = "\1\2\3\4\5\6\7";
  options_.journal_bytes = options_.memory_budget_bytes = 4 * kMiB;
  ReplaceDisk(16 * kMiB);
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(Write(MakeFilledBlock(0, 1, 64 * kKiB), {.is_file_data = true}));
  EXPECT_THAT(FindInDataPages(kPattern), IsEmpty());
  disk_->GetOptions() = {.min_latency = 20ms, .max_latency = 20ms};
  // The last of these finds 256 KiB in the open batch.
  for (BlockNumber number = 1; number <= 5; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 1, 64 * kKiB),
                      {.durability = number < 5 ? Durability::kVisible : Durability::kDeferred,
                       .is_file_data = true}));
  }
  EXPECT_EQ(FindInDataPages(kPattern).size(), CountPages(64 * kKiB));
}

TEST_F(StoreTest, TrimmedLogRecordsNeverLeaveTheJournal) {
  for (BlockNumber number = 0; number < 2000; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 2 * number + 1, 2000)));
    if (number % 20 == 19) ASSERT_TRUE(Write(MakeTombstone({0, number + 1}, 2 * number + 2)));
  }
  EXPECT_GT(GetMetric("store_checkpoints_total"), 5);
  EXPECT_EQ(GetMetric("store_checkpointed_entries_total"), 0);
  EXPECT_EQ(GetMetric("store_destaged_bytes_total"), 0);
  EXPECT_THAT(ListSummaries(), ElementsAre(BlockSummary{{0, 2000}, 4000}));
}

TEST_F(StoreTest, IdleStoreWritesNothing) {
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  simulator_.RunFor(10s);
  const uint64_t write_count = disk_->GetStatistics().write_count;
  simulator_.RunFor(1h);
  EXPECT_EQ(disk_->GetStatistics().write_count, write_count);
}

TEST_F(StoreTest, FloorDropsOnlyOlderTombstones) {
  ASSERT_TRUE(Run(store_->Write({MakeTombstone({1, 1}, 4), MakeTombstone({2, 1}, 5),
                                 MakeTombstone({10, 5}, 4), MakeTombstone({20, 1 << 28}, 5)},
                                {})));
  Checkpoint();
  ASSERT_TRUE(Write(MakeFilledBlock(1, 3, 100)));
  ASSERT_TRUE(Write(MakeFilledBlock(1 << 27, 4, 100)));
  ASSERT_TRUE(Run(store_->RaiseFloor({0}, 5)));
  simulator_.RunFor(10s);
  EXPECT_THAT(ListSummaries(),
              ElementsAre(BlockSummary{{2, 1}, 5}, BlockSummary{{20, 1 << 28}, 5}));
  ASSERT_TRUE(Restart());
  EXPECT_EQ(store_->GetFloor(0), 5);
}

TEST_F(StoreTest, PruneRemovesOnlyTheListedVersions) {
  ASSERT_TRUE(Run(store_->Write({MakeFilledBlock(1, 1, 9000), MakeFilledBlock(2, 1, 100),
                                 MakeTombstone({3, 1}, 1), MakeTombstone({4, 5}, 1)},
                                {})));
  const std::vector<BlockSummary> summaries = ListSummaries();
  ASSERT_TRUE(Write(MakeTombstone({2, 1}, 2)));
  ASSERT_TRUE(Run(store_->Prune(summaries)));
  ASSERT_TRUE(Restart());
  EXPECT_THAT(ListSummaries(), ElementsAre(BlockSummary{{2, 1}, 2}));
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes + kNodeBytes);
}

TEST_F(StoreTest, DropGroupIsAtomicAcrossCrashes) {
  constexpr BlockNumber kBlockCount = 12'000;
  ASSERT_TRUE(Write(MakeFilledBlock(MakeBlockNumber(1, 0), 1, 100)));
  ASSERT_TRUE(Run(store_->RaiseFloor({0}, 1)));
  for (BlockNumber number = 0; number < kBlockCount; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 1, 10), {Durability::kVisible}));
  }
  ASSERT_TRUE(Run(store_->Drain()));
  for (Duration timeout = 0us; store_->GetFloor(0) == 1; timeout += 50us) {
    ASSERT_THAT(store_->ListGroups(), ElementsAre(0, 1));
    ASSERT_TRUE(Read(0).IsPresent() && Read(kBlockCount - 1).IsPresent());
    simulator_.TryRunTask(machine_, store_->DropGroup(0), timeout);
    ASSERT_TRUE(Restart());
  }
  EXPECT_THAT(ListSummaries(), IsEmpty());
  EXPECT_THAT(store_->ListGroups(), ElementsAre(1));
}

TEST_F(StoreTest, DigestsDependOnlyOnContentsAndLocateADifference) {
  const std::vector<Block> blocks{MakeFilledBlock(1, 1, 100), MakeFilledBlock(1, 2, 9000),
                                  MakeFilledBlock(50, 1, 100), MakeTombstone({40, 9000}, 3),
                                  MakeFilledBlock(uint64_t{5} << 39, 1, 100)};
  for (const Block& block : blocks) {
    ASSERT_TRUE(Write(block));
    Checkpoint();
  }
  const std::vector<RangeDigest> expected = Run(store_->ListDigests(kGroup)).value();
  ASSERT_EQ(expected.size(), 2);

  ReplaceDisk(16 * kMiB);
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(Run(store_->Write({blocks.rbegin(), blocks.rend()}, {})));
  Checkpoint();
  EXPECT_EQ(Run(store_->ListDigests(kGroup)).value(), expected);

  constexpr BlockNumber kChanged = (uint64_t{5} << 39) + 123'456'789;
  ASSERT_TRUE(Write(MakeTombstone({kChanged, 1}, 9)));
  Checkpoint();
  const std::vector<RangeDigest> actual = Run(store_->ListDigests(kGroup)).value();
  EXPECT_EQ(actual.at(0), expected[0]);
  EXPECT_NE(actual.at(1), expected[1]);
  BlockRange range = actual[1].range;
  while (range.count > 1 << kDigestLeafBitCount) {
    range = Run(store_->ListDigests(range)).value().back().range;
  }
  EXPECT_THAT(ListSummaries(range), ElementsAre(BlockSummary{{kChanged, 1}, 9}));
}

TEST_F(StoreTest, RefusesDataAnywhereInTheFirstOrLastMebibyte) {
  for (const uint64_t offset : {kMiB - 1, 15 * kMiB}) {
    ReplaceDisk(16 * kMiB);
    disk_->FlipBit(offset);
    ExpectRefusal(ErrorCode::kConflict, "not a Wutong store");
  }
}

TEST_F(StoreTest, ReportsHungAndFailedDisk) {
  disk_->SetHung(true);
  EXPECT_FALSE(simulator_.TryRunTask(machine_, store_->Write({MakeFilledBlock(1, 1, 9)}, {}), 6s));
  EXPECT_FALSE(store_->IsMakingProgress());
  disk_->SetHung(false);
  ASSERT_TRUE(Run(store_->Drain()));
  EXPECT_TRUE(store_->IsMakingProgress());

  disk_->SetFailing(true);
  EXPECT_EQ(Write(MakeFilledBlock(2, 1, 9)).error().code, ErrorCode::kIo);
  disk_->SetFailing(false);
  EXPECT_FALSE(store_->IsMakingProgress());
  EXPECT_EQ(Run(store_->Read({2})).error().code, ErrorCode::kIo);
  EXPECT_EQ(Run(store_->DropGroup(0)).error().code, ErrorCode::kIo);
}

TEST_F(StoreTest, LargeRangeIsSweptOverSeveralCheckpoints) {
  constexpr BlockRange kRange{0, 600'000};
  ReplaceDisk(96 * kMiB);
  ASSERT_TRUE(Restart());
  constexpr BlockNumber kLast = kRange.count - 1;
  for (BlockNumber number = 0; number < kRange.count;) {
    std::vector<Block> blocks(500);
    for (Block& block : blocks) block = MakeFilledBlock(number++, 1, 8);
    ASSERT_TRUE(Run(store_->Write(std::move(blocks), {})));
  }
  Checkpoint();
  const uint64_t used_bytes = store_->GetUsage().used_bytes;
  ASSERT_TRUE(Write(MakeTombstone(kRange, 2)));
  ASSERT_TRUE(Write(MakeFilledBlock(kLast - 1, 4, 8)));
  ASSERT_TRUE(Run(store_->RaiseFloor({0}, 3)));

  // Opening runs one checkpoint. The floor must not drop the tombstone while it hides rows.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(Restart());
    EXPECT_GT(store_->GetUsage().used_bytes, used_bytes / 2);
    EXPECT_FALSE(Read(kLast).IsPresent());
  }
  // The digests wait for the rest.
  Checkpoint();
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes + kNodeBytes);
  EXPECT_THAT(ListSummaries(), ElementsAre(testing::Field(&BlockSummary::version, 4)));
}

}  // namespace
}  // namespace wutong::store
