// Bulk operations on the local store that resync sources, resync targets and scrub share.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "block/background_throttle.h"
#include "block/messages.h"

namespace wutong::block {

struct ServerContext;

// Lists a prefix of `ranges`, which are ascending and disjoint, in at most a few thousand
// summaries. With a `throttle`, this and the next function make background requests.
Task<Result<RangeListing>> ListRanges(store::BlockStore& store, std::vector<BlockRange> ranges,
                                      Version first_version = 0,
                                      BackgroundThrottle* throttle = nullptr);

// Returns the digests of the children of all `parents`.
Task<Result<std::vector<store::RangeDigest>>> ListChildDigests(store::BlockStore& store,
                                                               std::vector<BlockRange> parents,
                                                               BackgroundThrottle* throttle);

uint64_t GetGroupBytes(const store::BlockStore& store, GroupId group);

// Returns nullptr for an urgent or small sync. A repair copies all that it lists, which paces it.
BackgroundThrottle* SelectListingThrottle(const ServerContext& server, SyncContext context);

// Reads as much of the `byte_count` bytes from the start of `slice` as one request of `throttle`
// permits.
Task<Result<Block>> ReadSlicePrefix(store::BlockStore& store, BackgroundThrottle& throttle,
                                    BlockSlice slice, size_t byte_count);

struct AssembledBlock {
  Block block;
  size_t slice_bytes = 0;  // The size of the first slice.
};

// Joins the slices that `read_prefix` returns. The result is empty if the block no longer matches
// `summary`, or if a slice is corrupt.
Task<Result<std::optional<AssembledBlock>>> AssembleBlock(
    store::BlockSummary summary,
    std::function<Task<Result<Block>>(BlockSlice, size_t)> read_prefix);

// Reads the current state of each of `blocks`, in requests of the size that `throttle` permits.
Task<std::vector<Result<Block>>> ReadInBackground(store::BlockStore& store,
                                                  BackgroundThrottle& throttle,
                                                  std::vector<store::BlockSummary> blocks);

// Returns the longest prefix of `blocks` that fits in a FetchBlocksRequest and transfers at most
// `max_bytes`, but at least one block.
std::span<const store::BlockSummary> TakeBatch(std::span<const store::BlockSummary> blocks,
                                               size_t max_bytes);

}  // namespace wutong::block
