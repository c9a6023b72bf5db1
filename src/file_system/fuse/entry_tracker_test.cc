#include "fuse/entry_tracker.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/safety_rules.h"
#include "fuse/fake_notifier.h"
#include "sim_runtime/simulator.h"

namespace wutong::fuse {
namespace {

constexpr fs::InodeNumber kParent = 2;
constexpr fs::InodeNumber kOtherParent = 3;
constexpr fs::InodeNumber kChild = 4;
constexpr uint32_t kCaller = 77;
constexpr size_t kMaxEntryCount = 4;

class EntryTrackerTest : public testing::Test {
 protected:
  // A `type` of 0 is a negative entry. Returns the timeout of the reply.
  Duration ReplyToLookup(const std::string& name, uint32_t type = S_IFREG) {
    const fs::Entry entry{.attributes = {.inode = type == 0 ? 0 : kChild, .status = {.mode = type}},
                          .is_cacheable = true};
    const Duration timeout = tracker_.ChooseTimeout(kParent, entry);
    tracker_.RecordReply({kParent, name}, entry, timeout);
    return timeout;
  }
  void ReplyToStarvedCaller(const std::string& name, uint32_t type = S_IFREG) {
    replies_.RecordReply(kCaller,
                         {{kParent, name}, kChild, type == S_IFDIR, ReplyToLookup(name, type)});
  }
  bool WaitForRevokes(Duration timeout) {
    return simulator_.RunUntil([this] { return revokes_.IsEmpty(); }, timeout);
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& machine_ = simulator_.AddMachine();
  FakeNotifier notifier_;
  bool is_directory_busy_ = false;
  ThreadState caller_{ThreadActivity::kRunnable, 1s};
  PendingReplies replies_{
      machine_,
      notifier_,
      {[this](uint32_t) { return caller_; },
       [this](PendingReply& reply) { tracker_.ExtendTimeout(reply.key, reply.entry_timeout); }}};
  EntryTracker tracker_{
      machine_,
      notifier_,
      replies_,
      {.max_entry_count = kMaxEntryCount,
       .uncached_lookup_count = 0,
       .is_directory_busy = [this](fs::InodeNumber) { return is_directory_busy_; }}};
  TaskScope revokes_{machine_};
};

TEST_F(EntryTrackerTest, RevokeIsImmediateWhenNothingIsCached) {
  ReplyToLookup("expired");
  simulator_.RunFor(2s);
  ReplyToLookup("removed");
  tracker_.RecordRemoval({kParent, "removed"});
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  revokes_.Spawn(tracker_.InvalidateName(kChild));
  EXPECT_TRUE(revokes_.IsEmpty());
  EXPECT_TRUE(notifier_.batches.empty());
}

TEST_F(EntryTrackerTest, RevokeWaitsForNotificationAndSkipsSubdirectories) {
  ReplyToLookup("file");
  ReplyToLookup("absent", 0);
  ReplyToLookup("directory", S_IFDIR);
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(100ms));
  EXPECT_EQ(ReplyToLookup("during_revoke"), 0ns);
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_EQ(notifier_.batches[0]->names.size(), 2);
  notifier_.CompleteBatches();
  EXPECT_TRUE(WaitForRevokes(1ms));
  EXPECT_EQ(tracker_.GetEntryCount(), 1);
  EXPECT_EQ(ReplyToLookup("after_revoke"), 1s);
}

TEST_F(EntryTrackerTest, BlockedRevokeEndsAtExpiry) {
  ReplyToLookup("file");
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(1s + 20ms));
  EXPECT_TRUE(WaitForRevokes(50ms));
}

TEST_F(EntryTrackerTest, BlockedRevokeNeverEndsWithoutTimeoutRule) {
  const ScopedRuleRemoval removal("revoke_ends_at_timeout");
  ReplyToLookup("file");
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(1min));
}

TEST_F(EntryTrackerTest, BusyDirectoryIsInvalidatedThroughEpoch) {
  notifier_.supports_epoch = is_directory_busy_ = true;
  ReplyToLookup("file");
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_TRUE(WaitForRevokes(20ms));
  EXPECT_EQ(notifier_.epoch, 1);
  EXPECT_TRUE(notifier_.batches.empty());
}

TEST_F(EntryTrackerTest, LargeKernelCacheIsNotDroppedToAvoidShorterWait) {
  notifier_.supports_epoch = is_directory_busy_ = true;
  for (fs::InodeNumber inode = 1; inode <= 200000; ++inode) {
    replies_.RecordLookup(inode);
  }
  ReplyToLookup("file");
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(900ms));
  EXPECT_TRUE(WaitForRevokes(300ms));
  EXPECT_EQ(notifier_.epoch, 0);
}

TEST_F(EntryTrackerTest, RenamedEntryIsInvalidatedUnderNewName) {
  ReplyToLookup("old");
  tracker_.RecordRename({kParent, "old", kOtherParent, "new"});
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_TRUE(revokes_.IsEmpty());
  revokes_.Spawn(tracker_.InvalidateKey({kOtherParent, "new"}));
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_EQ(notifier_.batches[0]->inode, kOtherParent);
  EXPECT_EQ(notifier_.batches[0]->names.at(0).name, "new");
}

