// The journal of format 4, which acknowledges a batch without data pages after one flush.
#include <gtest/gtest-spi.h>

#include "store/stamped_frame.h"
#include "store/store_test_fixture.h"
#include "store/superblock.h"

namespace wutong::store {
namespace {

constexpr size_t kBlockSize = 10 * kKiB;
constexpr size_t kFramePageCount = ComputeStampedFrameSize(kBlockSize) / kPageSize;

class StampedBatchTest : public StoreTest {
 protected:
  void SetUp() override {
    options_.may_stamp_batches = [] { return true; };
    ASSERT_TRUE(Restart());
    ASSERT_TRUE(Write(MakeFilledBlock(0, 1, 100)));
    Checkpoint();
  }

  uint64_t CountFlushes(const Block& block) {
    const uint64_t count = disk_->GetStatistics().flush_count;
    EXPECT_TRUE(Write(block));
    return disk_->GetStatistics().flush_count - count;
  }
  void WriteLastBatch() {
    frame_offset_ = kJournalOffset + ReadSuperblock().replay_position.offset;
    ASSERT_EQ(CountFlushes(block_), 1);
    write_counter_ = store_->GetWriteCounter();
    image_ = disk_->CopyImage();
  }
  Superblock ReadSuperblock() { return DecodeSuperblock(Run(disk_->Read(0, kPageSize))).value(); }
  // The offsets are within the last batch.
  void FlipBit(size_t offset) { disk_->FlipBit(frame_offset_ + offset); }
  void OverwriteBytes(size_t offset, size_t size, char value) {
    Buffer frame = Run(disk_->Read(frame_offset_, kFramePageCount * kPageSize)).value();
    std::fill_n(frame.GetMutableData() + offset, size, value);
    ASSERT_TRUE(Run(disk_->Write(frame_offset_, {frame}, /*is_durable=*/true)));
  }
  // Restarts the store, and then undoes the damage.
  std::string GetOutcome() {
    EXPECT_TRUE(Restart());
    const uint64_t counter = store_->GetWriteCounter();
    const Block block = Read(0);
    std::string outcome = "wrong";
    if (block.data == block_.data && counter == write_counter_) outcome = "applied";
    if (block.version == 1 && counter == write_counter_ - 1) outcome = "torn";
    if (block.version == 1 && counter == 0) outcome = "lost";
    machine_.LosePower();
    disk_->RestoreImage(image_);
    return outcome;
  }

