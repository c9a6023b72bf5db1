#include "fs/inode_cache.h"

#include "base/shrink_table.h"
#include "fs/metadata_reader.h"

namespace wutong {
namespace {

constexpr size_t kBucketBytes = 192;

}  // namespace

std::shared_ptr<CachedInode> InodeCache::Find(InodeNumber number) const {
  const auto cached = inodes_.find(number);
  return cached == inodes_.end() ? nullptr : cached->second;
}

Result<std::shared_ptr<CachedInode>> InodeCache::Insert(const Block& block) {
  if (auto cached = Find(block.range.first)) return cached;
  auto cached = std::make_shared<CachedInode>();
  cached->number = block.range.first;
  cached->exists = block.IsPresent();
  cached->inode = TRY(DecodeBlock<Inode>(block));
  cached->version = block.version;
  inodes_.emplace(cached->number, cached);
  recency_order_.push_back(*cached);
  SetEncodedSize(*cached, block.data.size());
  return cached;
}

void InodeCache::Erase(InodeNumber number) {
  const std::shared_ptr<CachedInode> cached = Find(number);
  if (!cached) return;
  if (!cached->buckets.empty()) directories_with_buckets_.erase(number);
  bucket_count_ -= std::exchange(cached->buckets, {}).size();
  inode_bytes_ -= cached->accounted_bytes;
  cached->unlink();
  inodes_.erase(number);
  ShrinkIfSparse(inodes_);
}

std::optional<Block> InodeCache::CopyInlineFile(InodeNumber number) const {
  const std::shared_ptr<CachedInode> cached = Find(number);
  if (!cached || !cached->exists || cached->inode.inline_data.empty() ||
      !cached->content_mutex.IsIdle()) {
    return std::nullopt;
  }
  return MakeBlock(number, cached->version, EncodeTagged(cached->inode));
}

void InodeCache::MarkUsed(CachedInode& cached) {
  cached.unlink();
  recency_order_.push_back(cached);
  if (inode_bytes_ > budget_bytes_ / 4 * 3) ReleaseExcessLocks();
}

void InodeCache::SetEncodedSize(CachedInode& cached, size_t encoded_size) {
  // Entries and extents take about three times their encoded size in memory.
  const size_t data_size = std::min(encoded_size, cached.inode.inline_data.size());
  const size_t byte_count = sizeof(CachedInode) + data_size + (3 * (encoded_size - data_size));
  inode_bytes_ += byte_count - std::exchange(cached.accounted_bytes, byte_count);
}

void InodeCache::ReleaseExcessLocks() {
  // Releases complete later, so a few per call keep pace with insertions.
  for (int i = 0; i < 2; ++i) {
    CachedInode& oldest = recency_order_.front();
    recency_order_.pop_front();
    recency_order_.push_back(oldest);
    locks_.Release(oldest.number, kModeX);
    locks_.Release(oldest.number, kOpen);  // Separately, because an open file pins it.
  }
}

std::shared_ptr<Bucket> InodeCache::InsertBucket(CachedInode& directory, BlockNumber number,
                                                 Bucket bucket) {
  std::shared_ptr<Bucket>& slot = directory.buckets[number];
  if (slot) return slot;
  const std::shared_ptr<Bucket> inserted = slot = std::make_shared<Bucket>(std::move(bucket));
  if (directory.buckets.size() == 1) directories_with_buckets_.insert(directory.number);
  if (++bucket_count_ * kBucketBytes > budget_bytes_ / 4) {
    const auto get_size = [this](InodeNumber inode) { return Find(inode)->buckets.size(); };
    EraseBuckets(*Find(std::ranges::max(directories_with_buckets_, {}, get_size)));
  }
  return inserted;
}

void InodeCache::EraseBucket(CachedInode& directory, BlockNumber number) {
  ++directory.eviction_count;
  const auto bucket = directory.buckets.find(number);
  if (bucket == directory.buckets.end() || bucket->second.use_count() > 1) return;
  directory.has_all_buckets = false;
  directory.buckets.erase(bucket);
  --bucket_count_;
  if (directory.buckets.empty()) directories_with_buckets_.erase(directory.number);
}

void InodeCache::EraseBuckets(CachedInode& directory) {
  ++directory.eviction_count;
  directory.has_all_buckets = false;
  bucket_count_ -= boost::unordered::erase_if(
      directory.buckets, [](const auto& entry) { return entry.second.use_count() == 1; });
  directory.buckets.rehash(0);
  if (directory.buckets.empty()) directories_with_buckets_.erase(directory.number);
}

}  // namespace wutong
