#include "cluster/version_clock.h"

#include <gtest/gtest.h>

namespace wutong::cluster {
namespace {

TEST(VersionClockTest, MalformedVersionDoesNotWrapTheClock) {
  VersionClock clock;
  clock.Observe(GetFirstVersion(5));
  clock.Observe(~Version{0});
  EXPECT_EQ(clock.IssueVersion(), GetFirstVersion(5) + 1);
}

}  // namespace
}  // namespace wutong::cluster
