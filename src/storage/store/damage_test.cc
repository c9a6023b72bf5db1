// Bad sectors, flipped bits and a full host, for each structure of the disk.

#include "base/checksum.h"
#include "store/damaged_ranges.h"
#include "store/store_test_fixture.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

using sim_runtime::SectorFault;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr BlockNumber kBlockCount = 4000;
constexpr BlockNumber kMarked = 1234;
constexpr std::string_view kMarker = "the contents of the marked block";

class DamageTest : public StoreTest {
 protected:
  static Block MakeExpectedBlock(BlockNumber number) {
    if (number == kMarked) return MakeBlock(number, 1, Buffer::CopyFrom(kMarker));
    return MakeFilledBlock(number, 1, number % 10 == 0 ? 5000 : 100);
  }

  // Makes an index of three levels, none of which is cached.
  void WriteBlocksAndRestart() {
    for (BlockNumber number = 0; number < kBlockCount; ++number) {
      ASSERT_TRUE(Write(MakeExpectedBlock(number), {Durability::kVisible}));
    }
    Checkpoint();
    ASSERT_TRUE(Restart());
  }

  // Every other block must have its contents.
  std::vector<BlockNumber> ListCorruptBlocks() {
    std::vector<BlockNumber> numbers;
    for (BlockNumber number = 0; number < kBlockCount; ++number) {
      const Result<Block> block = Run(store_->Read({number}));
      if (!block) numbers.push_back(number);
      EXPECT_TRUE(block ? block->data == MakeExpectedBlock(number).data
                        : block.error().code == ErrorCode::kCorrupt)
          << "number=" << number;
    }
    return numbers;
  }

  // Returns the range of the marked block's leaf.
  DamagedRange LoseMarkedLeaf() {
    WriteBlocksAndRestart();
    for (const uint64_t offset : FindInDataPages(kMarker)) disk_->FlipBit(offset);
    EXPECT_FALSE(Run(store_->Read({kMarked})));
    Checkpoint();
    CHECK(store_->ListDamagedRanges(0).size() == 1);
    return *store_->ListDamagedRanges(0).begin();
  }

  void ZeroPages(uint64_t offset, size_t size) {
    Buffer zeros = Buffer::AllocateAligned(size);
    std::fill_n(zeros.GetMutableData(), size, 0);
    ASSERT_TRUE(Run(disk_->Write(offset, {zeros}, /*is_durable=*/true)));
  }
};

TEST_F(DamageTest, AnyOneUnreadablePageCostsAtMostOneBlock) {
  for (BlockNumber number = 0; number < 300; ++number) {
    ASSERT_TRUE(Write(MakeExpectedBlock(number), {Durability::kVisible}));
  }
  Checkpoint();
  const uint64_t write_counter = store_->GetWriteCounter();
  const auto image = disk_->CopyImage();
  size_t total_corrupt_count = 0;
  for (const uint64_t offset : disk_->ListPageOffsets()) {
    SCOPED_TRACE(fmt::format("offset={}", offset));
    disk_->RestoreImage(image);
    disk_->SetUnreadable(offset, 1, SectorFault::kPermanent);
    ASSERT_TRUE(Restart());
    size_t corrupt_count = 0;
    for (BlockNumber number = 0; number < 300; ++number) {
      const Result<Block> block = Run(store_->Read({number}));
      corrupt_count += !block;
      ASSERT_TRUE(!block || block->data == MakeExpectedBlock(number).data);
    }
    EXPECT_LE(corrupt_count, 1);
    EXPECT_EQ(store_->GetWriteCounter(), write_counter);
    EXPECT_TRUE(store_->IsMakingProgress());
    total_corrupt_count += corrupt_count;
  }
  EXPECT_EQ(total_corrupt_count, 30 * CountPages(5000));
}

