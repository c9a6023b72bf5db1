#pragma once

#include <vector>

#include "fs/file_system.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// The blocks that no directory leads to, but that a live log accounts for.
struct PendingWork {
  std::vector<InodeNumber> orphans;
  std::vector<BlockRange> unclaimed_ranges;
};

struct PendingWorkRequest {
  static constexpr rpc::MethodId kMethod = 70;
  using Response = PendingWork;
};

// Answers CollectPendingWork for this incarnation.
void ServePendingWork(cluster::Membership& membership, wal::WriteAheadLog& log);

// Has every live node write its log home, and returns their pending work as of just before that.
// Waits for the recovery of each node that has failed without an answer. Fails with kUnavailable if
// that takes over 10 s, or an answer over 30 s.
Task<Result<PendingWork>> CollectPendingWork(cluster::Membership& membership);

}  // namespace wutong::fs
