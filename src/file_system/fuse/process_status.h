#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "runtime/event_loop.h"

namespace wutong::fuse {

enum class ThreadActivity : uint8_t {
  kRunnable,
  kWaitingForPage,  // In an uninterruptible sleep for the lock of a cached page.
  kBlocked,         // In another uninterruptible sleep, such as for a kernel lock or for memory.
  kSleeping,        // In an interruptible sleep, or stopped.
  kAbsent,          // Exited, or not visible in /proc.
};

struct ThreadState {
  ThreadActivity activity = ThreadActivity::kAbsent;
  Duration cpu_time{};  // Set for kRunnable.
};
using ThreadStateReader = std::function<ThreadState(uint32_t thread_id)>;
using ThreadsByInode = std::map<uint64_t, std::vector<uint32_t>>;

// Follows a thread through a section of kernel code that takes microseconds and does not sleep.
class ThreadProgress {
 public:
  // Returns whether the thread sleeps, or has used enough CPU time since the first call.
  bool HasRun(const ThreadState& state);

 private:
  std::optional<Duration> first_cpu_time_;
};

// Returns whether `status`, the text of /proc/PID/status, shows a pending signal that terminates
// the thread.
bool HasFatalSignal(std::string_view status);
// Returns whether `stat`, the text of /proc/PID/stat, shows a thread that is exiting because of a
// signal. It closes its files then, and the signal may no longer be pending.
bool IsExitingBySignal(std::string_view stat);
bool IsThreadBeingKilled(uint32_t thread_id);
ThreadState ReadThreadState(uint32_t thread_id);
// Returns the runnable and blocked threads of the visible processes that may have a file with one
// of `inode_numbers` open, on any file system. Reads the state of every thread on the machine.
ThreadsByInode ListActiveThreadsWithFiles(const std::set<uint64_t>& inode_numbers);
// Returns nullopt if the thread is not visible in /proc.
std::optional<std::vector<uint32_t>> ReadSupplementaryGroups(uint32_t thread_id);

}  // namespace wutong::fuse
