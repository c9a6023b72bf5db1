// Records deletions of snapshots beside the blocks that they change. A cluster map that has been
// restored can still list such a snapshot, which would then lack files without a trace.
#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "cluster/map/snapshot_table.h"
#include "runtime/task.h"

namespace wutong::fs {

struct Session;

inline constexpr BlockNumber kDeletionRecordBlock = 3;

// Every snapshot of a generation below `end_generation` has been deleted, except the kept ones.
struct DeletionRecord {
  static constexpr uint8_t kFormatTag = 0x4a;
  cluster::SnapshotGeneration end_generation = 0;
  std::vector<cluster::SnapshotGeneration> kept_generations;

  bool IsDeleted(const cluster::SnapshotRecord& snapshot) const;
};

// Adds the deletions of the current map, and returns when the record is home.
Task<Result<>> StoreDeletions(Session& session);

// Reads the record once in each incarnation, whose maps have all later deletions.
Task<Result<const DeletionRecord*>> LoadDeletionRecord(Session& session);

}  // namespace wutong::fs
