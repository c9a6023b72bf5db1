#include "fuse/cache_policy.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "fuse/timeout_guard.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::fuse {
namespace {

fs::Entry MakeEntry(uint32_t type, bool is_cacheable) {
  return {.attributes = {.inode = type == 0 ? 0U : 7U, .status = {.mode = type}},
          .is_cacheable = is_cacheable,
          .parent_change_time = {.seconds = 100}};
}

TEST(CachePolicyTest, UncoveredEntriesHaveNoTimeout) {
  for (const uint32_t type : {0, S_IFREG, S_IFDIR}) {
    EXPECT_EQ(ChooseEntryTimeout(MakeEntry(type, false), 1000s), 0ns);
  }
}

TEST(CachePolicyTest, EntryTimeoutGrowsWithDirectoryAge) {
  for (const uint32_t type : {0, S_IFREG}) {
    const fs::Entry entry = MakeEntry(type, true);
    EXPECT_EQ(ChooseEntryTimeout(entry, 99s), 0ns);
    EXPECT_EQ(ChooseEntryTimeout(entry, 100s + 2ms), 0ns);
    EXPECT_EQ(ChooseEntryTimeout(entry, 100s + 50ms), 50ms);
    EXPECT_EQ(ChooseEntryTimeout(entry, 1000s), 1s);
  }
}

TEST(CachePolicyTest, SubdirectoryEntryIgnoresDirectoryAge) {
  EXPECT_EQ(ChooseEntryTimeout(MakeEntry(S_IFDIR, true), 100s), 1s);
}

TEST(CachePolicyTest, AttributeTimeoutFollowsLockCoverage) {
  EXPECT_EQ(ChooseAttributeTimeout({.status = {.mode = S_IFREG}, .is_cacheable = true}), 1s);
  EXPECT_EQ(ChooseAttributeTimeout({.status = {.mode = S_IFREG}}), 0ns);
  EXPECT_EQ(ChooseAttributeTimeout({.status = {.mode = S_IFDIR}}), 4ms);
}

class TimeoutGuardTest : public testing::Test {
 protected:
  ~TimeoutGuardTest() override { TimeoutGuard::EndReply(); }
  void BeginReply(Duration time_to_cutoff) {
    guard_->BeginReply(loop_.GetTime() + time_to_cutoff, {&seconds_, &nanoseconds_}, {});
  }

  real_runtime::RealEventLoop loop_;
  std::unique_ptr<TimeoutGuard> guard_ = TimeoutGuard::Create().value();
  uint64_t seconds_ = 1;
  uint32_t nanoseconds_ = 2;
};

TEST_F(TimeoutGuardTest, KeepsTimeoutBeforeCutoff) {
  BeginReply(1h);
  EXPECT_EQ(seconds_ + nanoseconds_, 3);
}

TEST_F(TimeoutGuardTest, ClearsTimeoutAfterCutoff) {
  BeginReply(-1ms);
  EXPECT_EQ(seconds_ + nanoseconds_, 0);
}

TEST_F(TimeoutGuardTest, ClearsTimeoutOfReplyThatIsPausedPastCutoff) {
  BeginReply(20ms);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(seconds_ + nanoseconds_, 0);
}

}  // namespace
}  // namespace wutong::fuse
