#pragma once

#include <functional>
#include <optional>
#include <string>

#include "runtime/event_loop.h"

namespace wutong::host {

// A clock that keeps running while a hypervisor pauses this machine.
struct ReferenceClock {
  std::string name;
  Duration resolution{};
  Duration min_read_interval{};
  std::function<std::optional<Duration>()> read_time;
};

// Returns the most exact one that the machine has. docs/failover.md lists them.
ReferenceClock OpenReferenceClock();
// Whether this is a virtual machine in which a pause can go undetected.
bool IsGuestWithoutHypervisorClock();

// Finds the time that the local clock has not counted.
class PauseDetector {
 public:
  PauseDetector(std::function<TimePoint()> get_local_time, ReferenceClock reference)
      : get_local_time_(std::move(get_local_time)), reference_(std::move(reference)) {}

  // Returns an upper bound on the total length of the pauses that were detected.
  Duration GetPausedTime();

 private:
  std::function<TimePoint()> get_local_time_;
  ReferenceClock reference_;
  TimePoint next_read_time_;
  TimePoint last_local_time_;  // Precedes the read of `last_reference_time_`.
  std::optional<Duration> last_reference_time_;
  Duration paused_time_{};
};

}  // namespace wutong::host
