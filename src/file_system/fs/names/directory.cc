#include "fs/names/directory.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <bit>

#include "cluster/cluster_scale.h"
#include "cluster/member/footprint_tracker.h"
#include "fs/change.h"
#include "fs/names/listing.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

// A node that publishes a single file needs only one or two of the stripes.
constexpr uint64_t kConnectLookupCount = 3;
// A caller that has waited this long for a directory's kernel lock postpones the release of
// buckets.
constexpr Duration kMinLongWaitTime = 100ms;
constexpr Duration kMaxReleaseDelay = 4s;

std::optional<StoredEntry> CopyEntry(const Bucket& bucket, const std::string& name) {
  const StoredEntry* entry = bucket.FindEntry(name);
  return entry == nullptr ? std::nullopt : std::optional(*entry);
}

Task<Result<bool>> IsRangeEmpty(Session& session, BlockRange range) {
  // A page ends after this many blocks or tombstones, and each recent unlink has left a tombstone.
  constexpr uint32_t kPageBlockCount = 512;
  while (range.count > 0) {
    // An empty bucket remains while it has pre-images.
    const bool includes_data = session.membership.GetMap().snapshots.generation > 0;
    const ScanPage page =
        CO_TRY(co_await session.metadata.Scan({range, kPageBlockCount, includes_data}));
    for (const Block& block : page.blocks) {
      if (!includes_data || !CO_TRY(DecodeBlock<Bucket>(block)).entries.empty()) co_return false;
    }
    range = page.remainder;
  }
  co_return true;
}

// Any number of nodes may follow a second writer, and a directory is striped only once.
size_t ChooseStripeCount(const Session& session, bool is_shared) {
  constexpr size_t kNodeCountPerFactor = 32;
  constexpr size_t kMaxFactor = 4;
  constexpr size_t kMaxStripeCount = 256;
  if (!is_shared) return session.options.stripe_count;
  const size_t factor = std::bit_floor(std::clamp<size_t>(
      cluster::ScaleNodeCount(session.membership.GetMap().nodes.size()) / kNodeCountPerFactor, 1,
      kMaxFactor));
  return std::min(factor * session.options.stripe_count, kMaxStripeCount);
}

// Otherwise each first contact delays the other creates of this mount in `directory`, which the
// kernel serializes.
void ConnectToStripeMasters(Session& session, const Inode& directory) {
  const cluster::ClusterMap& map = session.membership.GetMap();
  for (const BlockNumber stripe : directory.stripes) {
    const GroupId group = GetGroupId(stripe);
    if (group >= map.groups.size()) continue;
    if (const auto master = map.groups[group].GetPrimary()) {
      session.membership.PrepareConnection(*master);
    }
  }
}

std::shared_ptr<Event> FindPrefetchEnd(const CachedInode& directory, BlockNumber number) {
  for (const BucketRequest& request : directory.bucket_requests) {
    if (request.number == number && request.prefetch_end) return request.prefetch_end;
  }
  return nullptr;
}

Task<Result<lock::BlockOrHint>> LockAbsentBucket(Session& session, CachedInode& directory,
                                                 BlockNumber number) {
  BucketRequest request{.number = number, .prefetch_end = std::make_shared<Event>()};
  const absl::Cleanup end_prefetch = [&request] { request.prefetch_end->Set(); };
  directory.bucket_requests.push_back(request);
  directory.has_requested_bucket_lock = true;
  co_return co_await session.metadata.ReadReferences({number, directory.number});
}

// The lookup reports any error.
Task<> PrefetchAbsentBucket(Session& session, LockedInode directory, std::string name,
                            BlockNumber number) {
  ++session.loop.GetMetrics().GetValue("fs_create_prefetches_total");
  co_await WatchBucket(session, directory, name,
                       LockAbsentBucket(session, *directory.cached, number));
}

void RemoveExpiredLookups(const Session& session, CachedInode& directory) {
  const TimePoint min_time = session.loop.GetTime() - kMaxReleaseDelay;
  std::erase_if(directory.expected_lookups,
                [min_time](const auto& lookup) { return lookup.second < min_time; });
}

// Returns the time of the oldest hint that may still be followed by its lookup.
std::optional<TimePoint> FindOldestExpectedLookup(Session& session, InodeNumber directory) {
  const std::shared_ptr<CachedInode> cached = session.inodes.Find(directory);
  if (!cached) return std::nullopt;
  RemoveExpiredLookups(session, *cached);
  if (cached->expected_lookups.empty()) return std::nullopt;
  return cached->expected_lookups.front().second;
}

Task<> ReleaseBucketAfterLongWaits(Session& session, InodeNumber directory, BlockNumber number) {
  const TimePoint deadline = session.loop.GetTime() + kMaxReleaseDelay;
  for (Duration delay = kMinLongWaitTime; session.loop.GetTime() < deadline;
       delay = Session::kIdleLockHoldTime) {
    co_await Sleep(delay);
    const std::optional<TimePoint> time = FindOldestExpectedLookup(session, directory);
    if (!time || session.loop.GetTime() < *time + kMinLongWaitTime) break;
  }
  session.idle_locks.Push(number);
}

