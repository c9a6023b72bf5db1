#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include <functional>

#include "fs/caching/inode_locks.h"
#include "fs/change.h"

namespace wutong::fs {

struct NameRequest {
  InodeNumber parent = 0;
  std::string_view name;
  bool locks_child = false;  // Also take X on the inode that the name refers to.
  bool may_insert = false;
  bool may_use_reserve = false;  // An insertion succeeds on overfull disks.
};

// Everything that an operation needs in order to change one or two names: their directories in X or
// IX, their buckets, and the inodes that they refer to.
class NameLocks {
 public:
  // The names must outlive this object. `extra_inode`, if nonzero, is locked in X.
  NameLocks(Session& session, std::initializer_list<NameRequest> requests,
            InodeNumber extra_inode = 0);

  // Also asks for kDelete on the inodes that it locks in X, where no other node has them open.
  void PreferDeleteRight() { preferred_rights_ = lock::kDelete; }
  // For one insertion that many nodes may attempt at once. If a peer's comes first, Acquire fails
  // with EEXIST, for which the losers share the bucket's lock instead of taking turns.
  void ExpectCompetitors() { expects_competitors_ = true; }
  // `unpin` drops the caller's other pins when a wait of this object stalls; see StallGuard.
  void SetStallHandler(std::function<void()> unpin) { unpin_ = std::move(unpin); }
  // On success IsCurrent holds. Fails with ENOENT if a parent has been removed, and with ENOSPC if
  // a name that may be inserted does not fit in its bucket.
  Task<Result<>> Acquire();
  // Whether the locks suffice for the entries as they are now. Other tasks of this node may change
  // them during a suspension.
  bool IsCurrent() const { return HasRequiredLocks() && !HasBucketConflict(); }

  // `index` selects a request. The entry is null if the name is absent.
  const StoredEntry* GetEntry(size_t index) const;
  const LockedInode& GetLocked(InodeNumber inode) const { return inodes_.at(inode); }
  // Makes the name refer to `inode` of file type `type`, or removes it if `inode` is 0.
  void SetEntry(Change& change, size_t index, InodeNumber inode, uint32_t type = 0);
  BlockNumber GetEntryBlock(size_t index) const;
  // Logs that block as it is.
  void PutUnchangedEntry(Change& change, size_t index) const;

  // Whether `directory`, which this object has locked in X, is empty. Returns nullopt after a
  // stall, which has dropped all pins.
  Task<std::optional<Result<bool>>> IsChildEmpty(CachedInode& directory);

  // Drops all pins, until the next Acquire.
  void Unlock();

 private:
  struct Slot {
    NameRequest request;
    BlockNumber bucket_number = 0;
    std::shared_ptr<Bucket> bucket;  // Null in an inline directory.
    lock::LockPin bucket_pin;
    InodeNumber locked_child = 0;
  };
  template <typename T>
  using InodeMap =
      boost::container::flat_map<InodeNumber, T, std::less<>,
                                 boost::container::small_vector<std::pair<InodeNumber, T>, 4>>;

  // Acquire, apart from stalls.
  Task<Result<>> LockAll();
  // Drops all pins, and waits for the blocks that LockAll was waiting for.
  Task<> WaitAfterStall();
  void UnlockAfterStall();
  // Changes to such buckets cannot go home, so they would fill the log's memory.
  bool HasUnavailableBucket() const;
  // LockInodeBlock, which records `awaited_inode_`.
  Task<Result<LockedInode>> LockAwaitedInode(lock::LockRequest request);
  Task<Result<>> LockInodes(InodeMap<lock::LockRights> exclusive_rights);
  Task<Result<LockedInode>> LockParent(InodeNumber parent);
  Task<Result<>> LockBuckets();
  // In a shared directory, a peer can replace a file as soon as its bucket is unpinned. So files
  // are locked after the buckets, against the lock order, and no file is pinned during a wait for
  // those.
  bool ShouldLockFilesLast() const;
  void UnlockFiles();
  // Returns false after `timeout`, which ends any deadlock.
  Task<Result<bool>> LockFiles(Duration timeout);
  // For the names that are about to be removed or replaced.
  Result<> CheckSpaceForPreImages() const;
  // Returns a block that would gain an entry, if its disks have no room for that.
  std::optional<BlockNumber> FindBlockWithoutSpace() const;
  // Whether a name that may be inserted has a full bucket, or the position of another name.
  bool HasBucketConflict() const;
  bool HasRequiredLocks() const;
  Bucket& GetBucket(const Slot& slot) const;

  Session& session_;
  InodeNumber extra_inode_;
  lock::LockRights preferred_rights_ = 0;
  bool expects_competitors_ = false;
  std::function<void()> unpin_;
  int stall_count_ = 0;
  std::optional<lock::LockRequest> awaited_inode_;  // The last one requested.
  InodeMap<LockedInode> inodes_;
  boost::container::small_vector<Slot, 2> slots_;
};

}  // namespace wutong::fs
