#include "block/store_access.h"

#include "runtime/combinators.h"

namespace wutong {
namespace {

constexpr uint32_t kMaxSummaryCount = 4096;

// Reads a block that is larger than one background request.
Task<Result<Block>> ReadInSlices(BlockStore& store, BackgroundThrottle& throttle,
                                 BlockSummary summary) {
  Block block{summary.range, summary.version, Buffer::Allocate(summary.size)};
  for (size_t offset = 0; offset < summary.size;) {
    const BlockSlice slice{summary.range.first, static_cast<uint32_t>(offset / kChecksumChunkSize),
                           static_cast<uint32_t>(throttle.GetRequestBytes() / kChecksumChunkSize)};
    const Block part = CO_TRY(co_await throttle.RunRequest(store.Read(slice)));
    if (part.version != summary.version || !part.IsPresent() ||
        offset + part.data.size() > summary.size) {
      co_return co_await throttle.RunRequest(store.Read({summary.range.first}));
    }
    std::memcpy(block.data.GetMutableData() + offset, part.data.data(), part.data.size());
    block.checksums.insert(block.checksums.end(), part.checksums.begin(), part.checksums.end());
    offset += part.data.size();
  }
  co_return block;
}

}  // namespace

Task<Result<RangeListing>> ListRanges(BlockStore& store, std::vector<BlockRange> ranges) {
  RangeListing listing;
  for (BlockRange range : ranges) {
    while (range.count > 0) {
      if (listing.summaries.size() >= kMaxSummaryCount) {
        listing.resume_number = range.first;
        co_return listing;
      }
      const SummaryPage page = CO_TRY(co_await store.ListSummaries(range, kMaxSummaryCount));
      listing.summaries.insert(listing.summaries.end(), page.summaries.begin(),
                               page.summaries.end());
      range = page.remainder;
    }
  }
  co_return listing;
}

Task<Result<std::vector<RangeDigest>>> ListChildDigests(BlockStore& store,
                                                        std::vector<BlockRange> parents) {
  std::vector<RangeDigest> digests;
  for (const BlockRange parent : parents) {
    const std::vector<RangeDigest> children = CO_TRY(co_await store.ListDigests(parent));
    digests.insert(digests.end(), children.begin(), children.end());
  }
  co_return digests;
}

Task<std::vector<Result<Block>>> ReadInBackground(BlockStore& store, BackgroundThrottle& throttle,
                                                  std::vector<BlockSummary> blocks) {
  std::vector<Result<Block>> results;
  for (std::span<const BlockSummary> remainder = blocks; !remainder.empty();) {
    const auto batch = TakeBatch(remainder, throttle.GetRequestBytes());
    remainder = remainder.subspan(batch.size());
    if (batch.front().size > throttle.GetRequestBytes()) {
      results.push_back(co_await ReadInSlices(store, throttle, batch.front()));
      continue;
    }
    std::vector<Task<Result<Block>>> reads;
    for (const BlockSummary& summary : batch) reads.push_back(store.Read({summary.range.first}));
    std::vector<Result<Block>> batch_results =
        co_await throttle.RunRequest(WhenAll(std::move(reads)));
    std::ranges::move(batch_results, std::back_inserter(results));
  }
  co_return results;
}

std::span<const BlockSummary> TakeBatch(std::span<const BlockSummary> blocks, size_t max_bytes) {
  const size_t max_count = std::min(blocks.size(), FetchBlocksRequest::kMaxBlockCount);
  size_t count = 0;
  for (size_t byte_count = 0; count < max_count; ++count) {
    byte_count += GetTransferBytes(blocks[count].size);
    if (count > 0 && byte_count > max_bytes) break;
  }
  return blocks.first(count);
}

}  // namespace wutong
