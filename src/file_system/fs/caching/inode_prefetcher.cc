#include "fs/caching/inode_prefetcher.h"

#include <sys/stat.h>

#include "fs/files/file_read.h"
#include "fs/names/directory.h"
#include "fs/names/listing.h"
#include "runtime/combinators.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxListingCount = 64;
constexpr size_t kMaxAncestorCount = 32;
// The kernel answers some lookups from its cache.
constexpr size_t kMaxSkippedFileCount = 15;
// Lower, because every path walk looks up directories.
constexpr size_t kMaxSkippedDirectoryCount = 1;
constexpr size_t kMaxSkippedNameCount = 3;
// The sort blocks the event loop.
constexpr size_t kMaxSortedNameCount = 8192;
constexpr size_t kRunWindowSize = 8;
constexpr size_t kMinMatchCount = 2;
constexpr size_t kWindowGrowthFactor = 8;
constexpr size_t kMaxWindowSize = 128;

// The grant puts the inode in the cache. The lookup reports any error.
Task<> AcquireLock(Session& session, lock::LockRequest request) {
  if ((request.minimum & lock::kNameRead) != 0) {
    std::ignore = co_await LockInodeBlock(session, request);  // Also loads a directory's times.
  } else {
    std::ignore = co_await session.locks.Acquire(request);
  }
}

// `new_file` is the file that is likely to get `name`, or 0 if `name` is present.
Task<> PrefetchName(Session& session, InodeNumber parent, std::string name, InodeNumber new_file) {
  std::optional<LockedInode> directory = TryLockInode(session, {parent, lock::kModeIX});
  if (!directory || !directory->GetInode().IsStriped() || name.size() > kMaxNameLength ||
      (session.locks.GetRights(parent) & lock::kWrite) != 0) {
    co_return;
  }
  // The rename reports any error.
  if (new_file == 0) {
    const BlockNumber bucket = GetBucketNumber(directory->GetInode(), name);
    co_await WatchBucket(session, *directory, name,
                         LockBucket(session, *directory->cached, bucket));
  } else {
    EntryHints hints{new_file};
    co_await WatchBucket(session, *directory, name, FindEntry(session, *directory, name, &hints));
  }
}

// Also takes the bucket lock that an unlink needs. Returns 0 unless `name` is a regular file.
Task<InodeNumber> LockBucketAndFindFile(Session& session, const LockedInode& directory,
                                        const std::string& name) {
  Result<lock::LockPin> pin;
  if (directory.GetInode().IsStriped() && !directory.HasRights(lock::kWrite)) {
    const BlockNumber bucket = GetBucketNumber(directory.GetInode(), name);
    pin = co_await LockBucket(session, *directory.cached, bucket);
    if (!pin) co_return 0;
  }
  const std::optional<StoredEntry> entry =
      (co_await FindEntry(session, directory, name)).value_or(std::nullopt);
  co_return entry&& S_ISREG(entry->type) ? entry->inode : 0;
}

Task<InodeNumber> FindFileForUnlink(Session& session, InodeNumber parent, std::string name) {
  std::optional<LockedInode> directory =
      TryLockInode(session, {parent, lock::kModeIX, lock::kModeX});
  if (!directory || name.size() > kMaxNameLength) co_return 0;
  co_return (co_await WatchBucket(session, *directory, name,
                                  LockBucketAndFindFile(session, *directory, name)))
      .value_or(0);
}

}  // namespace

InodePrefetcher::InodePrefetcher(Session& session, size_t memory_budget_bytes)
    : session_(session),
      max_entry_count_(memory_budget_bytes / (3 * sizeof(InodeNumber))),
      prefetch_count_(session.loop.GetMetrics().GetValue("fs_prefetched_inodes_total")) {}

void InodePrefetcher::Entries::DropOlderHalf() {
  const size_t count = listed.inodes.size() / 2;
  listed.inodes.erase(listed.inodes.begin(), listed.inodes.begin() + count);
  for (size_t* index : {&listed.next_index, &listed.prefetch_end, &sorted_end}) {
    *index -= std::min(*index, count);
  }
}

std::span<const InodeNumber> InodePrefetcher::FileRun::AddFile(const Entries& files,
                                                               InodeNumber file) {
  if (files.last_inode != file || std::exchange(last_file, file) == file) return {};
  if (++file_count < kMinMatchCount || files.current_order == nullptr) return {};
  const Order& order = files.*files.current_order;
  if (order.match_count < kMinMatchCount) return {};
  return order.GetUpcoming(std::min(file_count, kRunWindowSize));
}

InodePrefetcher::Listing* InodePrefetcher::TouchListing(InodeNumber directory) {
  const auto found = listings_by_directory_.find(directory);
  if (found == listings_by_directory_.end()) return nullptr;
  listings_.splice(listings_.begin(), listings_, found->second);
  return &listings_.front();
}

