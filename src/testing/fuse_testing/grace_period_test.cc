// A quiet file changes its size while a thread that never used the mount gets no CPU.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

// Returns whether a read of a quiet file that a peer has extended returns within 6 s.
bool ReadsExtendedFile(bool has_starved_thread) {
  ScriptedFarm farm(SystemCall::kOpen);
  farm.GetKernel().DisableDelaysAndEvictions();
  ModelProcess reader(farm.GetKernel(), /*uid=*/0);
  farm.Call(kPeer, &PathClient::WriteFile, "/log", "first");
  const auto file = farm.RunTask(kMountedNode, reader.OpenFile("log", O_RDONLY)).value();
  for (int count = 0; count < 3; ++count) {
    farm.RunFor(2s);
    EXPECT_EQ(farm.RunTask(kMountedNode, reader.ReadPage(file, 0)).value(), "first");
  }
  const fs::HandleId writer = farm.Call(kPeer, &PathClient::Open, "/log", O_WRONLY);

  ModelKernel::Thread& unrelated_thread = farm.GetKernel().AddThread(0);
  unrelated_thread.state.is_runnable = has_starved_thread;
  farm.Call(kPeer, &PathClient::Write, writer, std::nullopt, "later");
  const auto read = farm.StartTask(kMountedNode, reader.ReadPage(file, 0));
  farm.RunFor(6s);
  const bool has_returned = read->has_value();
  unrelated_thread.state.is_runnable = false;
  EXPECT_EQ(farm.WaitForCall(read).value(), "firstlater");
  return has_returned;
}

// An expected failure: a grace period waits for every runnable thread of the machine.
TEST(GracePeriodTest, ReadDoesNotWaitForUnrelatedStarvedThread) {
  ASSERT_TRUE(ReadsExtendedFile(/*has_starved_thread=*/false));
  const bool has_returned = ReadsExtendedFile(/*has_starved_thread=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");
}

}  // namespace
}  // namespace wutong::fuse
