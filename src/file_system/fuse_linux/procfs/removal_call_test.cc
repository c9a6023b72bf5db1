#include "fuse_linux/procfs/removal_call.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include "base/log.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/process_files.h"

namespace wutong::fuse {
namespace {

TEST(RemovalCallTest, OtherCallsRemoveNoName) {
  EXPECT_EQ(ReadRemovedName(static_cast<ThreadId>(gettid())), "");
  EXPECT_EQ(ReadRemovedName(ThreadId::kInvisible), "");
}

// Changes the mount namespace of the process.
void PrintMatchesAndExit() {
  CHECK(unshare(CLONE_NEWNS) == 0 &&
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0);
  CHECK(mount("none", "/tmp", "tmpfs", 0, nullptr) == 0);
  std::filesystem::create_directories("/tmp/shot/scratch");
  CHECK(mount("none", "/tmp/shot/scratch", "tmpfs", 0, nullptr) == 0);
  const std::string device = ReadMountStacks().at("/tmp").back().device;
  for (const char* name : {"shot", "scratch", "sho", "tmp"}) {
    fmt::print(stderr, "{}={} ", name, HasMountBelowName(device, name));
  }
  _exit(0);
}

TEST(RemovalCallTest, FindsMountByWholeNameAndParentDevice) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  EXPECT_EXIT(PrintMatchesAndExit(), testing::ExitedWithCode(0),
              "shot=true scratch=true sho=false tmp=false");
}

}  // namespace
}  // namespace wutong::fuse