TEST_F(DamageTest, UnreadablePagesAreNotUsedAgain) {
  const Block block = MakeFilledBlock(0, 1, 200 * kKiB);
  ASSERT_TRUE(Write(block));
  Checkpoint();
  disk_->SetUnreadable(GetDataOffset(), 1, SectorFault::kPermanent);
  EXPECT_EQ(Run(store_->Read({0})).error().code, ErrorCode::kCorrupt);
  ASSERT_TRUE(Write(block, {.is_repair = true}));
  Checkpoint();
  ASSERT_TRUE(Restart());
  const uint64_t block_count = 1 + FillDisk(1, 200 * kKiB, /*is_file_data=*/false);
  ASSERT_TRUE(Restart());
  for (BlockNumber number = 0; number < block_count; ++number) {
    EXPECT_TRUE(Run(store_->Read({number}))) << "number=" << number;
  }
}

TEST_F(DamageTest, ReadReplacesADamagedCopyOfANode) {
  WriteBlocksAndRestart();
  for (int round = 0; round < 6; ++round) {
    const std::vector<uint64_t> offsets = FindInDataPages(kMarker);
    ASSERT_GE(offsets.size(), 2);
    disk_->FlipBit(offsets.front());
    EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
    simulator_.RunFor(5s);
    ASSERT_TRUE(Restart());
  }
}

TEST_F(DamageTest, VerificationReplacesADamagedSecondCopy) {
  WriteBlocksAndRestart();
  for (int round = 0; round < 6; ++round) {
    disk_->FlipBit(FindInDataPages(kMarker).back());
    VerifyIndex(kGroup);
    ASSERT_TRUE(Restart());
    ASSERT_GE(FindInDataPages(kMarker).size(), 2);
  }
  EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
}

TEST_F(DamageTest, IndexSurvivesTheLossOfAnyMebibyte) {
  WriteBlocksAndRestart();
  const auto image = disk_->CopyImage();
  for (uint64_t offset = 0; offset < disk_->GetSize(); offset += kMiB) {
    disk_->RestoreImage(image);
    ZeroPages(offset, kMiB);
    ASSERT_TRUE(Restart()) << "offset=" << offset;
    for (const BlockNumber number : ListCorruptBlocks()) EXPECT_EQ(number % 10, 0);
    EXPECT_THAT(store_->ListDamagedRanges(0), IsEmpty());
  }
}

TEST_F(DamageTest, LostLeafCostsOnlyItsRangeUntilItIsRepaired) {
  const DamagedRange damaged = LoseMarkedLeaf();
  const uint64_t used_bytes = store_->GetUsage().used_bytes;
  EXPECT_LT(damaged.range.count, 40);
  EXPECT_THAT(ListCorruptBlocks(), SizeIs(damaged.range.count));
  EXPECT_EQ(Run(store_->Scan({{kMarked - 100, 200}})).error().code, ErrorCode::kCorrupt);
  EXPECT_TRUE(Run(store_->Scan({{0, damaged.range.first}, 8192})));
  EXPECT_EQ(Run(store_->ListSummaries({kMarked, 1}, 10)).value().damaged_ranges,
            DamagedRanges{damaged});

  // An old version proves nothing, because the leaf may have had a newer one.
  for (BlockNumber number = damaged.range.first; number < damaged.range.GetEnd(); ++number) {
    ASSERT_TRUE(Write(MakeExpectedBlock(number)));
  }
  Checkpoint();
  ASSERT_TRUE(Restart());
  EXPECT_THAT(ListCorruptBlocks(), SizeIs(damaged.range.count));

  ASSERT_TRUE(Run(store_->MarkRepaired({damaged}, store_->GetLostPageCount())));
  EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
  ASSERT_TRUE(Restart());
  EXPECT_THAT(store_->ListDamagedRanges(0), IsEmpty());
  EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
  EXPECT_EQ(store_->GetUsage().used_bytes, used_bytes);
}

