#include "fuse/inode_tracker.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>

#include "base/safety_rules.h"
#include "fuse/fake_notifier.h"
#include "sim_runtime/simulator.h"

namespace wutong::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr fs::InodeNumber kInode = 2;
constexpr uint32_t kThread = 77;
constexpr uint32_t kReader = 78;
constexpr uint64_t kFileSize = 100;
constexpr size_t kMaxRecordCount = 3;

fs::Attributes MakeAttributes(uint64_t data_version, fs::InodeNumber inode = kInode) {
  return {inode, {.mode = S_IFREG}, data_version, /*is_cacheable=*/true};
}

ThreadsByInode ListReaders(const std::set<fs::InodeNumber>& inodes) {
  ThreadsByInode readers;
  for (const fs::InodeNumber inode : inodes) readers[inode] = {kReader};
  return readers;
}

class InodeTrackerTest : public testing::Test {
 protected:
  Duration ReplyToLookup(fs::InodeNumber inode = kInode, uint32_t thread_id = kThread) {
    const Duration timeout = tracker_.ChooseTimeout(MakeAttributes(1, inode), thread_id);
    tracker_.RecordAttributes(MakeAttributes(1, inode), timeout, /*is_lookup=*/true);
    return timeout;
  }
  void ReadPaddedPage() {
    ReplyToLookup();
    tracker_.RecordOpen(MakeAttributes(1));
    pages_.RecordPageAccess(kInode);
    pages_.RecordPaddedPage(kInode, kFileSize);
  }
  bool MustDelayReply(uint64_t size) { return pages_.MustDelayReply({kInode, {.size = size}}); }
  bool WaitForInvalidation(Duration timeout) {
    return simulator_.TryRunTask(machine_, tracker_.WaitForInvalidation(kInode), timeout)
        .has_value();
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& machine_ = simulator_.AddMachine();
  FakeNotifier notifier_;
  ThreadState reader_{ThreadActivity::kRunnable};
  PendingReplies replies_{
      machine_, notifier_, {[this](uint32_t) { return reader_; }, [](PendingReply&) {}}};
  ReaderThreads readers_{machine_, {ListReaders, [this](uint32_t) { return reader_; }}};
  InodeRecordTable records_{machine_, notifier_, replies_, kMaxRecordCount};
  PageTracker pages_{machine_, notifier_, replies_, readers_, records_};
  InodeTracker tracker_{machine_, notifier_, replies_, readers_, records_, pages_};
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
  replies_.RecordReply(kThread, {.inode = kInode, .attribute_timeout = ReplyToLookup()});
  simulator_.RunFor(1min);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeTrackerTest, InvalidatedSizeGetsNoTimeoutUntilOneThreadIsAnsweredTwice) {
  ReplyToLookup();
  tracker_.InvalidateInode(kInode);
  EXPECT_EQ(ReplyToLookup(kInode, kThread), 0s);
  EXPECT_EQ(ReplyToLookup(kInode, kReader), 0s);
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
  EXPECT_EQ(ReplyToLookup(kInode, kThread), 0s);
  EXPECT_TRUE(tracker_.IsChanging(kInode));
  EXPECT_EQ(ReplyToLookup(kInode, kThread), 1s);
  EXPECT_FALSE(tracker_.IsChanging(kInode));
}

TEST_F(InodeTrackerTest, DiscardedReplyCausesInvalidationWithoutUnconfirmedSizeRule) {
  const ScopedRuleRemoval removal("unconfirmed_size");
  for (int i = 0; i < 2; ++i) {
    ReplyToLookup();
    tracker_.InvalidateInode(kInode);
  }
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode, kInode));
}

