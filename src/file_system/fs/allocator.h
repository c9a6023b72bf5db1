#pragma once

#include <map>
#include <vector>

#include "fs/caching/metadata_reader.h"
#include "fs/file_system.h"
#include "fs/group_selector.h"

namespace wutong::fs {

// Hands out block numbers that have never been used. It reserves them in bulk from the counter in
// each group's header, whose lock is the last in the lock order.
class Allocator {
 public:
  Allocator(cluster::Membership& membership, lock::LockClient& locks, wal::WriteAheadLog& log,
            MetadataReader& metadata, GroupSelector& groups)
      : membership_(membership), locks_(locks), log_(log), metadata_(metadata), groups_(groups) {}

  // The rights that a node holds on a new inode before any transaction names it. A directory also
  // needs kNameRead; on a file no peer would revoke that, and the lock would outlive the inode.
  static constexpr lock::LockRights kNewInodeRights = lock::kModeX | lock::kOpen;

  // The inode's lock has usually been requested ahead.
  Task<Result<InodeNumber>> AllocateInode();
  // In a large cluster, spreads this node's directories over other nodes. Otherwise it would master
  // the lock of each, which every node that uses the directory needs.
  Task<Result<InodeNumber>> AllocateDirectoryInode();
  // Returns a number that a transaction must claim. Fails with ENOSPC if every group is full.
  Task<Result<BlockNumber>> AllocateDataBlock(std::optional<GroupId> preferred_group);
  // Returns the first block of a range of kRangeSize near this node.
  Task<Result<BlockNumber>> AllocateLocalRange();
  // Returns the first blocks of `count` ranges of kRangeSize on different machines.
  Task<Result<std::vector<BlockNumber>>> AllocateSpreadRanges(size_t count);

 private:
  struct GroupState {
    Semaphore header_mutex;
    Semaphore data_mutex;
    BlockRange data{0, 0};
  };

  // The reservation is in the log on return; with `waits_until_durable`, it is durable.
  Task<Result<BlockNumber>> ReserveRange(GroupId group, uint64_t count, bool waits_until_durable,
                                         bool is_for_data = false);
  Task<> PrefetchLock(InodeNumber inode);

  cluster::Membership& membership_;
  lock::LockClient& locks_;
  wal::WriteAheadLog& log_;
  MetadataReader& metadata_;
  GroupSelector& groups_;

  std::map<GroupId, GroupState> group_states_;
  Semaphore inode_mutex_;
  BlockRange inodes_{0, 0};
  InodeNumber prefetch_end_ = 0;
  uint64_t directory_count_ = 0;
  std::map<size_t, BlockRange> directory_inodes_;  // Used in rotation.
};

}  // namespace wutong::fs
