#include "fs/files/running_programs.h"

#include "fs/caching/inode_locks.h"
#include "fs/permissions.h"

namespace wutong::fs {
namespace {

using file_lock::kWriterLockOffset;
constexpr uint64_t kExecutionOffset = file_lock::LockedRange::kLastOffset + 1;
// An unlock of the same file delays the lock, and its flush can wait for the release.
constexpr Duration kRegistrationTimeout = 1s;

bool MayBeProgram(const Inode& inode) {
  return IsExecutableFile(inode.status.mode) || inode.was_executable;
}

Task<> LockProgram(Session& session, InodeNumber inode, HandleId handle_id, bool is_writable) {
  const uint64_t offset = is_writable ? kWriterLockOffset : kExecutionOffset;
  const file_lock::FileLock lock{.range = {file_lock::FileLockType::kShared, offset, offset},
                                 .owner = handle_id,
                                 .handle = handle_id};
  const bool is_abandoned = false;
  // At the limit of locks, the open still succeeds.
  std::ignore = co_await session.file_locks.SetLock(inode, lock, nullptr, is_abandoned);
}

Task<Result<>> CheckByteIsUnlocked(Session& session, InodeNumber inode, uint64_t offset) {
  const file_lock::FileLock request{.range = {file_lock::FileLockType::kExclusive, offset, offset}};
  if (co_await session.file_locks.FindConflictingLock(inode, request)) {
    co_return MakePosixError(ETXTBSY);
  }
  co_return {};
}

Task<Result<bool>> MayBeProgram(Session& session, InodeNumber inode) {
  const LockedInode locked = CO_TRY(co_await LockInodeForRead(session, inode, lock::kOpen));
  co_return MayBeProgram(locked.GetInode());
}

Task<Result<uint64_t>> WriteAfterCheck(Task<Result<>> check, Task<Result<uint64_t>> write) {
  CO_TRY(co_await check);
  co_return co_await write;
}

}  // namespace

// Each side locks before it checks, so that two concurrent opens cannot both succeed.
Task<Result<>> RegisterProgramHandle(Session& session, HandleId handle_id) {
  const std::shared_ptr<Handle> handle = session.open_files.FindHandle(handle_id);
  const InodeNumber inode = handle->file->inode;
  // This also makes the file's creator register its handle.
  const bool may_be_program = CO_TRY(co_await MayBeProgram(session, inode));
  if (handle->is_writable) {
    if (!may_be_program) co_return {};
    // A refused writer must not fail further starts of a running program.
    CO_TRY(co_await CheckByteIsUnlocked(session, inode, kExecutionOffset));
  }
  handle->file->program_handles.insert(handle_id);
  co_await LockProgram(session, inode, handle_id, handle->is_writable);
  if (handle->is_writable) co_return co_await CheckByteIsUnlocked(session, inode, kExecutionOffset);
  CO_TRY(co_await CheckByteIsUnlocked(session, inode, kWriterLockOffset));
  // A fence ends a writer's lock, but its node can still return and store the buffered writes.
  const LockedInode locked = CO_TRY(co_await LockInodeForRead(session, inode, lock::kOpen));
  if (!session.lost_writes.HasStoredLoss(inode, locked.GetInode())) co_return {};
  std::ignore = session.lost_writes.RefuseCall("execve", inode, "has lost writes");
  co_return MakePosixError(ETXTBSY);
}

Task<> RegisterWritersBeforeRelease(Session& session, const CachedInode& cached,
                                    const lock::LockRelease& release) {
  const lock::LockRights required_right = MayBeProgram(cached.inode) ? lock::kWrite : lock::kRead;
  if ((release.dropped & required_right) == 0) co_return;
  if (const std::shared_ptr<OpenFile> file = session.open_files.FindFile(cached.number)) {
    co_await RegisterWriters(session, std::vector(1, file));
  }
}

Task<> RegisterWriters(Session& session, std::vector<std::shared_ptr<OpenFile>> files) {
  LockRequests requests(session.membership.GetScope());
  for (bool has_request = false; const std::shared_ptr<OpenFile>& file : files) {
    if (has_request) co_await YieldIfOverdue();
    for (const auto& [handle_id, handle] : file->writable_handles) {
      if (!file->program_handles.insert(handle_id).second) continue;
      requests.StartRequest(LockProgram(session, file->inode, handle_id, /*is_writable=*/true));
      has_request = true;
    }
  }
  co_await requests.WaitForRequests(session.loop.ComputeDeadline(kRegistrationTimeout));
}

bool HasUnregisteredWriter(const OpenFile& file) {
  return std::ranges::any_of(file.writable_handles, [&file](const auto& entry) {
    return !file.program_handles.contains(entry.first);
  });
}

void UnregisterRemovedHandle(Session* session, OpenFile& file, HandleId handle_id) {
  if (file.program_handles.erase(handle_id) == 0 || session == nullptr) return;
  session->membership.GetScope().Spawn(session->file_locks.ReleaseLocks(
      file.inode,
      [handle_id](const file_lock::FileLock& lock) { return lock.handle == handle_id; }));
}

void RestoreProgramLocks(Session& session, OpenFile& file, LockRequests& requests) {
  if (file.writable_handle_count > 0) session.resumed_writer_inodes.insert(file.inode);
  for (const auto& [handle_id, handle] : file.writable_handles) {
    file.program_handles.insert(handle_id);
  }
  for (const HandleId handle_id : file.program_handles) {
    const bool is_writable = session.open_files.FindHandle(handle_id)->is_writable;
    requests.StartRequest(LockProgram(session, file.inode, handle_id, is_writable));
  }
}

// The query follows the requests of RestoreProgramLocks, so no program starts after it.
Task<Result<>> CheckResumedWriter(Session& session, InodeNumber inode) {
  if (!session.resumed_writer_inodes.contains(inode)) co_return {};
  const Result<> result = co_await CheckProgramIsNotRunning(session, inode);
  if (result) session.resumed_writer_inodes.erase(inode);
  // The change itself reports any other error.
  co_return !result && result.error().posix_errno == ETXTBSY ? result : Result<>();
}

Task<Result<uint64_t>> WriteUnlessProgramRuns(Session& session, InodeNumber inode,
                                              Task<Result<uint64_t>> write) {
  if (!session.resumed_writer_inodes.contains(inode)) return write;
  return WriteAfterCheck(CheckResumedWriter(session, inode), std::move(write));
}

Task<Result<>> CheckProgramIsNotRunning(Session& session, InodeNumber inode) {
  if (!CO_TRY(co_await MayBeProgram(session, inode))) co_return {};
  co_return co_await CheckByteIsUnlocked(session, inode, kExecutionOffset);
}

}  // namespace wutong::fs