void InodePrefetcher::RecordListing(InodeNumber directory, InodeNumber parent,
                                    std::span<const DirectoryEntry> entries, bool is_first) {
  // A depth-first walk returns to the remaining entries of the ancestors.
  InodeNumber ancestor = parent;
  for (size_t count = 0; is_first && count < kMaxAncestorCount; ++count) {
    const Listing* listing = TouchListing(ancestor);
    if (listing == nullptr || listing->parent == ancestor) break;
    ancestor = listing->parent;
  }
  if (TouchListing(directory) == nullptr) {
    listings_.push_front({directory, parent});
    listings_by_directory_.emplace(directory, listings_.begin());
  }
  Listing& listing = listings_.front();
  entry_count_ -= listing.GetSize();
  if (is_first) listing = {directory, parent};
  // Keeps the prefetch going in a directory of any size.
  if (listing.GetSize() + entries.size() > max_entry_count_) {
    listing.files.DropOlderHalf();
    listing.subdirectories.DropOlderHalf();
  }
  for (const DirectoryEntry& entry : entries) {
    (S_ISDIR(entry.type) ? listing.subdirectories : listing.files)
        .listed.inodes.push_back(entry.inode);
  }
  entry_count_ += listing.GetSize();
  while (listings_.size() > kMaxListingCount ||
         (entry_count_ > max_entry_count_ && listings_.size() > 1)) {
    entry_count_ -= listings_.back().GetSize();
    listings_by_directory_.erase(listings_.back().directory);
    listings_.pop_back();
  }
}

void InodePrefetcher::RecordLookup(InodeNumber directory, InodeNumber inode, uint32_t type) {
  Listing* listing = TouchListing(directory);
  if (listing == nullptr) return;
  const bool is_directory = S_ISDIR(type);
  Entries& entries = is_directory ? listing->subdirectories : listing->files;
  if (entries.last_inode == inode) return;
  for (FileRun* run : {&listing->opened, &listing->updated}) {
    if (!is_directory && run->last_file != entries.last_inode) run->file_count = 0;
  }
  AdvanceOrders(directory, entries, inode, is_directory);
  entries.last_inode = inode;
  if (entries.current_order == nullptr) return;
  for (const InodeNumber next : ExtendWindow(entries.*entries.current_order)) {
    if (listing->is_being_deleted && !is_directory) {
      PrefetchLock({next, lock::kModeX | lock::kOpen, lock::kDelete});
    } else {
      PrefetchForLookup(next, type);
    }
  }
}

void InodePrefetcher::RecordOpen(InodeNumber directory, InodeNumber file) {
  Listing* listing = TouchListing(directory);
  if (listing == nullptr) return;
  for (const InodeNumber next : listing->opened.AddFile(listing->files, file)) {
    // A larger file must not count as opened, or SequencePrefetcher would skip it.
    const std::shared_ptr<CachedInode> cached = session_.inodes.Find(next);
    if (cached && cached->inode.GetMappedEnd() <= kWindowSize) PrefetchSmallFile(session_, *cached);
  }
}

void InodePrefetcher::RecordUpdate(InodeNumber inode) {
  const std::shared_ptr<CachedInode> cached = session_.inodes.Find(inode);
  if (!cached || cached->inode.IsDirectory()) return;
  Listing* listing = TouchListing(cached->last_parent);
  if (listing == nullptr) return;
  for (const InodeNumber next : listing->updated.AddFile(listing->files, inode)) {
    PrefetchLock({next, lock::kModeX});
  }
}

void InodePrefetcher::RecordUnlink(InodeNumber directory, InodeNumber file, std::string_view name) {
  if (Listing* listing = TouchListing(directory)) {
    listing->is_being_deleted = true;
    // The kernel may have answered the lookup from its cache.
    RecordLookup(directory, file, S_IFREG);
    if (listing->files.current_order != nullptr) return;
  }
  std::vector<std::string> names =
      sequence_removals_.RecordUnlink(directory, name, session_.loop.GetTime());
  if (names.empty()) return;
  session_.membership.GetScope().Spawn(PrefetchForUnlinks(directory, std::move(names)));
}

// The frames of one writer have one master, so their requests are sent together.
Task<> InodePrefetcher::PrefetchForUnlinks(InodeNumber directory, std::vector<std::string> names) {
  std::vector<Task<InodeNumber>> lookups;
  lookups.reserve(names.size());
  for (std::string& name : names) {
    lookups.push_back(FindFileForUnlink(session_, directory, std::move(name)));
  }
  for (const InodeNumber file : co_await WhenAll(std::move(lookups))) {
    if (file != 0) PrefetchLock({file, lock::kModeX | lock::kOpen, lock::kDelete});
  }
}

void InodePrefetcher::PrefetchForUnlink(InodeNumber file) {
  if (lock::HasAllRights(session_.locks.GetRights(file), lock::kModeX)) return;
  session_.membership.GetScope().Spawn(AcquireLock(session_, {file, lock::kModeX, lock::kDelete}));
}

