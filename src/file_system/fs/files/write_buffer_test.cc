#include "fs/files/write_buffer.h"

#include <gtest/gtest.h>

#include "base/concatenate_buffers.h"
#include "fs/layout.h"
#include "runtime/random.h"

namespace wutong::fs {
namespace {

TEST(WriteBufferTest, RollBackRestoresTheLatestBytesOfEveryStage) {
  constexpr size_t kFileSize = 64 * kKiB;
  Random random(1);
  WriteBuffer buffer;
  std::string expected(kFileSize, '\0');
  for (uint64_t round = 1; round <= 100; ++round) {
    for (int i = 0; i < 20; ++i) {
      const std::string data = random.GenerateBytes(random.SelectValue({1, 7, 300, 5000}));
      const uint64_t offset = random.GenerateIndex(kFileSize - data.size());
      expected.replace(offset, data.size(), data);
      buffer.Insert(offset, Buffer::CopyFrom(data));
    }
    if (buffer.GetUploading().IsEmpty()) buffer.BeginUpload(UploadScope::kAll);
    buffer.MarkLogged(random.GenerateIndex(2 * kFileSize), wal::Sequence{round});
    if (round % 5 != 0) continue;
    buffer.RollBack();
    ASSERT_TRUE(ConcatenateBuffers(buffer.GetDirty().GetBytes(0, kFileSize)).GetView() == expected);
    ASSERT_EQ(buffer.GetMemoryUsage(), buffer.GetDirty().GetMemoryUsage());
  }
}

TEST(WriteBufferTest, RemainderOfOverwrittenWriteDoesNotKeepItsStorage) {
  for (const uint64_t second_offset : {0, 2}) {
    WriteBuffer buffer;
    const auto storage = std::make_shared<char[]>(kMiB);
    buffer.Insert(1, Buffer(storage, kMiB));
    buffer.Insert(second_offset, Buffer::Allocate(kMiB));
    EXPECT_EQ(buffer.GetUncommittedBytes(), kMiB + 1);
    EXPECT_EQ(storage.use_count(), 1);
  }
}

TEST(WriteBufferTest, JoinsConsecutiveSmallWrites) {
  WriteBuffer buffer;
  for (uint64_t offset = 0; offset < 16 * kKiB; ++offset)
    buffer.Insert(offset, Buffer::CopyFrom("x"));
  EXPECT_EQ(buffer.GetDirty().GetPieceCount(), 4);
}

TEST(WriteBufferTest, UploadSplitsOnlyAPositionedWriteOfALargeStream) {
  const auto count_remaining_bytes = [](size_t size, WriteKind kind) {
    WriteBuffer buffer;
    buffer.Insert((4 * kMiB) + 1 - size, Buffer::Allocate(size), kind);
    buffer.BeginUpload(UploadScope::kCompleteWindows);
    return buffer.GetDirty().GetByteCount();
  };
  EXPECT_EQ(count_remaining_bytes(2 * kMiB, WriteKind::kPositioned), 1);
  EXPECT_EQ(count_remaining_bytes(kMiB, WriteKind::kPositioned), 0);
  EXPECT_EQ(count_remaining_bytes(2 * kMiB, WriteKind::kAppend), 0);
}

// Returns how many writes of `size` bytes, `stride` apart, start an upload.
size_t CountWritesUntilUpload(size_t size, uint64_t stride, WriteBuffer buffer = {}) {
  const Buffer data = Buffer::CopyFrom(std::string(size, 'x'));
  size_t count = 0;
  while (buffer.GetDirtyLevel(kGiB) == DirtyLevel::kLow) buffer.Insert(stride * count++, data);
  return count;
}

TEST(WriteBufferTest, UploadIsDueByBytesOrPiecesOrMapPages) {
  EXPECT_EQ(CountWritesUntilUpload(8 * kKiB, 8 * kKiB), 256);
  EXPECT_EQ(CountWritesUntilUpload(1, 2), 16384);
  EXPECT_EQ(CountWritesUntilUpload(1, kPageSpan), 257);
}

TEST(WriteBufferTest, WritesAccumulateUntilTheyOutweighTheirMetadata) {
  WriteBuffer buffer;
  buffer.Insert(0, Buffer::CopyFrom("x"));
  buffer.BeginUpload(UploadScope::kAll);
  buffer.MarkLogged(1, wal::Sequence{1}, /*metadata_bytes=*/kMiB);
  EXPECT_EQ(CountWritesUntilUpload(8 * kKiB, 16 * kKiB, std::move(buffer)), 2048);
}

class TrackedWriteTest : public testing::Test {
 protected:
  TrackedWriteTest() {
    write_.range = {0, 8};
    buffer_.Insert(0, Buffer::CopyFrom("01234567"));
    buffer_.TrackWrite(write_);
  }

  WriteBuffer buffer_;
  TrackedWrite write_;
};

TEST_F(TrackedWriteTest, IsDurableWithLastRecordOfItsUpload) {
  buffer_.BeginUpload(UploadScope::kAll);
  buffer_.Insert(0, Buffer::CopyFrom("later"));
  buffer_.MarkLogged(4, /*sequence=*/1);
  buffer_.MarkLogged(8, /*sequence=*/2);
  buffer_.DropUncommitted();
  buffer_.ReleaseLogged(1);
  EXPECT_FALSE(write_.is_durable);
  buffer_.ReleaseLogged(2);
  EXPECT_TRUE(write_.is_durable);
}

TEST_F(TrackedWriteTest, NeedsRecordOfNextLogAfterRollBack) {
  buffer_.BeginUpload(UploadScope::kAll);
  buffer_.MarkLogged(8, /*sequence=*/1);
  buffer_.RollBack();
  buffer_.BeginUpload(UploadScope::kAll);
  buffer_.MarkLogged(8, /*sequence=*/5);
  buffer_.ReleaseLogged(4);
  EXPECT_FALSE(write_.is_durable);
  buffer_.ReleaseLogged(5);
  EXPECT_TRUE(write_.is_durable);
}

TEST_F(TrackedWriteTest, IsNeverDurableAfterDrop) {
  buffer_.DropUncommitted();
  buffer_.Insert(0, Buffer::CopyFrom("replaced"));
  buffer_.BeginUpload(UploadScope::kAll);
  buffer_.MarkLogged(8, /*sequence=*/1);
  buffer_.ReleaseLogged(1);
  EXPECT_FALSE(write_.is_durable);
}

}  // namespace
}  // namespace wutong::fs
