#pragma once

#include "real_runtime/posix.h"
#include "runtime/event_loop.h"

namespace wutong::real_runtime {

// Decides whether an idle event loop polls before it sleeps. Polling saves a wake-up but occupies a
// CPU, so it is used only while most idle periods are short and the machine has an idle CPU.
class PollPolicy {
 public:
  explicit PollPolicy(Duration max_poll_duration);

  Duration ChoosePollDuration(TimePoint now);
  void RecordIdlePeriod(Duration duration);

 private:
  bool HasIdleCpu() const;

  Duration max_poll_duration_;
  OwnedDescriptor load_average_file_;
  int cpu_count_;
  double short_period_fraction_ = 0;  // An exponential moving average.
  bool has_idle_cpu_ = false;
  TimePoint next_load_check_time_;
};

}  // namespace wutong::real_runtime
