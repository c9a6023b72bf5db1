// Reads the DirectoryTime blocks of a striped directory.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Whether those blocks can override the times in the inode.
inline bool HasTimeBlocks(const Inode& inode) {
  return inode.IsStriped() && !inode.has_explicit_time && inode.status.link_count > 0;
}

// A summary of the blocks above some version. The defaults stand for no block.
struct StoredTime {
  std::optional<Timestamp> time;  // The latest.
  Version min_version = 0;
  Version max_version = 0;
  Version settled_version = 0;  // Of the block of kind kSettled.
  bool is_unsettled = false;
  bool has_permits = false;
};

// Reads every block of `range` above `version`.
Task<Result<StoredTime>> ScanStoredTime(Session& session, BlockRange range, Version version);
// Usually reads only the latest of them. That gives `max_version` and `is_unsettled`, and the
// `time` of a settled directory.
Task<Result<StoredTime>> ReadStoredTime(Session& session, BlockRange range, Version version);

// Whether a node may have been fenced, and so have lost its estimate, since `version` was issued.
bool HasFenceSince(const Session& session, Version version);

}  // namespace wutong::fs
