#pragma once

#include "cluster/membership.h"

namespace wutong::block {

// Of the copy of one group.
struct SyncProgress : IntrusiveListHook {
  uint64_t remaining_bytes = 0;  // An estimate.
  uint64_t excess_bytes = 0;     // Of small blocks that it has added to a full substitute.
};

// Adds up the copies to all disks of a node.
class ResyncMeter {
 public:
  // `progress` counts until it is destroyed.
  void AddSync(SyncProgress& progress);
  // Updates the heartbeats and the metrics, until it is cancelled.
  Task<> ReportProgress(cluster::Membership& membership);

 private:
  IntrusiveList<SyncProgress> syncs_;
  Condition sync_added_;
};

}  // namespace wutong::block
