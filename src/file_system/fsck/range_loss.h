// Gives up the ranges of blocks that the index of every replica has lost.
#pragma once

#include "fsck/check_source.h"
#include "fsck/finding.h"

namespace wutong::fsck {

std::vector<BlockRange> ListLostRanges(const std::vector<Finding>& findings);

// Fails with kCorrupt if `range` may hold the checkpoint of a log in `map`. A recovery would take
// that log for empty.
Result<> CheckNoLogCheckpoint(const cluster::ClusterMap& map, BlockRange range);

// Returns when no replica is damaged in `ranges`. What some replica has of them is kept, or passed
// to fs::SalvageBlock if it may be out of date. The rest then reads as absent. Ends every
// incarnation, and returns a lower bound on that epoch.
Task<Result<Epoch>> AcceptRangeLoss(CheckSource& source, std::vector<BlockRange> ranges);

}  // namespace wutong::fsck
