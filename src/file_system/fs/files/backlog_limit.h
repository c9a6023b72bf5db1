#pragma once

#include <optional>

#include "runtime/event_loop.h"

namespace wutong::fs {

// Bounds a node's buffered writes by what it has recently made durable, so that its disks and links
// can store all of them within a few seconds. While writers wait for the limit and commits are
// fast, it grows exponentially.
class BacklogLimit {
 public:
  void RecordDurableBytes(size_t byte_count, TimePoint now);
  // Call it after each change to the node's buffered bytes.
  void RecordBufferedBytes(size_t byte_count, TimePoint now);
  size_t GetMaxBytes(TimePoint now) const;

 private:
  double ComputeRecentBytes(TimePoint now) const;

  double recent_bytes_ = 0;  // Decays exponentially from `update_time_` on.
  TimePoint update_time_;
  std::optional<TimePoint> excess_time_;  // Since when the backlog has exceeded the recent rate.
  bool is_slow_ = false;                  // A backlog has shown that the usual minimum is too high.
};

}  // namespace wutong::fs
