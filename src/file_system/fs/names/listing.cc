#include "fs/names/listing.h"

#include <sys/stat.h>

#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

using Segment = ListingBuffer::Segment;

// Offsets 0 and 1 are those of "." and "..".
constexpr uint64_t kFirstEntryOffset = 2;
constexpr uint32_t kFirstPageBlockCount = 128;
constexpr uint32_t kPageBlockCount = 256;
constexpr size_t kTypicalEntryBytes = 96;
constexpr size_t kMaxConcurrentPageCount = 32;
constexpr size_t kBucketsPerStep = 16;
// The numbers of the cached buckets are sorted in one step, which blocks the event loop.
constexpr size_t kMaxSortedBucketCount = 32768;
// The longest delay of a listing by the previous one.
constexpr Duration kMaxListingDelay = 50ms;

size_t GetEntryBytes(const DirectoryEntry& entry) { return sizeof(entry) + entry.name.size(); }

void AppendBucket(const Inode& directory, const Bucket& bucket, ListingBuffer& buffer,
                  Segment& segment) {
  if (buffer.is_prefetch) return;
  for (const StoredEntry& entry : bucket.entries) {
    segment.entries.push_back({entry.name, entry.inode, entry.type,
                               kFirstEntryOffset + GetNamePosition(directory, entry.name) + 1});
    buffer.entry_bytes += GetEntryBytes(segment.entries.back());
  }
  std::ranges::sort(segment.entries.end() - bucket.entries.size(), segment.entries.end(), {},
                    &DirectoryEntry::next_offset);
}

// Returns how many pages of `block_count` buckets a listing may fetch at a time.
size_t GetPageShare(Session& session, uint32_t block_count) {
  return std::max<size_t>(
      session.open_files.GetListingMemory().GetShareBytes() / (block_count * kTypicalEntryBytes),
      1);
}

bool IsListedFromCache(const LockedInode& directory) {
  return directory.HasRights(lock::kRead) && directory.cached->has_all_buckets &&
         directory.cached->buckets.size() <= kMaxSortedBucketCount;
}

// A scan returns only durable entries, but the cache does not.
Task<> WaitForCopiedEntries(Session& session, const CachedInode& directory) {
  return session.WaitUntilObservable(
      std::max(directory.provisional_sequence, directory.provisional_bucket_sequence));
}

void CopyCachedPage(CachedInode& directory, ListingBuffer& buffer, Segment& segment) {
  const std::span<const BlockNumber> numbers = InodeCache::SortBucketNumbers(directory);
  auto number = std::ranges::lower_bound(numbers, segment.remainder.first);
  const auto end = std::ranges::lower_bound(numbers, segment.remainder.GetEnd());
  for (size_t count = 0; number != end && count < kFirstPageBlockCount; ++number, ++count) {
    AppendBucket(directory.inode, *directory.buckets.at(*number), buffer, segment);
  }
  segment.remainder = number == end ? BlockRange{0, 0} : segment.remainder.GetSuffix(*number);
}

// A large listing evicts its oldest buckets and keeps the latest, whose names fts(3) looks up after
// it has read up to 100,000 of them.
void CacheBucket(Session& session, CachedInode& directory, ListingBuffer& buffer,
                 BlockNumber number, Bucket bucket) {
  if (directory.has_all_buckets || directory.buckets.contains(number)) return;
  if (buffer.cached_buckets.size() > session.inodes.GetMaxBucketCount() / 3 * 2) {
    session.inodes.EraseBucket(directory, buffer.cached_buckets.front());
    buffer.cached_buckets.pop_front();
  }
  buffer.cached_buckets.push_back(number);
  session.inodes.InsertBucket(directory, number, std::move(bucket));
}

