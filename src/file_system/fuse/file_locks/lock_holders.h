#pragma once

#include <map>
#include <ranges>

#include "fuse/file_locks/former_holders.h"
#include "fuse/file_locks/holder_files.h"
#include "fuse/file_locks/lock_names.h"
#include "fuse/handlers/handle_table.h"

namespace wutong::fuse {

struct SavedHandlers;

// Tracks the processes that hold exclusive file locks. A release first commits the writes that its
// lock may have guarded. A fence drops those of the holder, because the next holder may have read
// their files without them, and passes the lock to FormerHolders.
class LockHolders {
 public:
  LockHolders(HandlerContext& context, HandleTable& handles)
      : context_(context), handles_(handles) {}

  // Locks are tracked between these two calls. `device` is the st_dev of this mount.
  void StartTracking(std::unique_ptr<LockHolderStore> store, uint64_t device);
  void StopTracking();
  // For a restart of the node, these two replace StopTracking and StartTracking.
  void SaveState(SavedHandlers& saved);
  void RestoreState(const SavedHandlers& saved, std::unique_ptr<LockHolderStore> store,
                    uint64_t device);

  // After a crash, this replaces StartTracking. Call it once the handles are restored.
  void RecoverLostLocks(const SavedHandlers& saved, std::unique_ptr<LockHolderStore> store,
                        uint64_t device);

  FormerHolders& GetFormerHolders() { return former_holders_; }
  LockNames& GetNames() { return names_; }

  // Guarantees that `count` calls of RecordGrant can follow, or fails with ENOLCK.
  Result<> ReserveRecords(size_t count);
  // Call before the reply that grants `lock`.
  void RecordGrant(const file_lock::FileLock& lock);
  // A fence can drop a holder's writes only from a file that has no other's. So while any lock is
  // held, a write must first call the second function if the first returns true.
  bool MayMixWriters(fs::InodeNumber inode) const {
    return !held_locks_.empty() && handles_.GetWriters().HasWritesOfIdleProcess(inode);
  }
  Task<> CommitOtherWriters(fs::InodeNumber inode);
  // Implements KernelCache::PrepareUnlock.
  Task<> PrepareUnlock(fs::InodeNumber inode);
  // Call in a FLUSH of `handle`. It can belong to the last close(2), which does not wait for the
  // RELEASE that ends a flock or OFD lock. Commits the writes that such a lock may have guarded.
  Task<> PrepareClose(fs::HandleId handle);
  // Call after each request that may have released a lock on `inode`.
  void RecordUnlock(fs::InodeNumber inode);
  // Runs `handler`, which has not started, for the FLUSH `request`.
  Task<Result<>> TrackFlush(const Request& request, Task<Result<>> handler);

  // Call at a fence, while the file system still lists its locks.
  void RecordLostLocks(fs::InodeNumber inode);
  // Implements KernelCache::SelectFormerHolderFiles.
  Task<std::vector<fs::InodeNumber>> SelectFormerHolderFiles(std::vector<fs::InodeNumber> inodes);

 private:
  struct LockKey {
    fs::InodeNumber inode = 0;
    fs::HandleId handle = 0;
    uint64_t owner = 0;  // FileLock::owner.
    friend auto operator<=>(const LockKey&, const LockKey&) = default;
  };
  struct HeldLock : LockProcesses {
    size_t slot = 0;
    TimePoint grant_time;
    std::optional<ThreadId> last_closer_id;
    bool is_fenced = false;
  };
  using Locks = std::map<LockKey, std::shared_ptr<HeldLock>>;

  static std::ranges::subrange<Locks::iterator> FindLocks(Locks& locks, fs::InodeNumber inode);
  // Adds the last closer of a handle that the kernel has released to the lock's `closer_ids`.
  std::vector<std::shared_ptr<LockProcesses>> ListLockProcesses(
      std::ranges::subrange<Locks::iterator> locks) const;
  // The files that may have changed since the earliest grant of the held locks on `inode`.
  std::set<fs::InodeNumber> ListGuardedFiles(fs::InodeNumber inode);
  void RecordSurvivingLocks(fs::InodeNumber inode, ThreadId process_id);
  // Call once `slot` has its record.
  void MirrorHolder(size_t slot, fs::HandleId handle, uint64_t owner);

  HandlerContext& context_;
  HandleTable& handles_;
  std::unique_ptr<LockHolderStore> store_;
  uint64_t device_ = 0;
  Locks held_locks_;
  Locks fenced_locks_;  // From RecordLostLocks until the end of SelectFormerHolderFiles.
  GuardedWrites guarded_writes_{context_, handles_.GetWriters()};
  LockNames names_{context_, guarded_writes_};
  FormerHolders former_holders_{context_};
};

}  // namespace wutong::fuse
