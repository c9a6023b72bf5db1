#include "fs/names/listing.h"

#include <sys/stat.h>

#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

using Segment = ListingCursor::Segment;

// Offsets 0 and 1 are those of "." and "..".
constexpr uint64_t kFirstEntryOffset = 2;
constexpr uint32_t kFirstPageBlockCount = 128;
constexpr uint32_t kPageBlockCount = 256;
constexpr size_t kMaxConcurrentPageCount = 32;
constexpr size_t kBucketsPerStep = 16;
// A listing of cached buckets is sorted in one step, which blocks the event loop.
constexpr size_t kMaxSortedBucketCount = 32768;
// The longest delay of a listing by the previous one.
constexpr Duration kMaxListingDelay = 50ms;

void AppendEntry(PositionedEntry positioned, Segment& segment) {
  const StoredEntry& entry = *positioned.entry;
  segment.entries.push_back(
      {entry.name, entry.inode, entry.type, kFirstEntryOffset + positioned.position + 1});
}

void AppendBucket(const Inode& directory, const Bucket& bucket, Segment& segment) {
  for (const StoredEntry& entry : bucket.entries) {
    AppendEntry({GetNamePosition(directory, entry.name), &entry}, segment);
  }
  std::ranges::sort(segment.entries.end() - bucket.entries.size(), segment.entries.end(), {},
                    &DirectoryEntry::next_offset);
}

// A large listing evicts its oldest buckets and keeps the latest, whose names fts(3) looks up after
// it has read up to 100,000 of them.
void CacheBucket(Session& session, CachedInode& directory, ListingCursor& cursor,
                 BlockNumber number, Bucket bucket) {
  if (directory.has_all_buckets) return;
  if (cursor.cached_buckets.size() > session.inodes.GetMaxBucketCount() / 3 * 2) {
    session.inodes.EraseBucket(directory, cursor.cached_buckets.front());
    cursor.cached_buckets.pop_front();
  }
  cursor.cached_buckets.push_back(number);
  session.inodes.InsertBucket(directory, number, std::move(bucket));
}

Task<Result<>> FetchPage(Session& session, const LockedInode& directory, ListingCursor& cursor,
                         Segment& segment, bool is_first) {
  CachedInode& cached = *directory.cached;
  const Version version = cached.version;
  if (!directory.HasRights(lock::kRead)) cursor.filled_directory.reset();
  const ScanRequest request{segment.remainder, is_first ? kFirstPageBlockCount : kPageBlockCount};
  const ScanPage page = CO_TRY(
      co_await session.metadata.Scan(request, is_first && !directory.HasRights(lock::kRead)));
  for (size_t count = 0; const Block& block : page.blocks) {
    if (++count % kBucketsPerStep == 0) co_await YieldToOtherTasks();
    Bucket bucket = CO_TRY(DecodeBlock<Bucket>(block));
    if (!cursor.is_prefetch) AppendBucket(cached.inode, bucket, segment);
    // A fence can cancel this task between two steps, and the cursor outlives it.
    segment.remainder = segment.remainder.GetSuffix(block.range.GetEnd());
    if (directory.HasRights(lock::kRead) && cached.version == version) {
      CacheBucket(session, cached, cursor, block.range.first, std::move(bucket));
    }
  }
  segment.remainder = page.remainder;
  // Hashes are uniform, so a range that would fill three quarters of a page rarely overflows it.
  const uint64_t span = request.range.count - page.remainder.count;
  segment.page_span =
      std::max<uint64_t>(span * (kPageBlockCount / 4 * 3) / request.max_block_count, 1);
  co_return {};
}

// Fetches the pages from `segment` on in parallel, by splitting remainders into ranges of about one
// page. The last range is not split, so it corrects a `page_span` that is too small.
Task<Result<>> FetchNextPages(Session& session, const LockedInode& directory, ListingCursor& cursor,
                              std::list<Segment>::iterator segment) {
  // The pages must not displace buckets that the program has yet to look up.
  const size_t max_count = std::clamp<size_t>(
      session.inodes.GetMaxBucketCount() / 8 / kPageBlockCount, 2, kMaxConcurrentPageCount);
  std::vector<Task<Result<>>> fetches;
  for (size_t count = 1; count <= max_count && segment != cursor.segments.end();
       ++count, ++segment) {
    BlockRange& remainder = segment->remainder;
    if (remainder.count == 0) continue;
    if (remainder.count > segment->page_span && count < max_count) {
      cursor.segments.insert(
          std::next(segment),
          {.remainder = remainder.GetSuffix(remainder.first + segment->page_span),
           .page_span = segment->page_span});
      remainder.count = segment->page_span;
    }
    fetches.push_back(FetchPage(session, directory, cursor, *segment, false));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(fetches)));
  co_return {};
}