// Removes the last component from `path`, and returns it.
std::string_view ExtractLastName(std::string_view& path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  path.remove_suffix(name.size());
  path = path.substr(0, path.find_last_not_of('/') + 1);
  return name;
}

}  // namespace

void ScheduleBucketRelease(Session& session, InodeNumber directory, BlockNumber number) {
  if (!FindOldestExpectedLookup(session, directory)) return session.idle_locks.Push(number);
  session.membership.GetScope().Spawn(ReleaseBucketAfterLongWaits(session, directory, number));
}

void PrefetchCreatedName(Session& session, InodeNumber directory, std::string_view path) {
  const std::string_view name = ExtractLastName(path);
  const std::string_view parent_name = ExtractLastName(path);
  if (name.empty() || name.size() > kMaxNameLength ||
      (session.locks.GetRights(directory) & lock::kRead) != 0) {
    return;
  }
  std::optional<LockedInode> locked = TryLockInode(session, {directory, lock::kModeIS});
  if (!locked || !locked->GetInode().IsStriped()) return;
  // Otherwise the directory is probably an earlier component of the path.
  if (directory != kRootInode && !parent_name.empty() && parent_name != "." &&
      parent_name != locked->GetInode().name) {
    return;
  }
  const BlockNumber number = GetBucketNumber(locked->GetInode(), name);
  CachedInode& cached = *locked->cached;
  if (std::ranges::count(cached.bucket_requests, number, &BucketRequest::number) > 0) return;
  RemoveExpiredLookups(session, cached);
  cached.expected_lookups.emplace_back(number, session.loop.GetTime());
  if (cached.buckets.contains(number)) return;
  session.membership.GetScope().Spawn(
      PrefetchAbsentBucket(session, *std::move(locked), std::string(name), number));
}

Task<Result<std::optional<StoredEntry>>> FindEntry(Session& session, const LockedInode& directory,
                                                   const std::string& name, EntryHints* hints) {
  CachedInode& cached = *directory.cached;
  if (!cached.inode.IsStriped()) co_return CopyEntry(cached.inode.inline_bucket, name);
  if (cached.time.estimate_use == EstimateUse::kStat) {
    cached.time.estimate_use = EstimateUse::kPathWalk;
  }
  const BlockNumber number = GetBucketNumber(cached.inode, name);
  std::erase_if(cached.expected_lookups,
                [number](const auto& lookup) { return lookup.first == number; });
  if (const std::shared_ptr<Event> end = FindPrefetchEnd(cached, number)) co_await end->Wait();
  if (const auto bucket = cached.buckets.find(number); bucket != cached.buckets.end()) {
    co_return CopyEntry(*bucket->second, name);
  }
  if (cached.has_all_buckets) co_return std::nullopt;
  if (directory.HasRights(lock::kRead)) {
    // A writer's lookups mostly precede creates, and its scan would first have to stage its
    // changes.
    if ((session.locks.GetRights(cached.number) & lock::kWrite) == 0)
      RecordBucketMiss(session, cached);
    co_return CopyEntry(*CO_TRY(co_await LoadBucket(session, cached, number)), name);
  }
  const bool is_writer = (session.locks.GetRights(cached.number) & lock::kIntentWrite) != 0;
  if (is_writer && cached.removals.ExpectsUnlink()) {
    const lock::LockPin pin = CO_TRY(co_await LockBucket(session, cached, number));
    co_return CopyEntry(*CO_TRY(co_await LoadBucket(session, cached, number)), name);
  }
  if (is_writer && ++cached.shared_lookup_count == kConnectLookupCount) {
    ConnectToStripeMasters(session, cached.inode);
  }
  // The read stages the changes so far, but not those that overlap it.
  BucketRequest request{.number = number};
  cached.bucket_requests.push_back(request);
  cached.has_requested_bucket_lock |= is_writer;
  const lock::BlockOrHint result = CO_TRY(co_await session.metadata.ReadReferences(
      {.name = number,
       .absent_lock_tag = is_writer ? std::optional(cached.number) : std::nullopt,
       .hint = hints != nullptr ? hints->offered_file : 0,
       .accepts_hint = hints != nullptr && hints->accepts_hint}));
  if (const auto* file = std::get_if<BlockNumber>(&result); file != nullptr && hints != nullptr) {
    hints->is_hint = true;
    co_return StoredEntry{name, *file, S_IFREG};
  }
  co_return CopyEntry(CO_TRY(DecodeBlock<Bucket>(std::get<Block>(result))), name);
}

