// Finds the inodes that a loss may have returned to an older state. That state is consistent, so no
// check of references reveals it.
#pragma once

#include <set>

#include "fsck/check_source.h"
#include "fsck/messages.h"

namespace wutong::fsck {

// Returns what the lock masters have stored about stalled recoveries. They discard it once those
// logs are given up.
Task<Result<std::vector<LockedBlocks>>> CollectLockedBlocks(CheckSource& source);

struct UnverifiedInodes {
  std::vector<Finding> findings;  // As DescribeListedInodes.
  // False if there are more than kMaxExtraInodeCount.
  bool is_complete = true;
};

// Finds the survivors of lost groups, and the inodes of which `logs` may have a later state. In a
// group for which `locked_blocks` lacks one of `logs`, that is every inode.
Task<Result<UnverifiedInodes>> FindUnverifiedInodes(CheckSource& source,
                                                    std::vector<Incarnation> logs = {},
                                                    std::vector<LockedBlocks> locked_blocks = {});

}  // namespace wutong::fsck
