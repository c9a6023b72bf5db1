#include "fs/inode_prefetcher.h"

#include <sys/stat.h>

#include <algorithm>

namespace wutong {
namespace {

constexpr size_t kMaxListingCount = 32;
// The kernel answers some lookups from its cache.
constexpr size_t kMaxSkippedCount = 16;
constexpr size_t kMinMatchCount = 2;
constexpr size_t kWindowGrowthFactor = 8;
constexpr size_t kMaxWindowSize = 128;

}  // namespace

InodePrefetcher::InodePrefetcher(TaskScope& scope, LockClient& locks, size_t memory_budget_bytes)
    : scope_(scope),
      locks_(locks),
      max_file_count_(memory_budget_bytes / (2 * sizeof(InodeNumber))),
      prefetch_count_(scope.GetLoop().GetMetrics().GetValue("fs_prefetched_inodes_total")) {}

std::list<InodePrefetcher::Listing>::iterator InodePrefetcher::FindListing(InodeNumber directory) {
  const auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing != listings_.end()) listings_.splice(listings_.begin(), listings_, listing);
  return listing;
}

void InodePrefetcher::RecordListing(InodeNumber directory, std::span<const DirectoryEntry> entries,
                                    bool is_first) {
  if (FindListing(directory) == listings_.end()) listings_.push_front({directory});
  Listing& listing = listings_.front();
  std::vector<InodeNumber>& files = listing.listed.files;
  // The second condition keeps the prefetch going in a directory of any size.
  if (is_first || (!files.empty() && files.size() + entries.size() > max_file_count_)) {
    file_count_ -= files.size();
    listing = {directory};
  }
  for (const DirectoryEntry& entry : entries) {
    if (S_ISDIR(entry.type)) continue;
    files.push_back(entry.inode);
    ++file_count_;
  }
  while (listings_.size() > kMaxListingCount ||
         (file_count_ > max_file_count_ && listings_.size() > 1)) {
    file_count_ -= listings_.back().listed.files.size();
    listings_.pop_back();
  }
}

void InodePrefetcher::RecordLookup(InodeNumber directory, InodeNumber file) {
  const auto listing = FindListing(directory);
  if (listing == listings_.end() || std::exchange(listing->last_file, file) == file) return;
  if (AdvanceTraversal(listing->listed, file, listing->is_being_deleted)) return;
  // Sorting once per listing bounds the cost for a program that follows neither order.
  if (listing->sorted.files.empty()) {
    listing->sorted.files = listing->listed.files;
    std::ranges::sort(listing->sorted.files);
  }
  AdvanceTraversal(listing->sorted, file, listing->is_being_deleted);
}

void InodePrefetcher::RecordUnlink(InodeNumber directory, InodeNumber file) {
  const auto listing = FindListing(directory);
  if (listing == listings_.end()) return;
  listing->is_being_deleted = true;
  // The kernel may have answered the lookup from its cache.
  RecordLookup(directory, file);
}

void InodePrefetcher::PrefetchForUnlink(InodeNumber file) {
  if (!HasAllRights(locks_.GetRights(file), kModeX)) scope_.Spawn(AcquireLock(file, kModeX));
}

bool InodePrefetcher::AdvanceTraversal(Traversal& traversal, InodeNumber file,
                                       bool is_being_deleted) {
  const std::span<const InodeNumber> remaining =
      std::span(traversal.files).subspan(traversal.next_index);
  const auto candidates = remaining.first(std::min(remaining.size(), kMaxSkippedCount));
  const auto match = std::ranges::find(candidates, file);
  if (match == candidates.end()) return false;
  traversal.next_index += match - candidates.begin() + 1;
  // A file that matched by chance must not make this node revoke the locks of its neighbours.
  if (++traversal.match_count < kMinMatchCount) return true;

  const size_t window_size = std::min(kWindowGrowthFactor * traversal.match_count, kMaxWindowSize);
  size_t& index = traversal.prefetch_end = std::max(traversal.prefetch_end, traversal.next_index);
  if (index > traversal.next_index + (window_size / 2)) return true;
  const LockRights rights = (is_being_deleted ? kModeX : kModeS) | kOpen;
  for (; index < std::min(traversal.files.size(), traversal.next_index + window_size); ++index) {
    if (HasAllRights(locks_.GetRights(traversal.files[index]), rights)) continue;
    ++prefetch_count_;
    scope_.Spawn(AcquireLock(traversal.files[index], rights));
  }
  return true;
}

Task<> InodePrefetcher::AcquireLock(InodeNumber file, LockRights rights) {
  // The grant puts the inode in the cache. The lookup reports any error.
  std::ignore =
      co_await locks_.Acquire({.name = file,
                               .minimum = rights,
                               .preferred = (rights & kWrite) != 0 ? kDelete : LockRights{0}});
}

}  // namespace wutong
