// The changes that a checkpoint makes to the index. Each may commit the transaction in between, and
// is idempotent.
#pragma once

#include "store/index_transaction.h"

namespace wutong::store {

// Stores the entries that supersede the index's. All must be destaged.
Task<Result<>> MergeEntries(IndexTransaction& transaction, const Generation& generation);
// Stores the floors and range tombstones, and leaves the latter's rows to SweepRanges.
void MergeFloorsAndRanges(IndexTransaction& transaction, const Generation& generation);

// These do a bounded amount of work, and return whether some remains.

// Removes the rows that range tombstones supersede.
Task<Result<bool>> SweepRanges(IndexTransaction& transaction);
// Drops the tombstones below their group's floor, except those that still hide rows.
Task<Result<bool>> ExpireTombstones(IndexTransaction& transaction);
// Removes the rows of `group`, and then the group.
Task<Result<bool>> DropGroupRows(IndexTransaction& transaction, GroupId group);

// Removes the listed rows and range tombstones that still have the listed version.
Task<Result<>> PruneRows(IndexTransaction& transaction, std::vector<BlockSummary> summaries);

}  // namespace wutong::store
