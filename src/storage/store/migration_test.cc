// Migrates a format-1 store that the test assembles. tests/ opens images that the program wrote.
#include "store/format1.h"
#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

constexpr uint64_t kDiskId = 0xd15c;
constexpr uint64_t kFirstSequence = 40;
constexpr uint64_t kWriteCounterOffset = 1 << 20;
constexpr BlockRange kDiscarded{100, 50};

class MemoryIndex final : public Format1Index {
 public:
  Result<Rows> ListRows(format1::Table table, uint64_t first_key, size_t max_row_count) override {
    Rows rows;
    for (auto row = tables[table].lower_bound(first_key);
         row != tables[table].end() && rows.size() < max_row_count; ++row) {
      rows.emplace_back(*row);
    }
    return rows;
  }
  Result<> Delete() override {
    tables.clear();
    return {};
  }

  std::map<format1::Table, std::map<uint64_t, Buffer>> tables;
};

class MigrationTest : public StoreTest {
 protected:
  // Assembles a store that crashed with `row_count` indexed blocks, and three batches to replay.
  void CreateFormat1Store(BlockNumber row_count, uint64_t first_used_page = 0) {
    machine_.Kill();
    ReplaceDisk(16 * kMiB);
    layout_ = {1, options_.cluster_id, kDiskId, kMiB, (15 * kMiB - kJournalOffset) / kPageSize};
    next_page_ = first_used_page;
    WriteBytes(0, EncodeFrame(kSuperblockMagic, {{Encode(layout_)}}));
    WriteBytes(format1::kMarkerOffset,
               EncodeFrame(format1::kMarkerMagic, {{Encode(format1::CheckpointMarker{8, 9})}}));
    options_.format1_index = index_;
    SetHeader(kDiskId, 8);
    index_->tables[format1::Table::kGroups][0] =
        Encode(format1::GroupRow{1, {{kDiscarded, 2}}, {}, false, {{kDiscarded, 2}}});
    for (BlockNumber number = 0; number < row_count; ++number) {
      const size_t size = number % 50 == 0 ? 8000 : number % 7 * 80;
      index_->tables[format1::Table::kBlocks][number] = Encode(StoreBlock(number, 1, size));
      if (kDiscarded.Contains(number)) expected_[number] = MakeTombstone({number, 1}, 2);
    }
    for (uint32_t index = 0; index < 3; ++index) {
      JournalRecord record;
      for (const BlockNumber number : {BlockNumber{50} * index, row_count + index}) {
        record.entries.emplace_back(BlockRange{number, 1}, StoreBlock(number, 3, 3000 * index));
      }
      const BatchHeader header{kDiskId, kFirstSequence + index + 1, 1};
      WriteBytes(kJournalOffset + (kMiB - kPageSize + index * kPageSize) % kMiB,
                 EncodeFrame(kBatchMagic, {{Encode(header, record)}}));
    }
  }

  void SetHeader(uint64_t disk_id, uint64_t checkpoint_number) {
    index_->tables[format1::Table::kHeader][0] = Encode(format1::IndexHeader{
        disk_id, checkpoint_number, kFirstSequence, 3 * kMiB - kPageSize, kWriteCounterOffset});
  }

  void WriteBytes(uint64_t offset, const Buffer& bytes) {
    Buffer pages = Buffer::AllocateAligned(CountPages(bytes.size()) * kPageSize);
    std::fill(std::ranges::copy(bytes.GetView(), pages.GetMutableData()).out,
              pages.GetMutableData() + pages.size(), 0);
    ASSERT_TRUE(Run(disk_->Write(offset, {pages}, /*is_durable=*/true)));
  }

  // Leaves a free page after each page of data.
  Entry StoreBlock(BlockNumber number, Version version, size_t size) {
    const Block& block = expected_[number] =
        size == 0 ? MakeTombstone({number, 1}, version) : MakeFilledBlock(number, version, size);
    Entry entry{version, static_cast<uint32_t>(size), block.checksums};
    if (size <= kMaxInlineSize) entry.data = block.data;
    for (size_t offset = 0; offset < CountDataPages(size) * kPageSize; offset += kPageSize) {
      WriteBytes(layout_.GetPageOffset(next_page_),
                 block.data.Slice(offset, std::min(kPageSize, size - offset)));
      entry.extents.push_back({next_page_, 1});
      next_page_ = (next_page_ + 2) % layout_.data_page_count;
    }
    return entry;
  }

