// The holes that a file reports, and the bounds on its extents and on the zeros that it stores.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kMaxWindowExtentCount = 384;

class SparseFileTest : public testing::Test {
 protected:
  void WriteBytes(uint64_t offset, const std::string& data) {
    farm_.Call(0, &PathClient::Write, handle_, offset, data);
  }
  void FlushFile() { ASSERT_TRUE(farm_.RunTask(0, farm_.GetFileSystem(0).Flush(handle_))); }
  uint64_t SeekFile(uint64_t offset, int whence) {
    return farm_.RunTask(0, farm_.GetFileSystem(0).Seek(handle_, offset, whence)).value();
  }
  fs::Inode ReadInode() {
    const fs::InodeNumber number = farm_.Call(0, &PathClient::GetAttributes, "/file").inode;
    const Block block = farm_.RunTask(0, farm_.GetFileSystem(0).ReadMetadataBlock(number)).value();
    return DecodeTagged<fs::Inode>(block.data).value();
  }

  FaultTestFarm farm_{{.node = {.memory_budget_bytes = kGiB}}};
  fs::HandleId handle_ = farm_.Call(0, &PathClient::Open, "/file", O_RDWR | O_CREAT);
};

TEST_F(SparseFileTest, HolesAreAlignedToPages) {
  WriteBytes(0, "inline");
  const fs::InodeNumber inode = farm_.Call(0, &PathClient::GetAttributes, "/file").inode;
  ASSERT_TRUE(farm_.RunTask(0, farm_.GetFileSystem(0).SetAttributes(inode, {.size = 50'001})));
  EXPECT_EQ(SeekFile(0, SEEK_HOLE), 4096);
  EXPECT_EQ(SeekFile(100, SEEK_DATA), 100);

  for (const uint64_t offset : {5000, 20'000, 50'000}) WriteBytes(offset, "x");
  EXPECT_EQ(SeekFile(0, SEEK_HOLE), 8192);
  EXPECT_EQ(SeekFile(6000, SEEK_DATA), 6000);
  EXPECT_EQ(SeekFile(6000, SEEK_HOLE), 8192);
  EXPECT_EQ(SeekFile(9000, SEEK_HOLE), 9000);
  EXPECT_EQ(SeekFile(9000, SEEK_DATA), 16384);
  EXPECT_EQ(SeekFile(16384, SEEK_HOLE), 20480);
  EXPECT_EQ(SeekFile(49152, SEEK_HOLE), 50'001);
}

TEST_F(SparseFileTest, PunchesKeepTheExtentLimit) {
  std::string expected = GenerateBytes(1, kMiB);
  WriteBytes(0, expected);
  for (uint64_t offset = 100; offset < kMiB; offset += 1024) {
    ASSERT_TRUE(
        farm_.RunTask(0, farm_.GetFileSystem(0).Allocate(
                             handle_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, 512)));
    expected.replace(offset, 512, 512, '\0');
    ASSERT_LE(ReadInode().first_page.extents.size(), kMaxWindowExtentCount);
  }
  farm_.Call(0, &PathClient::Close, handle_);
  EXPECT_TRUE(farm_.Call(1, &PathClient::ReadFile, "/file") == expected);
  farm_.ExpectClean();
}

TEST_F(SparseFileTest, RewriteStoresNoMoreZerosThanItsWritesReserved) {
  constexpr uint64_t kStride = 2500;
  std::string expected;
  for (size_t index = 0; index < kMaxWindowExtentCount + 10; ++index) {
    const uint64_t previous_bytes = ReadInode().status.allocated_bytes;
    const uint64_t offset = (index + 4) * kStride;
    WriteBytes(offset, "x");
    expected.append(offset - expected.size(), '\0').push_back('x');
    if (index + 1 < kMaxWindowExtentCount) continue;
    FlushFile();
    EXPECT_LE(ReadInode().status.allocated_bytes, previous_bytes + (4 * kKiB) + 1);
    EXPECT_LE(ReadInode().first_page.extents.size(), kMaxWindowExtentCount);
  }
  EXPECT_TRUE(farm_.Call(1, &PathClient::ReadFile, "/file") == expected);
}

}  // namespace
}  // namespace wutong::sim
