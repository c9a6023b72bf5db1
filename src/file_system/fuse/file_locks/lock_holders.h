#pragma once

#include <map>
#include <set>
#include <tuple>

#include "fuse/file_locks/guarded_writes.h"
#include "fuse/file_locks/lock_holder_file.h"
#include "fuse/handlers/handle_table.h"
#include "fuse_linux/connection/worker_pool.h"

namespace wutong::fuse {

// Tracks the processes that hold exclusive file locks. A lock can guard any file, and nothing tells
// its holder that a fence or the end of the mount has ended it. From then until it closes the
// locked file, that process and its descendants are former holders, which must change nothing.
// A fence also drops the uncommitted writes of a process that has just released such a lock: the
// next holder may have read their file without them.
class LockHolders {
 public:
  LockHolders(HandlerContext& context, const HandleTable& handles)
      : context_(context), handles_(handles) {}

  // Locks are tracked between these two calls. The records in `file` are those of earlier mounts,
  // so their locks are lost. `device` is the st_dev of this mount.
  void StartTracking(std::unique_ptr<LockHolderFile> file, WorkerPool& workers, uint64_t device);
  void StopTracking();

  // Guarantees that `count` calls of RecordGrant can follow, or fails with ENOLCK.
  Result<> ReserveRecords(size_t count);
  // Call before the reply that grants `lock`.
  void RecordGrant(const file_lock::FileLock& lock);
  // Call before a request that can end an exclusive lock. Its thread may have inherited the lock.
  void RecordUnlocker(const file_lock::FileLock& lock, fs::InodeNumber inode, ThreadId thread_id);
  // Implements KernelCache::PrepareUnlock.
  Task<> PrepareUnlock(fs::InodeNumber inode);
  // Call in a FLUSH of `handle`. It can belong to the last close(2), which does not wait for the
  // RELEASE that ends a flock or OFD lock. Commits the writes that such a lock may have guarded.
  Task<> PrepareClose(fs::InodeNumber inode, fs::HandleId handle, ThreadId closer_id);
  // Call after each request that may have released a lock on `inode`.
  void RecordUnlock(fs::InodeNumber inode);
  // Call at a fence, while the file system still lists its locks.
  void RecordLostLocks(fs::InodeNumber inode);
  void RemoveLostLocks(fs::HandleId closed_handle);
  // Call before and after the FLUSH in which `thread_id` releases the process locks of `owner`.
  void RemoveLostProcessLocks(fs::InodeNumber inode, uint64_t owner);
  void RecordSurvivingLocks(fs::InodeNumber inode, ThreadId thread_id);

  // A name whose creation fails if it exists can be a lock, which its removal releases.
  void RecordExclusiveName(const Request& request, fs::InodeNumber directory,
                           const std::string& name);
  // The same for the target of a rename. A holder can refresh its lock so, which keeps its record.
  void RecordRenamedName(const Request& request, fs::InodeNumber directory,
                         const std::string& name);
  void RecordRemovedName(fs::InodeNumber directory, const std::string& name);
  // Call before `request` removes or renames `names`. If this node has created one so, commits the
  // writes since then to files other than `inode`. Pass the result to RecordRelease after success.
  Task<GuardedWrites::PendingCommits> CommitGuardedWrites(const Request& request,
                                                          fs::InodeNumber directory,
                                                          std::vector<std::string> names,
                                                          fs::InodeNumber inode);
  void RecordRelease(const GuardedWrites::PendingCommits& commits) {
    guarded_writes_.RecordRelease(commits);
  }

  bool HasLostLocks() const { return !lost_locks_.empty(); }
  bool HasLostLockOn(fs::InodeNumber inode) const;
  // A thread can become a former holder only when this increases.
  uint64_t GetLossCount() const { return loss_count_; }
  Task<bool> IsFormerHolder(ThreadId thread_id);
  // Implements KernelCache::SelectFormerHolderFiles.
  Task<std::vector<fs::InodeNumber>> SelectFormerHolderFiles(std::vector<fs::InodeNumber> inodes);

 private:
  struct LostLock {
    size_t slot = 0;
    fs::InodeNumber inode = 0;
    std::optional<uint64_t> owner;  // Unset for a lock of an earlier mount.
    FileUsers holders;
    bool is_reported = false;
  };

  struct NameCreation {
    ThreadId thread_id = ThreadId::kInvisible;
    TimePoint time;
  };
  using NameCreations = std::map<std::pair<fs::InodeNumber, std::string>, NameCreation>;

  // Combines the exclusive locks on `inode`. `holder_ids` is empty if none guards other files.
  GuardedWrites::Lock CombineHeldLocks(fs::InodeNumber inode) const;
  void RemoveReleasedLocks(fs::InodeNumber inode);
  // Commits the files other than `inode` that the remover has written since `creation`, without a
  // timeout.
  Task<> CommitWritesOfRemover(const Request& request, NameCreation creation,
                               fs::InodeNumber inode);
  // Runs until `recent_holders_` is empty.
  Task<> CommitWritesOfRecentHolders();
  LostLock& AddLostLock(size_t slot, std::optional<fs::HandleId> handle);
  void EraseLostLocks(const std::function<bool(const LostLock&)>& is_erased);
  // Returns a lock that one of `process_ids` has lost, or null.
  LostLock* FindLostLock(const std::vector<ThreadId>& process_ids);
  // Removes the holders that have closed their file, and adds those of `candidate_ids` that have
  // inherited one.
  Task<> RefreshHolders(std::vector<ThreadId> candidate_ids);
  // The writers of the handles, and the processes that can write a file that is mappable or has no
  // live one.
  Task<std::vector<HandleTable::Writer>> FindWriters();
  Task<std::vector<ThreadId>> ReadAncestors(ThreadId thread_id);

  HandlerContext& context_;
  const HandleTable& handles_;
  std::unique_ptr<LockHolderFile> file_;
  WorkerPool* workers_ = nullptr;
  uint64_t device_ = 0;
  // By inode, handle and FileLock::owner.
  std::map<std::tuple<fs::InodeNumber, fs::HandleId, uint64_t>, size_t> held_slots_;
  std::map<size_t, TimePoint> grant_times_;  // Of each slot's latest holder.
  std::map<size_t, ThreadId> unlocker_ids_;  // Likewise.
  GuardedWrites guarded_writes_{context_, handles_};
  // By locked inode, from PrepareUnlock until RecordUnlock.
  std::multimap<fs::InodeNumber, GuardedWrites::PendingCommits> unlock_commits_;
  std::map<uint64_t, LostLock> lost_locks_;  // By `loss_count_`.
  uint64_t loss_count_ = 0;
  bool needs_file_selection_ = false;  // A fence has ended a lock since SelectFormerHolderFiles.
  Semaphore refresh_mutex_;
  std::set<ThreadId> checked_process_ids_;  // Valid until `next_refresh_time_`.
  TimePoint next_refresh_time_;
  // The processes whose writes from before their release of a lock may be uncommitted, each with
  // the `commit_count_` of its latest release.
  std::map<ThreadId, uint64_t> recent_holders_;
  uint64_t commit_count_ = 0;
  // By directory and name. When the first is full, it replaces the second.
  NameCreations recent_names_;
  NameCreations older_names_;
  TaskScope commits_{context_.loop};
};

}  // namespace wutong::fuse