TEST_F(DamageTest, RepairFailsIfAPageWasLostSinceItStarted) {
  const DamagedRange damaged = LoseMarkedLeaf();
  EXPECT_EQ(Run(store_->MarkRepaired({damaged}, 0)).error().code, ErrorCode::kConflict);
  EXPECT_THAT(ListCorruptBlocks(), SizeIs(damaged.range.count));
}

TEST_F(DamageTest, TakesAnotherReplicasDamageOnlyIfItsContentsDiffer) {
  const DamagedRange damaged = LoseMarkedLeaf();
  ReplaceDisk(16 * kMiB);
  ASSERT_TRUE(Restart());
  WriteBlocksAndRestart();
  ASSERT_TRUE(Run(store_->MarkDamaged(damaged)));
  EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
  ASSERT_TRUE(Run(store_->Prune(ListSummaries({kMarked, 1}))));
  ASSERT_TRUE(Run(store_->MarkDamaged(damaged)));
  EXPECT_THAT(ListCorruptBlocks(), SizeIs(damaged.range.count));
}

TEST_F(DamageTest, NewerWritesOverrideADamagedRange) {
  const DamagedRange damaged = LoseMarkedLeaf();
  ASSERT_TRUE(Write(MakeFilledBlock(kMarked, 10, 100)));
  EXPECT_EQ(Read(kMarked).version, 10);
  Checkpoint();
  EXPECT_EQ(Read(kMarked).version, 10);
  ASSERT_TRUE(Write(MakeTombstone(damaged.range, 11)));
  Checkpoint();
  EXPECT_THAT(store_->ListDamagedRanges(0), IsEmpty());
}

TEST_F(DamageTest, DropsAGroupWithALostLeaf) {
  LoseMarkedLeaf();
  ASSERT_TRUE(Run(store_->DropGroup(0)));
  EXPECT_THAT(store_->ListDamagedRanges(0), IsEmpty());
  ASSERT_TRUE(Restart());
  EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes);
}

TEST_F(DamageTest, LossOfBothCopiesOfAnyPageGivesNoWrongAnswer) {
  WriteBlocksAndRestart();
  const auto image = disk_->CopyImage();
  const auto manifest = DecodeSuperblock(Run(disk_->Read(0, kPageSize))).value().manifest;
  const uint64_t manifest_offset = GetDataOffset() + manifest->pages[0] * kPageSize;
  std::map<std::string_view, std::vector<uint64_t>> offsets_by_contents;
  for (const uint64_t offset : disk_->ListPageOffsets()) {
    const std::string_view page(image.at(offset / kPageSize)->data(), kPageSize);
    const bool is_leaf = page.starts_with(std::string_view("\0\0\0\0", 4));
    if (!is_leaf && !page.starts_with("WUTONG") && page.find('\0') < 5000 - kPageSize) {
      offsets_by_contents[page].push_back(offset);
    }
  }
  for (const auto& [page, offsets] : offsets_by_contents) {
    SCOPED_TRACE(fmt::format("offset={}", offsets.front()));
    disk_->RestoreImage(image);
    for (const uint64_t offset : offsets) disk_->FlipBit(offset);
    if (std::ranges::count(offsets, manifest_offset) > 0) {
      ExpectRefusal(ErrorCode::kCorrupt, "manifest");
      continue;
    }
    ASSERT_TRUE(Restart());
    // A wrong space map would let these overwrite blocks.
    EXPECT_GE(FillDisk(MakeBlockNumber(1, 0), kMiB, /*is_file_data=*/true), 9);
    for (const BlockNumber number : ListCorruptBlocks()) {
      ASSERT_TRUE(Write(MakeTombstone({MakeBlockNumber(1, 0), 100}, 2), {Durability::kVisible}));
      ASSERT_TRUE(Write(MakeExpectedBlock(number), {Durability::kVisible}));
    }
    for (const DamagedRange& damaged : store_->ListDamagedRanges(0)) {
      ASSERT_TRUE(Run(store_->MarkRepaired({damaged}, store_->GetLostPageCount())));
    }
    EXPECT_THAT(ListCorruptBlocks(), IsEmpty());
  }
}

