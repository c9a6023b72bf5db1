#pragma once

#include <sched.h>

#include <atomic>
#include <thread>

#include "real_runtime/posix.h"
#include "real_runtime/priority_policy.h"

namespace wutong::real_runtime {

inline Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The CPUs of the calling thread's affinity mask.
int CountAllowedCpus();

// A thread or process that a real-time thread starts has the nice value 0. This gives the calling
// thread that of the process `process_id`.
void InheritNiceValue(pid_t process_id = getpid());

// For a thread that works for an event loop: call it before each job, with the loop's IsRealTime.
void FollowLoopPriority(bool is_real_time);

// Applies a PriorityPolicy to the thread that creates it. Its own thread has a higher priority, and
// so can demote one that spins. Threads and processes do not inherit the priority.
class PriorityGovernor {
 public:
  // Fails if real-time priority is not permitted.
  static Result<std::unique_ptr<PriorityGovernor>> Start();
  ~PriorityGovernor();

  bool IsRealTime() const { return is_real_time_.load(std::memory_order_relaxed); }

 private:
  PriorityGovernor();

  void Run(const std::stop_token& stop);
  ThreadTimes ReadThreadTimes(bool includes_run_queue) const;
  CpuTicks ReadCpuTicks();

  const pid_t thread_id_ = gettid();
  clockid_t cpu_clock_{};
  const OwnedDescriptor thread_statistics_;
  const OwnedDescriptor machine_statistics_;
  std::string text_;
  std::atomic<bool> is_real_time_ = false;
  std::jthread thread_;
};

}  // namespace wutong::real_runtime
