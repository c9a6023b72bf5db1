#pragma once

#include "fuse/file_locks/lock_holder_store.h"
#include "fuse/handler_context.h"

namespace wutong::fuse {

struct SavedHeldLock;
struct SavedLostLock;

// A lock can guard any file, and nothing tells its holder that a fence or the end of the mount has
// ended it. From then until it closes the locked file, that process and its descendants are former
// holders, which must change nothing. A gateway is none, and must only not change the locked file
// or its SQLite database.
class FormerHolders {
 public:
  explicit FormerHolders(HandlerContext& context) : context_(context) {}

  // The records in `store` are those of earlier mounts, so their locks are lost. `device` is the
  // st_dev of this mount. A record with that is of a crashed process if `open_locks` has its slot.
  void LoadLostLocks(LockHolderStore& store, uint64_t device,
                     const std::vector<SavedHeldLock>& open_locks);
  // Leaves the records in the store, for the next mount.
  void ForgetLostLocks() {
    lost_locks_.clear();
    gateway_inodes_.clear();
  }
  std::vector<SavedLostLock> SaveLostLocks() const;
  // Replaces LoadLostLocks.
  void RestoreLostLocks(LockHolderStore& store, const std::vector<SavedLostLock>& saved);
  // Takes over `slot` of the store. `owner` is the lock's FileLock::owner.
  void AddLostLock(size_t slot, fs::HandleId handle, uint64_t owner);
  void RemoveLostLocks(fs::HandleId closed_handle);
  void RemoveLostProcessLocks(fs::InodeNumber inode, uint64_t owner);
  // `process_id` has been granted an exclusive flock on `inode`.
  void RecordFlock(fs::InodeNumber inode, ThreadId process_id);

  // These two omit the locks of gateways.
  bool HasLostLocks() const { return lost_locks_.size() > gateway_inodes_.size(); }
  bool HasLostLockOn(fs::InodeNumber inode) const;
  // Whether the thread belongs to a gateway that still has the handle of a lost lock on `inode`.
  bool HasGatewayLostLock(ThreadId thread_id, fs::InodeNumber inode) const;
  // If that is so, treats the thread's failed request like a failed write through that handle,
  // which can give the file lost writes.
  Task<> RecordRefusedGatewayWrite(ThreadId thread_id, fs::InodeNumber inode);
  // Whether `request` is a gateway's, and replaces such an inode or is for another file of its
  // SQLite database.
  bool NamesFileOfLostLock(const Request& request) const;
  // A thread can become a former holder only when this increases.
  uint64_t GetLossCount() const { return loss_count_; }
  // Whether IsFormerHolder has returned false for the thread since the latest refresh.
  bool IsKnownUnrelated(ThreadId thread_id) const;
  Task<bool> IsFormerHolder(ThreadId thread_id);

 private:
  struct LostLock {
    size_t slot = 0;
    fs::InodeNumber inode = 0;
    std::optional<uint64_t> owner;  // Unset for a lock of an earlier mount.
    FileUsers holders;
    bool is_reported = false;
  };

  LostLock& InsertLostLock(size_t slot, std::optional<fs::HandleId> handle);
  void EraseLostLocks(const std::function<bool(const LostLock&)>& is_erased);
  // Returns a lock that one of `process_ids` has lost, or null.
  LostLock* FindLostLock(const std::vector<ThreadId>& process_ids);
  // Removes the holders that have closed their file, and adds those of `candidate_ids` that have
  // inherited one.
  Task<> RefreshHolders(std::vector<ThreadId> candidate_ids);

  HandlerContext& context_;
  LockHolderStore* store_ = nullptr;
  std::map<uint64_t, LostLock> lost_locks_;        // By `loss_count_`.
  std::multiset<fs::InodeNumber> gateway_inodes_;  // Of those `lost_locks_` that a gateway had.
  uint64_t loss_count_ = 0;
  Semaphore refresh_mutex_;
  // Both are valid until `next_refresh_time_`.
  std::set<ThreadId> checked_process_ids_;
  std::set<ThreadId> unrelated_thread_ids_;
  TimePoint next_refresh_time_;
};

}  // namespace wutong::fuse
