#pragma once

#include <deque>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// The map stores its times as ticks, and each fence adds one. This keeps the delays at their
// durations although nodes leave often. For the time before its term, it assumes one tick a second.
class TickHistory {
 public:
  // `max_duration` bounds the argument of CountTicks.
  TickHistory(TimePoint now, Duration max_duration)
      : start_time_(now), surplus_start_time_(now), max_duration_(max_duration) {}

  void RecordTick(TimePoint now);
  // An event is at least `duration` old if the tick has advanced by this much since.
  uint64_t CountTicks(Duration duration, TimePoint now) const;
  // Adds the ticks that took no time to each maintenance of `map`, in batches and before it ends.
  void ExtendMaintenance(ClusterMap& map, TimePoint now);

 private:
  TimePoint start_time_;
  TimePoint surplus_start_time_;
  Duration max_duration_;
  std::deque<TimePoint> tick_times_;
  int64_t unsettled_tick_count_ = 0;  // Since `surplus_start_time_`.
};

}  // namespace wutong::cluster
