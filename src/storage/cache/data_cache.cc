#include "cache/data_cache.h"

namespace wutong::cache {
namespace {

// Up to this size, a part of a block costs about as much as all of it.
constexpr size_t kSmallBlockSize = 128 * kKiB;
constexpr size_t kMaxRecentWriteCount = 64;
// A later lookup of the file is more likely for a listing than for a read.
constexpr Duration kRecentWriteLifetime = 500ms;
constexpr Duration kMaxStreamPause = 1s;
// The readers of a longer stream drift apart until parents evict blocks before their children's
// requests. The trees of single blocks adapt to that sooner than those of segments.
constexpr uint64_t kMaxSegmentedStreamSize = kGiB;

// No local reader may ever use a block that was fetched for a peer, so it keeps no prefetch space.
Task<> ConsumeAfterFetch(SliceTable& table, std::shared_ptr<CachedSlice> entry) {
  while (!entry->result) co_await entry->fetched.Wait();
  table.RecordUse(*entry, /*is_consumed=*/true);
}

}  // namespace

DataCache::DataCache(cluster::Membership& membership, block::BlockClient& blocks,
                     DataCacheOptions options)
    : membership_(membership),
      blocks_(blocks),
      is_cooperative_(options.is_cooperative),
      max_recent_write_count_(
          std::min(options.budget_bytes / 8 / kSmallBlockSize, kMaxRecentWriteCount)),
      table_(membership.GetLoop(), options.budget_bytes),
      peers_(membership),
      segment_trees_(membership) {
  ServeCachedSlices(membership, std::bind_front(&DataCache::FindSliceForPeer, this));
}

int64_t& DataCache::GetMetric(const std::string& name) {
  return membership_.GetLoop().GetMetrics().GetValue(name);
}

Task<Result<Buffer>> DataCache::Read(BlockBytes bytes, bool fetches_whole_block) {
  const size_t end = size_t{bytes.offset} + bytes.size;
  BlockSlice slice{bytes.number};
  size_t slice_size = bytes.block_size;
  if (!fetches_whole_block && bytes.block_size > kSmallBlockSize &&
      bytes.size <= bytes.block_size / 2) {
    slice.first_chunk = bytes.offset / kChecksumChunkSize;
    const size_t end_chunk = (end + kChecksumChunkSize - 1) / kChecksumChunkSize;
    slice.chunk_count = end_chunk - slice.first_chunk;
    slice_size = std::min(slice_size, end_chunk * kChecksumChunkSize) -
                 (slice.first_chunk * kChecksumChunkSize);
  }
  std::shared_ptr<CachedSlice> entry = table_.Find(slice);
  ++(entry ? hit_count_ : miss_count_);
  if (!entry) entry = StartFetch(slice, slice_size, {.file_size = bytes.file_size});
  while (!entry->result) co_await entry->fetched.Wait();
  if (!*entry->result) co_return std::unexpected(entry->result->error());

  const Buffer& data = (*entry->result)->data;
  const size_t begin = entry->slice.first_chunk * kChecksumChunkSize;
  if (begin + data.size() < end) {
    co_return MakeError(ErrorCode::kNotFound,
                        "data block {:#x} is absent or has fewer than {} bytes", bytes.number, end);
  }
  table_.RecordUse(*entry, entry->slice.first_chunk > 0 || end == data.size());
  co_return data.Slice(bytes.offset - begin, bytes.size);
}

bool DataCache::Prefetch(BlockNumber number, uint32_t block_size, FilePosition position) {
  if (table_.Find({number})) return true;
  if (!table_.HasPrefetchSpace(block_size)) return false;
  prefetched_bytes_ += block_size;
  StartFetch({number}, block_size, position);
  return true;
}

void DataCache::InsertBlock(Block block) {
  const BlockSlice slice{block.range.first};
  if (table_.Find(slice) || !table_.HasPrefetchSpace(block.data.size()) || !ValidateBlock(block)) {
    return;
  }
  peer_bytes_ += std::ssize(block.data);
  const std::shared_ptr<CachedSlice> entry = table_.Insert(slice, block.data.size());
  table_.CompleteFetch(*entry, std::move(block));
}

void DataCache::RecordWrite(BlockNumber number, const Buffer& data) {
  if (data.size() > kSmallBlockSize) return;
  const TimePoint now = membership_.GetLoop().GetTime();
  recent_writes_.push_back({number, data, now + kRecentWriteLifetime});
  while (!recent_writes_.empty() && (recent_writes_.size() > max_recent_write_count_ ||
                                     recent_writes_.front().expiry_time < now)) {
    recent_writes_.pop_front();
  }
}

std::optional<Block> DataCache::TakeRecentWrite(BlockNumber number) {
  const auto found = std::ranges::find(recent_writes_, number, &RecentWrite::number);
  if (found == recent_writes_.end()) return std::nullopt;
  RecentWrite write = std::move(*found);
  recent_writes_.erase(found);
  if (write.expiry_time < membership_.GetLoop().GetTime()) return std::nullopt;
  // No reader of a data block uses its version.
  return MakeBlock(number, membership_.GetVersionClock().GetHighest(), std::move(write.data));
}

std::shared_ptr<CachedSlice> DataCache::FindSliceForPeer(const ReadCachedSliceRequest& request) {
  table_.RecordPeerDemand();
  std::shared_ptr<CachedSlice> entry = table_.Find(request.slice);
  if (entry || !request.position || request.size > kMaxBlockSize ||
      !segment_trees_.IsBlockAhead(request.slice.number, *request.position) ||
      !table_.HasFetchSpace(request.size)) {
    return entry;
  }
  entry = StartFetch({request.slice.number}, request.size, *request.position);
  membership_.GetScope().Spawn(ConsumeAfterFetch(table_, entry));
  return entry;
}

std::shared_ptr<CachedSlice> DataCache::StartFetch(BlockSlice slice, size_t size,
                                                   FilePosition position) {
  std::shared_ptr<CachedSlice> entry = table_.Insert(slice, size);
  membership_.GetScope().Spawn(RunFetch(entry, position));
  return entry;
}

Task<> DataCache::RunFetch(std::shared_ptr<CachedSlice> entry, FilePosition position) {
  co_await YieldIfOverdue();
  Result<Block> result = co_await FetchSlice(*entry, position);
  table_.CompleteFetch(*entry, std::move(result));
}

uint64_t DataCache::EstimateStreamSize(uint64_t file_size) {
  if (membership_.GetLoop().GetTime() >= stream_deadline_) stream_bytes_ = 0;
  return file_size == 0 ? 0 : std::max(file_size, stream_bytes_);
}

Task<Result<Block>> DataCache::FetchSlice(CachedSlice& entry, FilePosition position) {
  if (is_cooperative_) {
    const uint64_t stream_size = EstimateStreamSize(position.file_size);
    if (stream_size <= kMaxSegmentedStreamSize && segment_trees_.UsesTree(entry.size, position)) {
      block::Redirect redirect =
          co_await segment_trees_.FindRedirect(entry.slice.number, position, stream_size);
      if (auto block = co_await FetchFromPeers(entry, std::move(redirect), position)) {
        co_return *std::move(block);
      }
      segment_trees_.StopUsingPeers(position);
    }
    block::BlockOrRedirect response =
        CO_TRY(co_await blocks_.ReadOrRedirect(entry.slice, entry.size, stream_size));
    if (response.redirect.peers.empty()) {
      replica_bytes_ += std::ssize(response.block.data);
      co_return std::move(response.block);
    }
    segment_trees_.RecordRank(position, response.redirect.rank);
    if (auto block = co_await FetchFromPeers(entry, std::move(response.redirect), std::nullopt)) {
      co_return *std::move(block);
    }
  }
  Block block = CO_TRY(co_await blocks_.Read(entry.slice));
  replica_bytes_ += std::ssize(block.data);
  co_return block;
}

Task<std::optional<Block>> DataCache::FetchFromPeers(CachedSlice& entry, block::Redirect redirect,
                                                     std::optional<FilePosition> position) {
  table_.RecordPeerDemand();
  entry.rank = redirect.rank;
  std::optional<Block> block =
      co_await peers_.Read(entry.slice, entry.size, std::move(redirect), position);
  entry.rank = 0;
  if (block) {
    peer_bytes_ += std::ssize(block->data);
    stream_bytes_ += block->data.size();
    stream_deadline_ = membership_.GetLoop().ComputeDeadline(kMaxStreamPause);
  }
  co_return block;
}

}  // namespace wutong::cache
