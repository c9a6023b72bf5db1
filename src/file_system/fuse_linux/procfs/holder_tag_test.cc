#include "fuse_linux/procfs/holder_tag.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

namespace wutong::fuse {
namespace {

class HolderTagTest : public testing::Test {
 protected:
  HolderTagTest() {
    EXPECT_EQ(getrlimit(RLIMIT_LOCKS, &initial_limit_), 0);
    SetSoftLimit(RLIM_INFINITY);
  }
  ~HolderTagTest() override { setrlimit(RLIMIT_LOCKS, &initial_limit_); }

  static rlim_t GetSoftLimit() {
    rlimit limit{};
    EXPECT_EQ(getrlimit(RLIMIT_LOCKS, &limit), 0);
    return limit.rlim_cur;
  }
  static void SetSoftLimit(rlim_t value) {
    const rlimit limit{value, RLIM_INFINITY};
    EXPECT_EQ(setrlimit(RLIMIT_LOCKS, &limit), 0);
  }

  const ThreadId own_id_ = static_cast<ThreadId>(getpid());

 private:
  rlimit initial_limit_{};
};

TEST_F(HolderTagTest, TagFromBeforeStartOfProcessNamesNoHolder) {
  EXPECT_EQ(FindTaggedHolder(own_id_), std::nullopt);
  TagLockHolder(own_id_);
  EXPECT_EQ(FindTaggedHolder(own_id_), own_id_);

  constexpr rlim_t kTimeMask = ((rlim_t{1} << 38) - 1) << 22;
  SetSoftLimit(GetSoftLimit() & ~kTimeMask);
  EXPECT_EQ(FindTaggedHolder(own_id_), std::nullopt);
  TagLockHolder(own_id_);
  EXPECT_EQ(FindTaggedHolder(own_id_), own_id_);
}

TEST_F(HolderTagTest, KeepsLimitThatUserHasSet) {
  SetSoftLimit(1024);
  TagLockHolder(own_id_);
  EXPECT_EQ(GetSoftLimit(), 1024);
  EXPECT_EQ(FindTaggedHolder(own_id_), std::nullopt);
}

}  // namespace
}  // namespace wutong::fuse
