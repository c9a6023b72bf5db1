#include "fuse_linux/procfs/priority_inheritance.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>

namespace wutong::fuse {
namespace {

constexpr Duration kBoostDuration = 1ms;

// The kernel takes the thread that a priority-inheriting futex names for its owner.
void WaitOnThread(ThreadId thread_id) {
  uint32_t owner_id = std::to_underlying(thread_id);
  const Duration end = std::chrono::steady_clock::now().time_since_epoch() + kBoostDuration;
  const timespec deadline{end / 1s, (end % 1s).count()};
  // The call gets the futex if the thread exits.
  if (syscall(SYS_futex, &owner_id, FUTEX_LOCK_PI2, 0, &deadline) == 0) {
    syscall(SYS_futex, &owner_id, FUTEX_UNLOCK_PI);
  }
}

}  // namespace

bool BoostThreads(std::span<const ThreadId> thread_ids) {
  sched_param parameters{1};
  if (sched_setscheduler(0, SCHED_RR, &parameters) != 0) return false;
  for (const ThreadId thread_id : thread_ids) WaitOnThread(thread_id);
  parameters.sched_priority = 0;
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  return true;
}

}  // namespace wutong::fuse
