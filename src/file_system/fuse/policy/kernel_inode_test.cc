#include "fuse/policy/kernel_inode.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace wutong::fuse {
namespace {

constexpr ThreadId kReader{10};
constexpr ThreadId kOtherThread{11};
constexpr KernelInode::HandleMode kReadOnly{.is_readable = true};

fs::Attributes MakeFileAttributes(uint64_t size) {
  return {.inode = 2, .status = {.mode = S_IFREG | 0644, .link_count = 1, .size = size}};
}

CallPointer MakeCall(ThreadId thread_id, Call::State state = Call::State::kApplied) {
  return std::make_shared<Call>(Call{thread_id, state});
}

// A file of 10 bytes, whose page kReader has read.
class KernelInodeTest : public testing::Test {
 protected:
  KernelInodeTest() {
    inode_.RecordReply(MakeFileAttributes(10), ReplyKind::kLookup, MakeCall(kReader), false);
    inode_.AddHandle(kReadOnly, /*data_version=*/1);
    inode_.RecordCachedPages();
    inode_.RecordReader(kReader);
  }
  bool MayShowSize(uint64_t size) const {
    return inode_.IsCurrent(MakeFileAttributes(size), ReplyKind::kGetAttributes, Call());
  }
  void DropPages() {
    inode_.BeginPageDrop(/*includes_all_pages=*/true);
    inode_.EndPageDrop(/*includes_all_pages=*/true);
  }

  KernelInode inode_{FuseNodeId{2}, /*exists_in_kernel=*/false};
};

TEST_F(KernelInodeTest, ShowsNewSizeOfOpenFileOnlyAfterSynchronization) {
  EXPECT_TRUE(MayShowSize(10));
  EXPECT_FALSE(MayShowSize(5));
  EXPECT_FALSE(MayShowSize(20));
  inode_.BeginSynchronization(MakeFileAttributes(20));
  EXPECT_FALSE(MayShowSize(20));
  inode_.EndSynchronization(kOtherThread);
  EXPECT_TRUE(MayShowSize(20));
}

TEST_F(KernelInodeTest, ShowsNewSizeOfClosedFileOnlyAfterSynchronization) {
  inode_.RemoveHandle(kReadOnly);
  EXPECT_TRUE(MayShowSize(10));
  EXPECT_FALSE(MayShowSize(5));
  inode_.BeginSynchronization(MakeFileAttributes(5));
  inode_.EndSynchronization(kOtherThread);
  EXPECT_TRUE(MayShowSize(5));
}

TEST_F(KernelInodeTest, ShowsNoSizeWhilePagesAreBeingDropped) {
  inode_.BeginPageDrop(/*includes_all_pages=*/true);
  EXPECT_FALSE(MayShowSize(10));
  inode_.EndPageDrop(/*includes_all_pages=*/true);
  EXPECT_TRUE(MayShowSize(10));
}

TEST_F(KernelInodeTest, LargerSizeWaitsForReaderOfDroppedPadding) {
  DropPages();
  inode_.BeginSynchronization(MakeFileAttributes(10));
  EXPECT_TRUE(inode_.TakeReaders().empty());
  inode_.EndSynchronization(kOtherThread);
  inode_.BeginSynchronization(MakeFileAttributes(20));
  EXPECT_EQ(inode_.TakeReaders(), std::vector{kReader});
}

TEST_F(KernelInodeTest, SizeWaitsForWriterThatHasNotRaisedIt) {
  const CallPointer write = MakeCall(kOtherThread, Call::State::kAnswered);
  inode_.RecordCall(write, KernelInode::Effect::kChangesSize);
  inode_.RecordGrowth(20);
  EXPECT_FALSE(MayShowSize(20));
  write->state = Call::State::kApplied;
  EXPECT_TRUE(MayShowSize(20));
}

TEST_F(KernelInodeTest, LargerSizeWaitsForThreadThatMayRestoreEarlierSize) {
  const CallPointer change = MakeCall(kOtherThread, Call::State::kAnswered);
  inode_.RecordReply(MakeFileAttributes(10), ReplyKind::kChange, change, false);
  inode_.BeginSynchronization(MakeFileAttributes(20));
  EXPECT_EQ(inode_.ListCalls(KernelInode::Effect::kRestoresCopy), CallList{change});
}

TEST_F(KernelInodeTest, OpenNeedsSynchronizationOnlyAfterLookupWithNewSize) {
  for (const uint64_t size : {10, 20}) {
    inode_.RemoveHandle(kReadOnly);
    inode_.RecordReply(MakeFileAttributes(size), ReplyKind::kLookup, MakeCall(kReader), false);
    inode_.AddHandle(kReadOnly, /*data_version=*/size);
    EXPECT_EQ(MayShowSize(size), size == 10);
  }
}

TEST_F(KernelInodeTest, OpenKeepsOnlyPagesOfItsDataVersion) {
  for (const uint64_t data_version : {1, 2}) {
    inode_.RemoveHandle(kReadOnly);
    EXPECT_EQ(inode_.AddHandle(kReadOnly, data_version), data_version == 1);
  }
}

TEST_F(KernelInodeTest, AcceptsNoZerosThatNewSizeMayHaveStoredInWrite) {
  inode_.BeginSynchronization(MakeFileAttributes(2));
  inode_.EndSynchronization(kOtherThread);
  const std::string_view data("ab\0\0", 4);
  EXPECT_EQ(inode_.CountIntactBytes(kReader, 0, data), 2);
  EXPECT_EQ(inode_.CountIntactBytes(kReader, 2, data.substr(2)), 2);
}

TEST_F(KernelInodeTest, AcceptsNoZerosThatAnEarlierSizeMayHaveStoredInWrite) {
  for (const uint64_t size : {5000, 2, 9000}) {
    inode_.BeginSynchronization(MakeFileAttributes(size));
    inode_.EndSynchronization(kOtherThread);
  }
  EXPECT_EQ(inode_.CountIntactBytes(kReader, 0, std::string_view("ab\0\0", 4)), 2);
}

TEST(FirstLookupTest, InvalidationWaitsForACallerThatReclaimsMemoryForTheInode) {
  KernelInode inode{FuseNodeId{2}, /*exists_in_kernel=*/false};
  const CallPointer call = MakeCall(kReader, Call::State::kAnswered);
  inode.RecordReply({.inode = 2, .status = {.mode = S_IFDIR | 0755, .link_count = 2}},
                    ReplyKind::kLookup, call, /*has_timeout=*/true);
  CallTable::RecordThreadState(*call, {.is_runnable = true}, TimePoint());
  EXPECT_FALSE(inode.RecordInvalidation(/*exists_in_kernel=*/false));
  CallTable::RecordThreadState(*call, {.is_runnable = true, .cpu_time = 1ms}, TimePoint());
  EXPECT_FALSE(inode.RecordInvalidation(/*exists_in_kernel=*/false));
  inode.RecordLastForget();
  EXPECT_TRUE(inode.RecordInvalidation(/*exists_in_kernel=*/false));
}

}  // namespace
}  // namespace wutong::fuse
