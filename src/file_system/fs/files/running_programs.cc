#include "fs/files/running_programs.h"

#include <sys/stat.h>

#include "fs/caching/inode_locks.h"

namespace wutong::fs {
namespace {

file_lock::FileLock MakeProgramLock(file_lock::FileLockType type, HandleId handle) {
  constexpr uint64_t kOffset = file_lock::LockedRange::kLastOffset + 1;
  return {.range = {type, kOffset, kOffset}, .owner = handle, .handle = handle};
}

}  // namespace

Task<> LockRunningProgram(Session& session, InodeNumber inode, HandleId handle) {
  const bool is_abandoned = false;
  // At the limit of locks, the program still runs.
  std::ignore = co_await session.file_locks.SetLock(
      inode, MakeProgramLock(file_lock::FileLockType::kShared, handle), nullptr, is_abandoned);
}

Task<Result<>> CheckProgramIsNotRunning(Session& session, InodeNumber inode) {
  const uint32_t mode =
      CO_TRY(co_await LockInodeForRead(session, inode, lock::kOpen)).GetInode().status.mode;
  if (!S_ISREG(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) co_return {};
  const std::optional<file_lock::FileLock> conflict =
      co_await session.file_locks.FindConflictingLock(
          inode, MakeProgramLock(file_lock::FileLockType::kExclusive, 0));
  if (conflict) co_return MakePosixError(ETXTBSY);
  co_return {};
}

}  // namespace wutong::fs