Task<Result<>> ScanNextPage(Session& session, const LockedInode& directory, ListingBuffer& buffer,
                            Segment& segment) {
  CachedInode& cached = *directory.cached;
  const Version version = cached.version;
  const bool is_first = !segment.page_span;
  if (!directory.HasRights(lock::kRead)) buffer.filled_directory.reset();
  const ScanRequest request{segment.remainder, is_first ? kFirstPageBlockCount : kPageBlockCount};
  const ScanPage page = CO_TRY(
      co_await session.metadata.Scan(request, is_first && !directory.HasRights(lock::kRead)));
  for (size_t count = 0; const Block& block : page.blocks) {
    if (++count % kBucketsPerStep == 0) co_await YieldToOtherTasks();
    Bucket bucket = CO_TRY(DecodeBlock<Bucket>(block));
    AppendBucket(cached.inode, bucket, buffer, segment);
    if (directory.HasRights(lock::kRead) && cached.version == version) {
      CacheBucket(session, cached, buffer, block.range.first, std::move(bucket));
    }
  }
  segment.remainder = page.remainder;
  // Hashes are uniform, so a range that would fill three quarters of a page rarely overflows it.
  const uint64_t span = request.range.count - page.remainder.count;
  segment.page_span =
      std::max<uint64_t>(span * (kPageBlockCount / 4 * 3) / request.max_block_count, 1);
  co_return {};
}

// Fetches the next page of each of `segments`, in parallel.
Task<Result<>> FetchPages(Session& session, const LockedInode& directory, ListingBuffer& buffer,
                          std::vector<Segment*> segments) {
  if (IsListedFromCache(directory)) {
    for (Segment* segment : segments) CopyCachedPage(*directory.cached, buffer, *segment);
    co_await WaitForCopiedEntries(session, *directory.cached);
    co_return {};
  }
  std::vector<Task<Result<>>> scans;
  scans.reserve(segments.size());
  for (Segment* segment : segments) {
    scans.push_back(ScanNextPage(session, directory, buffer, *segment));
  }
  CO_TRY(co_await WhenAllSucceed(std::move(scans)));
  co_return {};
}

// Fetches the pages from `segment` on, by splitting remainders into ranges of about one page. The
// last range is not split, so it corrects a `page_span` that is too small.
Task<Result<>> FetchNextPages(Session& session, const LockedInode& directory, ListingBuffer& buffer,
                              std::list<Segment>::iterator segment) {
  // The pages must not displace buckets that the program has yet to look up.
  const size_t cache_share = std::clamp<size_t>(
      session.inodes.GetMaxBucketCount() / 8 / kPageBlockCount, 2, kMaxConcurrentPageCount);
  const size_t max_count = IsListedFromCache(directory)
                               ? 1
                               : std::min(cache_share, GetPageShare(session, kPageBlockCount));
  std::vector<Segment*> segments;
  for (size_t count = 1; count <= max_count && segment != buffer.segments.end();
       ++count, ++segment) {
    BlockRange& remainder = segment->remainder;
    if (remainder.count == 0) continue;
    if (segment->page_span && remainder.count > *segment->page_span && count < max_count) {
      buffer.segments.insert(
          std::next(segment),
          {.remainder = remainder.GetSuffix(remainder.first + *segment->page_span),
           .page_span = segment->page_span});
      remainder.count = *segment->page_span;
    }
    segments.push_back(&*segment);
  }
  return FetchPages(session, directory, buffer, std::move(segments));
}

// Fetches the first pages of the next stripes. `start` is where the listing begins in the first.
Task<Result<>> FetchNextStripes(Session& session, const LockedInode& directory,
                                ListingBuffer& buffer, BlockNumber start = 0) {
  const std::vector<BlockNumber>& stripes = directory.GetInode().stripes;
  const size_t max_count =
      buffer.is_prefetch ? stripes.size() : GetPageShare(session, kFirstPageBlockCount);
  std::vector<Segment*> segments;
  while (segments.size() < max_count && buffer.next_stripe_index < stripes.size()) {
    const BlockRange stripe{stripes[buffer.next_stripe_index++],
                            directory.GetInode().GetStripeSize()};
    Segment& segment = buffer.segments.emplace_back();
    segment.remainder = stripe.Contains(start) ? stripe.GetSuffix(start) : stripe;
    segments.push_back(&segment);
  }
  return FetchPages(session, directory, buffer, std::move(segments));
}