TEST_F(DamageTest, OneCopyOfTheSuperblockIsEnough) {
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  const std::array<uint64_t, 3> offsets{0, kPageSize, disk_->GetSize() - kPageSize};
  for (const uint64_t intact_offset : offsets) {
    for (const uint64_t offset : offsets) {
      if (offset != intact_offset) disk_->FlipBit(offset + kFrameHeaderSize + 1);
    }
    ASSERT_TRUE(Restart());
    EXPECT_EQ(Read(1).version, 1);
  }
  for (const uint64_t offset : offsets) disk_->FlipBit(offset + kFrameHeaderSize + 1);
  ExpectRefusal(ErrorCode::kCorrupt, "superblock");
}

TEST_F(DamageTest, DamagedBatchCostsOnlyItsRecordsAndResetsTheWriteCounter) {
  for (BlockNumber number = 0; number < 3; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 1, 100)));
  }
  ASSERT_TRUE(Run(store_->RaiseFloor({0}, 2)));
  const auto image = disk_->CopyImage();
  for (const int offset_in_batch : {-1, 0, 9, 80}) {
    disk_->RestoreImage(image);
    offset_in_batch < 0 ? disk_->SetUnreadable(kJournalOffset + kPageSize)
                        : disk_->FlipBit(kJournalOffset + kPageSize + offset_in_batch);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      ASSERT_TRUE(Restart());
      EXPECT_TRUE(Read(0).IsPresent() && !Read(1).IsPresent() && Read(2).IsPresent());
      EXPECT_EQ(store_->GetFloor(0), 0);
      EXPECT_EQ(store_->GetWriteCounter(), 0);
    }
  }
}

TEST_F(DamageTest, DamagedLastBatchResetsTheWriteCounterAndStaysDropped) {
  ASSERT_TRUE(Write(MakeFilledBlock(0, 1, 100)));
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  // The second flip restores the batch.
  for (int flip_count = 0; flip_count < 2; ++flip_count) {
    disk_->FlipBit(kJournalOffset + kPageSize + 80);
    ASSERT_TRUE(Restart());
    EXPECT_TRUE(Read(0).IsPresent() && !Read(1).IsPresent());
    EXPECT_EQ(store_->GetWriteCounter(), 0);
  }
}

TEST_F(DamageTest, DamagedDataPageOfTheLastBatchReadsAsCorrupt) {
  ASSERT_TRUE(Write(MakeFilledBlock(0, 1, 100)));
  const Block block = MakeFilledBlock(0, 2, 256 * kKiB);
  ASSERT_TRUE(Write(block));
  disk_->FlipBit(FindInDataPages(block.data.GetView().substr(0, 64)).at(0));
  ASSERT_TRUE(Restart());
  const Result<Block> result = Run(store_->Read({0}));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorrupt);
}