  const Block block_ = MakeFilledBlock(0, 2, kBlockSize);
  uint64_t frame_offset_ = 0;
  uint64_t write_counter_ = 0;
  sim_runtime::SimulatedDisk::Image image_;
};

TEST_F(StampedBatchTest, OnlyBatchWithDataPagesTakesSecondFlush) {
  EXPECT_EQ(ReadSuperblock().layout.format_version, kFormatVersionWithStamps);
  EXPECT_EQ(CountFlushes(MakeFilledBlock(1, 1, 100)), 1);
  EXPECT_EQ(CountFlushes(MakeBlock(2, 1, Buffer::CopyFrom(std::string(128 * kKiB, 'x')))), 1);
  const Block large_block = MakeFilledBlock(3, 1, 256 * kKiB);
  EXPECT_EQ(CountFlushes(large_block), 2);
  disk_->FlipBit(FindInDataPages(large_block.data.GetView().substr(0, 200)).at(0));
  ASSERT_TRUE(Restart());
  EXPECT_EQ(Run(store_->Read({3})).error().code, ErrorCode::kCorrupt);
}

TEST_F(StampedBatchTest, DiskKeepsItsFormatUntilUpgradeIsAllowed) {
  bool may_upgrade = false;
  options_.may_stamp_batches = [&] { return may_upgrade; };
  ReplaceDisk(16 * kMiB);
  ASSERT_TRUE(Restart());
  EXPECT_EQ(CountFlushes(MakeFilledBlock(0, 1, 100)), 2);
  Checkpoint();
  EXPECT_EQ(ReadSuperblock().layout.format_version, kFormatVersion);
  may_upgrade = true;
  for (BlockNumber number = 1; number < 100; ++number) {
    ASSERT_TRUE(Write(MakeFilledBlock(number, 1, 100)));
  }
  ASSERT_TRUE(Restart());
  EXPECT_EQ(ListSummaries().size(), 100);
  EXPECT_EQ(ReadSuperblock().layout.format_version, kFormatVersionWithStamps);
}

TEST_F(StampedBatchTest, AnyDamageWithinOnePageIsRepaired) {
  WriteLastBatch();
  for (size_t offset = 0; offset < kFramePageCount * kPageSize; offset += kPageSize) {
    SCOPED_TRACE(fmt::format("offset={}", offset));
    for (const size_t byte_index : {0, 9, 80, 500, 504, 508, 4095}) {
      FlipBit(offset + byte_index);
      EXPECT_EQ(GetOutcome(), "applied") << "byte_index=" << byte_index;
    }
    for (const char value : {'\0', 'x'}) {
      OverwriteBytes(offset, kPageSize, value);
      EXPECT_EQ(GetOutcome(), "applied");
    }
    disk_->SetUnreadable(frame_offset_ + offset);
    EXPECT_EQ(GetOutcome(), "applied");
  }
}

TEST_F(StampedBatchTest, DamageOfTwoPagesResetsWriteCounter) {
  WriteLastBatch();
  for (size_t first = 0; first < kFramePageCount * kPageSize; first += kPageSize) {
    for (size_t second = first + kPageSize; second < kFramePageCount * kPageSize;
         second += kPageSize) {
      SCOPED_TRACE(fmt::format("first={} second={}", first, second));
      for (const size_t byte_index : {0, 500, 504, 508}) {
        FlipBit(first + byte_index);
        FlipBit(second + byte_index);
        EXPECT_EQ(GetOutcome(), "lost") << "byte_index=" << byte_index;
      }
      OverwriteBytes(first, kPageSize, 0);
      FlipBit(second);
      EXPECT_EQ(GetOutcome(), "lost");
      disk_->SetUnreadable(frame_offset_ + first);
      disk_->SetUnreadable(frame_offset_ + second);
      EXPECT_EQ(GetOutcome(), "lost");
    }
  }
}

TEST_F(StampedBatchTest, DamageOfEverySectorResetsWriteCounter) {
  WriteLastBatch();
  for (size_t offset = 0; offset < kFramePageCount * kPageSize; offset += kSectorSize) {
    FlipBit(offset);
  }
  EXPECT_EQ(GetOutcome(), "lost");
}

TEST_F(StampedBatchTest, TornWriteIsNeverTakenForDamage) {
  WriteLastBatch();
  // No marker follows a torn write, so each case starts from the image without one.
  ASSERT_EQ(GetOutcome(), "applied");
  Random random(1);
  std::map<std::string, int> outcome_counts;
  for (int count = 0; count < 200; ++count) {
    const double loss_probability = random.SelectValue({0.02, 0.1, 0.5, 1.0});
    const char old_value = random.SelectValue({'\0', 'x'});
    for (size_t offset = 0; offset < kFramePageCount * kPageSize; offset += kSectorSize) {
      if (random.GenerateBool(loss_probability)) OverwriteBytes(offset, kSectorSize, old_value);
    }
    ++outcome_counts[GetOutcome()];
  }
  EXPECT_THAT(outcome_counts, testing::ElementsAre(testing::Key("applied"), testing::Key("torn")));
}

TEST_F(StampedBatchTest, ErasedLastBatchResetsWriteCounter) {
  WriteLastBatch();
  simulator_.RunFor(20ms);
  for (const char value : {'\0', 'x'}) {
    // Its flush stands for the device's write-back of its cache.
    OverwriteBytes(0, kFramePageCount * kPageSize, value);
    image_ = disk_->CopyImage();
    EXPECT_EQ(GetOutcome(), "lost");
  }
}

// An expected failure: no write waits for the marker that shows the batch to be complete.
TEST_F(StampedBatchTest, ErasedLastBatchBeforeItsMarkerResetsWriteCounter) {
  WriteLastBatch();
  machine_.LosePower();
  disk_->RestoreImage(image_);
  OverwriteBytes(0, kFramePageCount * kPageSize, '\0');
  image_ = disk_->CopyImage();
  const std::string outcome = GetOutcome();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "lost"), "outcome");
}

TEST_F(StampedBatchTest, ErasedBatchBeforeLastOneResetsWriteCounter) {
  WriteLastBatch();
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 100)));
  OverwriteBytes(0, kFramePageCount * kPageSize, 0);
  ASSERT_TRUE(Restart());
  EXPECT_TRUE(Read(0).version == 1 && Read(1).IsPresent());
  EXPECT_EQ(store_->GetWriteCounter(), 0);
}

}  // namespace
}  // namespace wutong::store
