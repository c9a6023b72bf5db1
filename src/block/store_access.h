// Bulk operations on the local store that resync sources, resync targets and scrub share.
#pragma once

#include <span>
#include <vector>

#include "block/background_throttle.h"
#include "block/messages.h"

namespace wutong {

// Lists a prefix of `ranges`, which are ascending and disjoint, in at most a few thousand
// summaries.
Task<Result<RangeListing>> ListRanges(BlockStore& store, std::vector<BlockRange> ranges);

// Returns the digests of the children of all `parents`.
Task<Result<std::vector<RangeDigest>>> ListChildDigests(BlockStore& store,
                                                        std::vector<BlockRange> parents);

// Reads the current state of each of `blocks`, in requests of the size that `throttle` permits.
Task<std::vector<Result<Block>>> ReadInBackground(BlockStore& store, BackgroundThrottle& throttle,
                                                  std::vector<BlockSummary> blocks);

// Returns the longest prefix of `blocks` that fits in a FetchBlocksRequest and transfers at most
// `max_bytes`, but at least one block.
std::span<const BlockSummary> TakeBatch(std::span<const BlockSummary> blocks, size_t max_bytes);

}  // namespace wutong