TEST_F(DamageTest, TornLastBatchIsDroppedEvenIfItsOldBytesHaveTheSameCrc) {
  const auto make_row = [](char fill) {
    std::string row(60, fill);
    const uint32_t checksum = ComputeCrc32c(row);
    return row.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
  };
  const std::string new_row = make_row('n');
  const auto write_page = [this](uint64_t page_index, std::string_view contents) {
    Buffer page = Buffer::AllocateAligned(kPageSize);
    std::ranges::copy(contents, page.GetMutableData());
    ASSERT_TRUE(Run(disk_->Write(page_index * kPageSize, {page}, /*is_durable=*/true)));
  };
  // The first size is stored in the batch's frame, and the second in data pages.
  for (BlockNumber number = 0; const size_t size : {8 * kKiB, 256 * kKiB}) {
    for (const bool is_torn : {true, false}) {
      SCOPED_TRACE(fmt::format("size={} is_torn={}", size, is_torn));
      std::string data;
      while (data.size() < size) data += new_row;
      const auto old_image = disk_->CopyImage();
      ASSERT_TRUE(Write(MakeBlock(++number, 1, Buffer::CopyFrom(data))));
      std::map<uint64_t, std::string> written_pages;
      for (const auto& [page_index, page] : disk_->CopyImage()) {
        const auto old_page = old_image.find(page_index);
        if (old_page != old_image.end() && *old_page->second == *page) continue;
        written_pages[page_index].assign(page->data(), page->size());
      }
      const auto has_row = [&](const auto& entry) { return entry.second.contains(new_row); };
      const auto is_marker = [](const auto& entry) {
        return entry.second.starts_with(kBatchMagic);
      };
      const auto marker = std::find_if(written_pages.rbegin(), written_pages.rend(), is_marker);
      write_page(marker->first, std::string(kPageSize, 0));
      if (is_torn) {
        auto& [page_index, contents] = *std::ranges::find_if(written_pages, has_row);
        write_page(page_index,
                   contents.replace(contents.find(new_row), new_row.size(), make_row('o')));
      }
      ASSERT_TRUE(Restart());
      EXPECT_TRUE(Run(store_->Read({number})).value().data.GetView() == (is_torn ? "" : data));
    }
  }
}

TEST_F(DamageTest, EverySliceOfAPlaceholderReadsAsCorrupt) {
  ASSERT_TRUE(Write(MakeCorruptBlock({{0, 1}, 1, 256 * kKiB})));
  for (const bool is_indexed : {false, true}) {
    if (is_indexed) Checkpoint();
    for (const uint32_t first_chunk : {0, 1, 7}) {
      const Result<Block> block = Run(store_->Read({0, first_chunk, /*chunk_count=*/1}));
      EXPECT_TRUE(!block && block.error().code == ErrorCode::kCorrupt)
          << "is_indexed=" << is_indexed << " first_chunk=" << first_chunk;
    }
    EXPECT_EQ(Run(store_->Read({0, 0, /*chunk_count=*/0})).value().version, 1);
  }
}

TEST_F(DamageTest, PowerLossThatGarblesTheUnflushedSuperblockCopiesLosesNothing) {
  ASSERT_TRUE(Write(MakeExpectedBlock(kMarked)));
  // The disk's contents after each flush.
  std::vector images{disk_->CopyImage()};
  bool is_finished = false;
  const auto checkpoint = [&]() -> Task<> {
    EXPECT_TRUE(co_await store_->RefreshDigests());
    is_finished = true;
  };
  TaskScope scope(machine_);
  scope.Spawn(checkpoint());
  uint64_t flush_count = disk_->GetStatistics().flush_count;
  ASSERT_TRUE(simulator_.RunUntil(
      [&] {
        const uint64_t count = disk_->GetStatistics().flush_count;
        if (std::exchange(flush_count, count) != count) images.push_back(disk_->CopyImage());
        return is_finished;
      },
      10s));
  size_t garbled_count = 0;
  size_t failure_count = 0;
  for (size_t index = 1; index < images.size(); ++index) {
    disk_->RestoreImage(images[index]);
    for (const auto& [page_index, page] : images[index]) {
      if (!std::string_view(page->data(), page->size()).starts_with(kSuperblockMagic) ||
          *page == *images[index - 1].at(page_index)) {
        continue;
      }
      disk_->FlipBit((page_index * kPageSize) + kFrameHeaderSize);
      ++garbled_count;
    }
    if (!Restart()) {
      ++failure_count;
      continue;
    }
    EXPECT_EQ(Run(store_->Read({kMarked})).value().data.GetView(), kMarker);
  }
  EXPECT_EQ(garbled_count, 3);
  EXPECT_EQ(failure_count, 0);
}

