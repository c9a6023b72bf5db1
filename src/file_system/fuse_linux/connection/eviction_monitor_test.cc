#include "fuse_linux/connection/eviction_monitor.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "fuse_linux/procfs/priority_inheritance.h"
#include "fuse_linux/procfs/proc_reader.h"

namespace wutong::fuse {
namespace {

// The priority that the scheduler uses is negative for real time.
bool HasRealTimePriority(ThreadId thread_id) {
  constexpr int kPriorityField = 18;
  std::ifstream file(GetThreadPath(thread_id, "stat"));
  std::string field;
  for (int index = 0; index < kPriorityField; ++index) file >> field;
  return field.starts_with('-');
}

// In a new mount namespace of the calling thread. Returns false without root.
bool ReplaceStack(ThreadId thread_id, std::string_view stack) {
  if (unshare(CLONE_NEWNS) != 0 ||
      mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("none", "/tmp", "tmpfs", 0, nullptr) != 0) {
    return false;
  }
  std::ofstream("/tmp/stack") << stack;
  const std::filesystem::path path = GetThreadPath(thread_id, "stack");
  return mount("/tmp/stack", path.c_str(), nullptr, MS_BIND, nullptr) == 0;
}

TEST(EvictionMonitorTest, EvictingThreadInheritsPriorityWhileNotificationIsBlocked) {
  if (!BoostThreads({})) GTEST_SKIP() << "real-time priority is refused";
  const pid_t child_id = fork();
  if (child_id == 0) {
    alarm(60);
    while (!HasRealTimePriority(static_cast<ThreadId>(getpid()))) sched_yield();
    _exit(0);
  }
  std::optional<int> exit_status;
  std::thread([&] {
    if (!ReplaceStack(static_cast<ThreadId>(child_id), "[<0>] evict+0x10b/0x2a0\n")) return;
    EvictionMonitor monitor;
    std::this_thread::sleep_for(100ms);  // Its thread then sleeps without a timeout.
    exit_status = monitor.RunNotification([child_id] {
      int status = -1;
      waitpid(child_id, &status, 0);
      return status;
    });
  }).join();
  if (!exit_status) {
    kill(child_id, SIGKILL);
    waitpid(child_id, nullptr, 0);
    GTEST_SKIP() << "needs root";
  }
  EXPECT_EQ(*exit_status, 0);
}

}  // namespace
}  // namespace wutong::fuse
