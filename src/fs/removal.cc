#include "fs/removal.h"

#include <sys/stat.h>

#include <set>

#include "fs/directory.h"
#include "fs/file_commit.h"
#include "fs/lock_tags.h"
#include "fs/name_locks.h"
#include "fs/orphan_reclaimer.h"
#include "runtime/task_scope.h"

namespace wutong {
namespace {

constexpr size_t kSource = 0;
constexpr size_t kTarget = 1;

// Fails unless `child` can be removed by an operation on a directory or on another file type.
// Returns false if another task of this node changed it during the check.
Task<Result<bool>> CheckRemovable(Session& session, CachedInode& child, bool expects_directory) {
  if (child.inode.IsDirectory() != expects_directory) {
    co_return MakePosixError(expects_directory ? ENOTDIR : EISDIR);
  }
  if (!expects_directory) co_return true;
  const Version version = child.version;
  const bool is_empty = CO_TRY(co_await IsDirectoryEmpty(session, child));
  if (!is_empty) co_return MakePosixError(ENOTEMPTY);
  co_return child.version == version;
}

void DropLink(Session& session, Change& change, CachedInode& child) {
  child.inode.status.change_time = change.GetTime();
  if (--child.inode.status.link_count == 0) FreeOrOrphanInode(session, change, child);
  session.names.Erase(child.number);
  change.PutInode(child);
}

void MoveInode(Session& session, Change& change, CachedInode& child, InodeNumber parent,
               const std::string& name) {
  child.inode.status.change_time = change.GetTime();
  child.last_parent = parent;
  child.last_name = name;
  if (child.inode.IsDirectory()) {
    child.inode.parent = parent;
    child.inode.name = name;
    session.names.Insert(child.number, {parent, name});
  }
  change.PutInode(child);
}

// The cluster's rename lock, under which no directory changes its parent, and the paths from the
// two parents of a rename to the root.
struct TreeLock {
  Semaphore::Permit permit;
  LockPin pin;
  std::set<InodeNumber> source_ancestors;
  std::set<InodeNumber> target_ancestors;
};

// Includes `directory`.
Task<Result<std::set<InodeNumber>>> ListAncestors(Session& session, InodeNumber directory) {
  std::set<InodeNumber> ancestors;
  while (directory != kRootInode && directory != 0 && ancestors.insert(directory).second) {
    if (const NameCache::Location* location = session.names.FindLocation(directory)) {
      directory = location->first;
    } else {
      directory =
          CO_TRY(DecodeBlock<Inode>(CO_TRY(co_await session.metadata.Read(directory)))).parent;
    }
  }
  co_return ancestors;
}

Task<Result<TreeLock>> LockTree(Session& session, const RenameRequest& request) {
  TreeLock tree{co_await session.rename_mutex.Acquire()};
  tree.pin = CO_TRY(co_await session.locks.Acquire(
      {.name = kRenameLock, .minimum = kModeX, .tag = kUncachedTag}));
  tree.source_ancestors = CO_TRY(co_await ListAncestors(session, request.source_parent));
  tree.target_ancestors = CO_TRY(co_await ListAncestors(session, request.target_parent));
  co_return tree;
}

Sequence CommitRename(Session& session, const RenameRequest& request, NameLocks& names,
                      CachedInode& source, CachedInode* target) {
  Change change(session);
  if (request.mode == RenameMode::kExchange) {
    names.SetEntry(change, kSource, target->number, target->inode.status.mode & S_IFMT);
    MoveInode(session, change, *target, request.source_parent, request.source_name);
  } else {
    names.SetEntry(change, kSource, 0);
    if (target != nullptr) DropLink(session, change, *target);
  }
  names.SetEntry(change, kTarget, source.number, source.inode.status.mode & S_IFMT);
  MoveInode(session, change, source, request.target_parent, request.target_name);
  return change.Commit();
}

// Logs the removal of the one name in `names`, without waiting until it is durable.
Task<Result<>> CommitRemoval(Session& session, InodeNumber parent, NameLocks& names,
                             bool expects_directory, PendingResult<InodeNumber>& pending) {
  if (!expects_directory) names.PreferDeleteRight();
  for (;;) {
    CO_TRY(co_await names.Acquire());
    if (names.GetEntry(0) == nullptr) co_return MakePosixError(ENOENT);
    CachedInode& child = *names.GetLocked(names.GetEntry(0)->inode).cached;
    if (!CO_TRY(co_await CheckRemovable(session, child, expects_directory))) continue;
    if (!names.IsCurrent()) continue;
    CO_TRY(CheckNotAbandoned(pending.call));
    if (pending.call != nullptr && pending.call->follows_own_lookup) {
      session.open_deadlines.UndoExtension(child.number);
    }
    Change change(session);
    names.GetLocked(parent).cached->removals.RecordUnlink(child.number);
    names.SetEntry(change, 0, 0);
    DropLink(session, change, child);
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

Task<Result<InodeNumber>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                                     bool expects_directory, PendingResult<InodeNumber>& pending) {
  NameLocks names(session, {{.parent = parent, .name = name, .locks_child = true}});
  CO_TRY(co_await CommitRemoval(session, parent, names, expects_directory, pending));
  if (!expects_directory) {
    session.inode_prefetcher.RecordUnlink(parent, *pending.value);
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
  if ((session.locks.GetRights(parent) & (kRead | kWrite)) == kRead) {
    std::ignore = CO_TRY(co_await session.locks.Acquire({.name = parent, .minimum = kModeX}));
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

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending) {
  const bool is_exchange = request.mode == RenameMode::kExchange;
  std::optional<TreeLock> tree;
  for (bool needs_tree_lock = false;;) {
    if (needs_tree_lock && !tree) tree = CO_TRY(co_await LockTree(session, request));
    NameLocks names(session, {{request.source_parent, request.source_name, true, false},
                              {request.target_parent, request.target_name, true, true}});
    CO_TRY(co_await names.Acquire());
    const auto get_child = [&names](size_t index) {
      const StoredEntry* entry = names.GetEntry(index);
      return entry == nullptr ? nullptr : names.GetLocked(entry->inode).cached.get();
    };
    CachedInode* const source = get_child(kSource);
    CachedInode* const target = get_child(kTarget);
    if (source == nullptr || (is_exchange && target == nullptr)) co_return MakePosixError(ENOENT);
    if (target != nullptr && request.mode == RenameMode::kNoReplace) {
      co_return MakePosixError(EEXIST);
    }
    RenameOutcome outcome{source->number, target == nullptr ? 0 : target->number};
    if (source == target) {
      co_await session.WaitUntilObservable(session.provisional.GetLastSequence());
      outcome.lock_hold = names.ExtractPins();
      co_return outcome;
    }

    needs_tree_lock = request.source_parent != request.target_parent &&
                      (source->inode.IsDirectory() || (is_exchange && target->inode.IsDirectory()));
    if (needs_tree_lock) {
      if (!tree) continue;
      if (tree->target_ancestors.contains(source->number)) co_return MakePosixError(EINVAL);
      if (tree->source_ancestors.contains(outcome.other_inode)) {
        co_return MakePosixError(is_exchange ? EINVAL : ENOTEMPTY);
      }
    }

    // A file must not take its final name without its data.
    CO_TRY(co_await CommitBufferedData(session, *source));
    if (target != nullptr && !is_exchange &&
        !CO_TRY(co_await CheckRemovable(session, *target, source->inode.IsDirectory()))) {
      continue;
    }
    if (!names.IsCurrent()) continue;
    CO_TRY(CheckNotAbandoned(pending.call));
    const Sequence sequence = CommitRename(session, request, names, *source, target);
    CO_TRY(co_await WaitForCommit<RenameOutcome>(session, pending, sequence, outcome));

    const auto is_covered = [&names](const CachedInode& child, InodeNumber parent) {
      return child.inode.IsDirectory() || names.GetLocked(parent).HasRights(kRead);
    };
    outcome.is_cacheable = is_covered(*source, request.target_parent) &&
                           (!is_exchange || is_covered(*target, request.source_parent));
    if (!outcome.is_cacheable) outcome.lock_hold = names.ExtractPins();
    co_return outcome;
  }
}

}  // namespace wutong
