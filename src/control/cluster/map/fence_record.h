// What the watchdog of a crashed process knows about the files that it had open, which no log
// shows. See docs/write-back.md#lost-writes.
#pragma once

#include <set>

#include "base/ids.h"
#include "cluster/process_token.h"

namespace wutong::cluster {

struct ReportedFiles {
  static constexpr size_t kMaxInodeCount = 256;  // Of each set.

  size_t CountInodes() const { return lost_inodes.size() + unused_mark_inodes.size(); }

  std::set<BlockNumber> lost_inodes;         // A write to each has been refused or dropped.
  std::set<BlockNumber> unused_mark_inodes;  // Each may have a buffer mark, but had no buffer.

  friend bool operator==(const ReportedFiles&, const ReportedFiles&) = default;
};

// The latest fence of a node. Without it, peers learn of the lost inodes when the node returns, and
// take the unused marks for losses.
struct FenceRecord {
  ProcessToken process = ProcessToken::kNone;
  Incarnation incarnation = 0;
  ReportedFiles files;

  friend bool operator==(const FenceRecord&, const FenceRecord&) = default;
};

}  // namespace wutong::cluster
