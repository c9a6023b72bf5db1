#pragma once

#include <deque>

#include "cache/peer_reader.h"

namespace wutong::cache {

struct DataCacheOptions {
  size_t budget_bytes = 16 * kMiB;
  // If false, this node reads only from replicas, and no peer is redirected to it.
  bool is_cooperative = true;
};

// Bytes [offset, offset + size) of the data block `number`, which has `block_size` bytes.
struct BlockBytes {
  BlockNumber number = 0;
  uint32_t block_size = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint64_t file_size = 0;  // If known.
};

// One incarnation's cache of data blocks. They are immutable and their numbers are never reused, so
// nothing is invalidated. Concurrent reads of a slice share one fetch. A hot block comes from a
// peer's cache. Close the membership's scope before destroying it.
class DataCache {
 public:
  DataCache(cluster::Membership& membership, block::BlockClient& blocks, DataCacheOptions options);

  // The block's write must have completed. With `fetches_whole_block`, a miss fetches more than it
  // needs. Fails with kNotFound if the block has been discarded and is in no cache, and as
  // BlockClient::Read does.
  Task<Result<Buffer>> Read(BlockBytes bytes, bool fetches_whole_block);
  // Starts to fetch a block whose write has completed. Returns false if there is no space.
  // With a `position.file`, the reader is likely to need the file's next blocks too.
  bool Prefetch(BlockNumber number, uint32_t block_size, FilePosition position = {});
  // Adds a whole block that a peer has sent without a request, unless it is damaged.
  void InsertBlock(Block block);

  // Keeps a small block that this node is writing for a moment, for the peer that opens its file.
  void RecordWrite(BlockNumber number, const Buffer& data);
  // Returns such a block at most once.
  std::optional<Block> TakeRecentWrite(BlockNumber number);

 private:
  struct RecentWrite {
    BlockNumber number = 0;
    Buffer data;
    TimePoint expiry_time;
  };

  std::shared_ptr<CachedSlice> FindSliceForPeer(const ReadCachedSliceRequest& request);
  std::shared_ptr<CachedSlice> StartFetch(BlockSlice slice, size_t size, FilePosition position);
  Task<> RunFetch(std::shared_ptr<CachedSlice> entry, FilePosition position);
  Task<Result<Block>> FetchSlice(CachedSlice& entry, FilePosition position);
  Task<std::optional<Block>> FetchFromPeers(CachedSlice& entry, block::Redirect redirect,
                                            std::optional<FilePosition> position);
  // See block::HotBlockTracker.
  uint64_t EstimateStreamSize(uint64_t file_size);
  int64_t& GetMetric(const std::string& name);

  cluster::Membership& membership_;
  block::BlockClient& blocks_;
  const bool is_cooperative_;
  const size_t max_recent_write_count_;
  std::deque<RecentWrite> recent_writes_;  // The oldest first.
  SliceTable table_;
  PeerReader peers_;
  SegmentTrees segment_trees_;
  // From peers, since the last pause. A sequence of frames is one stream.
  uint64_t stream_bytes_ = 0;
  TimePoint stream_deadline_;
  int64_t& hit_count_ = GetMetric("cache_hits_total");
  int64_t& miss_count_ = GetMetric("cache_misses_total");
  int64_t& prefetched_bytes_ = GetMetric("cache_prefetched_bytes_total");
  int64_t& replica_bytes_ = GetMetric("cache_replica_received_bytes_total");
  int64_t& peer_bytes_ = GetMetric("cache_peer_received_bytes_total");
};

}  // namespace wutong::cache
