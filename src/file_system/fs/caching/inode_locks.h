// Locks inodes and loads them. An operation pins the rename lock, then inodes in ascending order
// with one request each, then buckets in ascending order, then group headers.
#pragma once

#include <memory>

#include "fs/session.h"

namespace wutong::fs {

// The time of a striped directory, as its master gave it for one call.
struct QueriedTime {
  Timestamp time;
  std::optional<Version> settled_version;  // Of the block that stores `time`, if there is one.
};

struct LockedInode {
  Inode& GetInode() const { return cached->inode; }
  bool HasRights(lock::LockRights rights) const {
    return lock::HasAllRights(pin.GetRights(), rights);
  }

  lock::LockPin pin;
  std::shared_ptr<CachedInode> cached;
  std::optional<QueriedTime> queried_time;
};

// The inode need not exist. `request.minimum` must include kIntentRead.
Task<Result<LockedInode>> LockInodeBlock(Session& session, lock::LockRequest request);
// Fails with ESTALE if the inode has been freed.
Task<Result<LockedInode>> LockInode(Session& session, lock::LockRequest request);
// Succeeds if the lock and the inode are cached. Never waits, so it may be called in any order.
std::optional<LockedInode> TryLockInode(Session& session, lock::LockRequest request);

// The request that lets a node read an inode of file type `type`, or of unknown type if that is 0.
lock::LockRequest MakeReadRequest(const Session& session, InodeNumber inode, uint32_t type,
                                  lock::LockRights extra_rights = 0);
// Locks an inode whose type is not known for reading. It has no provisional change on return.
Task<Result<LockedInode>> LockInodeForRead(Session& session, InodeNumber inode,
                                           lock::LockRights extra_rights = 0);
// Like LockInodeForRead, for a call that reports the times of a directory. The caller pins no lock.
Task<Result<LockedInode>> LockInodeForAttributes(Session& session, InodeNumber inode,
                                                 lock::LockRights extra_rights = 0);
// Locks an inode in X, for a change of its attributes.
Task<Result<LockedInode>> LockInodeForWrite(Session& session, InodeNumber inode,
                                            lock::LockRights extra_rights = 0);

// Keeps the removal of a link provisional until its call returns. The kernel decrements its link
// count at that reply, so it would subtract twice if another call had already shown the new count.
class UnreturnedUnlink {
 public:
  // `cached` may be null, and must outlive this object.
  explicit UnreturnedUnlink(CachedInode* cached) : cached_(cached) {
    if (cached_ != nullptr) ++cached_->unreturned_unlink_count;
  }
  UnreturnedUnlink(const UnreturnedUnlink&) = delete;
  ~UnreturnedUnlink() {
    if (cached_ != nullptr) --cached_->unreturned_unlink_count;
  }

 private:
  CachedInode* cached_;
};

inline bool HasProvisionalChange(const Session& session, const CachedInode& cached) {
  return session.provisional.IsProvisional(cached.provisional_sequence) ||
         (cached.unreturned_unlink_count > 0 && IsRuleEnabled("durable_observations"));
}
// HasProvisionalChange is false on return, until the caller next suspends.
Task<> WaitForProvisionalChanges(Session& session, const CachedInode& cached);

// Whether, under `rights`, no other node can change the inode's contents or entries. An inline
// directory changes only under X.
inline bool HasStableContents(const Inode& inode, lock::LockRights rights) {
  return (rights & lock::kRead) != 0 ||
         ((rights & lock::kIntentRead) != 0 && inode.IsDirectory() && !inode.IsStriped());
}

// Includes this node's buffered writes. A directory's times need X or LockInodeForAttributes.
Attributes MakeAttributes(Session& session, const LockedInode& locked);

}  // namespace wutong::fs
