#include "fs/names/rename.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "fs/access_checks.h"
#include "fs/caching/lock_tags.h"
#include "fs/names/ancestors.h"
#include "fs/names/directory_times.h"
#include "fs/names/name_locks.h"
#include "fs/names/naming_flush.h"
#include "fs/names/removal.h"
#include "fs/quotas/quota_rules.h"
#include "fs/snapshots/exclusion.h"

namespace wutong::fs {
namespace {

constexpr size_t kSource = 0;
constexpr size_t kTarget = 1;

void MoveInode(Session& session, Change& change, CachedInode& child, InodeNumber parent,
               const std::string& name) {
  child.inode.status.change_time = change.GetTime();
  ++child.inode.naming_count;
  child.last_parent = parent;
  child.last_name = name;
  child.inode.parent = parent;
  child.inode.name = name;
  if (child.inode.IsDirectory()) session.names.Insert(child.number, {parent, name});
  change.PutInode(child);
  PreventTimeEstimates(session, child.number, {});
}

// The cluster's rename lock, under which no directory changes its parent, and the paths from the
// two parents of a rename to the root.
struct TreeLock {
  Semaphore::Permit permit;
  lock::LockPin pin;
  std::set<InodeNumber> source_ancestors;
  std::set<InodeNumber> target_ancestors;
};

Task<Result<>> LoadAncestors(Session& session, const RenameRequest& request, TreeLock& tree) {
  tree.source_ancestors = CO_TRY(co_await ListAncestors(session, request.source_parent));
  tree.target_ancestors = CO_TRY(co_await ListAncestors(session, request.target_parent));
  co_return {};
}

Task<Result<TreeLock>> LockTree(Session& session, const RenameRequest& request) {
  for (int stall_count = 0;; ++stall_count) {
    TreeLock tree{co_await session.rename_mutex.Acquire()};
    tree.pin = CO_TRY(co_await session.locks.Acquire(
        {.name = kRenameLock, .minimum = lock::kModeX, .tag = kUncachedTag}));
    if (auto result =
            co_await session.stalls.Watch(LoadAncestors(session, request, tree), stall_count)) {
      CO_TRY(*std::move(result));
      co_return tree;
    }
    tree = {};
    std::ignore =
        co_await LoadAncestors(session, request, tree);  // The next attempt reports errors.
  }
}

// Returns one of `moved` that still needs LossIndex::CheckDirectory and adds it to `checked`, or 0.
InodeNumber SelectUncheckedDirectory(const Session& session,
                                     std::array<const CachedInode*, 2> moved,
                                     std::set<InodeNumber>& checked) {
  for (const CachedInode* cached : moved) {
    if (cached != nullptr && cached->inode.IsDirectory() &&
        !session.loss_index.IsKnownToHaveNoLoss(cached->number) &&
        checked.insert(cached->number).second) {
      return cached->number;
    }
  }
  return 0;
}

Result<> CheckRenamePermission(const RenameRequest& request, const NameLocks& names,
                               const CachedInode& source, const CachedInode* target,
                               const CallStatus* call) {
  const CachedInode& target_parent = *names.GetLocked(request.target_parent).cached;
  TRY(CheckRemoval(call, *names.GetLocked(request.source_parent).cached, source));
  TRY(target == nullptr ? CheckInsertion(call, target_parent)
                        : CheckRemoval(call, target_parent, *target));
  const bool is_exchange = request.mode == RenameMode::kExchange;
  if (target != nullptr && !is_exchange &&
      target->inode.IsDirectory() != source.inode.IsDirectory()) {
    return MakePosixError(source.inode.IsDirectory() ? ENOTDIR : EISDIR);
  }
  // The ".." entry of a directory changes with its parent.
  for (const CachedInode* moved : {&source, is_exchange ? target : nullptr}) {
    if (request.source_parent != request.target_parent && moved != nullptr &&
        moved->inode.IsDirectory()) {
      TRY(CheckAccess(call, *moved, W_OK));
    }
  }
  return {};
}

wal::Sequence CommitRename(Session& session, const RenameRequest& request, NameLocks& names,
                           CachedInode& source, CachedInode* target) {
  Change change(session);
  const Inode& source_parent = names.GetLocked(request.source_parent).GetInode();
  const Inode& target_parent = names.GetLocked(request.target_parent).GetInode();
  const LinkName source_link{request.source_parent, request.source_name, source_parent};
  const LinkName target_link{request.target_parent, request.target_name, target_parent};
  if (request.mode == RenameMode::kExchange) {
    names.SetEntry(change, kSource, target->number, target->inode.status.mode & S_IFMT);
    UpdateExclusion(*target, source_parent);
    ExcludeMovedFile(session.membership.GetMap(), change, *target, source_parent);
    TagMovedLink(session, target->inode, target_link, source_link);
    MoveInode(session, change, *target, request.source_parent, request.source_name);
  } else {
    names.SetEntry(change, kSource, 0);
    if (target != nullptr) {
      DropLink(session, change, *target, request.target_parent, request.target_name);
    }
  }
  names.SetEntry(change, kTarget, source.number, source.inode.status.mode & S_IFMT);
  UpdateExclusion(source, target_parent);
  ExcludeMovedFile(session.membership.GetMap(), change, source, target_parent);
  TagMovedLink(session, source.inode, source_link, target_link);
  MoveInode(session, change, source, request.target_parent, request.target_name);
  return change.Commit();
}

}  // namespace

Task<Result<RenameOutcome>> RenameEntry(Session& session, const RenameRequest& request,
                                        PendingResult<RenameOutcome>& pending) {
  const bool is_exchange = request.mode == RenameMode::kExchange;
  std::optional<TreeLock> tree;
  NamingFlush flush(session);
  std::set<InodeNumber> checked_directories;
  NameLocks names(session, {{request.source_parent, request.source_name, true, false},
                            {request.target_parent, request.target_name, true, true}});
  names.SetStallHandler([&tree] { tree.reset(); });
  for (bool needs_tree_lock = false;; names.Unlock()) {
    if (needs_tree_lock && !tree) tree = CO_TRY(co_await LockTree(session, request));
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
      co_return outcome;
    }

    if (const InodeNumber directory = SelectUncheckedDirectory(
            session, {source, is_exchange ? target : nullptr}, checked_directories)) {
      names.Unlock();
      tree.reset();
      CO_TRY(co_await session.loss_index.CheckDirectory(directory));
      continue;
    }

    // A rename of a file onto a directory fails, but its errno depends on their positions.
    needs_tree_lock =
        request.source_parent != request.target_parent &&
        (source->inode.IsDirectory() || (target != nullptr && target->inode.IsDirectory()));
    if (needs_tree_lock) {
      if (!tree) continue;
      if (tree->target_ancestors.contains(source->number)) co_return MakePosixError(EINVAL);
      if (tree->source_ancestors.contains(outcome.other_inode)) {
        co_return MakePosixError(is_exchange ? EINVAL : ENOTEMPTY);
      }
    }

    CO_TRY(
        CheckExclusionBoundary(source->inode, names.GetLocked(request.target_parent).GetInode()));
    if (is_exchange) {
      CO_TRY(
          CheckExclusionBoundary(target->inode, names.GetLocked(request.source_parent).GetInode()));
    }
    CO_TRY(CheckRenamePermission(request, names, *source, target, pending.call));
    if (!session.groups.HasSpaceForUpdate(outcome.moved_inode)) {
      names.Unlock();
      CO_TRY(co_await session.space.WaitForUpdateSpace(outcome.moved_inode));
      continue;
    }
    if (target != nullptr && !HasSpaceToDropLink(session, *target)) {
      names.Unlock();
      CO_TRY(co_await session.space.WaitForUpdateSpace(outcome.other_inode, UpdateKind::kRemoval));
      continue;
    }
    if (!CO_TRY(co_await flush.FlushFile(names, *source))) continue;
    if (is_exchange && !CO_TRY(co_await flush.FlushFile(names, *target))) continue;
    if (target != nullptr && !is_exchange &&
        !CO_TRY(co_await CheckRemovable(names, *target, source->inode.IsDirectory()))) {
      continue;
    }
    if (!names.IsCurrent()) continue;
    CO_TRY(CheckNotAbandoned(pending.call));
    CO_TRY(CheckExpectedRemoval(pending.call, outcome.other_inode));
    CO_TRY(CheckExpectedSource(pending.call, source->number));
    const wal::Sequence sequence = CommitRename(session, request, names, *source, target);
    const UnreturnedUnlink unlink(is_exchange ? nullptr : target);
    if (S_ISREG(source->inode.status.mode) && request.source_parent == request.target_parent) {
      session.inode_prefetcher.RecordRename(request.source_name, request.target_name);
    } else if (S_ISREG(source->inode.status.mode)) {
      session.inode_prefetcher.RecordRenameAcrossDirectories();
    }
    CO_TRY(co_await WaitForCommit<RenameOutcome>(session, pending, sequence, outcome));
    if (const BlockNumber bucket = names.GetEntryBlock(kTarget); bucket != request.target_parent) {
      session.locks.ReleaseForReaders(bucket);
    }
    co_return outcome;
  }
}

}  // namespace wutong::fs
