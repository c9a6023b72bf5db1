#include "fuse/file_lock_handlers.h"

#include <fcntl.h>

namespace wutong::fuse {
namespace {

file_lock::FileLock ParseLock(const fuse_lk_in& arguments) {
  file_lock::FileLockType type = file_lock::FileLockType::kUnlocked;
  if (arguments.lk.type == F_RDLCK) type = file_lock::FileLockType::kShared;
  if (arguments.lk.type == F_WRLCK) type = file_lock::FileLockType::kExclusive;
  return {.range = {type, arguments.lk.start, arguments.lk.end,
                    (arguments.lk_flags & FUSE_LK_FLOCK) != 0},
          .owner = arguments.owner,
          .handle = arguments.fh,
          .pid = arguments.lk.pid};
}

}  // namespace

Task<Result<>> FileLockHandlers::HandleGetLock(Request& request) {
  const file_lock::FileLock lock = ParseLock(request.arguments.ReadStruct<fuse_lk_in>());
  const HandleTable::FileCall file = handles_.BeginCall(lock.handle);
  const std::optional<file_lock::FileLock> conflict =
      CO_TRY(co_await context_.file_system.FindConflictingFileLock(lock));
  fuse_lk_out reply{.lk = {.type = F_UNLCK}};
  if (conflict) {
    const uint32_t type =
        conflict->range.type == file_lock::FileLockType::kShared ? F_RDLCK : F_WRLCK;
    reply.lk = {conflict->range.first, conflict->range.last, type, conflict->pid};
  }
  request.SendReply(reply);
  co_return Result<>{};
}

Task<Result<>> FileLockHandlers::HandleSetLock(Request& request) {
  const file_lock::FileLock lock = ParseLock(request.arguments.ReadStruct<fuse_lk_in>());
  const HandleTable::FileCall file = handles_.BeginCall(lock.handle);
  const uint64_t unique = request.header.unique;
  Event* interrupt = request.header.opcode == FUSE_SETLKW ? &interrupts_[unique] : nullptr;
  const Result<> result = co_await context_.file_system.SetFileLock(lock, interrupt);
  interrupts_.erase(unique);
  CO_TRY(result);
  if (lock.range.type != file_lock::FileLockType::kUnlocked) {
    co_await context_.pages.WaitForPageInvalidation(file->inode);
    std::ignore = co_await context_.responder.UpdateSize(file->inode);
  }
  // The caller was killed, and its descriptors may have been closed before the lock was granted.
  if (!request.SendReply() && !lock.range.is_flock) {
    co_await context_.file_system.ReleaseFileLocks(lock.handle, lock.owner);
  }
  co_return Result<>{};
}

void FileLockHandlers::InterruptWait(uint64_t unique) {
  const auto found = interrupts_.find(unique);
  if (found != interrupts_.end()) found->second.Set();
}

}  // namespace wutong::fuse