TEST_F(InodeTrackerTest, NewModeAfterInvalidationIsRefreshedUntilNothingInterferes) {
  fs::Attributes changed = MakeAttributes(1);
  changed.status.mode |= S_IRUSR;
  ReplyToLookup();
  EXPECT_FALSE(tracker_.MustRefresh(changed, kThread));
  tracker_.InvalidateInode(kInode);
  EXPECT_FALSE(tracker_.MustRefresh(MakeAttributes(1), kThread));
  TaskScope lookups(machine_);
  for (int i = 0; i < 2; ++i) lookups.Spawn(tracker_.RefreshAttributes(changed, kThread));
  for (const bool is_disturbed : {true, false}) {
    EXPECT_TRUE(tracker_.MustRefresh(changed, kThread));
    tracker_.RecordAttributes(changed, 0s, /*is_lookup=*/false);
    if (is_disturbed) tracker_.InvalidateInode(kInode);
    notifier_.CompleteBatches();
    simulator_.RunFor(1ms);
  }
  EXPECT_TRUE(lookups.IsEmpty());
  EXPECT_EQ(notifier_.batches.size(), 2);
  EXPECT_FALSE(tracker_.MustRefresh(changed, kThread));
}

TEST_F(InodeTrackerTest, DirectAppendWaitsForInvalidationAndThenForReaders) {
  ReadPaddedPage();
  tracker_.RecordOpen(MakeAttributes(1));
  TaskScope writes(machine_);
  writes.Spawn(tracker_.PrepareWriteReply(kInode, kFileSize, 1, kThread));
  simulator_.RunFor(1s);
  reader_.cpu_time += 1s;  // The reader can still take the page after this.
  simulator_.RunFor(1s);
  ASSERT_EQ(std::exchange(notifier_.batches, {}).size(), 1);
  simulator_.RunFor(1s);
  EXPECT_FALSE(writes.IsEmpty());
  EXPECT_TRUE(MustDelayReply(kFileSize));
  reader_.cpu_time += 1ms;
  simulator_.RunFor(10ms);
  EXPECT_FALSE(writes.IsEmpty());
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_EQ(notifier_.batches[0]->min_size, kFileSize + 1);
  notifier_.CompleteBatches();
  simulator_.RunFor(1ms);
  EXPECT_TRUE(writes.IsEmpty());
  EXPECT_FALSE(MustDelayReply(kFileSize + 1));
}

TEST_F(InodeTrackerTest, OverwriteDropsItsRangeOnlyIfPagesWereReadSinceOpen) {
  ReadPaddedPage();
  TaskScope writes(machine_);
  writes.Spawn(tracker_.PrepareWriteReply(kInode, 10, 20, kThread));
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_EQ(notifier_.batches[0]->offset, 10);
  EXPECT_EQ(notifier_.batches[0]->length, 20);
  EXPECT_FALSE(writes.IsEmpty());
  notifier_.CompleteBatches();
  simulator_.RunFor(1ms);
  tracker_.RecordClose(kInode);
  tracker_.RecordOpen(MakeAttributes(1));
  writes.Spawn(tracker_.PrepareWriteReply(kInode, 10, 20, kThread));
  EXPECT_TRUE(writes.IsEmpty());
  ASSERT_TRUE(tracker_.HasPendingWriter(kInode));
  writes.Spawn(tracker_.WaitForWriter(kInode));
  simulator_.RunFor(1s);
  EXPECT_FALSE(writes.IsEmpty());
  reader_ = {ThreadActivity::kSleeping};
  simulator_.RunFor(10ms);
  EXPECT_FALSE(tracker_.HasPendingWriter(kInode));
}

TEST_F(InodeTrackerTest, SizeFromPeerWaitsForReadersWhichThenSendRequests) {
  ReadPaddedPage();
  EXPECT_FALSE(MustDelayReply(kFileSize + 1));
  tracker_.InvalidateInode(kInode);
  EXPECT_FALSE(MustDelayReply(kFileSize));
  EXPECT_TRUE(MustDelayReply(kFileSize + 1));
  notifier_.batches.clear();
  reader_ = {ThreadActivity::kSleeping};
  EXPECT_TRUE(simulator_.TryRunTask(machine_, pages_.PrepareReply(kInode), 1s));
  EXPECT_FALSE(MustDelayReply(kFileSize + 1));
  for (int i = 0; i < 3; ++i) EXPECT_EQ(ReplyToLookup(), 0s);
  simulator_.RunFor(1min);
  ReplyToLookup();
  EXPECT_EQ(ReplyToLookup(), 1s);
}

