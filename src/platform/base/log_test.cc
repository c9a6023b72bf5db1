#include "base/log.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace wutong {
namespace {

// The logger reads the environment at its first use, so this must run in a new process.
[[noreturn]] void LogWithLevel(const char* level_name) {
  setenv("WUTONG_LOG", level_name, /*overwrite=*/1);
  Log(LogLevel::kInfo, "first message");
  Log(LogLevel::kError, "second message");
  std::exit(0);
}

TEST(LogDeathTest, ReportsUnknownLevelAndStillLogsErrors) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(LogWithLevel("info"), testing::ExitedWithCode(0), "first message");
  EXPECT_EXIT(LogWithLevel("verbose"), testing::ExitedWithCode(0),
              "ignoring WUTONG_LOG.*second message");
}

}  // namespace
}  // namespace wutong
