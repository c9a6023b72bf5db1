// The checker's side of one scan of all storage nodes.
#pragma once

#include <functional>
#include <set>

#include "fsck/check_source.h"
#include "fsck/directory_tree.h"

namespace wutong::fsck {

struct ScanPlan {
  ScanMode mode;
  // The blocks whose replicas are compared, ascending. If unset, all.
  std::optional<std::vector<BlockNumber>> compared_blocks;
  bool compares_data = false;
  bool scans_unverified_copies = false;  // As in CheckOptions.
  // Optional. Receives the number of groups that have been scanned, and their total.
  std::function<void(size_t, size_t)> report_progress;
  // Optional. Selects the stripes and map ranges for Inventory::selected_owners.
  std::function<bool(BlockRange)> is_range_selected;
};

// A file whose map pages refer to less data than its inode counts, in a group that has had a loss.
struct IncompleteMap {
  fs::InodeNumber file = 0;
  Version version = 0;
  BlockNumber map_range = 0;
  bool is_stub = false;  // Only snapshots have the file.
};

// What one scan found. The scan is not a snapshot.
struct Inventory {
  ClusterState state;
  std::vector<uint64_t> sums;  // By cell, if the plan has cells.
  ReferenceList references;    // Otherwise.
  uint64_t selected_count = 0;
  uint64_t inode_count = 0;
  uint64_t data_block_count = 0;
  DirectoryTree directories;
  std::vector<IncompleteMap> incomplete_maps;
  std::set<GroupId> unavailable_groups;
  std::set<Finding> findings;  // Those that need no `references`.
  std::vector<fs::InodeNumber> selected_owners;
  // These two combine the fields of every ScanGroupResponse.
  std::vector<fs::InodeNumber> survivors;
  std::vector<LockedBlocks> locked_blocks;
  std::map<GroupId, uint64_t> group_inode_counts;

  bool IsAvailable(BlockNumber number) const {
    return !unavailable_groups.contains(GetGroupId(number));
  }
};

// Has the primary of each group scan it.
Task<Result<Inventory>> TakeInventory(CheckSource& source, ClusterState state,
                                      const ScanPlan& plan);

}  // namespace wutong::fsck
