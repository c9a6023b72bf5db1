#pragma once

#include <functional>

#include "cluster/membership.h"
#include "store/block_store.h"

namespace wutong::block {

// Takes a block that may be out of date. Returns the contents to keep, or none to discard it.
using SalvageFunction = std::function<Buffer(const Block& block)>;

// Makes the lost blocks read as absent in each damaged range of `disk` that overlaps `range` and
// that every other replica has lost too. Keeps file data, and the blocks that were written after
// the damage. Passes the latest copy that any replica has of each other block to `salvage`, if that
// is set. The other replicas then repair the range from this one. Returns whether `disk` is a
// replica that is still damaged in `range`.
Task<Result<bool>> DiscardLostRanges(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockRange range,
                                     SalvageFunction salvage = nullptr);

// If `disk` is a complete replica, gives it the latest version of block `number` that another
// complete replica has. Returns whether that changed the block. Only for a write that no log will
// repeat; nodes may have cached the earlier version.
Task<Result<bool>> CopyLatestVersion(cluster::Membership& membership, cluster::DiskId disk,
                                     store::BlockStore& store, BlockNumber number);

}  // namespace wutong::block
