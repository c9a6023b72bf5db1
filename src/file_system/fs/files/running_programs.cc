#include "fs/files/running_programs.h"

#include "fs/caching/inode_locks.h"
#include "fs/permissions.h"

namespace wutong::fs {
namespace {

using file_lock::kWriterLockOffset;
constexpr uint64_t kExecutionOffset = file_lock::LockedRange::kLastOffset + 1;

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
  co_return IsExecutableFile(locked.GetInode().status.mode) || locked.GetInode().was_executable;
}

}  // namespace

// Each side locks before it checks, so that two concurrent opens cannot both succeed.
Task<Result<>> RegisterProgramHandle(Session& session, HandleId handle_id) {
  const std::shared_ptr<Handle> handle = session.open_files.FindHandle(handle_id);
  const InodeNumber inode = handle->file->inode;
  if (handle->is_writable) {
    if (!CO_TRY(co_await MayBeProgram(session, inode))) co_return {};
    // A refused writer must not fail further starts of a running program.
    CO_TRY(co_await CheckByteIsUnlocked(session, inode, kExecutionOffset));
  }
  handle->file->program_handles.insert(handle_id);
  co_await LockProgram(session, inode, handle_id, handle->is_writable);
  co_return co_await CheckByteIsUnlocked(
      session, inode, handle->is_writable ? kExecutionOffset : kWriterLockOffset);
}

void RestoreProgramLocks(Session& session, const OpenFile& file) {
  for (const HandleId handle_id : file.program_handles) {
    const bool is_writable = session.open_files.FindHandle(handle_id)->is_writable;
    session.membership.GetScope().Spawn(LockProgram(session, file.inode, handle_id, is_writable));
  }
}

Task<Result<>> CheckProgramIsNotRunning(Session& session, InodeNumber inode) {
  if (!CO_TRY(co_await MayBeProgram(session, inode))) co_return {};
  co_return co_await CheckByteIsUnlocked(session, inode, kExecutionOffset);
}

}  // namespace wutong::fs
