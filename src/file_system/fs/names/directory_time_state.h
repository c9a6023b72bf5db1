#pragma once

#include <memory>
#include <optional>

#include "fs/layout.h"

namespace wutong::fs {

// What the latest estimate of a directory's time was for.
enum class EstimateUse : uint8_t { kNone, kStat, kPathWalk };

class TimeMaster;

// What a node knows of the time of a striped directory; see directory_times.h.
struct DirectoryTimeState {
  bool is_current = false;         // The inode's `status` includes the DirectoryTime blocks.
  bool is_unsettled = false;       // The latest load of those blocks found the directory unsettled.
  bool has_permit = false;         // The master lets this node estimate.
  bool has_logged_change = false;  // Under the IX that this node holds.
  EstimateUse estimate_use = EstimateUse::kNone;
  uint8_t settled_answer_count = 0;  // Of consecutive queries that returned a settled time.
  // Counts releases and ends of estimates, after which a scan or a permit in flight is outdated.
  uint32_t generation = 0;
  std::optional<Timestamp> estimate;   // Reported to a caller, and not logged yet.
  TimePoint next_request_time;         // When a `stat` may next ask the master to settle.
  Semaphore load_mutex;                // Lets concurrent operations share one load of the blocks.
  std::shared_ptr<TimeMaster> master;  // Only on the directory's lock master.
};

}  // namespace wutong::fs
