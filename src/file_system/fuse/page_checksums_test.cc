#include "fuse/page_checksums.h"

#include <gtest/gtest.h>

#include "fuse_testing/model_kernel.h"
#include "sim_runtime/simulator.h"

namespace wutong::fuse {
namespace {

constexpr fs::InodeNumber kInode = 2;
constexpr fs::HandleId kHandle = 1;
constexpr size_t kPageSize = Buffer::kPageSize;
constexpr size_t kChunkSize = PageChecksums::kChunkPageCount * kPageSize;

class PageChecksumsTest : public testing::Test {
 protected:
  PageChecksumsTest() { checksums_.AddHandle(kInode, kHandle); }

  void FillPage(uint64_t offset, std::string_view bytes) {
    checksums_.RecordPages(kInode, offset, kPageSize, {Buffer::CopyFrom(bytes)},
                           offset + bytes.size());
  }
  bool IsAccepted(uint64_t offset, size_t size, std::string_view contents) {
    const fs::WritebackCheck check =
        checksums_.MakeCheck(kInode, offset, Buffer::CopyFrom(std::string(size, 'M')));
    return !check.may_be_outdated() || check.matches_contents(contents);
  }

  sim_runtime::Simulator simulator_;
  ModelKernel kernel_{simulator_.AddMachine()};
  PageChecksums checksums_{kernel_.GetLoop(), kernel_, /*max_chunk_count=*/2};
};

TEST_F(PageChecksumsTest, ComparesOnlyPagesFromBeforeLockRelease) {
  FillPage(0, "abc");
  EXPECT_FALSE(checksums_.MakeCheck(kInode, 0, Buffer::CopyFrom("Mbc")).may_be_outdated());
  checksums_.RecordLockRelease(kInode);
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
  EXPECT_FALSE(IsAccepted(0, 3, "abX"));
  FillPage(0, "abX");
  EXPECT_TRUE(IsAccepted(0, 3, "abX"));
}

TEST_F(PageChecksumsTest, AppendConflictsOnlyWithWritebackThatCoversIt) {
  FillPage(0, "abc");
  checksums_.RecordLockRelease(kInode);
  EXPECT_TRUE(IsAccepted(0, 2, "abcde"));
  EXPECT_TRUE(IsAccepted(0, 3, "abcde"));
  EXPECT_FALSE(IsAccepted(0, 4, "abcde"));
}

TEST_F(PageChecksumsTest, RefusesZerosOnlyOverBytesThatWereReadBeyondKernelSize) {
  checksums_.RecordPages(kInode, 0, kPageSize, {Buffer::CopyFrom("abc")}, /*kernel_size=*/2);
  for (size_t zero_index = 0; zero_index < 3; ++zero_index) {
    std::string page = "abc";
    page[zero_index] = 0;
    const fs::WritebackCheck check = checksums_.MakeCheck(kInode, 0, Buffer::CopyFrom(page));
    EXPECT_TRUE(check.may_be_outdated());
    EXPECT_EQ(check.matches_contents("abc"), zero_index < 2);
  }
}

TEST_F(PageChecksumsTest, RefusesEveryPageUntilHandlesFromBeforeLostFileLockAreClosed) {
  checksums_.RecordLostFileLock(kInode);
  checksums_.AddHandle(kInode, kHandle + 1);
  FillPage(0, "abc");
  EXPECT_FALSE(IsAccepted(0, 3, "abc"));
  checksums_.RemoveHandle(kInode, kHandle);
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
}

TEST_F(PageChecksumsTest, EvictsChecksumsOnlyAfterKernelHasDroppedTheirPages) {
  for (size_t index = 0; index < 3; ++index) FillPage(index * kChunkSize, "abc");
  FillPage(kPageSize, "new");
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
  simulator_.RunFor(10ms);
  EXPECT_FALSE(IsAccepted(0, 3, "abc"));
  EXPECT_TRUE(IsAccepted(kPageSize, 3, "new"));
}

}  // namespace
}  // namespace wutong::fuse
