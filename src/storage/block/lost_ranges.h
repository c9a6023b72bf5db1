#pragma once

#include "cluster/membership.h"
#include "store/block_store.h"

namespace wutong::block {

// Makes the lost blocks read as absent in each damaged range of `disk` that overlaps `range` and
// that every other replica has lost too. Keeps file data, and the blocks that were written after
// the damage. The other replicas then repair the range from this one. Returns whether `disk` is a
// replica that is still damaged in `range`.
Task<Result<bool>> DiscardLostRanges(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockRange range);

// If `disk` is a complete replica, gives it the latest version of block `number` that another
// complete replica has. Returns whether that changed the block. Only for a write that no log will
// repeat; nodes may have cached the earlier version.
Task<Result<bool>> CopyLatestVersion(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockNumber number);

}  // namespace wutong::block