TEST_F(DamageTest, TwoPowerLossesThatGarbleSuperblockCopiesLoseNothing) {
  ASSERT_TRUE(Write(MakeExpectedBlock(kMarked)));
  Checkpoint();
  machine_.LosePower();
  // The first power loss has garbled all copies of the checkpoint's last flush.
  for (const auto& [page_index, page] : disk_->CopyImage()) {
    if (page_index > 0 && std::string_view(page->data(), kPageSize).starts_with(kSuperblockMagic)) {
      disk_->FlipBit((page_index * kPageSize) + kFrameHeaderSize);
    }
  }
  const sim_runtime::SimulatedDisk::Image first_image = disk_->CopyImage();
  const uint64_t flush_count = disk_->GetStatistics().flush_count;
  const auto open_store = [this]() -> Task<> {
    std::ignore = co_await OpenBlockStore(machine_, *disk_, options_);
  };
  {
    TaskScope scope(machine_);
    scope.Spawn(open_store());
    const auto has_changed = [&] {
      return disk_->GetStatistics().flush_count > flush_count &&
             std::ranges::any_of(disk_->CopyImage(), [&](const auto& entry) {
               return *entry.second != *first_image.at(entry.first);
             });
    };
    ASSERT_TRUE(simulator_.RunUntil(has_changed, 10s));
  }
  // The second garbles the first write of the next opening.
  for (const auto& [page_index, page] : disk_->CopyImage()) {
    if (*page != *first_image.at(page_index)) {
      disk_->FlipBit((page_index * kPageSize) + kFrameHeaderSize);
    }
  }
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Run(store_->Read({kMarked})).value().data.GetView(), kMarker);
}

TEST_F(DamageTest, ErasedDiskFailsAtTheNextReadOrCheckpoint) {
  WriteBlocksAndRestart();
  const auto image = disk_->CopyImage();
  disk_->RestoreImage({});
  EXPECT_EQ(Run(store_->Read({kMarked})).error().code, ErrorCode::kIo);
  EXPECT_TRUE(store_->GetFailure());

  disk_->RestoreImage(image);
  ASSERT_TRUE(Restart());
  disk_->RestoreImage({});
  ASSERT_TRUE(Write(MakeFilledBlock(MakeBlockNumber(1, 0), 1, 100)));
  simulator_.RunFor(6s);
  EXPECT_TRUE(store_->GetFailure());
}

TEST_F(DamageTest, SlowDiskWithALongQueueOfIndexReadsKeepsMakingProgress) {
  WriteBlocksAndRestart();
  disk_->GetOptions().bytes_per_second = 15 * kPageSize;
  const auto read_block = [this](BlockNumber number) -> Task<> {
    EXPECT_TRUE(co_await store_->Read({number}));
  };
  const auto write_and_checkpoint = [this]() -> Task<> {
    EXPECT_TRUE(co_await store_->Write({MakeFilledBlock(1, 2, 100)}, {}));
    EXPECT_TRUE(co_await store_->RefreshDigests());
  };
  TaskScope scope(machine_);
  for (BlockNumber number = 1; number < kBlockCount; number += 10) scope.Spawn(read_block(number));
  scope.Spawn(write_and_checkpoint());
  const Duration start_time = simulator_.GetTime();
  for (; !scope.IsEmpty(); simulator_.RunFor(100ms)) ASSERT_TRUE(store_->IsMakingProgress());
  EXPECT_GT(simulator_.GetTime() - start_time, 8s);
}

TEST_F(DamageTest, WritesWaitWhileTheHostIsFull) {
  WriteBlocksAndRestart();
  disk_->SetHostFull(true);
  const Block block = MakeFilledBlock(kBlockCount, 1, kMiB);
  EXPECT_FALSE(simulator_.TryRunTask(machine_, store_->Write({block}, {}), 10s));
  EXPECT_FALSE(store_->IsMakingProgress());
  EXPECT_FALSE(store_->GetFailure());
  EXPECT_THAT(ListCorruptBlocks(), IsEmpty());

  disk_->SetHostFull(false);
  ASSERT_TRUE(Run(store_->Drain()));
  EXPECT_TRUE(store_->IsMakingProgress());
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Read(kBlockCount).data, block.data);
}