  void ExpectContents() {
    for (const auto& [number, expected] : expected_) {
      const Result<Block> block = Run(store_->Read({number}));
      ASSERT_TRUE(block && block->version == expected.version && block->data == expected.data)
          << "number=" << number;
    }
    EXPECT_EQ(store_->GetFloor(0), 1);
    EXPECT_EQ(store_->GetDiskId(), kDiskId);
    EXPECT_EQ(store_->GetWriteCounter(), kWriteCounterOffset + kFirstSequence + 3);
    EXPECT_EQ(store_->GetUsage().used_bytes, kFixedBytes + store_->ListGroupUsage().at(0).second);
  }

  std::shared_ptr<MemoryIndex> index_ = std::make_shared<MemoryIndex>();
  DiskLayout layout_;
  uint64_t next_page_ = 0;
  std::map<BlockNumber, Block> expected_;
};

TEST_F(MigrationTest, KeepsEverythingAndDeletesTheOldIndex) {
  CreateFormat1Store(10'000);
  ASSERT_TRUE(Restart());
  ExpectContents();
  EXPECT_TRUE(index_->tables.empty());
  disk_->SetUnreadable(0, kJournalOffset);
  ASSERT_TRUE(Restart());
  ExpectContents();
}

TEST_F(MigrationTest, KeepsABlockInTheLastPage) {
  CreateFormat1Store(1000, (15 * kMiB - kJournalOffset) / kPageSize - 1 - 2 * 12);
  ASSERT_EQ(disk_->ListPageOffsets().back(), disk_->GetSize() - kPageSize);
  ASSERT_TRUE(Restart());
  ASSERT_TRUE(Restart());
  ExpectContents();
}

TEST_F(MigrationTest, SurvivesCrashesAtEveryStep) {
  CreateFormat1Store(1000);
  const auto image = disk_->CopyImage();
  const auto tables = index_->tables;
  const auto open_store = [&](bool& has_opened) -> Task<> {
    has_opened = (co_await OpenBlockStore(machine_, *disk_, options_)).has_value();
  };
  bool has_opened = false;
  for (int step_count = 0; !has_opened && !HasFailure(); ++step_count) {
    ASSERT_LT(step_count, 2000);
    for (int variant = 0; variant < 4; ++variant) {
      SCOPED_TRACE(fmt::format("step_count={} variant={}", step_count, variant));
      machine_.Kill();
      disk_->RestoreImage(image);
      index_->tables = tables;
      // In the odd variants, a killed process first leaves its writes in the disk's cache.
      for (int attempt = variant % 2; attempt >= 0; --attempt) {
        bool has_reopened = false;
        machine_.GetScope().Spawn(open_store(variant == 0 ? has_opened : has_reopened));
        for (int step = 0; step < step_count / (variant == 3 && attempt == 0 ? 4 : 1); ++step) {
          simulator_.Step();
        }
        attempt > 0 ? machine_.Kill() : machine_.LosePower();
      }
      ASSERT_TRUE(Restart());
      ExpectContents();
    }
  }
}

TEST_F(MigrationTest, RefusesAnIndexThatDoesNotMatch) {
  CreateFormat1Store(200);
  SetHeader(kDiskId + 1, 8);
  ExpectRefusal(ErrorCode::kConflict, "belongs to disk 000000000000d15d");
  for (const uint64_t checkpoint_number : {7, 10}) {
    SetHeader(kDiskId, checkpoint_number);
    ExpectRefusal(ErrorCode::kConflict, fmt::format("at checkpoint {}", checkpoint_number));
  }
  index_->tables.clear();
  ExpectRefusal(ErrorCode::kConflict, "there is none");
}

TEST_F(MigrationTest, DiskWithoutRoomForTheIndexMigratesOnceItIsEnlarged) {
  CreateFormat1Store(25'000);
  const Result<> result = Restart();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("too little free space"));
  auto image = disk_->CopyImage();
  ReplaceDisk(32 * kMiB);
  disk_->RestoreImage(std::move(image));
  ASSERT_TRUE(Restart());
  ExpectContents();
}

}  // namespace
}  // namespace wutong::store
