#pragma once

#include "fs/session.h"

namespace wutong::fs {

struct CommitOptions {
  uint64_t end = UINT64_MAX;  // Data from this offset on stays buffered.
  // For a flush: also rewrites data that was acknowledged by a replica which has since left.
  bool restores_redundancy = false;
};

// Writes the data that is buffered for `file`, if any, to new blocks, and appends the transaction
// that references them to the log. Requires X. On failure the data is dropped and the file's
// handles fail from then on.
Task<Result<>> CommitBufferedData(Session& session, CachedInode& file, CommitOptions options = {});

// Whether a flush must rewrite some of the data that was written since the last one.
bool HasLostReplica(const Session& session, const OpenFile& file);

}  // namespace wutong::fs
