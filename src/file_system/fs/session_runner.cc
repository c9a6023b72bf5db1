#include "fs/session_runner.h"

#include "fs/caching/lock_release.h"
#include "fs/caching/peer_refresh.h"
#include "fs/files/interrupted_writes.h"
#include "fs/files/revalidation.h"
#include "fs/names/creation.h"
#include "fs/names/directory_times.h"
#include "fs/pending_work.h"
#include "fs/quotas/retagging.h"
#include "fs/snapshots/snapshot_service.h"

namespace wutong::fs {
namespace {

// The share of the memory budget that one cached lock stands for, its inode included.
constexpr size_t kBytesPerLock = 2 * kKiB;
constexpr Duration kHandlePollInterval = 1ms;
// The open of a program can wait for a transfer that waits for the caller who asks about it.
constexpr Duration kOpeningProgramTimeout = 1s;

Task<> FlushAllFiles(Session& session) {
  // A failure has been logged, and has failed the handles of its file.
  std::ignore = co_await session.write_back.FlushAll(FlushKind::kInternal);
}

}  // namespace

void SessionRunner::Attach(cluster::Membership& membership, block::BlockClient& blocks,
                           block::BlockServer* local_server, wal::WriteAheadLog& log) {
  locks_ =
      lock::CreateLockClient(membership, *this, {options_.memory_budget_bytes / kBytesPerLock});
  file_lock_master_.emplace(membership);
  file_locks_.emplace(membership, file_lock::FileLockClient::Callbacks{
                                      std::bind_front(&SessionRunner::PrepareUnlock, this),
                                      std::bind_front(&SessionRunner::FlushBeforeUnlock, this),
                                      std::bind_front(&SessionRunner::IsHandleClosed, this)});
  session_ = std::make_unique<Session>(membership, blocks, local_server, log, *locks_, *file_locks_,
                                       open_files_, options_);
  if (local_server != nullptr) {
    local_server->SetCopySource(std::bind_front(&InodeCache::CopyInlineFile, &session_->inodes));
  }
  session_->kernel_cache = kernel_cache_;
  reclaimer_ = std::make_unique<OrphanReclaimer>(*session_);
  handover_ = std::make_unique<FileHandover>(*session_);
  session_->space.SetReclaimer([this] { return reclaimer_->CountPendingFrees(); });
  session_->space.SetWriteBack(
      {[this] { return session_->write_back.GetUnstoredBytes(); },
       [this] { return session_->write_back.CountIncompleteAppendBytes(); },
       [this] { return FlushAllFiles(*session_); }});
  wal::StartRecoveryService(membership, blocks, log, [this](wal::RecoveredLog recovered) {
    for (const InodeNumber inode : recovered.orphans) session_->new_orphans.Push(inode);
    return RecordRecoveredMarks(*session_, std::move(recovered));
  });
  ServeDirectoryTimes(*session_);
  ServeInodeRefreshes(*session_);
  ServePendingWork(membership, log);
  ServeRetagging(*session_);
  ServeSnapshots(*session_);
  membership.GetScope().Spawn(reclaimer_->Run());
  membership.GetScope().Spawn(ReleaseIdleLocks());
  membership.GetScope().Spawn(session_->inodes.FreeErasedBuckets());
  membership.GetScope().Spawn(StartSession());
}

void SessionRunner::Detach() {
  is_ready_ = false;
  while (!attempts_.empty()) {
    Interruptible& attempt = attempts_.front();
    attempts_.pop_front();
    attempt.Interrupt();
  }
  const std::vector<std::shared_ptr<OpenFile>> files = open_files_.ListFiles();
  for (const std::shared_ptr<OpenFile>& file : files) {
    if (file->fence_state == FenceState::kCurrent) file->fence_state = FenceState::kFenced;
    if (session_ && file->writable_handle_count > 0 && !file->has_write_mark) {
      file->last_known_path = session_->DescribePath(file->inode);
    }
  }
  for (const auto& [id, handle] : open_files_.GetHandles()) {
    if (handle->HasFailed()) continue;
    handle->failure_version = 0;
    handle->has_refused_write = false;
  }
  if (file_locks_ && IsRuleEnabled("lost_file_locks")) {
    std::set<InodeNumber> locked_inodes;
    for (const HandleId id : file_locks_->ListHandles()) {
      const std::shared_ptr<Handle> handle = open_files_.FindHandle(id);
      if (!handle) continue;
      handle->has_lost_lock = true;
      locked_inodes.insert(handle->file->inode);
    }
    for (const InodeNumber inode : locked_inodes) {
      if (kernel_cache_ != nullptr && kernel_cache_->IsWrittenWithoutLock(inode)) continue;
      open_files_.FindFile(inode)->RecordLostLock();
    }
  }
  if (session_ && kernel_cache_ != nullptr) {
    for (const std::shared_ptr<OpenFile>& file : files) {
      kernel_cache_->RecordLostLock(file->inode, file->fence_state == FenceState::kLostFileLock);
    }
    kernel_cache_->InvalidateAll();
  }
  handover_.reset();
  reclaimer_.reset();
  session_.reset();
  file_locks_.reset();
  file_lock_master_.reset();
  locks_.reset();
}

void SessionRunner::RestoreFiles(SavedFiles saved) {
  CHECK(!session_ && !outcome_);
  RestoreOpenFiles(open_files_, saved);
  unreclaimed_lock_paths_ = ListLockedPaths(saved);
  if (saved.incarnation != 0) saved_files_ = std::move(saved);  // A crash reserves nothing.
}

std::span<const file_lock::SavedLocks::Lock> SessionRunner::FindSavedLocks(
    InodeNumber inode) const {
  if (!saved_files_) return {};
  const auto file = std::ranges::find(saved_files_->locks, inode, &file_lock::SavedLocks::inode);
  if (file == saved_files_->locks.end()) return {};
  return file->locks;
}

// A peer may have taken a file lock after the reservation's expiry. The fence fails its holders.
Task<> SessionRunner::ReclaimSavedFiles(Incarnation incarnation) {
  const bool has_file_locks = HasRequestedLocks(file_locks_->SaveLocks());
  if (co_await ReclaimFiles(*session_, incarnation) || !has_file_locks) {
    unreclaimed_lock_paths_.clear();
    co_return;
  }
  Log(LogLevel::kError, "the restart has taken too long, so this node's file locks are lost");
  co_await session_->membership.Leave(/*waits_for_replicas=*/false);
  co_await std::suspend_always();
}

Task<> SessionRunner::StartSession() {
  cluster::Membership& membership = session_->membership;
  std::optional<Task<>> lock_reclaim;
  const bool has_reservation = saved_files_.has_value();
  if (const std::optional<SavedFiles> saved = std::exchange(saved_files_, std::nullopt)) {
    // From here on, a fence finds these locks.
    file_locks_->RestoreLocks(saved->locks);
    lock_reclaim.emplace(ReclaimSavedFiles(saved->incarnation));
    if (!HasRequestedLocks(saved->locks)) {
      membership.GetScope().Spawn(*std::exchange(lock_reclaim, {}));
    }
  } else {
    membership.GetScope().Spawn(EndAbandonedReservation(membership));
  }
  if (outcome_) {
    co_await MarkFormerHolderFiles();
    outcome_->last_sequence = co_await membership.WaitForLastSequence(outcome_->incarnation);
    for (const std::shared_ptr<OpenFile>& file : open_files_.ListFiles()) {
      if (!outcome_->last_sequence &&
          (file->has_write_mark || file->has_unmarked_writers || file->HasVolatileChanges())) {
        file->has_lost_log = true;
      }
      ResolveDeferredCreate(*file, outcome_->last_sequence);
      WriteBack::RollBack(*file, outcome_->last_sequence.value_or(0));
      co_await YieldIfOverdue();
    }
  }
  outcome_ = std::make_shared<Outcome>(Outcome{membership.GetIncarnation()});
  while (membership.GetMap().groups.empty()) co_await membership.GetChangeCondition().Wait();
  if (lock_reclaim) co_await *lock_reclaim;
  if (const Result<> result = co_await EnsureRootDirectory(*session_); !result) {
    Log(LogLevel::kError, "cannot read the root directory: {}", DescribeError(result.error()));
  }
  co_await RevalidateOpenFiles(*session_, has_reservation);
  membership.GetScope().Spawn(session_->write_back.Run());
  membership.GetScope().Spawn(session_->write_marks.Run());
  is_ready_ = true;
  became_ready_.NotifyAll();
}

Task<> SessionRunner::MarkFormerHolderFiles() {
  if (kernel_cache_ == nullptr) co_return;
  std::vector<InodeNumber> inodes;
  for (const std::shared_ptr<OpenFile>& file : open_files_.ListFiles()) {
    if (file->writable_handle_count > 0) inodes.push_back(file->inode);
  }
  inodes = co_await kernel_cache_->SelectFormerHolderFiles(std::move(inodes));
  for (const InodeNumber inode : inodes) {
    if (const std::shared_ptr<OpenFile> file = open_files_.FindFile(inode)) {
      file->fence_state = FenceState::kLostFileLock;
    }
  }
}

Task<bool> SessionRunner::WaitForLogCapacity() {
  co_await session_->log.WaitUntilOrphansAtMost(session_->log.GetOrphanLimit());
  co_await session_->log.WaitForCapacity();
  co_return true;
}

Task<bool> SessionRunner::WaitForProvisionalChanges() {
  co_await session_->WaitUntilObservable(session_->provisional.GetLastSequence());
  co_return true;
}

Task<> SessionRunner::ReleaseIdleLocks() {
  return session_->idle_locks.Run([this](BlockNumber name) {
    const lock::LockRights rights = locks_->GetRights(name);
    if (rights == 0) return;
    locks_->Release(name, rights);
    if ((locks_->GetRights(name) & lock::kWrite) != 0) session_->idle_locks.Push(name);
  });
}

Task<> SessionRunner::PrepareUnlock(InodeNumber inode) {
  if (kernel_cache_ != nullptr) co_await kernel_cache_->PrepareUnlock(inode);
}

// Otherwise a fence could drop or delay writes that the next holder of the lock expects to read.
Task<> SessionRunner::FlushBeforeUnlock(InodeNumber inode) {
  const std::shared_ptr<OpenFile> file = open_files_.FindFile(inode);
  // A failure has been logged, and has failed the file's handles.
  if (file && file->NeedsFlush()) std::ignore = co_await session_->write_back.Flush(*file);
}

Task<bool> SessionRunner::IsHandleClosed(HandleId handle) {
  const std::shared_ptr<Handle> state = open_files_.FindHandle(handle);
  if (!state) co_return kernel_cache_ != nullptr;
  // An execve(2) and a writable open that race each hold a lock, and ask about the other's. Only
  // the writer waits for the result, so exactly one fails.
  const TimePoint deadline = session_->loop.ComputeDeadline(kOpeningProgramTimeout);
  while (state->is_opening) {
    if (state->is_writable || session_->loop.GetTime() >= deadline) co_return false;
    co_await Sleep(kHandlePollInterval);
  }
  for (;; co_await Sleep(kHandlePollInterval)) {
    if (kernel_cache_ != nullptr && co_await kernel_cache_->IsHandleClosed(handle)) co_return true;
    // During a handover, the RELEASE can be among the saved requests. The next process answers.
    if (kernel_cache_ != nullptr ||
        std::ranges::count(session_->restart_reservations.ListNodesReserving(state->file->inode),
                           session_->membership.GetNodeId()) == 0) {
      co_return false;
    }
  }
}

void SessionRunner::OnBlockGranted(uint64_t tag, const Block& block) {
  CacheGrantedBlock(*session_, tag, block);
}

Task<std::optional<Block>> SessionRunner::PrepareRelease(lock::LockRelease release) {
  return PrepareLockRelease(*session_, kernel_cache_, release);
}

void SessionRunner::OnReleaseDeferred(BlockNumber name) {
  if (kernel_cache_ == nullptr) return locks_->EndDeferral(name);
  kernel_cache_->RequestAppendEnd(name);
}

TimePoint SessionRunner::GetOpenDeadline(BlockNumber name) {
  return session_->open_deadlines.GetDeadline(name);
}

Task<std::vector<Block>> SessionRunner::CollectBlocks(BlockRange range) {
  std::vector<Block> blocks = co_await session_->log.CollectBlocks({range});
  // An operation that waited for the same flush has yet to send its reply to the kernel.
  if (kernel_cache_ != nullptr && !blocks.empty()) co_await Sleep(0ns);
  if (kernel_cache_ != nullptr) kernel_cache_->PublishNameChanges(std::nullopt);
  co_return blocks;
}

Task<> SessionRunner::WriteGroupHome(GroupId group) { return session_->log.WriteGroupHome(group); }

}  // namespace wutong::fs
