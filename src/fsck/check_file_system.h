#pragma once

#include "fsck/inventory.h"

namespace wutong {

struct CheckReport {
  std::vector<Finding> findings;  // Empty if the file system is clean.
  uint64_t inode_count = 0;
  uint64_t data_block_count = 0;
  uint64_t pending_free_count = 0;  // Unlinked inodes that are still open or being freed.
};

// Checks the whole file system, which may be in use. Takes no lock and changes nothing. Fails if
// the cluster does not hold still for a scan, because nodes keep failing or a recovery is stalled.
Task<Result<CheckReport>> CheckFileSystem(CheckSource& source, CheckOptions options = {});

}  // namespace wutong
