#include "host/child_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace wutong::host {
namespace {

TEST(ChildProcessTest, ReceivesSigtermThatItsParentIgnores) {
  const auto previous_handler = std::signal(SIGTERM, SIG_IGN);
  const Result<pid_t> pid = StartChildProcess({.arguments = {"sleep", "2"}});
  std::signal(SIGTERM, previous_handler);
  ASSERT_TRUE(pid);
  ASSERT_EQ(kill(*pid, SIGTERM), 0);
  int status = 0;
  ASSERT_EQ(waitpid(*pid, &status, 0), *pid);
  EXPECT_TRUE(WIFSIGNALED(status));
}

}  // namespace
}  // namespace wutong::host
