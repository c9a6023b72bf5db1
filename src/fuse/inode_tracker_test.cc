#include "fuse/inode_tracker.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fuse/fake_notifier.h"
#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr InodeNumber kInode = 2;
constexpr size_t kMaxRecordCount = 3;

Attributes MakeAttributes(uint64_t data_version, InodeNumber inode = kInode) {
  return {inode, {.mode = S_IFREG}, data_version, /*is_cacheable=*/true};
}

class InodeTrackerTest : public testing::Test {
 protected:
  Duration ReplyToLookup(InodeNumber inode = kInode) {
    const Duration timeout = tracker_.ChooseTimeout(MakeAttributes(1, inode));
    tracker_.RecordAttributes(MakeAttributes(1, inode), timeout, /*is_lookup=*/true);
    return timeout;
  }
  bool WaitForInvalidation(Duration timeout) {
    return simulator_.TryRunTask(machine_, tracker_.WaitForInvalidation(kInode), timeout)
        .has_value();
  }

  Simulator simulator_;
  SimulatedMachine& machine_ = simulator_.AddMachine();
  FakeNotifier notifier_;
  PendingReplies replies_{machine_, notifier_, {}};
  InodeTracker tracker_{machine_, notifier_, replies_, kMaxRecordCount};
};

TEST_F(InodeTrackerTest, InvalidatesOnlyUnexpiredAttributes) {
  tracker_.InvalidateInode(kInode);
  ReplyToLookup();
  simulator_.RunFor(2s);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, IsEmpty());
  ReplyToLookup();
  tracker_.InvalidateInode(kInode);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeTrackerTest, AttributesDoNotExpireWhileReplyIsPending) {
  replies_.RecordReply(/*thread_id=*/77, {.inode = kInode, .attribute_timeout = ReplyToLookup()});
  simulator_.RunFor(1min);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeTrackerTest, DroppingPaddedPageWaitsForKernel) {
  ReplyToLookup();
  tracker_.RecordOpen(MakeAttributes(1));
  tracker_.RecordPageAccess(kInode);
  tracker_.RecordPaddedPage(kInode);
  TaskScope writes(machine_);
  writes.Spawn(tracker_.DropPaddedPage(kInode));
  simulator_.RunFor(1s);
  EXPECT_FALSE(writes.IsEmpty());
  EXPECT_EQ(notifier_.batches.size(), 1);
  notifier_.CompleteBatches();
  simulator_.RunFor(1ms);
  EXPECT_TRUE(writes.IsEmpty());
  EXPECT_FALSE(tracker_.HasPaddedPage(kInode));
}

TEST_F(InodeTrackerTest, AclOutlivesAttributeTimeout) {
  tracker_.RecordAclRead(kInode);
  simulator_.RunFor(1min);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeTrackerTest, RetriesInvalidationThatOvertookLookupReply) {
  ReplyToLookup();
  notifier_.has_inode = false;
  tracker_.InvalidateInode(kInode);
  EXPECT_FALSE(WaitForInvalidation(100ms));
  notifier_.has_inode = true;
  EXPECT_TRUE(WaitForInvalidation(10ms));
}

TEST_F(InodeTrackerTest, RevokeEndsTooEarlyWithoutRetryRule) {
  const ScopedRuleRemoval removal("retry_overtaking_invalidation");
  ReplyToLookup();
  notifier_.has_inode = false;
  tracker_.InvalidateInode(kInode);
  EXPECT_TRUE(WaitForInvalidation(1ms));
}

TEST_F(InodeTrackerTest, ForgetEndsRetries) {
  ReplyToLookup();
  notifier_.has_inode = false;
  tracker_.InvalidateInode(kInode);
  tracker_.RecordForget(kInode, 1);
  EXPECT_TRUE(WaitForInvalidation(1ms));
}

TEST_F(InodeTrackerTest, KeepsPagesOnlyAfterTheyWereDroppedForThatVersion) {
  EXPECT_FALSE(tracker_.RecordOpen(MakeAttributes(1)));
  tracker_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(1)));
  EXPECT_FALSE(tracker_.RecordOpen(MakeAttributes(2)));
  EXPECT_FALSE(tracker_.RecordOpen(MakeAttributes(2)))
      << "the first open may still be dropping pages";
  tracker_.RecordPagesDropped(kInode, 2);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeTrackerTest, KeepsStalePagesWithoutKeepCacheRule) {
  const ScopedRuleRemoval removal("keep_cache");
  tracker_.RecordOpen(MakeAttributes(1));
  tracker_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeTrackerTest, InvalidatesPagesOnlyOfOpenFilesThatWereRead) {
  tracker_.RecordOpen(MakeAttributes(1));
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.batches, IsEmpty());
  tracker_.RecordPageAccess(kInode);
  tracker_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
  tracker_.RecordPageAccess(kInode);
  tracker_.RecordClose(kInode);
  tracker_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(InodeTrackerTest, EvictionInvalidatesOldestClosedInode) {
  ReplyToLookup();
  tracker_.RecordOpen(MakeAttributes(1));
  for (InodeNumber inode = 10; inode < 15; ++inode) EXPECT_EQ(ReplyToLookup(inode), 1s);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(10, 11));
  EXPECT_EQ(tracker_.GetRecordCount(), kMaxRecordCount + 1);
}

}  // namespace
}  // namespace wutong
