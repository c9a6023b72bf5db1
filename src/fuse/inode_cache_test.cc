#include "fuse/inode_cache.h"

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

class InodeCacheTest : public testing::Test {
 protected:
  Duration ReplyToLookup(InodeNumber inode = kInode) {
    const Duration timeout = cache_.ChooseTimeout(MakeAttributes(1, inode));
    cache_.RecordAttributes(MakeAttributes(1, inode), timeout, /*is_lookup=*/true);
    return timeout;
  }
  bool WaitForInvalidation(Duration timeout) {
    return simulator_.TryRunTask(machine_, cache_.WaitForInvalidation(kInode), timeout).has_value();
  }

  Simulator simulator_;
  SimulatedMachine& machine_ = simulator_.AddMachine();
  FakeNotifier notifier_;
  InodeCache cache_{machine_, notifier_, kMaxRecordCount};
};

TEST_F(InodeCacheTest, InvalidatesOnlyUnexpiredAttributes) {
  cache_.InvalidateInode(kInode);
  ReplyToLookup();
  simulator_.RunFor(2s);
  cache_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, IsEmpty());
  ReplyToLookup();
  cache_.InvalidateInode(kInode);
  cache_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeCacheTest, AclOutlivesAttributeTimeout) {
  cache_.RecordAclRead(kInode);
  simulator_.RunFor(1min);
  cache_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(kInode));
}

TEST_F(InodeCacheTest, RetriesInvalidationThatOvertookLookupReply) {
  ReplyToLookup();
  notifier_.has_inode = false;
  cache_.InvalidateInode(kInode);
  EXPECT_FALSE(WaitForInvalidation(100ms));
  notifier_.has_inode = true;
  EXPECT_TRUE(WaitForInvalidation(10ms));
}

TEST_F(InodeCacheTest, RevokeEndsTooEarlyWithoutRetryRule) {
  const ScopedRuleRemoval removal("retry_overtaking_invalidation");
  ReplyToLookup();
  notifier_.has_inode = false;
  cache_.InvalidateInode(kInode);
  EXPECT_TRUE(WaitForInvalidation(1ms));
}

TEST_F(InodeCacheTest, ForgetEndsRetries) {
  ReplyToLookup();
  notifier_.has_inode = false;
  cache_.InvalidateInode(kInode);
  cache_.RecordForget(kInode, 1);
  EXPECT_TRUE(WaitForInvalidation(1ms));
}

TEST_F(InodeCacheTest, KeepsPagesOnlyAfterTheyWereDroppedForThatVersion) {
  EXPECT_FALSE(cache_.RecordOpen(MakeAttributes(1)));
  cache_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(cache_.RecordOpen(MakeAttributes(1)));
  EXPECT_FALSE(cache_.RecordOpen(MakeAttributes(2)));
  EXPECT_FALSE(cache_.RecordOpen(MakeAttributes(2)))
      << "the first open may still be dropping pages";
  cache_.RecordPagesDropped(kInode, 2);
  EXPECT_TRUE(cache_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeCacheTest, KeepsStalePagesWithoutKeepCacheRule) {
  const ScopedRuleRemoval removal("keep_cache");
  cache_.RecordOpen(MakeAttributes(1));
  cache_.RecordPagesDropped(kInode, 1);
  EXPECT_TRUE(cache_.RecordOpen(MakeAttributes(2)));
}

TEST_F(InodeCacheTest, InvalidatesPagesOnlyOfOpenFilesThatWereRead) {
  cache_.RecordOpen(MakeAttributes(1));
  cache_.InvalidateInode(kInode);
  EXPECT_THAT(notifier_.batches, IsEmpty());
  cache_.RecordPageAccess(kInode);
  cache_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
  cache_.RecordPageAccess(kInode);
  cache_.RecordClose(kInode);
  cache_.InvalidateInode(kInode);
  EXPECT_EQ(notifier_.batches.size(), 1);
}

TEST_F(InodeCacheTest, EvictionInvalidatesOldestClosedInode) {
  ReplyToLookup();
  cache_.RecordOpen(MakeAttributes(1));
  for (InodeNumber inode = 10; inode < 15; ++inode) EXPECT_EQ(ReplyToLookup(inode), 1s);
  EXPECT_THAT(notifier_.invalidated_inodes, ElementsAre(10, 11));
  EXPECT_EQ(cache_.GetRecordCount(), kMaxRecordCount + 1);
}

}  // namespace
}  // namespace wutong
