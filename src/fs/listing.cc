#include "fs/listing.h"

#include <sys/stat.h>

#include "fs/inode_locks.h"
#include "runtime/combinators.h"

namespace wutong {
namespace {

// Offsets 0 and 1 are those of "." and "..".
constexpr uint64_t kFirstEntryOffset = 2;
constexpr uint32_t kFirstPageBlockCount = 128;
constexpr uint32_t kPageBlockCount = 256;
constexpr size_t kBucketsPerStep = 16;
// A listing of cached buckets is sorted in one step, which blocks the event loop.
constexpr size_t kMaxSortedBucketCount = 32768;

void AppendEntries(const Inode& directory, const Bucket& bucket, ListingCursor::Stripe& stripe) {
  for (const StoredEntry& entry : bucket.entries) {
    stripe.entries.push_back({entry.name, entry.inode, entry.type,
                              kFirstEntryOffset + GetNamePosition(directory, entry.name) + 1});
  }
  std::ranges::sort(stripe.entries.end() - bucket.entries.size(), stripe.entries.end(), {},
                    &DirectoryEntry::next_offset);
}

Task<Result<>> FetchPage(Session& session, const LockedInode& directory, ListingCursor& cursor,
                         ListingCursor::Stripe& stripe, bool is_first) {
  CachedInode& cached = *directory.cached;
  const Version version = cached.version;
  if (!directory.HasRights(kRead)) cursor.filled_directory.reset();
  const ScanPage page = CO_TRY(co_await session.metadata.Scan(
      {stripe.remainder, is_first ? kFirstPageBlockCount : kPageBlockCount},
      is_first && !directory.HasRights(kRead)));
  for (size_t count = 0; const Block& block : page.blocks) {
    if (++count % kBucketsPerStep == 0) co_await YieldToOtherTasks();
    Bucket bucket = CO_TRY(DecodeBlock<Bucket>(block));
    AppendEntries(cached.inode, bucket, stripe);
    // A fence can cancel this task between two steps, and the cursor outlives it.
    stripe.remainder = stripe.remainder.GetSuffix(block.range.GetEnd());
    if (directory.HasRights(kRead) && cached.version == version) {
      session.inodes.InsertBucket(cached, block.range.first, std::move(bucket));
    }
  }
  stripe.remainder = page.remainder;
  co_return {};
}

// Fetches the first page of every stripe from `offset` on, in parallel.
Task<Result<>> RestartCursor(Session& session, const LockedInode& directory, ListingCursor& cursor,
                             uint64_t offset) {
  const Inode& inode = directory.GetInode();
  cursor.offset = UINT64_MAX;
  cursor.filled_directory.reset();
  cursor.stripes.clear();
  const uint64_t position = std::max(offset, kFirstEntryOffset) - kFirstEntryOffset;
  if (!inode.IsStriped()) {
    AppendEntries(inode, inode.inline_bucket, cursor.stripes.emplace_back());
  } else if (directory.HasRights(kRead) && directory.cached->has_all_buckets &&
             directory.cached->buckets.size() <= kMaxSortedBucketCount) {
    ListingCursor::Stripe& stripe = cursor.stripes.emplace_back();
    for (const auto& [number, bucket] : directory.cached->buckets) {
      AppendEntries(inode, *bucket, stripe);
    }
    std::ranges::sort(stripe.entries, {}, &DirectoryEntry::next_offset);
  } else if (position >> kPositionBitCount == 0) {
    if (position == 0) cursor.filled_directory = directory.cached;
    cursor.directory_version = directory.cached->version;
    cursor.eviction_count = directory.cached->eviction_count;
    const BucketAddress start = GetBucketAddress(inode, position);
    std::vector<Task<Result<>>> fetches;
    for (size_t i = start.stripe_index; i < inode.stripes.size(); ++i) {
      const BlockNumber first = i == start.stripe_index ? start.number : inode.stripes[i];
      ListingCursor::Stripe& stripe = cursor.stripes.emplace_back();
      stripe.remainder = {first, inode.stripes[i] + kRangeSize - first};
      fetches.push_back(FetchPage(session, directory, cursor, stripe, true));
    }
    CO_TRY(co_await WhenAllSucceed(std::move(fetches)));
    co_return {};
  }
  // A scan returns only durable entries, but the cache does not. The cursor outlives a fence, so
  // its offset stays invalid until this wait has ended.
  co_await session.WaitUntilObservable(std::max(directory.cached->provisional_sequence,
                                                directory.cached->provisional_bucket_sequence));
  co_return {};
}

// Once a listing has put every bucket in the cache, listings and misses need no message.
void DetectCompleteCache(const LockedInode& directory, ListingCursor& cursor) {
  const auto has_remainder = [](const auto& stripe) { return stripe.remainder.count > 0; };
  if (std::ranges::any_of(cursor.stripes, has_remainder)) return;
  CachedInode& cached = *directory.cached;
  if (std::exchange(cursor.filled_directory, {}).lock() == directory.cached &&
      directory.HasRights(kRead) && cached.version == cursor.directory_version &&
      cached.eviction_count == cursor.eviction_count) {
    cached.has_all_buckets = true;
  }
}

Task<> LoadFirstBuckets(Session& session, LockedInode directory) {
  ListingCursor cursor;
  // A lookup reports any error.
  if (co_await RestartCursor(session, directory, cursor, 0)) DetectCompleteCache(directory, cursor);
}

}  // namespace

void RecordBucketMiss(Session& session, CachedInode& directory) {
  // Scanning the stripes costs about as much as this many more misses.
  constexpr uint64_t kPrefetchMissCount = 8;
  if (++directory.bucket_miss_count != kPrefetchMissCount) return;
  if (std::optional<LockedInode> locked = TryLockInode(session, {directory.number, kModeS})) {
    session.membership.GetScope().Spawn(LoadFirstBuckets(session, *std::move(locked)));
  }
}

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count) {
  const Semaphore::Permit permit = co_await cursor.mutex.Acquire();
  const LockedInode directory = CO_TRY(co_await LockInodeForRead(session, inode));
  const InodeNumber parent = directory.GetInode().parent;
  std::vector<DirectoryEntry> entries;
  if (directory.GetInode().status.link_count == 0) co_return entries;
  if (offset == 0 || offset < cursor.offset) {
    CO_TRY(co_await RestartCursor(session, directory, cursor, offset));
  }
  cursor.offset = offset;
  if (offset == 0) cursor.returned_offset = 0;

  if (offset < 1) entries.push_back({".", inode, S_IFDIR, 1});
  if (offset < 2) entries.push_back({"..", parent, S_IFDIR, 2});
  for (ListingCursor::Stripe& stripe : cursor.stripes) {
    for (size_t index = 0; entries.size() < max_count;) {
      if (index == stripe.entries.size()) {
        if (stripe.remainder.count == 0) break;
        CO_TRY(co_await FetchPage(session, directory, cursor, stripe, false));
      } else if (stripe.entries[index].next_offset <= offset) {
        stripe.entries.pop_front();
      } else {
        entries.push_back(stripe.entries[index++]);
      }
    }
  }
  DetectCompleteCache(directory, cursor);
  if (entries.size() > max_count) entries.resize(max_count);
  // The kernel asks again for the entries that did not fit in its buffer.
  const auto first_new =
      std::ranges::upper_bound(entries, cursor.returned_offset, {}, &DirectoryEntry::next_offset);
  session.prefetcher.RecordListing(inode, {first_new, entries.end()}, offset == 0);
  if (first_new != entries.end()) cursor.returned_offset = entries.back().next_offset;
  co_return entries;
}

}  // namespace wutong