// Fetches the first page of every stripe from `offset` on, in parallel.
Task<Result<>> RestartCursor(Session& session, const LockedInode& directory, ListingCursor& cursor,
                             uint64_t offset) {
  const Inode& inode = directory.GetInode();
  cursor.offset = UINT64_MAX;
  cursor.filled_directory.reset();
  cursor.segments.clear();
  cursor.cached_buckets.clear();
  const uint64_t position = std::max(offset, kFirstEntryOffset) - kFirstEntryOffset;
  if (!inode.IsStriped() ||
      (directory.HasRights(lock::kRead) && directory.cached->has_all_buckets &&
       directory.cached->buckets.size() <= kMaxSortedBucketCount)) {
    Segment& segment = cursor.segments.emplace_back();
    for (const PositionedEntry entry : ListCachedEntries(*directory.cached)) {
      AppendEntry(entry, segment);
    }
  } else if (position >> kPositionBitCount == 0) {
    if (position == 0) cursor.filled_directory = directory.cached;
    cursor.directory_version = directory.cached->version;
    cursor.eviction_count = directory.cached->eviction_count;
    const BucketAddress start = GetBucketAddress(inode, position);
    std::vector<Task<Result<>>> fetches;
    for (size_t i = start.stripe_index; i < inode.stripes.size(); ++i) {
      const BlockNumber first = i == start.stripe_index ? start.number : inode.stripes[i];
      Segment& segment = cursor.segments.emplace_back();
      segment.remainder = {first, inode.stripes[i] + kRangeSize - first};
      fetches.push_back(FetchPage(session, directory, cursor, segment, true));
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
  const auto has_remainder = [](const auto& segment) { return segment.remainder.count > 0; };
  if (std::ranges::any_of(cursor.segments, has_remainder)) return;
  CachedInode& cached = *directory.cached;
  if (std::exchange(cursor.filled_directory, {}).lock() == directory.cached &&
      directory.HasRights(lock::kRead) && cached.version == cursor.directory_version &&
      cached.eviction_count == cursor.eviction_count) {
    cached.has_all_buckets = true;
  }
}

// Loads the first page of every stripe, and then the others if that makes at most `max_page_count`.
Task<Result<>> LoadBuckets(Session& session, const LockedInode& directory, size_t max_page_count) {
  const Semaphore::Permit permit = co_await directory.cached->prefetch_mutex.Acquire();
  if (directory.cached->has_all_buckets) co_return {};
  ListingCursor cursor;
  cursor.is_prefetch = true;
  CO_TRY(co_await RestartCursor(session, directory, cursor, 0));
  size_t page_count = 0;
  for (const Segment& segment : cursor.segments) {
    page_count += (segment.remainder.count + segment.page_span - 1) / segment.page_span;
  }
  for (auto segment = cursor.segments.begin();
       page_count <= max_page_count && segment != cursor.segments.end(); ++segment) {
    while (segment->remainder.count > 0) {
      CO_TRY(co_await FetchNextPages(session, directory, cursor, segment));
    }
  }
  DetectCompleteCache(directory, cursor);
  co_return {};
}

Task<> LoadFirstBuckets(Session& session, LockedInode directory) {
  std::ignore = co_await LoadBuckets(session, directory, 0);  // A lookup reports errors.
}

}  // namespace

void RecordBucketMiss(Session& session, CachedInode& directory) {
  // Scanning the stripes costs about as much as this many more misses.
  constexpr uint64_t kPrefetchMissCount = 8;
  if (++directory.bucket_miss_count != kPrefetchMissCount) return;
  if (std::optional<LockedInode> locked = TryLockInode(session, {directory.number, lock::kModeS})) {
    session.membership.GetScope().Spawn(LoadFirstBuckets(session, *std::move(locked)));
  }
}

std::vector<const StoredEntry*> CollectCachedEntries(const CachedInode& directory) {
  std::vector<const StoredEntry*> entries;
  entries.reserve(directory.inode.inline_bucket.entries.size() + directory.buckets.size());
  const auto append_bucket = [&](const Bucket& bucket) {
    for (const StoredEntry& entry : bucket.entries) entries.push_back(&entry);
  };
  append_bucket(directory.inode.inline_bucket);
  for (const auto& [number, bucket] : directory.buckets) append_bucket(*bucket);
  return entries;
}

std::vector<PositionedEntry> ListCachedEntries(const CachedInode& directory) {
  const std::vector<const StoredEntry*> unordered_entries = CollectCachedEntries(directory);
  std::vector<PositionedEntry> entries;
  entries.reserve(unordered_entries.size());
  for (const StoredEntry* entry : unordered_entries) {
    entries.push_back({GetNamePosition(directory.inode, entry->name), entry});
  }
  std::ranges::sort(entries, {}, &PositionedEntry::position);
  return entries;
}

Task<Result<LockedInode>> PrefetchDirectory(Session& session, InodeNumber inode) {
  LockedInode directory = CO_TRY(co_await LockInode(
      session, MakeReadRequest(session, inode, S_IFDIR, lock::kNameRead | lock::kOpen)));
  if (directory.GetInode().IsStriped() && directory.HasRights(lock::kRead)) {
    // A sixteenth of the cache is about 10,000 entries by default.
    const size_t max_count =
        std::min(session.inodes.GetMaxBucketCount() / 16, kMaxSortedBucketCount);
    CO_TRY(co_await LoadBuckets(session, directory, max_count / kPageBlockCount));
  }
  co_return directory;
}

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count) {
  const Semaphore::Permit permit = co_await cursor.mutex.Acquire();
  const LockedInode directory = CO_TRY(co_await LockInodeForRead(session, inode));
  const InodeNumber parent = directory.GetInode().parent;
  std::vector<DirectoryEntry> entries;
  if (directory.GetInode().status.link_count == 0) co_return entries;
  const TimePoint start_time = session.loop.GetTime();
  if (offset == 0) {
    cursor.duration = 0ns;
    session.tree_prefetcher.RecordListingStart(inode, parent);
  }
  if (offset == 0 || offset < cursor.offset) {
    co_await directory.cached->prefetch_mutex.Acquire();
    CO_TRY(co_await RestartCursor(session, directory, cursor, offset));
  }
  cursor.offset = offset;
  if (offset == 0) cursor.returned_offset = kFirstEntryOffset;

  if (offset < 1) entries.push_back({".", inode, S_IFDIR, 1});
  if (offset < 2) entries.push_back({"..", parent, S_IFDIR, 2});
  for (auto segment = cursor.segments.begin();
       segment != cursor.segments.end() && entries.size() < max_count;) {
    for (size_t index = 0; entries.size() < max_count;) {
      if (index == segment->entries.size()) {
        if (segment->remainder.count == 0) break;
        CO_TRY(co_await FetchNextPages(session, directory, cursor, segment));
      } else if (segment->entries[index].next_offset <= offset) {
        segment->entries.pop_front();
      } else {
        entries.push_back(segment->entries[index++]);
      }
    }
    const bool is_consumed = segment->entries.empty() && segment->remainder.count == 0;
    segment = is_consumed ? cursor.segments.erase(segment) : std::next(segment);
  }
  DetectCompleteCache(directory, cursor);
  if (!HasStableContents(directory.GetInode(), directory.pin.GetRights())) {
    const TimePoint now = session.loop.GetTime();
    cursor.duration += now - start_time;
    directory.cached->next_open_time = now + std::min(cursor.duration, kMaxListingDelay);
  }
  if (entries.size() > max_count) entries.resize(max_count);
  // The kernel asks again for the entries that did not fit in its buffer.
  const std::span<const DirectoryEntry> new_entries(
      std::ranges::upper_bound(entries, cursor.returned_offset, {}, &DirectoryEntry::next_offset),
      entries.end());
  if (!new_entries.empty()) cursor.returned_offset = entries.back().next_offset;
  session.inode_prefetcher.RecordListing(inode, parent, new_entries, offset == 0);
  session.tree_prefetcher.RecordEntries(inode, new_entries, entries.size() < max_count);
  co_return entries;
}

}  // namespace wutong::fs
