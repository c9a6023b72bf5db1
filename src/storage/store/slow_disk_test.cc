// A store on a disk that is busy, or that takes long to fail a read.
#include "runtime/combinators.h"
#include "store/store_test_fixture.h"

namespace wutong::store {
namespace {

using SlowDiskTest = StoreTest;

Task<> ExpectSuccess(Task<Result<>> task) { EXPECT_TRUE(co_await task); }

TEST_F(SlowDiskTest, BacklogOfFileDataIsProgressAndDelaysNoLogRecord) {
  ReplaceDisk(kGiB);
  ASSERT_TRUE(Restart());
  disk_->GetOptions().bytes_per_second = 20 * kMiB;
  TaskScope scope(machine_);
  Block block = MakeBlock(0, 1, Buffer::CopyFrom(std::string(kMiB, 0)));
  for (; block.range.first < 200; ++block.range.first) {
    scope.Spawn(ExpectSuccess(store_->Write({block}, {.is_file_data = true})));
  }
  EXPECT_TRUE(
      simulator_.TryRunTask(machine_, store_->Write({MakeFilledBlock(1000, 1, 9)}, {}), 2s));
  for (; !scope.IsEmpty(); simulator_.RunFor(100ms)) ASSERT_TRUE(store_->IsMakingProgress());
}

TEST_F(SlowDiskTest, OneHungRequestIsNoProgressWhileOthersComplete) {
  ASSERT_TRUE(Write(MakeFilledBlock(1, 1, 200 * kKiB)));
  disk_->SetUnreadable(GetDataOffset());
  disk_->GetOptions().read_error_latency = 1min;
  TaskScope scope(machine_);
  const auto read_block = [this] -> Task<> { std::ignore = co_await store_->Read({1}); };
  scope.Spawn(read_block());
  for (Version version = 1; version <= 55; ++version, simulator_.RunFor(100ms)) {
    ASSERT_TRUE(Write(MakeFilledBlock(2, version, 9)));
  }
  EXPECT_FALSE(store_->IsMakingProgress());
}

TEST_F(SlowDiskTest, CancelledReadOfBadSectorIsRecordedAndNotRepeated) {
  const Block block = MakeFilledBlock(1, 1, 200 * kKiB);
  ASSERT_TRUE(Write(block));
  disk_->SetUnreadable(GetDataOffset());
  disk_->GetOptions().read_error_latency = 7s;
  EXPECT_FALSE(Run(RunWithTimeout(store_->Read({1}), 3s)));
  simulator_.RunFor(5s);
  EXPECT_EQ(GetMetric("store_damaged_reads_total"), 1);
  const auto result = Run(RunWithTimeout(store_->Read({1}), 100ms)).value_or(block);
  EXPECT_TRUE(!result && result.error().code == ErrorCode::kCorrupt);
  ASSERT_TRUE(Write(block, {.is_repair = true}));
  EXPECT_EQ(Read(1).data, block.data);
}

TEST_F(SlowDiskTest, TransientReadErrorEndsWithinSeconds) {
  const Block block = MakeFilledBlock(1, 1, 200 * kKiB);
  ASSERT_TRUE(Write(block));
  const Buffer page = Run(disk_->Read(GetDataOffset(), kPageSize)).value();
  disk_->SetUnreadable(GetDataOffset());
  disk_->GetOptions().read_error_latency = 2s;
  EXPECT_FALSE(Run(store_->Read({1})));
  ASSERT_TRUE(Run(disk_->Write(GetDataOffset(), {page}, /*is_durable=*/true)));
  simulator_.RunFor(10s);
  EXPECT_TRUE(Run(store_->Read({1})));
}

TEST_F(SlowDiskTest, BacklogAtOneMebibytePerSecondIsNoProgress) {
  ReplaceDisk(kGiB);
  ASSERT_TRUE(Restart());
  disk_->GetOptions().bytes_per_second = kMiB;
  TaskScope scope(machine_);
  for (BlockNumber number = 0; number < 20; ++number) {
    scope.Spawn(ExpectSuccess(store_->Write({MakeFilledBlock(number, 1, kMiB)}, {})));
  }
  simulator_.RunFor(5500ms);
  EXPECT_FALSE(store_->IsMakingProgress());
}

TEST_F(SlowDiskTest, DroppedGroupKeepsNoFloor) {
  for (const bool is_drop_first : {false, true}) {
    disk_->SetHung(true);
    TaskScope scope(machine_);
    // These leave no capacity for the floor's record.
    Block block = MakeFilledBlock(0, 1, 9);
    while (Run(RunWithTimeout(store_->Write({block}, {Durability::kVisible}), 1us)))
      ++block.range.first;
    if (is_drop_first) scope.Spawn(ExpectSuccess(store_->DropGroup(1)));
    scope.Spawn(ExpectSuccess(store_->RaiseFloor({1, 2}, 100)));
    if (!is_drop_first) scope.Spawn(ExpectSuccess(store_->DropGroup(1)));
    disk_->SetHung(false);
    while (!scope.IsEmpty()) simulator_.RunFor(10s);
    ASSERT_TRUE(Restart());
    EXPECT_EQ(store_->GetFloor(1), 0) << "is_drop_first=" << is_drop_first;
    EXPECT_EQ(store_->GetFloor(2), 100);
  }
}

}  // namespace
}  // namespace wutong::store