bool InodePrefetcher::PrefetchForRename(InodeNumber directory, const std::string& name,
                                        InodeNumber file) {
  std::optional<std::string> target = renames_.PredictTarget(name);
  if (!renames_.PredictRename()) return false;
  TaskScope& scope = session_.membership.GetScope();
  scope.Spawn(PrefetchName(session_, directory, name, /*new_file=*/0));
  if (target) {
    scope.Spawn(PrefetchName(session_, directory, *std::move(target), file));
  } else {
    constexpr size_t kMaxSourceCount = 32;
    if (rename_sources_.size() == kMaxSourceCount) rename_sources_.pop_front();
    rename_sources_.push_back({directory, file, name});
  }
  return true;
}

void InodePrefetcher::RecordPossibleRenameSource(InodeNumber file, const std::string& name) {
  const auto source = std::ranges::find(rename_sources_, file, &RenameSource::file);
  if (source != rename_sources_.end()) source->is_looked_up = source->name == name;
}

InodeNumber InodePrefetcher::TakeRenameSource(InodeNumber directory) {
  for (RenameSource& source : rename_sources_) {
    if (source.directory == directory && std::exchange(source.is_looked_up, false)) {
      return source.file;
    }
  }
  return 0;
}

void InodePrefetcher::PrefetchForLookup(InodeNumber inode, uint32_t type) {
  PrefetchLock(MakeReadRequest(session_, inode, type,
                               S_ISDIR(type) ? lock::kNameRead | lock::kOpen : lock::kOpen));
}

void InodePrefetcher::AdvanceOrders(InodeNumber directory, Entries& entries, InodeNumber inode,
                                    bool is_directory) {
  const size_t max_skipped_count = is_directory ? kMaxSkippedDirectoryCount : kMaxSkippedFileCount;
  Order Entries::*& best = entries.current_order = nullptr;
  bool is_predicted = false;
  const auto advance = [&](Order Entries::* member, size_t max_count) {
    Order& order = entries.*member;
    const size_t previous_index = order.next_index;
    if (!order.Advance(inode, max_count)) return;
    // In a small directory, most orders match by chance at first.
    is_predicted |=
        order.next_index == previous_index + 1 || order.match_count > kMinMatchCount + 1;
    if (best == nullptr || order.match_count >= (entries.*best).match_count) best = member;
  };
  advance(&Entries::listed, max_skipped_count);
  advance(&Entries::by_inode, max_skipped_count);
  advance(&Entries::by_name, std::min(max_skipped_count, kMaxSkippedNameCount));
  if (is_predicted) return;

  // fts(3) reads and sorts up to 100,000 entries at a time. Sorting each entry only once bounds the
  // cost for a program that follows no order.
  const std::vector<InodeNumber>& listed = entries.listed.inodes;
  if (entries.sorted_end < listed.size()) {
    entries.by_inode = {};
    entries.by_inode.inodes.assign(listed.begin() + entries.sorted_end, listed.end());
    entries.sorted_end = listed.size();
    std::ranges::sort(entries.by_inode.inodes);
    advance(&Entries::by_inode, max_skipped_count);
  }
  if (!std::exchange(entries.has_name_order, true)) {
    entries.by_name.inodes = SortByName(directory, inode, is_directory);
    advance(&Entries::by_name, 0);
  }
}

std::vector<InodeNumber> InodePrefetcher::SortByName(InodeNumber directory, InodeNumber first,
                                                     bool selects_directories) const {
  const std::shared_ptr<CachedInode> cached = session_.inodes.Find(directory);
  if (!cached || (cached->inode.IsStriped() && !cached->has_all_buckets) ||
      cached->buckets.size() > kMaxSortedNameCount) {
    return {};
  }
  std::vector<const StoredEntry*> entries = CollectCachedEntries(*cached);
  std::erase_if(entries, [&](const StoredEntry* entry) {
    return S_ISDIR(entry->type) != selects_directories;
  });
  std::ranges::sort(entries, {}, &StoredEntry::name);
  std::vector<InodeNumber> inodes;
  for (const StoredEntry* entry : entries) {
    if (entry->inode == first || !inodes.empty()) inodes.push_back(entry->inode);
  }
  return inodes;
}

std::span<const InodeNumber> InodePrefetcher::ExtendWindow(Order& order) {
  // An entry that matched by chance must not make this node revoke the locks of its neighbours.
  if (order.match_count < kMinMatchCount) return {};
  const size_t window_size = std::min(kWindowGrowthFactor * order.match_count, kMaxWindowSize);
  const size_t prefetched_count = std::max(order.prefetch_end, order.next_index) - order.next_index;
  if (prefetched_count > window_size / 2) return {};
  const std::span<const InodeNumber> window = order.GetUpcoming(window_size);
  order.prefetch_end = order.next_index + window.size();
  return window.subspan(prefetched_count);
}

void InodePrefetcher::PrefetchLock(lock::LockRequest request) {
  if (lock::HasAllRights(session_.locks.GetRights(request.name), request.minimum)) return;
  ++prefetch_count_;
  session_.membership.GetScope().Spawn(AcquireLock(session_, request));
}

}  // namespace wutong::fs
