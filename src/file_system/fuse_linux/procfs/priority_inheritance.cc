#include "fuse_linux/procfs/priority_inheritance.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <latch>
#include <thread>

namespace wutong::fuse {
namespace {

constexpr int kBoostPriority = 1;
constexpr Duration kBoostDuration = 1ms;
constexpr Duration kMaxBoostDuration = 2ms;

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

bool SetPolicy(pthread_t thread, int policy, int priority) {
  const sched_param parameters{priority};
  return pthread_setschedparam(thread, policy, &parameters) == 0;
}

// The priority lasts until the waiter runs after its timeout. The boosted thread has the same
// priority and no time slice, so if it never blocks, it keeps the waiter from their CPU. The
// caller, which has a higher priority, therefore takes the waiter's away.
void BoostThread(ThreadId thread_id) {
  std::latch has_priority(1);
  std::jthread waiter([&] {
    has_priority.wait();
    WaitOnThread(thread_id);
  });
  SetPolicy(waiter.native_handle(), SCHED_RR, kBoostPriority);
  has_priority.count_down();
  std::this_thread::sleep_for(kMaxBoostDuration);
  SetPolicy(waiter.native_handle(), SCHED_OTHER, 0);
}

}  // namespace

bool BoostThreads(std::span<const ThreadId> thread_ids) {
  if (!SetPolicy(pthread_self(), SCHED_FIFO, kBoostPriority + 1)) return false;
  for (const ThreadId thread_id : thread_ids) BoostThread(thread_id);
  SetPolicy(pthread_self(), SCHED_OTHER, 0);
  return true;
}

}  // namespace wutong::fuse
