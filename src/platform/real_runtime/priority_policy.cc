#include "real_runtime/priority_policy.h"

#include <algorithm>
#include <utility>

namespace wutong::real_runtime {
namespace {

constexpr Duration kInterval = 50ms;
// An active loop of normal priority is promoted soon after the machine has become busy.
constexpr Duration kActiveInterval = 20ms;
constexpr double kMinActiveCpuShare = 0.05;
// The cost of reading /proc/stat grows with the CPUs and interrupts of the machine.
constexpr Duration kTicksInterval = 1s;
constexpr int64_t kMinTickCount = 24;
constexpr double kMaxIdleShareForPromotion = 0.08;
constexpr double kMinIdleShareForDemotion = 0.2;

// The rest is for the threads that are bound to the loop's CPU, such as the kernel's workers.
constexpr double kMaxShareOfOneCpu = 0.9;
constexpr double kMaxShareOfAllCpus = 0.25;

// A real-time thread waits only while other such threads have every CPU, as with hundreds of nodes
// on one machine. They would then starve the programs that they serve, so they all pause at the
// start of the next interval. The pause is short, because a hypervisor also causes such waits.
constexpr double kMaxWaitPerCpuTime = 0.25;
constexpr double kMaxWaitPerWallTime = 0.04;
constexpr double kPausePerExcessWait = 2;
constexpr double kMaxPauseShare = 0.9;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

PriorityPolicy::PriorityPolicy(int cpu_count)
    : max_cpu_share_(std::min(kMaxShareOfOneCpu, kMaxShareOfAllCpus * cpu_count)) {}

void PriorityPolicy::RecordThreadTimes(TimePoint now, ThreadTimes times) {
  const bool was_real_time = IsRealTime();
  const Duration wall_time = now - std::exchange(now_, now);
  const ThreadTimes previous = std::exchange(times_, times);
  const Duration cpu_time = times.cpu_time - previous.cpu_time;
  is_loop_active_ = cpu_time > ScaleDuration(wall_time, kMinActiveCpuShare);
  if (!was_real_time) return;

  pause_end_time_ = now + ScaleDuration(cpu_time, 1 / max_cpu_share_) - wall_time;
  const Duration excess_wait_time = times.run_queue_time - previous.run_queue_time -
                                    ScaleDuration(cpu_time, kMaxWaitPerCpuTime) -
                                    ScaleDuration(wall_time, kMaxWaitPerWallTime);
  if (excess_wait_time <= 0ns || wall_time <= 0ns) return;
  const double pause_share =
      std::min(kPausePerExcessWait * excess_wait_time / wall_time, kMaxPauseShare);
  pause_end_time_ = std::max(pause_end_time_, now + ScaleDuration(kInterval, pause_share));
}

bool PriorityPolicy::NeedsCpuTicks() const {
  return (is_loop_active_ && !is_machine_busy_) || now_ >= ticks_time_ + kTicksInterval;
}

void PriorityPolicy::RecordCpuTicks(CpuTicks ticks) {
  const int64_t total_count = ticks.total_count - ticks_.total_count;
  // The count decreases when a CPU goes offline.
  if (total_count >= 0 && total_count < kMinTickCount) return;
  const auto idle_count = static_cast<double>(ticks.idle_count - ticks_.idle_count);
  const double limit = is_machine_busy_ ? kMinIdleShareForDemotion : kMaxIdleShareForPromotion;
  if (total_count > 0) is_machine_busy_ = idle_count < limit * static_cast<double>(total_count);
  ticks_ = ticks;
  ticks_time_ = now_;
}

Duration PriorityPolicy::GetInterval() const {
  if (pause_end_time_ > now_) return pause_end_time_ - now_;
  if (is_loop_active_ && !is_machine_busy_) return kActiveInterval;
  // The nodes of a machine share the clock, and so the intervals.
  return kInterval - (now_.time_since_epoch() % kInterval);
}

}  // namespace wutong::real_runtime