// Fetches the first entries from `offset` on into the empty `buffer`.
Task<Result<>> StartListing(Session& session, const LockedInode& directory, ListingBuffer& buffer,
                            uint64_t offset) {
  const Inode& inode = directory.GetInode();
  const uint64_t position = std::max(offset, kFirstEntryOffset) - kFirstEntryOffset;
  if (!inode.IsStriped() || position >> kPositionBitCount != 0) {
    buffer.next_stripe_index = SIZE_MAX;  // Also if the directory is striped later.
    AppendBucket(inode, inode.inline_bucket, buffer, buffer.segments.emplace_back());
    co_await WaitForCopiedEntries(session, *directory.cached);
    co_return {};
  }
  if (position == 0) buffer.filled_directory = directory.cached;
  buffer.directory_version = directory.cached->version;
  buffer.eviction_count = directory.cached->eviction_count;
  const BucketAddress start = GetBucketAddress(inode, position);
  buffer.next_stripe_index = start.stripe_index;
  co_return co_await FetchNextStripes(session, directory, buffer, start.number);
}

// Appends the entries after `buffer.offset` until `entries` has `max_count`, and drops earlier
// ones.
Task<Result<>> CollectEntries(Session& session, const LockedInode& directory, ListingBuffer& buffer,
                              size_t max_count, std::vector<DirectoryEntry>& entries) {
  for (auto segment = buffer.segments.begin();
       segment != buffer.segments.end() && entries.size() < max_count;) {
    for (size_t index = 0; entries.size() < max_count;) {
      if (index == segment->entries.size()) {
        if (segment->remainder.count == 0) break;
        CO_TRY(co_await FetchNextPages(session, directory, buffer, segment));
      } else if (segment->entries[index].next_offset <= buffer.offset) {
        buffer.entry_bytes -= GetEntryBytes(segment->entries.front());
        segment->entries.pop_front();
      } else {
        entries.push_back(segment->entries[index++]);
      }
    }
    if (entries.size() == max_count) break;
    if (std::next(segment) == buffer.segments.end() &&
        buffer.next_stripe_index < directory.GetInode().stripes.size()) {
      CO_TRY(co_await FetchNextStripes(session, directory, buffer));
    }
    segment = segment->entries.empty() ? buffer.segments.erase(segment) : std::next(segment);
  }
  co_return {};
}

// Once a listing has put every bucket in the cache, listings and misses need no message.
void DetectCompleteCache(const LockedInode& directory, ListingBuffer& buffer) {
  CachedInode& cached = *directory.cached;
  const auto has_remainder = [](const auto& segment) { return segment.remainder.count > 0; };
  if (buffer.next_stripe_index < cached.inode.stripes.size() ||
      std::ranges::any_of(buffer.segments, has_remainder)) {
    return;
  }
  if (std::exchange(buffer.filled_directory, {}).lock() == directory.cached &&
      directory.HasRights(lock::kRead) && cached.version == buffer.directory_version &&
      cached.eviction_count == buffer.eviction_count) {
    cached.has_all_buckets = true;
  }
}

// Loads the first page of every stripe, and then the others if that makes at most `max_page_count`.
Task<Result<>> LoadBuckets(Session& session, const LockedInode& directory, size_t max_page_count) {
  const Semaphore::Permit permit = co_await directory.cached->prefetch_mutex.Acquire();
  if (directory.cached->has_all_buckets) co_return {};
  ListingBuffer buffer{.is_prefetch = true};
  CO_TRY(co_await StartListing(session, directory, buffer, 0));
  size_t page_count = 0;
  for (const Segment& segment : buffer.segments) {
    page_count += (segment.remainder.count + *segment.page_span - 1) / *segment.page_span;
  }
  for (auto segment = buffer.segments.begin();
       page_count <= max_page_count && segment != buffer.segments.end(); ++segment) {
    while (segment->remainder.count > 0) {
      CO_TRY(co_await FetchNextPages(session, directory, buffer, segment));
    }
  }
  DetectCompleteCache(directory, buffer);
  co_return {};
}

