#include "fs/names/exclusive_settling.h"

#include "fs/caching/inode_locks.h"
#include "fs/change.h"
#include "fs/names/idle_writers.h"
#include "fs/names/stored_time.h"

namespace wutong::fs {

Task<> SettleExclusively(Session& session, InodeNumber directory, Duration min_idle_time) {
  const std::shared_ptr<CachedInode> initial_entry = session.inodes.Find(directory);
  const Result<lock::LockStatus> status =
      co_await lock::QueryLockStatus(session.membership, directory);
  if (!status || !status->unreported.empty()) co_return;  // A request for X would stall.
  std::vector<NodeId> writers = ListHolders(*status, lock::kIntentWrite);
  std::erase(writers, session.membership.GetNodeId());
  if (!co_await AreWritersIdle(session, directory, std::move(writers), min_idle_time)) co_return;
  co_await session.log.WaitForCapacity();
  if (session.inodes.Find(directory) != initial_entry) co_return;  // A peer has taken X.

  // Damage is left for the next call that reads the directory to report.
  if (const Result<LockedInode> locked = co_await LockInodeForWrite(session, directory)) {
    CachedInode& cached = *locked->cached;
    Change change(session);
    if (cached.version > cached.inode_version && HasFenceSince(session, cached.inode_version)) {
      cached.inode.status.modify_time = cached.inode.status.change_time = change.GetTime();
    }
    change.PutInode(cached);
    change.Commit(Visibility::kImmediate);
    ++session.loop.GetMetrics().GetValue("fs_directories_settled_total");
  }
  // The release also invalidates the kernel's copy of the times.
  session.locks.ReleaseWhenUnpinned(directory, lock::kModeX);
}

}  // namespace wutong::fs
