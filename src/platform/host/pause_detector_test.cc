#include "host/pause_detector.h"

#include <gtest/gtest.h>

namespace wutong::host {
namespace {

TEST(PauseDetectorTest, CoversPauseAtEveryPhaseOfCoarseClock) {
  for (Duration reference_time = 0s; reference_time < 1s; reference_time += 70ms) {
    TimePoint local_time;
    Duration offset = reference_time;
    const auto read_seconds = [&] { return (local_time.time_since_epoch() + offset) / 1s * 1s; };
    PauseDetector detector([&] { return local_time; }, {"test", 1s, 20ms, read_seconds});
    for (int i = 0; i < 100; ++i) {
      local_time += i * 13ms;
      ASSERT_EQ(detector.GetPausedTime(), 0s);
    }
    offset += 2100ms;
    local_time += 20ms;
    EXPECT_GE(detector.GetPausedTime(), 2100ms);
  }
}

TEST(PauseDetectorTest, OpensReadableClock) { EXPECT_TRUE(OpenReferenceClock().read_time()); }

}  // namespace
}  // namespace wutong::host
