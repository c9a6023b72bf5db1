#pragma once

#include "store/index_transaction.h"

namespace wutong::store {

// Moves the rows of the group's detached subtrees back into its tree, as far as their nodes are
// readable, and removes those damaged ranges. Tombstones do not expire in a damaged range, so they
// hide each row that has been deleted since. May commit the transaction in between.
Task<Result<>> RestoreDetachedSubtrees(IndexTransaction& transaction, NodeCache& nodes,
                                       GroupId group);

}  // namespace wutong::store
