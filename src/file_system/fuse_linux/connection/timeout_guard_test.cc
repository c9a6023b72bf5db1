#include "fuse_linux/connection/timeout_guard.h"

#include <gtest/gtest.h>

#include <thread>

#include "real_runtime/real_event_loop.h"

namespace wutong::fuse {
namespace {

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
