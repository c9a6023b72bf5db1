#pragma once

#include "runtime/event_loop.h"

namespace wutong::real_runtime {

// Clock ticks of the CPUs that a thread may use, from /proc/stat.
struct CpuTicks {
  int64_t idle_count = 0;
  int64_t total_count = 0;
};

// Cumulative times of a thread.
struct ThreadTimes {
  Duration cpu_time{};
  Duration run_queue_time{};
};

// Decides when an event loop has real-time priority. Where renders occupy every CPU, each of a
// publish's 30 wake-ups would otherwise wait for one of them. On an idle machine the priority only
// costs, because it excludes polling. See journal/1403-real-time-priority.md.
class PriorityPolicy {
 public:
  explicit PriorityPolicy(int cpu_count);

  // Call with the loop's times after each GetInterval. Their run_queue_time is needed only while
  // IsRealTime.
  void RecordThreadTimes(TimePoint now, ThreadTimes times);
  bool NeedsCpuTicks() const;
  void RecordCpuTicks(CpuTicks ticks);
  // Call when the loop has had time to run after a promotion.
  void RecordPromotion(Duration run_queue_time) { times_.run_queue_time = run_queue_time; }

  bool IsRealTime() const { return is_machine_busy_ && now_ >= pause_end_time_; }
  Duration GetInterval() const;

 private:
  // The loop has real-time priority for at most this share of one CPU.
  const double max_cpu_share_;
  TimePoint now_;
  ThreadTimes times_;
  bool is_loop_active_ = false;
  TimePoint pause_end_time_;

  CpuTicks ticks_;
  TimePoint ticks_time_;
  bool is_machine_busy_ = false;
};

}  // namespace wutong::real_runtime
