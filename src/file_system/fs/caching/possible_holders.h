#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Returns the live peers that may hold one of `rights` on `inode`. Makes one attempt, and fails
// while the lock's master does not answer or is missing the reports of many nodes.
Task<Result<std::vector<NodeId>>> ListPossibleHolders(Session& session, InodeNumber inode,
                                                      lock::LockRights rights);

}  // namespace wutong::fs
