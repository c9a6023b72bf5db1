#pragma once

#include "fs/snapshots/snapshot_client.h"

namespace wutong::fs {

enum class PathChangeKind : uint8_t { kAdded, kModified, kDeleted };

struct PathChange {
  std::string path;  // Relative. That of a directory ends in '/', and the root's is "./".
  PathChangeKind kind = PathChangeKind::kAdded;

  friend auto operator<=>(const PathChange&, const PathChange&) = default;
};

// Returns the differences between two snapshots, sorted by path. Everything in an added directory
// is listed, and nothing in a deleted one. Reads only the blocks that have changed since the
// earlier snapshot, unless a changed file has several links or does not record its name.
Task<Result<std::vector<PathChange>>> CompareSnapshots(const SnapshotClient& client,
                                                       SnapshotId old_snapshot,
                                                       SnapshotId new_snapshot);

}  // namespace wutong::fs
