#pragma once

#include <list>
#include <memory>
#include <span>
#include <unordered_map>

#include "fs/caching/traversal.h"

namespace wutong::fs {

struct Session;

// Loads directories ahead of a program that walks a tree, such as find, du, ls -R or rsync. A walk
// is a series of listings, each of a subdirectory of an earlier one. It prefetches no deeper than
// it has listed, and at most twice as much, so a program that skips subtrees wastes little.
class TreePrefetcher {
 public:
  // `max_bucket_count` is the capacity of the cache that the directories are loaded into.
  TreePrefetcher(Session& session, size_t memory_budget_bytes, size_t max_bucket_count);

  // Call when a listing starts at offset 0.
  void RecordListingStart(InodeNumber directory, InodeNumber parent);
  // `entries` continue the listing of `directory`, and end it if `is_last`.
  void RecordEntries(InodeNumber directory, std::span<const DirectoryEntry> entries, bool is_last);
  // A walk that looks up the files that it lists also prefetches those, unless it removes them.
  void RecordFileLookup(InodeNumber directory);
  void RecordUnlink(InodeNumber directory);

 private:
  enum class State : uint8_t { kUnloaded, kLoading, kLoaded, kBeingListed, kListed };
  struct Subdirectory {
    std::string name;
    InodeNumber inode = 0;
  };
  struct Directory {
    InodeNumber parent = 0;
    size_t depth = 0;
    State state = State::kUnloaded;
    size_t subtree_limit = 0;  // How many directories of this subtree have been requested.
    size_t sampled_file_count = 0;
    size_t sampled_lookup_count = 0;
    std::vector<Subdirectory> subdirectories;
    std::vector<Traversal> orders;  // Of `subdirectories`, if they exceed the window.
  };
  // The cost of a directory is its entry count plus a constant.
  struct Walk {
    size_t GetMeanCost() const;

    std::unordered_map<InodeNumber, Directory> directories;
    size_t subdirectory_count = 0;  // Sum over `directories`.
    TimePoint last_listing_time;
    InodeNumber last_directory = 0;
    size_t listing_count = 0;
    size_t listed_cost = 0;
    size_t max_depth = 0;
    int64_t available_cost = 0;
    // Sums over the first few files and lookups of each listed directory.
    size_t sampled_file_count = 0;
    size_t sampled_lookup_count = 0;
    bool is_deleting = false;
  };

  // Makes the walk that contains `directory` the first of `walks_`. Returns null if there is none.
  Directory* TouchDirectory(InodeNumber directory);
  // The number of directories that one subtree may load.
  size_t ComputeSubtreeLimit(const Walk& walk) const;
  void PrefetchSiblings(InodeNumber directory, InodeNumber parent_number, Directory& parent);
  void PrefetchChildren(const std::shared_ptr<Walk>& walk, InodeNumber number,
                        const Directory& directory, size_t limit);
  void PrefetchSubtree(const std::shared_ptr<Walk>& walk, InodeNumber number, InodeNumber parent,
                       size_t depth, size_t limit);
  Task<> LoadDirectory(std::weak_ptr<Walk> weak_walk, InodeNumber number);
  // Keeps only the ancestors of `current` once the first walk has too many directories.
  void EvictDirectories(InodeNumber current);
  // Returns how many more subdirectories the first walk may record.
  size_t EvictWalks();

  Session& session_;
  const size_t max_subdirectory_count_;
  const size_t max_bucket_count_;
  std::list<std::shared_ptr<Walk>> walks_;  // The most recently used first.
  int64_t& prefetch_count_;
};

}  // namespace wutong::fs
