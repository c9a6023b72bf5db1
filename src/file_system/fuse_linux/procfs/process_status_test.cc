#include "fuse_linux/procfs/process_status.h"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <map>
#include <thread>

#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/thread_files.h"

namespace wutong::fuse {
namespace {

bool IsFatal(uint64_t pending, uint64_t caught) {
  return HasFatalSignal(
      fmt::format("Name:\tblender\nSigPnd:\t{:016x}\nShdPnd:\t{:016x}\nSigCgt:\t{:016x}\n", 0,
                  pending, caught));
}

// Looks up each of `thread_count` new threads twice.
bool FindsOwnProcess(int thread_count) {
  const ThreadId process_id{static_cast<uint32_t>(getpid())};
  for (int i = 0; i < thread_count; ++i) {
    std::promise<ThreadId> started;
    std::promise<void> finished;
    const std::jthread thread([&] {
      started.set_value(ThreadId{static_cast<uint32_t>(gettid())});
      finished.get_future().wait();
    });
    const ThreadId thread_id = started.get_future().get();
    const std::array results{FindProcessId(thread_id), FindProcessId(thread_id)};
    finished.set_value();
    if (results != std::array{process_id, process_id}) return false;
  }
  return true;
}

// The child inherits a cache that is full of the parent's id.
TEST(ProcessStatusTest, CachedProcessIdIsNotUsedForThreadOfOtherProcess) {
  EXPECT_TRUE(FindsOwnProcess(512));
  EXPECT_EXIT(_exit(FindsOwnProcess(64) ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(ProcessStatusTest, OnlyUnhandledTerminatingSignalsAreFatal) {
  constexpr uint64_t kKill = 0x100;
  constexpr uint64_t kTerminate = 0x4000;
  constexpr uint64_t kStop = 0x40000;
  EXPECT_TRUE(IsFatal(kKill, kTerminate));
  EXPECT_TRUE(IsFatal(kTerminate, 0));
  EXPECT_FALSE(IsFatal(kTerminate, kTerminate));
  EXPECT_FALSE(IsFatal(kStop, 0));
  EXPECT_FALSE(HasFatalSignal(""));
}

TEST(ProcessStatusTest, NormalExitIsNotAKill) {
  const auto is_killed = [](int flags, int exit_code) {
    std::string stat = fmt::format("7 (a) b) S 1 1 1 0 -1 {}", flags);
    for (int field = 10; field < 52; ++field) stat += " 0";
    return IsExitingBySignal(fmt::format("{} {}\n", stat, exit_code));
  };
  EXPECT_TRUE(is_killed(0x404, 15));
  EXPECT_FALSE(is_killed(0x404, 1 << 8));
  EXPECT_FALSE(is_killed(0, 15));
  EXPECT_FALSE(IsExitingBySignal(""));
}

TEST(ProcessStatusTest, ReadsStateAndPrivilegesOfOneThread) {
  const auto thread_id = static_cast<ThreadId>(gettid());
  EXPECT_TRUE(ReadThreadState(thread_id).is_runnable);
  EXPECT_FALSE(ReadThreadState(ThreadId::kInvisible).is_runnable);
  EXPECT_EQ(ReadPrivileges(thread_id).value().gids.size(), getgroups(0, nullptr));
  EXPECT_FALSE(ReadPrivileges(ThreadId::kInvisible));
  EXPECT_EQ(ReadSystemCall(ThreadId::kInvisible), SystemCall::kUnknown);
}

TEST(ProcessStatusTest, SleepForInodeMemoryDiffersFromSleepForLock) {
  EXPECT_TRUE(IsAllocatingInode(
      "[<0>] reclaim_throttle+0x1a5/0x2b0\n[<0>] fuse_alloc_inode+0x25/0xd0 [fuse]\n"));
  EXPECT_FALSE(IsAllocatingInode(
      "[<0>] folio_wait_bit_common+0x13d/0x350\n[<0>] fuse_iget+0xf1/0x270 [fuse]\n"));
}

// Returns the value of `read_thread` for a thread that has `files`, or nullopt without root.
template <typename Function>
auto ReadFromFiles(ThreadId thread_id, const std::map<std::string, std::string>& files,
                   Function read_thread) {
  std::optional<std::invoke_result_t<Function, ThreadId>> result;
  std::thread([&] {
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        mount("none", GetThreadPath(thread_id, "").c_str(), "tmpfs", 0, nullptr) != 0) {
      return;
    }
    for (const auto& [name, text] : files) std::ofstream(GetThreadPath(thread_id, name)) << text;
    result = read_thread(thread_id);
  }).join();
  return result;
}

std::optional<ThreadState> ReadStateFromFiles(const std::string& status, const std::string& wchan,
                                              ThreadId thread_id = ThreadId{1}) {
  return ReadFromFiles(thread_id, {{"status", "Name:\tblender\n" + status}, {"wchan", wchan}},
                       ReadThreadState);
}

TEST(ProcessStatusTest, ExitingThreadIsNotRunnable) {
  const pid_t child_id = fork();
  if (child_id == 0) _exit(0);
  siginfo_t information{};
  ASSERT_EQ(waitid(P_PID, child_id, &information, WEXITED | WNOWAIT), 0);
  const std::optional<ThreadState> state =
      ReadStateFromFiles("State:\tR (running)\n", "0", static_cast<ThreadId>(child_id));
  waitpid(child_id, nullptr, 0);
  if (!state) GTEST_SKIP() << "needs root";
  EXPECT_FALSE(state->is_runnable);
}

TEST(ProcessStatusTest, SystemCallOfLoadingOrExitingThreadIsNotRead) {
  const auto may_be_in_read = [](const std::string& status) {
    return ReadFromFiles(ThreadId{1},
                         {{"status", "Name:\tblender\n" + status}, {"syscall", "running"}},
                         [](ThreadId thread_id) { return MayBeInCachedRead(thread_id, {}, true); });
  };
  const std::optional<bool> is_reading = may_be_in_read("VmSize:\t 80 kB\nVmExe:\t 4 kB\n");
  if (!is_reading) GTEST_SKIP() << "needs root";
  EXPECT_TRUE(*is_reading);
  EXPECT_EQ(may_be_in_read("VmSize:\t 80 kB\nVmExe:\t 0 kB\n"), false);
  EXPECT_EQ(may_be_in_read(""), false);
}

// A fully preemptible kernel can preempt a thread between prepare_to_wait and finish_wait.
TEST(ProcessStatusTest, PreemptedThreadWithSleepingStateIsRunnable) {
  for (const std::string status : {"State:\tS (sleeping)\n", "State:\tD (disk sleep)\n"}) {
    const std::optional<ThreadState> state = ReadStateFromFiles(status, "0");
    if (!state) GTEST_SKIP() << "needs root";
    EXPECT_TRUE(state->is_runnable);
    EXPECT_FALSE(ReadStateFromFiles(status, "request_wait_answer").value().is_runnable);
    EXPECT_FALSE(ReadStateFromFiles(status + "VmExe:\t       0 kB\n", "0").value().is_runnable);
  }
}

}  // namespace
}  // namespace wutong::fuse
