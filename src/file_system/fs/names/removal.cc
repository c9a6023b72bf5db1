#include "fs/names/removal.h"

#include "fs/access_checks.h"
#include "fs/files/orphan_reclaimer.h"
#include "fs/quotas/quota_rules.h"
#include "runtime/task_scope.h"

namespace wutong::fs {
namespace {

// Logs the removal of the one name in `names`, without waiting until it is durable.
Task<Result<>> CommitRemoval(Session& session, InodeNumber parent, NameLocks& names,
                             bool expects_directory, PendingResult<InodeNumber>& pending) {
  if (!expects_directory) names.PreferDeleteRight();
  for (;;) {
    CO_TRY(co_await names.Acquire());
    if (names.GetEntry(0) == nullptr) co_return MakePosixError(ENOENT);
    CachedInode& child = *names.GetLocked(names.GetEntry(0)->inode).cached;
    CO_TRY(CheckRemoval(pending.call, *names.GetLocked(parent).cached, child));
    if (!CO_TRY(co_await CheckRemovable(names, child, expects_directory))) continue;
    if (!names.IsCurrent()) continue;
    if (const InodeNumber inode = child.number; !HasSpaceToDropLink(session, child)) {
      names.Unlock();
      CO_TRY(co_await session.space.WaitForUpdateSpace(inode, UpdateKind::kRemoval));
      continue;
    }
    CO_TRY(CheckNotAbandoned(pending.call));
    CO_TRY(CheckExpectedRemoval(pending.call, child.number));
    if (pending.call != nullptr && pending.call->follows_own_lookup) {
      session.open_deadlines.UndoExtension(child.number);
    }
    Change change(session);
    names.GetLocked(parent).cached->removals.RecordUnlink(child.number);
    DropLink(session, change, child, parent, names.GetEntry(0)->name);
    names.SetEntry(change, 0, 0);
    pending.sequence = change.Commit();
    pending.value = child.number;
    co_return {};
  }
}

Task<> RunUnlink(const BatchUnlinkFunction& unlink, const std::string& name,
                 Semaphore::Permit permit, Result<InodeNumber>& result, Condition& completed) {
  result = co_await unlink(name, permit);
  completed.NotifyAll();
}

}  // namespace

Task<Result<bool>> CheckRemovable(NameLocks& names, CachedInode& child, bool expects_directory) {
  if (child.inode.IsDirectory() != expects_directory) {
    co_return MakePosixError(expects_directory ? ENOTDIR : EISDIR);
  }
  if (!expects_directory) co_return true;
  const Version version = child.version;
  const std::optional<Result<bool>> is_empty = co_await names.IsChildEmpty(child);
  if (!is_empty) co_return false;
  if (!CO_TRY(*is_empty)) co_return MakePosixError(ENOTEMPTY);
  co_return child.version == version;
}

bool HasSpaceToDropLink(Session& session, const CachedInode& child) {
  return child.inode.status.link_count <= 1 || child.encoded_size <= kMaxUncheckedInodeBytes ||
         session.groups.HasSpaceForUpdate(child.number, UpdateKind::kRemoval);
}

void DropLink(Session& session, Change& change, CachedInode& child, InodeNumber parent,
              std::string_view name) {
  change.PreserveInode(child);
  UntagLink(session, child.inode, parent, name);
  if (child.inode.status.link_count > 1 && child.inode.parent == parent &&
      child.inode.name == name) {
    child.inode.parent = 0;
  }
  child.inode.status.change_time = change.GetTime();
  if (--child.inode.status.link_count == 0) FreeOrOrphanInode(session, change, child);
  session.names.Erase(child.number);
  change.PutInode(child);
}

Task<Result<InodeNumber>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                                     bool expects_directory, PendingResult<InodeNumber>& pending) {
  NameLocks names(session, {{.parent = parent, .name = name, .locks_child = true}});
  CO_TRY(co_await CommitRemoval(session, parent, names, expects_directory, pending));
  const UnreturnedUnlink unlink(names.GetLocked(*pending.value).cached.get());
  if (!expects_directory) {
    session.inode_prefetcher.RecordUnlink(parent, *pending.value, name);
    session.tree_prefetcher.RecordUnlink(parent);
  }
  co_await session.log.WaitUntilDurable(pending.sequence);
  co_return pending.value;
}

Task<Result<InodeNumber>> UnlinkInBatch(Session& session, InodeNumber parent,
                                        const std::string& name, Semaphore::Permit& permit,
                                        PendingResult<InodeNumber>& pending) {
  // Lets later unlinks join the log record, since each flush delays other nodes' commits.
  constexpr Duration kCommitDelay = 5ms;
  // kRead means that no other node changes the directory. X saves a bucket lock per name, and idle
  // holders of IS would prevent its grant as a preferred mode.
  if ((session.locks.GetRights(parent) & (lock::kRead | lock::kWrite)) == lock::kRead) {
    std::ignore = CO_TRY(co_await session.locks.Acquire({.name = parent, .minimum = lock::kModeX}));
  }
  NameLocks names(session, {{.parent = parent, .name = name, .locks_child = true}});
  CO_TRY(co_await CommitRemoval(session, parent, names, false, pending));
  permit.reset();
  co_await Sleep(kCommitDelay);
  co_await session.log.WaitUntilDurable(pending.sequence);
  co_return pending.value;
}

Task<std::vector<Result<InodeNumber>>> RunUnlinkBatch(std::vector<std::string> names,
                                                      BatchUnlinkFunction unlink) {
  constexpr size_t kStepSize = 8;
  constexpr Duration kStepInterval = 500us;
  // The unlinks that may wait for locks at a time. Each costs a master a disk read.
  Semaphore window(2 * kStepSize);
  std::vector<Result<InodeNumber>> results(names.size());
  Condition completed;
  EventLoop& loop = co_await GetCurrentLoop();
  TaskScope scope(loop);
  TimePoint step_time = loop.GetTime();
  for (size_t index = 0; index < names.size(); ++index) {
    if (index % kStepSize == 0) {
      co_await Sleep(step_time - loop.GetTime());
      // Waits until the whole step fits, so that its lock requests share a message.
      (co_await window.Acquire(kStepSize)).reset();
      co_await YieldToOtherTasks();
      // Catching up after a delay would keep the event loop saturated.
      step_time = std::max(step_time + kStepInterval, loop.GetTime() + (kStepInterval / 2));
    }
    scope.Spawn(
        RunUnlink(unlink, names[index], co_await window.Acquire(), results[index], completed));
  }
  while (!scope.IsEmpty()) co_await completed.Wait();
  co_return results;
}

}  // namespace wutong::fs
