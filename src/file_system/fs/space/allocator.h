#pragma once

#include <deque>
#include <map>
#include <vector>

#include "fs/caching/inode_cache.h"
#include "fs/space/group_counters.h"
#include "fs/space/group_selector.h"
#include "fs/space/space_manager.h"
#include "fs/stall_guard.h"

namespace wutong::fs {

struct DataBlockRequest {
  uint64_t offset = 0;  // In the file.
  size_t size = 0;
  bool may_attach = false;  // It can share the flush of a log record, if it is in the log's group.
  DiskLimit disk_limit = DiskLimit::kExhausted;
  // That of the block which it replaces on a full cluster. In any other, some disk would get
  // fuller.
  std::optional<GroupId> preferred_group;
};

// Hands out block numbers, from reserves in the groups that the GroupSelector chooses.
class Allocator {
 public:
  Allocator(cluster::Membership& membership, lock::LockClient& locks, wal::WriteAheadLog& log,
            GroupCounters& counters, GroupSelector& groups, SpaceManager& space, StallGuard& stalls)
      : membership_(membership),
        locks_(locks),
        log_(log),
        counters_(counters),
        groups_(groups),
        space_(space),
        stalls_(stalls) {}

  // The rights that a node holds on a new inode before any transaction names it. A directory also
  // needs kNameRead; on a file no peer would revoke that, and the lock would outlive the inode.
  static constexpr lock::LockRights kNewInodeRights = lock::kModeX | lock::kOpen;
  // An incarnation wastes up to this many numbers in each group that it uses.
  static constexpr uint64_t kDataPoolSize = uint64_t{1} << 20;
  static constexpr uint64_t kInodePoolSize = uint64_t{1} << 11;

  // The inode's lock has usually been requested ahead.
  Task<Result<InodeNumber>> AllocateInode();
  // In a large cluster, spreads this node's directories over other nodes. Otherwise it would master
  // the lock of each, which every node that uses the directory needs.
  Task<Result<InodeNumber>> AllocateDirectoryInode();
  // Call if the lock of the new `inode` has stalled. Its group is avoided until that is granted.
  void AvoidGroupOfInode(InodeNumber inode);
  // Returns a number that a transaction must claim, in the group of the file's other data unless
  // that is full, degraded or holds 256 MiB of it. Fails with ENOSPC if no disk has room even after
  // pending frees, which reserved data meets only if disks were lost since its reservation.
  Task<Result<BlockNumber>> AllocateDataBlock(CachedInode& file, DataBlockRequest request);
  // Returns the first block of a range of `size` blocks, if possible in the group of `owner`.
  Task<Result<BlockNumber>> AllocateMapRange(InodeNumber owner, uint64_t size);
  // Returns the first blocks of ranges with `sizes`, on different machines.
  Task<Result<std::vector<BlockNumber>>> AllocateSpreadRanges(std::vector<uint64_t> sizes);

 private:
  struct Pool {
    ReservedNumbers numbers;
    bool is_refilling = false;
    Result<> refill_result;
    Condition refill_ended;
  };

  // Starts to refill the pool if it is empty.
  Pool& PreparePool(GroupId group, Region region);
  Task<> RefillPool(Pool& pool, GroupId group, Region region);
  // Returns up to `count` numbers. Returns none if the group's header is slow to lock, as when a
  // failed node holds it; the group is then avoided.
  Task<Result<ReservedNumbers>> TakeNumbers(GroupId group, Region region, uint64_t count);
  // Takes another group if `group` has no range left, or its header is blocked.
  Task<Result<BlockNumber>> AllocateRange(GroupId group, uint64_t size);
  Task<> AvoidGroupDuring(GroupId group, Task<> wait);

  Task<Result<>> PrepareInodeRuns(size_t run_count);
  Task<> PrefetchLock(InodeNumber inode);
  void DropInodeRun();

  GroupId SelectDataGroup(std::optional<GroupId> previous);
  // Updates `file.data_placement` for `request`. Requires GroupSelector::HasGroups.
  void PlaceData(CachedInode& file, DataBlockRequest request);
  Task<> RotateLogGroup();

  cluster::Membership& membership_;
  lock::LockClient& locks_;
  wal::WriteAheadLog& log_;
  GroupCounters& counters_;
  GroupSelector& groups_;
  SpaceManager& space_;
  StallGuard& stalls_;

  std::map<std::pair<GroupId, Region>, Pool> pools_;
  Semaphore inode_mutex_;
  std::deque<ReservedNumbers> inode_runs_;  // Not empty, and their locks have been requested.
  uint64_t inode_run_bytes_ = 0;            // Of data allocated during the first of them.
  uint64_t directory_count_ = 0;
  std::map<size_t, GroupId> directory_groups_;  // Used in rotation.
  uint64_t attached_bytes_ = 0;                 // Of new files, since the log last changed group.
  bool is_rotating_log_ = false;
};

}  // namespace wutong::fs
