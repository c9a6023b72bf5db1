#include "fs/caching/inode_cache.h"

#include "base/shrink_table.h"
#include "fs/caching/metadata_reader.h"
#include "fs/space/serial_numbers.h"

namespace wutong::fs {
namespace {

constexpr size_t kBucketBytes = 256;
constexpr size_t kMaxPageCountPerFile = 32;
constexpr size_t kMaxPageBytesPerFile = 2 * kMiB;

size_t CountPageBytes(const CachedInode& file) {
  size_t extent_count = 0;
  for (const auto& [index, page] : file.pages) extent_count += page->extents.capacity();
  return extent_count * sizeof(Extent);
}

}  // namespace

std::shared_ptr<CachedInode> InodeCache::Find(InodeNumber number) const {
  const auto cached = inodes_.find(number);
  return cached == inodes_.end() ? nullptr : cached->second;
}

Result<std::shared_ptr<CachedInode>> InodeCache::Insert(const Block& block) {
  if (auto cached = Find(block.range.first)) return cached;
  auto cached = std::make_shared<CachedInode>();
  cached->number = block.range.first;
  cached->serial_number = PackSerialNumber(cached->number);
  cached->exists = block.IsPresent();
  cached->inode = TRY(DecodeBlock<Inode>(block));
  cached->version = cached->inode_version = block.version;
  inodes_.emplace(cached->number, cached);
  recency_order_.push_back(*cached);
  SetImage(*cached, block.data);
  // A copy does not keep a larger message allocated.
  if (!cached->image.empty()) cached->image = Buffer::CopyFrom(block.data.GetView());
  return cached;
}

std::vector<InodeNumber> InodeCache::ListStripedDirectories() const {
  std::vector<InodeNumber> numbers;
  for (const auto& [number, cached] : inodes_) {
    if (cached->exists && cached->inode.IsStriped()) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

void InodeCache::Erase(InodeNumber number) {
  const std::shared_ptr<CachedInode> cached = Find(number);
  if (!cached) return;
  if (!cached->buckets.empty()) buckets_erased_.NotifyAll();
  for (auto& [bucket_number, bucket] : cached->buckets)
    erased_buckets_.push_back(std::move(bucket));
  bucket_count_ -= std::exchange(cached->buckets, {}).size();
  UpdateBucketRecency(*cached);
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
  UpdateBucketRecency(cached);
  const size_t max_bytes = budget_bytes_ / 4 * 3;
  // Releases complete later, so twice the inode's size per call keeps pace with insertions.
  if (inode_bytes_ > max_bytes) {
    ReleaseExcessLocks(std::min(inode_bytes_ - max_bytes, 2 * cached.accounted_bytes));
  }
}

void InodeCache::SetImage(CachedInode& cached, const Buffer& image) {
  cached.encoded_size = image.size();
  // The cached times of a directory can differ from the stored ones, so it cannot be encoded later.
  cached.image = keeps_images_ || cached.inode.IsDirectory() ? image : Buffer();
  UpdateAccountedBytes(cached);
}

void InodeCache::SetKeepsImages(bool keeps_images) {
  if (std::exchange(keeps_images_, keeps_images) || !keeps_images) return;
  for (CachedInode& cached : recency_order_) {
    if (!cached.exists || !cached.image.empty()) continue;
    cached.image = EncodeTagged(cached.inode);
    UpdateAccountedBytes(cached);
  }
}

void InodeCache::UpdateAccountedBytes(CachedInode& cached) {
  const size_t encoded_size = cached.encoded_size;
  // Entries and extents take about three times their encoded size in memory.
  const size_t data_size = std::min(encoded_size, cached.inode.inline_data.size());
  const size_t byte_count = sizeof(CachedInode) + data_size + (3 * (encoded_size - data_size)) +
                            CountPageBytes(cached) + cached.image.size();
  inode_bytes_ += byte_count - std::exchange(cached.accounted_bytes, byte_count);
}

void InodeCache::InsertPage(CachedInode& file, uint32_t index, MapPage page) {
  if (file.pages.size() >= kMaxPageCountPerFile ||
      CountPageBytes(file) >= std::max(kMaxPageBytesPerFile, budget_bytes_ / 8)) {
    std::erase_if(file.pages, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  file.pages.try_emplace(index, std::make_shared<MapPage>(std::move(page)));
  UpdateAccountedBytes(file);
}

void InodeCache::ReleaseExcessLocks(size_t min_bytes) {
  size_t released_bytes = 0;
  for (size_t i = 0; i < 2 || (released_bytes < min_bytes && i < inodes_.size()); ++i) {
    CachedInode& oldest = recency_order_.front();
    released_bytes += oldest.accounted_bytes;
    recency_order_.pop_front();
    recency_order_.push_back(oldest);
    locks_.Release(oldest.number, lock::kModeX);
    locks_.Release(oldest.number, lock::kOpen);  // Separately, because an open file pins it.
  }
}

void InodeCache::UpdateBucketRecency(CachedInode& directory) {
  std::list<InodeNumber>& order = directories_with_buckets_;
  auto& position = directory.bucket_recency;
  if (directory.buckets.empty()) {
    if (position) order.erase(*position);
    position.reset();
  } else if (position) {
    order.splice(order.end(), order, *position);
  } else {
    position = order.insert(order.end(), directory.number);
  }
}

void InodeCache::DemoteBuckets(InodeNumber directory) {
  const std::shared_ptr<CachedInode> cached = Find(directory);
  if (!cached || !cached->bucket_recency) return;
  std::list<InodeNumber>& order = directories_with_buckets_;
  order.splice(order.begin(), order, *cached->bucket_recency);
}

size_t InodeCache::GetMaxBucketCount() const { return budget_bytes_ / 4 / kBucketBytes; }

std::shared_ptr<Bucket> InodeCache::InsertBucket(CachedInode& directory, BlockNumber number,
                                                 Bucket bucket) {
  std::shared_ptr<Bucket>& slot = directory.buckets[number];
  if (slot) return slot;
  if (!directory.bucket_numbers.empty()) directory.bucket_numbers.push_back(number);
  if (!erased_buckets_.empty()) erased_buckets_.pop_back();  // Keeps their sum within the budget.
  const std::shared_ptr<Bucket> inserted = slot = std::make_shared<Bucket>(std::move(bucket));
  UpdateBucketRecency(directory);
  if (++bucket_count_ > GetMaxBucketCount()) {
    // One large directory does not displace all others.
    const bool is_too_large = directory.buckets.size() > GetMaxBucketCount() / 4 * 3;
    EraseBuckets(is_too_large ? directory : *Find(directories_with_buckets_.front()));
  }
  return inserted;
}

std::span<const BlockNumber> InodeCache::SortBucketNumbers(CachedInode& directory) {
  std::vector<BlockNumber>& numbers = directory.bucket_numbers;
  if (numbers.empty()) {
    directory.sorted_bucket_count = 0;
    for (const auto& [number, bucket] : directory.buckets) numbers.push_back(number);
  }
  CHECK(numbers.size() == directory.buckets.size());
  const auto unsorted =
      numbers.begin() + std::exchange(directory.sorted_bucket_count, numbers.size());
  if (unsorted == numbers.end()) return numbers;
  std::sort(unsorted, numbers.end());
  std::vector<BlockNumber> merged(numbers.size());
  std::merge(numbers.begin(), unsorted, unsorted, numbers.end(), merged.begin());
  numbers = std::move(merged);
  return numbers;
}

void InodeCache::EraseBucket(CachedInode& directory, BlockNumber number) {
  ++directory.eviction_count;
  const auto bucket = directory.buckets.find(number);
  if (bucket == directory.buckets.end() || bucket->second.use_count() > 1) return;
  directory.has_all_buckets = false;
  directory.bucket_numbers = std::vector<BlockNumber>();
  directory.buckets.erase(bucket);
  --bucket_count_;
  UpdateBucketRecency(directory);
}

void InodeCache::EraseBuckets(CachedInode& directory) {
  ++directory.eviction_count;
  directory.has_all_buckets = false;
  bucket_count_ -= boost::unordered::erase_if(directory.buckets, [this](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    erased_buckets_.push_back(entry.second);
    return true;
  });
  if (!erased_buckets_.empty()) buckets_erased_.NotifyAll();
  directory.buckets.rehash(0);
  directory.bucket_numbers = std::vector<BlockNumber>();
  directory.bucket_miss_count = 0;
  UpdateBucketRecency(directory);
}

Task<> InodeCache::FreeErasedBuckets() {
  constexpr size_t kStepSize = 32;
  for (;;) {
    while (erased_buckets_.empty()) co_await buckets_erased_.Wait();
    co_await YieldToOtherTasks();
    erased_buckets_.resize(erased_buckets_.size() - std::min(erased_buckets_.size(), kStepSize));
  }
}

}  // namespace wutong::fs