// The next grace period does not scan /proc, so it would miss a reader that sent no request.
TEST_F(InodeTrackerTest, WatchedFileGetsNoTimeoutAfterKernelForgetsIt) {
  ReadPaddedPage();
  tracker_.InvalidateInode(kInode);
  notifier_.batches.clear();
  reader_ = {ThreadActivity::kSleeping};
  ASSERT_TRUE(simulator_.TryRunTask(machine_, pages_.PrepareReply(kInode), 1s));
  tracker_.RecordClose(kInode);
  tracker_.RecordForget(kInode, 1);
  ASSERT_EQ(records_.GetRecordCount(), 0);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(ReplyToLookup(), 0s);
  simulator_.RunFor(1min);
  EXPECT_EQ(ReplyToLookup(), 1s);
}

TEST_F(InodeTrackerTest, ConcurrentGracePeriodsShareScan) {
  std::deque<TaskScope> waits;
  for (fs::InodeNumber inode = 10; inode < 110; ++inode) {
    waits.emplace_back(machine_).Spawn(readers_.WaitForReaders(inode));
  }
  simulator_.RunFor(1s);
  EXPECT_EQ(std::ranges::count_if(waits, &TaskScope::IsEmpty), 0);
  reader_ = {ThreadActivity::kSleeping};
  simulator_.RunFor(10ms);
  EXPECT_EQ(std::ranges::count_if(waits, &TaskScope::IsEmpty), waits.size());
  EXPECT_EQ(machine_.GetMetrics().GetValue("fuse_reader_scans_total"), 2);
}

TEST_F(InodeTrackerTest, LargerSizeWaitsForThreadThatMayStillTruncateToEarlierSize) {
  tracker_.RecordOpen(MakeAttributes(1));
  tracker_.RecordAttributes({kInode, {.mode = S_IFREG, .size = kFileSize}}, 0s,
                            /*is_lookup=*/false);
  ASSERT_TRUE(tracker_.MustAwaitReply(kInode));
  replies_.RecordReply(kThread, {.inode = kInode});
  reader_ = {ThreadActivity::kWaitingForPage};
  tracker_.InvalidateInode(kInode);
  EXPECT_TRUE(WaitForInvalidation(1ms)) << "the page's READ may be waiting for this revoke";
  ASSERT_TRUE(MustDelayReply(kFileSize + 1));
  EXPECT_FALSE(simulator_.TryRunTask(machine_, pages_.PrepareReply(kInode), 1s));
  reader_ = {ThreadActivity::kSleeping};
  EXPECT_TRUE(simulator_.TryRunTask(machine_, pages_.PrepareReply(kInode), 1s));
}

TEST_F(InodeTrackerTest, SizeExposesPaddingWithoutStalePaddingRule) {
  const ScopedRuleRemoval removal("stale_padding");
  ReadPaddedPage();
  tracker_.InvalidateInode(kInode);
  EXPECT_FALSE(MustDelayReply(kFileSize + 1));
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
  pages_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(1)));
  EXPECT_FALSE(tracker_.RecordOpen(MakeAttributes(2)));
  EXPECT_FALSE(tracker_.RecordOpen(MakeAttributes(2)))
      << "the first open may still be dropping pages";
  pages_.RecordPagesDropped(kInode, 2);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeTrackerTest, KeepsStalePagesWithoutKeepCacheRule) {
  const ScopedRuleRemoval removal("keep_cache");
  tracker_.RecordOpen(MakeAttributes(1));
  pages_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(tracker_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeTrackerTest, InvalidatesPagesOnlyOfOpenFilesThatWereRead) {
  tracker_.RecordOpen(MakeAttributes(1));
  tracker_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.batches, IsEmpty());
  pages_.RecordPageAccess(kInode);
  tracker_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
  pages_.RecordPageAccess(kInode);
  tracker_.RecordClose(kInode);
  tracker_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(InodeTrackerTest, EvictionInvalidatesOldestClosedInode) {
  ReplyToLookup();
  tracker_.RecordOpen(MakeAttributes(1));
  for (fs::InodeNumber inode = 10; inode < 15; ++inode) EXPECT_EQ(ReplyToLookup(inode), 1s);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(10, 11));
  EXPECT_EQ(records_.GetRecordCount(), kMaxRecordCount + 1);
}

}  // namespace
}  // namespace wutong::fuse