TEST_F(EntryTrackerTest, RevokeFollowsRenameInProgress) {
  ReplyToLookup("old");
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  tracker_.RecordRename({kParent, "old", kParent, "new"});
  notifier_.CompleteBatches();
  EXPECT_FALSE(WaitForRevokes(1ms));
  ASSERT_EQ(notifier_.batches.size(), 2);
  EXPECT_EQ(notifier_.batches[1]->names.at(0).name, "new");
}

TEST_F(EntryTrackerTest, DirectoryEntryIsExpiredNotDropped) {
  ReplyToLookup("directory", S_IFDIR);
  revokes_.Spawn(tracker_.InvalidateName(kChild));
  EXPECT_FALSE(WaitForRevokes(50ms));
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_TRUE(notifier_.batches[0]->names.at(0).expires_only);
  notifier_.CompleteBatches();
  EXPECT_TRUE(WaitForRevokes(1ms));
}

TEST_F(EntryTrackerTest, DirectoryRevokeWaitsForExpiryOnOlderKernel) {
  notifier_.supports_expiry = false;
  ReplyToLookup("directory", S_IFDIR);
  revokes_.Spawn(tracker_.InvalidateName(kChild));
  EXPECT_FALSE(WaitForRevokes(1s));
  EXPECT_TRUE(WaitForRevokes(100ms));
  EXPECT_TRUE(notifier_.batches.empty());
}

TEST_F(EntryTrackerTest, RevokeWaitsUntilCallerHasUsedCpuAndThenInvalidates) {
  ReplyToStarvedCaller("file");
  simulator_.RunFor(5s);
  ReplyToLookup("removes_expired_records", S_IFDIR);
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(5s));
  EXPECT_TRUE(notifier_.batches.empty());
  caller_.cpu_time += 1ms;
  simulator_.RunFor(10ms);
  ASSERT_EQ(notifier_.batches.size(), 1);
  EXPECT_EQ(notifier_.batches[0]->names.at(0).name, "file");
}

TEST_F(EntryTrackerTest, RevokeWaitsWhileCallerIsBlockedWithoutItsInode) {
  ReplyToStarvedCaller("file");
  caller_ = {ThreadActivity::kBlocked};
  notifier_.has_inode = false;
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_FALSE(WaitForRevokes(5s));
  EXPECT_TRUE(notifier_.batches.empty());
  notifier_.has_inode = true;
  simulator_.RunFor(10ms);
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(EntryTrackerTest, RevokeDoesNotWaitForBlockedCallerWhoseInodeWasForgotten) {
  ReplyToStarvedCaller("file");
  caller_ = {ThreadActivity::kBlocked};
  notifier_.has_inode = false;
  replies_.RecordForget(kChild, 1);
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(EntryTrackerTest, RevokeMissesStarvedCallerWithoutLateCallersRule) {
  const ScopedRuleRemoval removal("late_callers");
  ReplyToStarvedCaller("file");
  simulator_.RunFor(5s);
  revokes_.Spawn(tracker_.InvalidateEntries(kParent));
  EXPECT_TRUE(revokes_.IsEmpty());
  EXPECT_TRUE(notifier_.batches.empty());
}

TEST_F(EntryTrackerTest, TimeoutCountsFromNextRequestOfLateCaller) {
  ReplyToStarvedCaller("directory", S_IFDIR);
  simulator_.RunFor(5s);
  replies_.RecordRequest(kCaller);
  simulator_.RunFor(900ms);
  revokes_.Spawn(tracker_.InvalidateName(kChild));
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(EntryTrackerTest, StarvedCallerOfRenamedEntryIsOvertakenThroughEpoch) {
  notifier_.supports_epoch = true;
  ReplyToStarvedCaller("old");
  tracker_.RecordRename({kParent, "old", kOtherParent, "new"});
  revokes_.Spawn(tracker_.InvalidateEntries(kOtherParent));
  simulator_.RunFor(50ms);
  EXPECT_EQ(notifier_.epoch, 0);
  simulator_.RunFor(55ms);
  EXPECT_EQ(notifier_.epoch, 1);
}

TEST_F(EntryTrackerTest, FirstLookupsAfterEachChangeGetNoTimeout) {
  EntryTracker tracker(machine_, notifier_, replies_, {.uncached_lookup_count = 2});
  for (const int64_t change_seconds : {1, 2}) {
    const fs::Entry absent{.is_cacheable = true, .parent_change_time = {change_seconds}};
    for (const Duration expected : {0s, 0s, 1s, 1s}) {
      EXPECT_EQ(tracker.ChooseTimeout(kParent, absent), expected);
    }
  }
}

TEST_F(EntryTrackerTest, FullTableGivesNoTimeoutUntilRecordsExpire) {
  for (size_t i = 0; i < kMaxEntryCount; ++i) EXPECT_EQ(ReplyToLookup(std::to_string(i)), 1s);
  EXPECT_EQ(ReplyToLookup("extra"), 0ns);
  simulator_.RunFor(2s);
  EXPECT_EQ(ReplyToLookup("extra"), 1s);
  EXPECT_EQ(tracker_.GetEntryCount(), 1);
}

}  // namespace
}  // namespace wutong::fuse
