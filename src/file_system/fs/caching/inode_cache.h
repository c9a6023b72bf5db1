#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <span>

#include "fs/caching/removal_predictor.h"
#include "fs/layout.h"
#include "fs/names/directory_time_state.h"
#include "lock/lock_client.h"
#include "wal/write_ahead_log.h"

namespace wutong::fs {

// A request for a bucket's lock that is in flight.
struct BucketRequest : IntrusiveListHook {
  BlockNumber number = 0;
  // The master may have read the block before it saw a change that this node made under X on the
  // directory, and that change can be home by the time the grant arrives.
  bool is_outdated = false;
  std::shared_ptr<Event> prefetch_end;  // Set if a lookup should wait for this request.
};

// The group that takes a file's new data blocks, and how many bytes it has taken.
struct DataPlacement {
  std::optional<GroupId> group;
  uint64_t byte_count = 0;
};

// An inode and those of its blocks that its lock, or a bucket's lock, covers. Present from a grant
// of kIntentRead until that right has been given up; everything in it is current.
struct CachedInode : IntrusiveListHook {
  // A large file is freed in steps. The first sets its `data_version` to 0, so that a node that
  // lost kOpen to a fence cannot read what remains.
  bool IsUsable() const {
    return exists && (inode.status.link_count > 0 || inode.data_version != 0);
  }

  InodeNumber number = 0;
  std::optional<uint64_t> serial_number;  // Set while the inode exists and is locked.
  bool exists = false;
  Inode inode;
  Version version = 0;         // Of the latest change; for a directory, to its entries too.
  Version inode_version = 0;   // Of the inode's own block.
  wal::Sequence sequence = 0;  // The record of this node's latest change.
  // The records of the latest provisional changes: to the inode, which includes inline entries, and
  // to any entry of a striped directory.
  wal::Sequence provisional_sequence = 0;
  wal::Sequence provisional_bucket_sequence = 0;
  uint32_t unreturned_unlink_count = 0;  // See UnreturnedUnlink.
  size_t encoded_size = 0;
  // The block as it was last read or logged, from which a pre-image is made. That of a file is kept
  // only while the cache keeps images.
  Buffer image;
  size_t accounted_bytes = 0;
  // Serializes changes to a file's contents, and the striping of a directory. Taken under X.
  Semaphore content_mutex;
  // Counts removals from `buckets`, after which a read that was in flight may be outdated.
  uint64_t eviction_count = 0;

  // An entry that an operation references is never evicted.
  boost::unordered_flat_map<BlockNumber, std::shared_ptr<Bucket>> buckets;
  // Empty, or the keys of `buckets`, of which the first `sorted_bucket_count` are ascending.
  std::vector<BlockNumber> bucket_numbers;
  size_t sorted_bucket_count = 0;
  std::optional<std::list<InodeNumber>::iterator> bucket_recency;  // Set if `buckets` has any.
  uint64_t bucket_miss_count = 0;    // Of lookups, since `buckets` was last emptied.
  Semaphore prefetch_mutex;          // Held while `buckets` is loaded in the background.
  uint64_t shared_lookup_count = 0;  // Under IX.
  IntrusiveList<BucketRequest> bucket_requests;
  bool has_requested_bucket_lock = false;  // See WaitForStalledBucket.
  // The bucket and the time of each recent PrefetchCreatedName whose lookup has not arrived.
  std::vector<std::pair<BlockNumber, TimePoint>> expected_lookups;
  bool has_all_buckets = false;  // A bucket that is not in `buckets` is empty.
  DirectoryTimeState time;
  TimePoint last_write_lock_time;  // When an operation last locked the directory to change it.
  // A listing of a shared directory interrupts every writer. The next open waits for as long as it
  // took, so that a loop of listings does that for at most half of the time.
  TimePoint next_open_time;
  RemovalPredictor removals;

  std::map<uint32_t, std::shared_ptr<MapPage>> pages;
  bool has_verified_map = false;  // See map_verification.h.
  DataPlacement data_placement;
  bool is_unshared = false;      // No peer had it open, and this node has held X ever since.
  bool has_been_opened = false;  // For reading; if so, the kernel probably has the file's pages.

  // Where this node last saw a file, for log messages.
  InodeNumber last_parent = 0;
  std::string last_name;
};

// Holds the cached inodes within a memory budget, by releasing the least recently used locks.
class InodeCache {
 public:
  InodeCache(lock::LockClient& locks, size_t budget_bytes)
      : locks_(locks), budget_bytes_(budget_bytes) {}

  // Returns null if the inode is not cached.
  std::shared_ptr<CachedInode> Find(InodeNumber number) const;
  // Returns the cached inode, which is decoded from `block` only if there is none.
  Result<std::shared_ptr<CachedInode>> Insert(const Block& block);
  void Erase(InodeNumber number);
  std::vector<InodeNumber> ListStripedDirectories() const;  // Ascending.
  // Returns the block of a cached inode that has inline data, unless a change to it is in progress.
  std::optional<Block> CopyInlineFile(InodeNumber number) const;
  void MarkUsed(CachedInode& cached);
  // `image` is the inode's block, as it has just been read or logged.
  void SetImage(CachedInode& cached, const Buffer& image);
  // Call between two changes.
  void SetKeepsImages(bool keeps_images);
  // Caches a map page, and evicts the file's unused ones if they are many or large.
  void InsertPage(CachedInode& file, uint32_t index, MapPage page);

  size_t GetMaxBucketCount() const;
  // Returns the cached bucket, which is `bucket` only if there is none.
  std::shared_ptr<Bucket> InsertBucket(CachedInode& directory, BlockNumber number, Bucket bucket);
  // Returns the numbers of the cached buckets, ascending. All listings share this order.
  static std::span<const BlockNumber> SortBucketNumbers(CachedInode& directory);
  // These skip buckets that an operation references.
  void EraseBucket(CachedInode& directory, BlockNumber number);
  void EraseBuckets(CachedInode& directory);
  // Makes the buckets of `directory`, if it has any, the next to be evicted.
  void DemoteBuckets(InodeNumber directory);
  // Frees the buckets that have left the cache, in steps: a thousand take about 1 ms. Never
  // returns.
  Task<> FreeErasedBuckets();

 private:
  void UpdateAccountedBytes(CachedInode& cached);
  void ReleaseExcessLocks(size_t min_bytes);
  // Makes `directory` the most recently used of those with buckets, or removes it from them.
  void UpdateBucketRecency(CachedInode& directory);

  lock::LockClient& locks_;
  size_t budget_bytes_;
  bool keeps_images_ = false;
  size_t inode_bytes_ = 0;
  size_t bucket_count_ = 0;
  boost::unordered_flat_map<InodeNumber, std::shared_ptr<CachedInode>> inodes_;
  IntrusiveList<CachedInode> recency_order_;
  std::list<InodeNumber> directories_with_buckets_;  // The least recently used first.
  std::deque<std::shared_ptr<Bucket>> erased_buckets_;
  Condition buckets_erased_;
};

}  // namespace wutong::fs
