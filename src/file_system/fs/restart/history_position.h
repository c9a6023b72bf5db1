#pragma once

#include "base/ids.h"

namespace wutong::fs {

// The latest state of the cluster that a process has seen. A cluster that was restored to an
// earlier one issues inode numbers again. All fields are 0 if the position is unknown.
struct HistoryPosition {
  // These three are the map's last cluster::LineageSegment.
  Epoch base_epoch = 0;
  Epoch first_epoch = 0;
  uint64_t term_id = 0;
  Epoch epoch = 0;
  uint64_t tick = 0;
};

}  // namespace wutong::fs
