// The requests that commands and the snapshot mount send to a node of their machine. A request that
// names a snapshot fails with kNotFound unless that is ready.
#pragma once

#include <variant>

#include "cluster/map/snapshot_table.h"
#include "fs/layout.h"

namespace wutong::fs {

using cluster::SnapshotId;

struct SnapshotList {
  cluster::SnapshotTable table;
  std::vector<SnapshotId> damaged_ids;  // See cluster::IsSnapshotDamaged.
  uint32_t group_count = 0;
  Incarnation incarnation = 0;  // Of the node that has answered.
};
struct ListSnapshotsRequest {
  using Response = SnapshotList;
};

// Returns when a new snapshot is ready, or the readers of a deleted one fail.
struct ChangeSnapshotsRequest {
  using Response = bool;
  cluster::SnapshotChange change;
  // From an earlier SnapshotList. A node repeats each request after a fence.
  Incarnation first_incarnation = 0;
};

struct SnapshotInode {
  InodeNumber number = 0;
  uint64_t serial_number = 0;
  InodeStatus status;
  std::map<std::string, std::string> extended_attributes;
  std::string symlink_target;
  InodeNumber parent = 0;  // With `name`, as in Inode.
  std::string name;
};
// Returns the entry `name` of `inode`, or `inode` itself if `name` is empty.
struct SnapshotLookupRequest {
  using Response = std::optional<SnapshotInode>;
  SnapshotId snapshot = 0;
  InodeNumber inode = 0;
  std::string name;
};

struct SnapshotListingPage {
  std::vector<StoredEntry> entries;
  std::vector<BlockRange> remainders;  // Empty after the last page.
};
struct SnapshotListingRequest {
  using Response = SnapshotListingPage;
  SnapshotId snapshot = 0;
  InodeNumber directory = 0;
  std::vector<BlockRange> remainders;  // Of the previous page, if there is one.
};

// Returns fewer than `size` bytes only at the end of the file.
struct SnapshotReadRequest {
  using Response = Buffer;
  SnapshotId snapshot = 0;
  InodeNumber inode = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
};

// An entry that a block has in only one of two snapshots. It may have moved to another block.
struct ChangedEntry {
  InodeNumber directory = 0;
  StoredEntry entry;
  bool is_added = false;
};
struct SnapshotChangePage {
  std::vector<ChangedEntry> entries;
  std::vector<InodeNumber> modified_inodes;  // Both snapshots have them.
  std::vector<BlockRange> remainders;
};
// Compares a prefix of each of `ranges`, which are parts of GetHistoryRange.
struct SnapshotChangesRequest {
  using Response = SnapshotChangePage;
  SnapshotId old_snapshot = 0;
  SnapshotId new_snapshot = 0;
  std::vector<BlockRange> ranges;
};

// In bytes of one replica.
struct SnapshotUsage {
  uint64_t total_bytes = 0;                        // What no live file uses.
  std::map<SnapshotId, uint64_t> exclusive_bytes;  // What the deletion of only that one would free.

  void Add(const SnapshotUsage& other) {
    total_bytes += other.total_bytes;
    for (const auto& [id, byte_count] : other.exclusive_bytes) exclusive_bytes[id] += byte_count;
  }
};
struct SnapshotUsagePage {
  SnapshotUsage usage;
  std::vector<BlockRange> remainders;
};
// Measures a prefix of each of `ranges`, likewise.
struct SnapshotUsageRequest {
  using Response = SnapshotUsagePage;
  std::vector<BlockRange> ranges;
};

// The blocks of `group` that can have a history.
inline BlockRange GetHistoryRange(GroupId group) {
  return {MakeBlockNumber(group, 1), kFirstDataIndex - 1};
}

using SnapshotRequest =
    std::variant<ListSnapshotsRequest, ChangeSnapshotsRequest, SnapshotLookupRequest,
                 SnapshotListingRequest, SnapshotReadRequest, SnapshotChangesRequest,
                 SnapshotUsageRequest>;

}  // namespace wutong::fs
