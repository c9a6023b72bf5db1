#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "cluster/membership.h"
#include "file_lock/messages.h"

namespace wutong::file_lock {

// Over all files of one node, so that a report fits in one message.
inline constexpr size_t kMaxFileLockCount = 262144;
// Of one node on one file; each change sends all of them.
inline constexpr size_t kMaxFileLockCountPerInode = 4096;
// A lock on this byte only announces a writable handle, so ListHandles ignores it. No program can
// lock it, and the file system uses the two bytes before it.
inline constexpr uint64_t kWriterLockOffset = LockedRange::kLastOffset + 3;

// The locks on one file that pass to the node's next process. See docs/restarts.md#the-saved-state.
struct SavedLocks {
  struct Lock {
    LockedRange range;
    uint64_t owner = 0;
    uint64_t handle = 0;
    uint32_t pid = 0;
  };

  BlockNumber inode = 0;
  std::vector<Lock> locks;
  std::set<uint64_t> confirmed_handles;
};

// The file locks of one incarnation's processes. Calls stall while a master is unavailable, and may
// be cancelled only after the membership's scope is closed.
class FileLockClient {
 public:
  struct Callbacks {
    // Both run, in this order, before a lock on that inode is released or downgraded. Only the
    // second blocks the inode's other calls, so the first may wait for their callers.
    std::function<Task<>(BlockNumber)> prepare_unlock;
    std::function<Task<>(BlockNumber)> flush_file;
    // True if the handle was closed before the call. ReleaseLocks must then follow by itself.
    std::function<Task<bool>(uint64_t)> is_handle_closed;
  };

  FileLockClient(cluster::Membership& membership, Callbacks callbacks);

  // Locks or unlocks. On a conflict, waits until `interrupt` is set and then fails with EINTR; with
  // a null `interrupt`, fails with EAGAIN. Fails with ENOLCK beyond the limits above, and in
  // place of a wait for a peer if the range `excludes_other_nodes`.
  // Once `is_abandoned` is set, it fails with EINTR and leaves the locks as they are.
  Task<Result<>> SetLock(BlockNumber inode, FileLock request, Event* interrupt,
                         const bool& is_abandoned);
  // Call as the result of a successful SetLock is given to its program.
  void ConfirmGrant(BlockNumber inode, uint64_t handle);
  // Returns a lock that would make `request` fail.
  Task<std::optional<FileLock>> FindConflictingLock(BlockNumber inode, FileLock request);
  // Starts after every earlier call for `inode` that is not waiting for a conflict to end.
  Task<> ReleaseLocks(BlockNumber inode, std::function<bool(const FileLock&)> is_released);

  // Whether a lock on `inode` is held or requested.
  bool IsInUse(BlockNumber inode) const { return inodes_.contains(inode); }
  bool HasExclusiveLock(BlockNumber inode, uint64_t handle, uint64_t owner) const;
  // Whether this node holds a shared lock on `inode` whose range `excludes_other_nodes`.
  bool HasSharedMemoryLock(BlockNumber inode) const;
  // The handles that hold a lock whose grant was confirmed.
  std::vector<uint64_t> ListHandles() const;

  // Ascending by inode.
  std::vector<SavedLocks> SaveLocks() const;
  // Counts `saved` as held, without any check. Call it first. The locks are valid only if a
  // cluster::RestartReservation has covered them until the end of ReportLocks.
  void RestoreLocks(const std::vector<SavedLocks>& saved);
  // Returns when the master of `inode` knows this node's locks on it.
  Task<> ReportLocks(BlockNumber inode);

 private:
  using ConflictResponse = ConflictResponse;

  struct InodeLocks {
    bool HasLockThrough(uint64_t handle) const;

    BlockNumber inode = 0;
    std::vector<FileLock> held;
    std::set<uint64_t> confirmed_handles;  // Each has a lock in `held`.
    Semaphore mutex;  // Held from reading `held` until the master has confirmed the change.
    Condition changed;
    size_t call_count = 0;
  };
  struct CallEnder {
    void operator()(InodeLocks* locks) const;
    FileLockClient* client;
  };
  using InodeCall = std::unique_ptr<InodeLocks, CallEnder>;

  InodeCall BeginCall(BlockNumber inode);
  // Returns the holder of a conflicting lock, which can be this incarnation.
  Task<Result<std::optional<Incarnation>>> TrySetLock(InodeLocks& locks, FileLock request,
                                                      bool is_blocking, const bool& is_abandoned);
  Task<> WaitForConflict(InodeLocks& locks, FileLock request, Incarnation holder);
  // Returns when `holder` has released the conflicting locks of the handles that are closed by now,
  // or is known to have had one on an open handle.
  Task<> AwaitCloses(InodeLocks& locks, FileLock request, Incarnation holder);
  Task<> AwaitLocalCloses(InodeLocks& locks, LockedRange range, std::optional<uint64_t> requester);
  Task<Result<rpc::EmptyResponse>> HandleAwaitCloses(rpc::CallHeader header,
                                                     AwaitClosesRequest request);
  // Installs `updated`. If it gives something up, flushes before and tells the master afterwards.
  Task<> ReplaceLocks(InodeLocks& locks, std::vector<FileLock> updated, bool is_weaker);
  // Repeats `request` until the current master answers it.
  template <typename Request>
  Task<ConflictResponse> CallMaster(Request request);
  Task<Result<ReportRequest::Response>> HandleReport(rpc::CallHeader header, ReportRequest request);

  cluster::Membership& membership_;
  Callbacks callbacks_;
  std::map<BlockNumber, InodeLocks> inodes_;
  size_t lock_count_ = 0;
  uint64_t failed_call_count_ = 0;
};

}  // namespace wutong::file_lock
