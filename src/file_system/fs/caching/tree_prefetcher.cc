#include "fs/caching/tree_prefetcher.h"

#include <sys/stat.h>

#include "fs/names/listing.h"

namespace wutong::fs {
namespace {

constexpr size_t kMaxWalkCount = 8;
constexpr size_t kMaxDirectoryCount = 4096;  // Per walk.
constexpr size_t kSubdirectoryBytes = 96;
constexpr Duration kWalkTimeout = 5s;
constexpr size_t kMinListingCount = 4;

constexpr size_t kDirectoryCost = 32;
constexpr size_t kPrefetchedCostFactor = 2;
constexpr size_t kMinSubtreeLimit = 4;
constexpr size_t kMaxSubtreeLimit = 64;
// Up to this many subdirectories are prefetched together, so their order does not matter.
constexpr size_t kMaxSiblingCount = 16;
constexpr size_t kMaxSkippedSiblingCount = 4;

// In a larger directory, a few round trips are a small part of the walk's time.
constexpr size_t kMaxExaminedEntryCount = 512;
constexpr size_t kSampledFileCount = 8;
// InodePrefetcher continues from there.
constexpr size_t kPrefetchedFileCount = 32;

}  // namespace

size_t TreePrefetcher::Walk::GetMeanCost() const {
  return std::max(listed_cost / std::max<size_t>(listing_count, 1), kDirectoryCost);
}

TreePrefetcher::TreePrefetcher(Session& session, size_t memory_budget_bytes,
                               size_t max_bucket_count)
    : session_(session),
      max_subdirectory_count_(memory_budget_bytes / kSubdirectoryBytes),
      max_bucket_count_(max_bucket_count),
      prefetch_count_(session.loop.GetMetrics().GetValue("fs_prefetched_directories_total")) {}

TreePrefetcher::Directory* TreePrefetcher::TouchDirectory(InodeNumber directory) {
  for (auto walk = walks_.begin(); walk != walks_.end(); ++walk) {
    const auto found = (*walk)->directories.find(directory);
    if (found == (*walk)->directories.end()) continue;
    walks_.splice(walks_.begin(), walks_, walk);
    return &found->second;
  }
  return nullptr;
}

void TreePrefetcher::RecordListingStart(InodeNumber directory, InodeNumber parent) {
  const TimePoint now = session_.loop.GetTime();
  walks_.remove_if(
      [now](const auto& walk) { return now > walk->last_listing_time + kWalkTimeout; });
  // A second listing of a directory starts a new walk, so polling prefetches nothing.
  const Directory* root = TouchDirectory(directory);
  if (root != nullptr && root->depth == 0) walks_.pop_front();
  Directory* parent_record = TouchDirectory(parent);
  if (parent_record != nullptr &&
      walks_.front()->directories[directory].state >= State::kBeingListed) {
    parent_record = nullptr;
  }
  if (parent_record == nullptr) walks_.push_front(std::make_shared<Walk>());
  EvictWalks();

  Walk& walk = *walks_.front();
  Directory& record = walk.directories[directory];
  walk.subdirectory_count -= record.subdirectories.size();
  record = {.state = State::kBeingListed};
  walk.last_listing_time = now;
  const InodeNumber previous = std::exchange(walk.last_directory, directory);
  if (parent_record == nullptr) return;
  // A walk that exceeds the cache then displaces its own directories, not those of other programs.
  if (previous != parent && walk.listing_count >= kMinListingCount) {
    session_.inodes.DemoteBuckets(previous);
  }
  record.parent = parent;
  record.depth = parent_record->depth + 1;
  walk.max_depth = std::max(walk.max_depth, record.depth);
  EvictDirectories(directory);
  PrefetchSiblings(directory, parent, *parent_record);
}

void TreePrefetcher::RecordEntries(InodeNumber directory, std::span<const DirectoryEntry> entries,
                                   bool is_last) {
  Directory* record = TouchDirectory(directory);
  if (record == nullptr || record->state != State::kBeingListed) return;
  const std::shared_ptr<Walk>& walk = walks_.front();
  size_t capacity = EvictWalks();
  for (const DirectoryEntry& entry : entries) {
    if (!S_ISDIR(entry.type)) {
      record->sampled_file_count = std::min(record->sampled_file_count + 1, kSampledFileCount);
    } else if (capacity > 0) {
      --capacity;
      ++walk->subdirectory_count;
      record->subdirectories.push_back({entry.name, entry.inode});
    }
  }
  const size_t cost = entries.size() + (is_last ? kDirectoryCost : 0);
  walk->listed_cost += cost;
  walk->available_cost =
      std::min<int64_t>(walk->available_cost + static_cast<int64_t>(kPrefetchedCostFactor * cost),
                        static_cast<int64_t>(max_bucket_count_ / 4));
  walk->last_listing_time = session_.loop.GetTime();
  if (!is_last) return;
  record->state = State::kListed;
  ++walk->listing_count;
  walk->sampled_file_count += record->sampled_file_count;
  PrefetchChildren(walk, directory, *record, ComputeSubtreeLimit(*walk));
}

void TreePrefetcher::RecordFileLookup(InodeNumber directory) {
  Directory* record = TouchDirectory(directory);
  if (record == nullptr) return;
  Walk& walk = *walks_.front();
  walk.last_listing_time = session_.loop.GetTime();
  if (record->sampled_lookup_count == record->sampled_file_count) return;
  ++record->sampled_lookup_count;
  ++walk.sampled_lookup_count;
}

void TreePrefetcher::RecordUnlink(InodeNumber directory) {
  if (TouchDirectory(directory) != nullptr) walks_.front()->is_deleting = true;
}

size_t TreePrefetcher::ComputeSubtreeLimit(const Walk& walk) const {
  constexpr size_t kCacheFraction = 32;
  return std::clamp(max_bucket_count_ / kCacheFraction / walk.GetMeanCost(), kMinSubtreeLimit,
                    kMaxSubtreeLimit);
}

void TreePrefetcher::PrefetchSiblings(InodeNumber directory, InodeNumber parent_number,
                                      Directory& parent) {
  const std::shared_ptr<Walk>& walk = walks_.front();
  const size_t limit = ComputeSubtreeLimit(*walk);
  if (parent.subdirectories.size() <= kMaxSiblingCount) {
    return PrefetchChildren(walk, parent_number, parent, limit);
  }
  if (parent.orders.empty()) {
    // The order of the listing (find), of the names (ls -R, rsync) and of the inode numbers (find
    // in a large directory).
    const auto add_order = [&parent] {
      Traversal& order = parent.orders.emplace_back();
      for (const Subdirectory& child : parent.subdirectories) order.inodes.push_back(child.inode);
    };
    add_order();
    std::ranges::sort(parent.subdirectories, {}, &Subdirectory::name);
    add_order();
    std::ranges::sort(parent.subdirectories, {}, &Subdirectory::inode);
    add_order();
  }
  Traversal* best = nullptr;
  for (Traversal& order : parent.orders) {
    if (!order.Advance(directory, kMaxSkippedSiblingCount)) continue;
    if (best == nullptr || order.match_count > best->match_count) best = &order;
  }
  if (best == nullptr) return;
  for (const InodeNumber sibling : best->GetUpcoming(std::max(limit / 4, kMinSubtreeLimit))) {
    PrefetchSubtree(walk, sibling, parent_number, parent.depth + 1, limit);
  }
}

void TreePrefetcher::PrefetchChildren(const std::shared_ptr<Walk>& walk, InodeNumber number,
                                      const Directory& directory, size_t limit) {
  const size_t count = directory.subdirectories.size();
  if (count > kMaxSiblingCount) return;
  for (const Subdirectory& child : directory.subdirectories) {
    PrefetchSubtree(walk, child.inode, number, directory.depth + 1,
                    std::max<size_t>(limit / count, 1));
  }
}

void TreePrefetcher::PrefetchSubtree(const std::shared_ptr<Walk>& walk, InodeNumber number,
                                     InodeNumber parent, size_t depth, size_t limit) {
  if (walk->listing_count < kMinListingCount || depth > walk->max_depth ||
      walk->available_cost <= 0) {
    return;
  }
  Directory& record = walk->directories.try_emplace(number, Directory{parent, depth}).first->second;
  if (record.subtree_limit >= limit) return;
  record.subtree_limit = limit;
  if (record.state == State::kUnloaded) {
    record.state = State::kLoading;
    session_.membership.GetScope().Spawn(LoadDirectory(walk, number));
  } else if (record.state == State::kLoaded && record.subdirectories.size() < limit) {
    PrefetchChildren(walk, number, record, limit - 1);
  }
}

Task<> TreePrefetcher::LoadDirectory(std::weak_ptr<Walk> weak_walk, InodeNumber number) {
  const auto estimated_cost = static_cast<int64_t>(weak_walk.lock()->GetMeanCost());
  weak_walk.lock()->available_cost -= estimated_cost;
  ++prefetch_count_;
  // The caller's reply to the kernel goes first.
  co_await YieldToOtherTasks();
  // The walk reports any error.
  const Result<LockedInode> directory = co_await PrefetchDirectory(session_, number);

  const std::shared_ptr<Walk> walk = weak_walk.lock();
  if (!walk || !directory) co_return;
  const CachedInode& cached = *directory->cached;
  const size_t entry_count = cached.buckets.size() + cached.inode.inline_bucket.entries.size();
  walk->available_cost += estimated_cost - static_cast<int64_t>(kDirectoryCost + entry_count);
  if (entry_count > kMaxExaminedEntryCount) co_return;
  const auto found = walk->directories.find(number);
  if (found == walk->directories.end() || found->second.state != State::kLoading) co_return;
  Directory& record = found->second;
  record.state = State::kLoaded;
  // A depth-first walk has yet to look up some files of the current directory and its ancestors.
  const bool looks_up_files = !walk->is_deleting && walk->sampled_lookup_count > 0 &&
                              3 * walk->sampled_lookup_count >= walk->sampled_file_count;
  size_t remaining_file_count = looks_up_files ? kPrefetchedFileCount : 0;
  for (const PositionedEntry positioned : ListCachedEntries(cached)) {
    const StoredEntry& entry = *positioned.entry;
    if (!S_ISDIR(entry.type)) {
      if (remaining_file_count == 0) continue;
      --remaining_file_count;
      session_.inode_prefetcher.PrefetchForLookup(entry.inode, entry.type);
    } else if (record.subdirectories.size() <= kMaxSiblingCount) {
      record.subdirectories.push_back({.inode = entry.inode});
    }
  }
  walk->subdirectory_count += record.subdirectories.size();
  if (record.subdirectories.size() < record.subtree_limit) {
    PrefetchChildren(walk, number, record, record.subtree_limit - 1);
  }
}

void TreePrefetcher::EvictDirectories(InodeNumber current) {
  Walk& walk = *walks_.front();
  if (walk.directories.size() <= kMaxDirectoryCount) return;
  decltype(walk.directories) ancestors;
  walk.subdirectory_count = 0;
  while (ancestors.size() < kMaxDirectoryCount / 2) {
    auto node = walk.directories.extract(current);
    if (node.empty()) break;
    current = node.mapped().parent;
    walk.subdirectory_count += node.mapped().subdirectories.size();
    ancestors.insert(std::move(node));
  }
  walk.directories = std::move(ancestors);
}

size_t TreePrefetcher::EvictWalks() {
  size_t count = 0;
  for (const auto& walk : walks_) count += walk->subdirectory_count;
  while (walks_.size() > kMaxWalkCount || (walks_.size() > 1 && count >= max_subdirectory_count_)) {
    count -= walks_.back()->subdirectory_count;
    walks_.pop_back();
  }
  return max_subdirectory_count_ - std::min(count, max_subdirectory_count_);
}

}  // namespace wutong::fs
