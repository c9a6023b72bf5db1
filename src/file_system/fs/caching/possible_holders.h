#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Returns the live peers that may hold one of `rights` on `inode`. Makes one attempt, and fails
// while the lock's master does not answer or is missing the reports of many nodes.
Task<Result<std::vector<NodeId>>> ListPossibleHolders(Session& session, InodeNumber inode,
                                                      lock::LockRights rights);

struct RefreshTargets {
  std::vector<NodeId> nodes;
  bool omits_holders = false;  // Valid if this node holds X.
};

// The same. With `file_size`, omits the peers whose kernels need no refresh for a change that has
// left the file with that size.
Task<Result<RefreshTargets>> ListRefreshTargets(Session& session, InodeNumber inode,
                                                lock::LockRights rights,
                                                std::optional<uint64_t> file_size);

}  // namespace wutong::fs