class TransientDamageTest : public DamageTest {
 protected:
  // Both copies of the marked block's leaf, or of the root, are invalid while two blocks change.
  void ChangeBlocksDuringFault(bool affects_root) {
    WriteBlocksAndRestart();
    constexpr std::string_view kRootHeader("\2\0\0\0", 4);
    std::vector<uint64_t> offsets = FindInDataPages(affects_root ? kRootHeader : kMarker);
    if (affects_root)
      std::erase_if(offsets, [](uint64_t offset) { return offset % kPageSize > 0; });
    for (const uint64_t offset : offsets) disk_->FlipBit(offset);
    EXPECT_FALSE(Run(store_->Read({kMarked})));
    for (const uint64_t offset : offsets) disk_->FlipBit(offset);
    ASSERT_TRUE(Write(MakeTombstone({kMarked + 1, 1}, 2)));
    ASSERT_TRUE(Write(MakeTombstone({kMarked - 2, 2}, 2)));
    ASSERT_TRUE(Run(store_->RaiseFloor({0}, 3)));
    Checkpoint();
    FillDisk(MakeBlockNumber(1, 0), 100 * kKiB, /*is_file_data=*/true);
  }

  void ExpectOnlyTheChanges() {
    EXPECT_THAT(store_->ListDamagedRanges(0), IsEmpty());
    for (BlockNumber number = 0; number < kBlockCount; ++number) {
      const bool is_deleted = number != kMarked && number >= kMarked - 2 && number <= kMarked + 1;
      const Result<Block> block = Run(store_->Read({number}));
      ASSERT_TRUE(block && block->data == (is_deleted ? Buffer() : MakeExpectedBlock(number).data))
          << "number=" << number;
    }
  }
};

TEST_F(TransientDamageTest, RetryRestoresALeaf) {
  ChangeBlocksDuringFault(/*affects_root=*/false);
  ASSERT_TRUE(Run(store_->RetryLostNodes(0)));
  ExpectOnlyTheChanges();
}

TEST_F(TransientDamageTest, OpeningRestoresAWholeTree) {
  ChangeBlocksDuringFault(/*affects_root=*/true);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    ASSERT_TRUE(Restart());
    ExpectOnlyTheChanges();
  }
}

TEST_F(TransientDamageTest, LeafSurvivesAnOpeningThatLooksForLeakedPages) {
  // Restoring the leaf records a leak.
  ChangeBlocksDuringFault(/*affects_root=*/false);
  ASSERT_TRUE(Run(store_->RetryLostNodes(0)));
  ASSERT_TRUE(Run(store_->DropGroup(1)));
  for (const uint64_t offset : FindInDataPages(kMarker)) disk_->FlipBit(offset);
  ASSERT_TRUE(Restart());
  ASSERT_FALSE(Run(store_->Read({kMarked})));
  FillDisk(MakeBlockNumber(1, 0), 100 * kKiB, /*is_file_data=*/true);
  for (const uint64_t offset : FindInDataPages(kMarker.substr(1))) disk_->FlipBit(offset - 1);
  ASSERT_TRUE(Restart());
  ExpectOnlyTheChanges();
}

TEST_F(TransientDamageTest, AbandonedLeafStaysDamaged) {
  ChangeBlocksDuringFault(/*affects_root=*/false);
  ASSERT_TRUE(Run(store_->AbandonLostNodes(0)));
  ASSERT_TRUE(Restart());
  EXPECT_THAT(store_->ListDamagedRanges(0), SizeIs(1));
}

}  // namespace
}  // namespace wutong::store
