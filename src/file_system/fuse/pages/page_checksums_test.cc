#include "fuse/pages/page_checksums.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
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
    return !check.may_be_outdated() || check.merge_contents(contents);
  }
  // Returns the bytes that a write-back of the first page stores, or nullopt if it is refused.
  std::optional<std::string> WriteBackPage(std::string_view data, std::string_view contents) {
    const fs::WritebackCheck check = checksums_.MakeCheck(kInode, 0, Buffer::CopyFrom(data));
    const std::optional<Buffer> merged =
        check.may_be_outdated() ? check.merge_contents(contents) : Buffer::CopyFrom(data);
    if (!merged) return std::nullopt;
    checksums_.RecordWriteback(kInode, 0, data);
    return std::string(merged->GetView());
  }

  Task<> WaitForWritebacks(fs::InodeNumber /*inode*/) const {
    while (has_queued_writeback_) co_await Sleep(1ms);
  }

  bool has_queued_writeback_ = false;
  fs::ChangeVersions versions_;
  sim_runtime::Simulator simulator_;
  ModelKernel kernel_{simulator_.AddMachine()};
  PageChecksums checksums_{kernel_.GetLoop(), kernel_,
                           [this](fs::InodeNumber) { return versions_; },
                           std::bind_front(&PageChecksumsTest::WaitForWritebacks, this),
                           /*max_chunk_count=*/2};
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

TEST_F(PageChecksumsTest, DetectsChangeOfRecordThatEndsWithItsCrc) {
  const auto append_crc = [](const std::string& payload) {
    return payload + EncodeArguments(ComputeCrc32c(payload));
  };
  FillPage(0, append_crc("old"));
  checksums_.RecordLockRelease(kInode);
  EXPECT_TRUE(IsAccepted(0, 7, append_crc("old")));
  EXPECT_FALSE(IsAccepted(0, 7, append_crc("new")));
}

TEST_F(PageChecksumsTest, RefusesOnlyPagesFromBeforePeerHasEmptiedFile) {
  FillPage(0, "abc");
  checksums_.RecordLockRelease(kInode);
  ++versions_.emptied_version;
  FillPage(kPageSize, "abc");
  checksums_.RecordLockRelease(kInode);
  EXPECT_FALSE(IsAccepted(0, 3, "abc"));
  EXPECT_TRUE(IsAccepted(kPageSize, 3, "abc"));
}

TEST_F(PageChecksumsTest, AcceptsPageThatThisNodeHasTruncatedUnlessPeerHasChangedFile) {
  FillPage(0, "abcd");
  checksums_.RecordFence(kInode);
  checksums_.RecordTruncation(kInode, 2);
  EXPECT_TRUE(IsAccepted(0, 2, "ab"));
  ++versions_.peer_version;
  EXPECT_FALSE(IsAccepted(0, 2, "aX"));
}

TEST_F(PageChecksumsTest, RefusesUnchangedPageOfChangedFileOnlyAcrossFence) {
  FillPage(0, "abc");
  checksums_.RecordLockRelease(kInode);
  ++versions_.peer_version;
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
  FillPage(0, "abc");
  checksums_.RecordFence(kInode);
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
  FillPage(kPageSize, "abc");
  checksums_.RecordLockRelease(kInode);
  ++versions_.peer_version;
  EXPECT_TRUE(IsAccepted(kPageSize, 3, "abc"));
  EXPECT_FALSE(IsAccepted(0, 3, "abc"));
}

TEST_F(PageChecksumsTest, MergesOtherBytesOfPageWithLockBoundary) {
  FillPage(0, "abcd");
  ASSERT_TRUE(checksums_.KeepOriginal(kInode, 0, OriginalPages::Purpose::kLock));
  checksums_.OfferOriginal(kInode, 0, "abcd");
  checksums_.RecordLockRelease(kInode);
  EXPECT_EQ(WriteBackPage("Mbcd", "abcP"), "MbcP");
  EXPECT_EQ(WriteBackPage("aMcd", "MbcP"), "aMcP");
  EXPECT_EQ(WriteBackPage("aMcM", "aMcP"), std::nullopt);
}

TEST_F(PageChecksumsTest, RejectsOriginalThatPeerHasChanged) {
  FillPage(0, "abcd");
  checksums_.RecordLockRelease(kInode);
  ASSERT_TRUE(checksums_.KeepOriginal(kInode, 0, OriginalPages::Purpose::kLock));
  checksums_.OfferOriginal(kInode, 0, "abcP");
  EXPECT_EQ(WriteBackPage("Mbcd", "abcP"), std::nullopt);
}

TEST_F(PageChecksumsTest, LocalWriteIsNoConflictAfterLockRelease) {
  for (const std::optional<uint64_t> kernel_size : {std::optional<uint64_t>(), {4}}) {
    checksums_.KeepOriginal(kInode, 0, OriginalPages::Purpose::kWrite);
    FillPage(0, "abcd");
    EXPECT_TRUE(checksums_.HasFillFlags(kInode, 0, kPageSize));
    checksums_.ExchangeFillFlag(kInode, 0, false);
    EXPECT_FALSE(checksums_.HasFillFlags(kInode, 0, kPageSize));
    EXPECT_EQ(checksums_.RecordWrite(kInode, 1, "W", kernel_size), 0);
    checksums_.RecordLockRelease(kInode);
    EXPECT_EQ(WriteBackPage("MWcd", "aWcP"), std::nullopt);
    EXPECT_EQ(WriteBackPage("MWcd", "aWcd"), "MWcd");
  }
}

TEST_F(PageChecksumsTest, PageThatIsFilledDuringWriteThroughDoesNotUndoIt) {
  checksums_.KeepOriginal(kInode, 0, OriginalPages::Purpose::kWrite);
  FillPage(0, "abcd");
  EXPECT_EQ(checksums_.RecordWrite(kInode, 1, "W", /*kernel_size=*/4), kPageSize);
  EXPECT_EQ(WriteBackPage("Mbcd", "aWcd"), "MWcd");
  EXPECT_EQ(WriteBackPage("MMcd", "MWcd"), "MMcd");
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
    EXPECT_EQ(check.merge_contents("abc").has_value(), zero_index < 2);
  }
}

TEST_F(PageChecksumsTest, LockedPageKeepsBytesThatKernelHasZeroedBeyondItsSize) {
  using std::literals::operator""s;
  checksums_.KeepOriginal(kInode, 0, OriginalPages::Purpose::kLock);
  checksums_.RecordPages(kInode, 0, kPageSize, {Buffer::CopyFrom("abP")}, /*kernel_size=*/1);
  checksums_.RaiseKernelSize(kInode, 0, kPageSize, /*kernel_size=*/2);
  EXPECT_EQ(WriteBackPage("a\0\0M"s, "abP\0"s), "a\0PM"s);
  // The kernel's page still lacks the peer's byte.
  EXPECT_EQ(WriteBackPage("a\0\0N"s, "a\0PM"s), "a\0PN"s);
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

TEST_F(PageChecksumsTest, KeepsEvictedChecksumsForQueuedWritebacks) {
  has_queued_writeback_ = true;
  for (size_t index = 0; index < 3; ++index) FillPage(index * kChunkSize, "abc");
  simulator_.RunFor(10ms);
  EXPECT_TRUE(IsAccepted(0, 3, "abc"));
  has_queued_writeback_ = false;
  simulator_.RunFor(10ms);
  EXPECT_FALSE(IsAccepted(0, 3, "abc"));
}

}  // namespace
}  // namespace wutong::fuse
