#pragma once

#include <functional>
#include <map>
#include <set>

#include "fs/layout.h"
#include "fsck/check_source.h"
#include "fsck/finding.h"

namespace wutong {

// What the checker keeps of an inode: its structure, without contents or extended attributes.
struct InventoryInode {
  Version version = 0;
  Buffer encoding;

  Inode Decode() const;
};

// Every block of the cluster as one scan found it. The scan is not a snapshot.
struct Inventory {
  ClusterState state;
  std::map<InodeNumber, InventoryInode> inodes;
  std::map<BlockNumber, Buffer> range_blocks;  // Buckets, directory times and map pages.
  std::vector<BlockNumber> data_blocks;        // Ascending.
  std::set<GroupId> unavailable_groups;
  std::set<Finding> findings;  // Those that concern single blocks.
};

struct CheckOptions {
  // Also reads every copy of the file data, verifies its checksums and compares it.
  bool compares_data = false;
  // Receives the number of groups that have been scanned, and their total.
  std::function<void(size_t, size_t)> report_progress;
};

Task<Result<Inventory>> TakeInventory(CheckSource& source, ClusterState state,
                                      const CheckOptions& options);

}  // namespace wutong