wal::Sequence GetEntrySequence(const Session& session, const CachedInode& directory,
                               std::string_view name) {
  if (!session.provisional.IsProvisional(directory.provisional_bucket_sequence)) {
    return directory.provisional_sequence;
  }
  const BlockNumber bucket = GetBucketNumber(directory.inode, name);
  return std::max(directory.provisional_sequence, session.provisional.GetBucketSequence(bucket));
}

Task<Result<lock::LockPin>> LockBucket(Session& session, CachedInode& directory, BlockNumber number,
                                       lock::LockRights fallback) {
  // One declaration then covers the whole change, and shares the round trip of this request.
  cluster::FootprintTracker& footprint = session.membership.GetFootprint();
  footprint.AddRangesTogether(directory.inode.stripes, directory.inode.GetStripeSize(), number);
  footprint.AddRange({directory.inode.time_range + session.membership.GetNodeId(), 1});
  BucketRequest request{.number = number, .is_outdated = session.log.HasPendingBlocks({number, 1})};
  directory.bucket_requests.push_back(request);
  directory.has_requested_bucket_lock = true;
  co_return co_await session.locks.Acquire(
      {.name = number, .minimum = lock::kModeX, .fallback = fallback, .tag = directory.number});
}

Task<Result<std::shared_ptr<Bucket>>> LoadBucket(Session& session, CachedInode& directory,
                                                 BlockNumber number) {
  for (;;) {
    if (directory.has_all_buckets || directory.buckets.contains(number)) {
      co_return session.inodes.InsertBucket(directory, number, {});
    }
    const uint64_t eviction_count = directory.eviction_count;
    const Version version = directory.version;
    Bucket bucket = CO_TRY(DecodeBlock<Bucket>(CO_TRY(co_await session.metadata.Read(number))));
    // The block is outdated only if this node changed the bucket and then evicted it.
    if (directory.eviction_count == eviction_count || directory.version == version) {
      co_return session.inodes.InsertBucket(directory, number, std::move(bucket));
    }
  }
}

Task<> WaitForStalledBucket(Session& session, std::shared_ptr<CachedInode> directory,
                            BlockNumber number) {
  // The next attempt reports any error.
  if (directory->has_requested_bucket_lock) {
    const absl::Cleanup erase_entry = [&session, entry = session.stalled_buckets.insert(number)] {
      session.stalled_buckets.erase(entry);
    };
    std::ignore = co_await session.locks.Acquire(
        {.name = number, .minimum = lock::kModeX, .tag = directory->number});
  }
  std::ignore = co_await session.metadata.Read(number);
}

Task<Result<bool>> IsDirectoryEmpty(Session& session, CachedInode& directory) {
  std::vector<Task<Result<bool>>> scans;
  scans.reserve(directory.inode.stripes.size());
  for (const BlockNumber stripe : directory.inode.stripes) {
    scans.push_back(IsRangeEmpty(session, {stripe, directory.inode.GetStripeSize()}));
  }
  const std::vector<bool> results = CO_TRY(co_await WhenAllSucceed(std::move(scans)));
  co_return directory.inode.inline_bucket.entries.empty() &&
      std::ranges::count(results, false) == 0;
}

Task<Result<>> StripeDirectory(Session& session, CachedInode& directory, bool is_shared) {
  const Semaphore::Permit permit = co_await directory.content_mutex.Acquire();
  Inode& inode = directory.inode;
  if (inode.IsStriped()) co_return {};
  const size_t stripe_count = ChooseStripeCount(session, is_shared);
  const uint8_t bucket_bit_count =
      ChooseBucketBitCount(stripe_count, session.membership.GetMap().groups.size(),
                           session.counters.GetUsedRangeShare());
  std::vector<uint64_t> sizes(stripe_count, uint64_t{1} << bucket_bit_count);
  sizes.push_back(kMaxNodeCount);
  std::vector<BlockNumber> ranges =
      CO_TRY(co_await session.allocator.AllocateSpreadRanges(std::move(sizes)));
  if (!directory.exists) co_return {};
  inode.bucket_bit_count = bucket_bit_count;
  inode.time_range = ranges.back();
  ranges.pop_back();
  inode.stripes = std::move(ranges);

  Change change(session);
  std::map<BlockNumber, Bucket> buckets;
  for (StoredEntry& entry : std::exchange(inode.inline_bucket.entries, {})) {
    const BlockNumber number = GetBucketNumber(inode, entry.name);
    change.PreserveBucket(directory, buckets[number]);
    buckets[number].entries.push_back(std::move(entry));
  }
  directory.has_all_buckets = directory.time.is_current = true;
  for (auto& [number, bucket] : buckets) {
    change.PutBlock(number, EncodeTagged(bucket));
    session.inodes.InsertBucket(directory, number, std::move(bucket));
  }
  change.PutInode(directory);
  change.Commit(Visibility::kImmediate);
  ++session.loop.GetMetrics().GetValue("fs_directories_striped_total");
  co_return {};
}

}  // namespace wutong::fs
