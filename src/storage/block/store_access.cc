#include "block/store_access.h"

#include "block/local_replicas.h"
#include "block/server_context.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

constexpr uint32_t kMaxSummaryCount = 4096;
// An upper bound for most index rows, so that a page of a listing is at most one request.
constexpr size_t kRowBytes = 256;
// What one step of a listing typically reads.
constexpr size_t kListingRequestBytes = 16 * kKiB;
// A smaller group takes few reads. Such groups then complete together, and share their reports.
constexpr uint64_t kMinPacedGroupBytes = kMiB;

template <typename T>
Task<T> RunListing(Task<T> listing, BackgroundThrottle* throttle) {
  if (throttle == nullptr) return listing;
  return throttle->RunRequest(std::move(listing), kListingRequestBytes);
}

// Reads a block that is larger than one background request.
Task<Result<Block>> ReadInSlices(store::BlockStore& store, BackgroundThrottle& throttle,
                                 store::BlockSummary summary) {
  auto assembled = CO_TRY(co_await AssembleBlock(summary, [&](BlockSlice slice, size_t byte_count) {
    return ReadSlicePrefix(store, throttle, slice, byte_count);
  }));
  if (assembled) co_return std::move(assembled->block);
  co_return co_await throttle.RunRequest(store.Read({summary.range.first}), summary.size);
}

}  // namespace

Task<Result<RangeListing>> ListRanges(store::BlockStore& store, std::vector<BlockRange> ranges,
                                      Version first_version, BackgroundThrottle* throttle) {
  RangeListing listing;
  size_t row_count = 0;
  for (BlockRange range : ranges) {
    while (range.count > 0) {
      if (row_count >= kMaxSummaryCount) {
        listing.resume_number = range.first;
        co_return listing;
      }
      const size_t page_size =
          throttle == nullptr ? kMaxSummaryCount : throttle->GetRequestBytes() / kRowBytes;
      const store::SummaryPage page = CO_TRY(
          co_await RunListing(store.ListSummariesSince(range, page_size, first_version), throttle));
      row_count += page.summaries.size();
      std::ranges::copy_if(page.summaries, std::back_inserter(listing.summaries),
                           [=](const auto& summary) { return summary.version >= first_version; });
      listing.damaged_ranges.insert(page.damaged_ranges.begin(), page.damaged_ranges.end());
      range = page.remainder;
    }
  }
  co_return listing;
}

Task<Result<std::vector<store::RangeDigest>>> ListChildDigests(store::BlockStore& store,
                                                               std::vector<BlockRange> parents,
                                                               BackgroundThrottle* throttle) {
  std::vector<store::RangeDigest> digests;
  for (const BlockRange parent : parents) {
    const std::vector<store::RangeDigest> children =
        CO_TRY(co_await RunListing(store.ListDigests(parent), throttle));
    digests.insert(digests.end(), children.begin(), children.end());
  }
  co_return digests;
}

uint64_t GetGroupBytes(const store::BlockStore& store, GroupId group) {
  for (const auto& [id, byte_count] : store.ListGroupUsage()) {
    if (id == group) return byte_count;
  }
  return 0;
}

BackgroundThrottle* SelectListingThrottle(const ServerContext& server, SyncContext context) {
  const std::vector<cluster::GroupRecord>& groups = server.membership.GetMap().groups;
  const bool is_paced = context.kind == SyncKind::kResync && context.group < groups.size() &&
                        !groups[context.group].is_under_repair &&
                        GetGroupBytes(server.store, context.group) >= kMinPacedGroupBytes;
  return is_paced ? server.throttle.get() : nullptr;
}

Task<Result<Block>> ReadSlicePrefix(store::BlockStore& store, BackgroundThrottle& throttle,
                                    BlockSlice slice, size_t byte_count) {
  slice.chunk_count = throttle.GetRequestBytes() / kChecksumChunkSize;
  return throttle.RunRequest(store.Read(slice),
                             std::min(byte_count, slice.chunk_count * kChecksumChunkSize));
}

Task<Result<std::optional<AssembledBlock>>> AssembleBlock(
    store::BlockSummary summary,
    std::function<Task<Result<Block>>(BlockSlice, size_t)> read_prefix) {
  AssembledBlock result{{summary.range, summary.version}};
  Block& block = result.block;
  for (size_t offset = 0; offset < summary.size;) {
    const BlockSlice slice{summary.range.first, static_cast<uint32_t>(offset / kChecksumChunkSize)};
    Result<Block> response = co_await read_prefix(slice, summary.size - offset);
    if (IsCorrupt(response)) co_return std::nullopt;
    Block part = CO_TRY(std::move(response));
    const size_t size = part.data.size();
    if (part.version != summary.version || size == 0 || offset + size > summary.size) {
      co_return std::nullopt;
    }
    if (size == summary.size) co_return AssembledBlock{std::move(part), size};
    if (offset == 0) {
      block.data = Buffer::AllocateAligned(summary.size);
      result.slice_bytes = size;
    }
    std::memcpy(block.data.GetMutableData() + offset, part.data.data(), size);
    block.checksums.insert(block.checksums.end(), part.checksums.begin(), part.checksums.end());
    offset += size;
  }
  co_return result;
}

Task<std::vector<Result<Block>>> ReadInBackground(store::BlockStore& store,
                                                  BackgroundThrottle& throttle,
                                                  std::vector<store::BlockSummary> blocks) {
  std::vector<Result<Block>> results;
  for (std::span<const store::BlockSummary> remainder = blocks; !remainder.empty();) {
    const auto batch = TakeBatch(remainder, throttle.GetRequestBytes());
    remainder = remainder.subspan(batch.size());
    if (batch.front().size > throttle.GetRequestBytes()) {
      results.push_back(co_await ReadInSlices(store, throttle, batch.front()));
      continue;
    }
    std::vector<Task<Result<Block>>> reads;
    size_t byte_count = 0;
    for (const store::BlockSummary& summary : batch) {
      reads.push_back(store.Read({summary.range.first}));
      byte_count += GetTransferBytes(summary.size);
    }
    std::vector<Result<Block>> batch_results =
        co_await throttle.RunRequest(WhenAll(std::move(reads)), byte_count);
    std::ranges::move(batch_results, std::back_inserter(results));
  }
  CHECK(results.size() == blocks.size());
  co_return results;
}

std::span<const store::BlockSummary> TakeBatch(std::span<const store::BlockSummary> blocks,
                                               size_t max_bytes) {
  const size_t max_count = std::min(blocks.size(), FetchBlocksRequest::kMaxBlockCount);
  size_t count = 0;
  for (size_t byte_count = 0; count < max_count; ++count) {
    byte_count += GetTransferBytes(blocks[count].size);
    if (count > 0 && byte_count > max_bytes) break;
  }
  return blocks.first(count);
}

}  // namespace wutong::block