// Like LoadBuckets, but gives up if a stripe is blocked.
Task<Result<>> PrefetchBuckets(Session& session, const LockedInode& directory,
                               size_t max_page_count) {
  const auto has_primary = std::bind_front(&StallGuard::HasPrimary, &session.stalls);
  if (!std::ranges::all_of(directory.GetInode().stripes, has_primary) &&
      IsRuleEnabled("stall_holds_no_pin")) {
    co_return {};
  }
  co_return (co_await session.stalls.Watch(LoadBuckets(session, directory, max_page_count)))
      .value_or(Result<>());
}

Task<> LoadFirstBuckets(Session& session, LockedInode directory) {
  std::ignore = co_await PrefetchBuckets(session, directory, 0);  // A lookup reports errors.
}

Task<Result<std::vector<DirectoryEntry>>> ListLockedDirectory(Session& session,
                                                              const LockedInode& directory,
                                                              ListingCursor& cursor,
                                                              uint64_t offset, size_t max_count) {
  const InodeNumber inode = directory.cached->number;
  const InodeNumber parent = directory.GetInode().parent;
  std::vector<DirectoryEntry> entries;
  if (directory.GetInode().status.link_count == 0) co_return entries;
  const TimePoint start_time = session.loop.GetTime();
  if (offset == 0) {
    cursor.duration = 0ns;
    session.tree_prefetcher.RecordListingStart(inode, parent);
  }
  // A call that fails, or that is cancelled, takes the buffer with it.
  std::unique_ptr<ListingBuffer> buffer = cursor.memory.TakeBuffer(cursor);
  if (!buffer || offset == 0 || offset < buffer->offset || offset > cursor.returned_offset) {
    buffer = std::make_unique<ListingBuffer>();
    co_await directory.cached->prefetch_mutex.Acquire();
    CO_TRY(co_await StartListing(session, directory, *buffer, offset));
  }
  buffer->offset = offset;
  if (offset == 0) cursor.returned_offset = kFirstEntryOffset;

  if (offset < 1) entries.push_back({".", inode, S_IFDIR, 1});
  if (offset < 2) entries.push_back({"..", parent, S_IFDIR, 2});
  CO_TRY(co_await CollectEntries(session, directory, *buffer, max_count, entries));
  DetectCompleteCache(directory, *buffer);
  cursor.memory.StoreBuffer(cursor, std::move(buffer));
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

}  // namespace

void RecordBucketMiss(Session& session, CachedInode& directory) {
  // Scanning the stripes costs about as much as this many more misses.
  constexpr uint64_t kPrefetchMissCount = 8;
  // The nodes that have filled a directory often read a few files each, and all would scan it.
  const size_t stripe_count = directory.inode.stripes.size();
  const uint64_t factor = stripe_count > session.options.stripe_count ? stripe_count : 1;
  if (++directory.bucket_miss_count != factor * kPrefetchMissCount) return;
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
    CO_TRY(co_await PrefetchBuckets(session, directory, max_count / kPageBlockCount));
  }
  co_return directory;
}

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count) {
  const Semaphore::Permit permit = co_await cursor.mutex.Acquire();
  for (int stall_count = 0;; ++stall_count) {
    LockedInode directory = CO_TRY(co_await LockInodeForRead(session, inode));
    // A call neither takes a turn to wait for a peer, nor makes a peer wait for its turn.
    if (!session.listing_calls.IsAvailable()) directory = {};
    std::optional<ExpiringSemaphore::Permit> turn = co_await session.listing_calls.Acquire();
    if (!directory.pin) directory = CO_TRY(co_await LockInodeForRead(session, inode));
    auto entries = co_await session.stalls.Watch(
        ListLockedDirectory(session, directory, cursor, offset, max_count), stall_count);
    if (entries) co_return *std::move(entries);
    std::vector<BlockRange> ranges = directory.GetInode().GetRanges();
    const bool collects_from_holders = !directory.HasRights(lock::kRead);
    directory = {};
    turn.reset();
    co_await session.metadata.WaitForRanges(std::move(ranges), collects_from_holders);
  }
}

}  // namespace wutong::fs
