#include "fuse/file_lock_handlers.h"

#include <fcntl.h>

namespace wutong::fuse {
namespace {

constexpr Duration kTransferPollInterval = 200us;
constexpr Duration kMinReportInterval = 10s;

}  // namespace

file_lock::FileLock FileLockHandlers::ParseLock(Request& request) const {
  const auto arguments = request.arguments.ReadStruct<fuse_lk_in>();
  file_lock::FileLockType type = file_lock::FileLockType::kUnlocked;
  if (arguments.lk.type == F_RDLCK) type = file_lock::FileLockType::kShared;
  if (arguments.lk.type == F_WRLCK) type = file_lock::FileLockType::kExclusive;
  file_lock::LockedRange range{type, arguments.lk.start, arguments.lk.end,
                               (arguments.lk_flags & FUSE_LK_FLOCK) != 0};
  range.excludes_other_nodes =
      context_.shared_memory_files.IsMappingLock(request.header.nodeid, range);
  return {
      .range = range, .owner = arguments.owner, .handle = arguments.fh, .pid = arguments.lk.pid};
}

Task<Result<>> FileLockHandlers::HandleGetLock(Request& request) {
  const file_lock::FileLock lock = ParseLock(request);
  const HandleTable::FileCall file = handles_.BeginCall(lock.handle);
  const std::optional<file_lock::FileLock> conflict =
      CO_TRY(co_await context_.file_system.FindConflictingFileLock(lock));
  fuse_lk_out reply{.lk = {.type = F_UNLCK}};
  if (conflict) {
    const uint32_t type =
        conflict->range.type == file_lock::FileLockType::kShared ? F_RDLCK : F_WRLCK;
    reply.lk = {conflict->range.first, conflict->range.last, type, conflict->pid};
    if (lock.range.excludes_other_nodes && conflict->pid == 0)
      ReportSharedMemoryConflict(file->inode);
  }
  request.SendReply(reply);
  co_return Result<>{};
}

Task<Result<>> FileLockHandlers::HandleSetLock(Request& request) {
  const file_lock::FileLock lock = ParseLock(request);
  const HandleTable::FileCall file = handles_.BeginCall(lock.handle);
  if (lock.range.IsExclusiveAcrossNodes()) CO_TRY(holders_.ReserveRecords(lock_call_count_ + 1));
  const uint64_t unique = request.header.unique;
  Event* interrupt = request.header.opcode == FUSE_SETLKW ? &interrupts_[unique] : nullptr;
  ++lock_call_count_;
  const Result<> result = co_await context_.file_system.SetFileLock(
      lock, interrupt, [&] { return SynchronizeAttributes(request, *file); });
  --lock_call_count_;
  interrupts_.erase(unique);
  if (lock.range.excludes_other_nodes && !result && GetPosixErrno(result.error()) == ENOLCK) {
    ReportSharedMemoryConflict(file->inode);
  }
  CO_TRY(result);
  holders_.RecordGrant(lock);
  // The caller was killed, and its descriptors may have been closed before the lock was granted.
  if (!request.SendReply() && !lock.range.is_flock) {
    co_await context_.file_system.ReleaseFileLocks(lock.handle, lock.owner);
  }
  co_return Result<>{};
}

// After an error, the caller's next request for the attributes fails too.
Task<> FileLockHandlers::SynchronizeAttributes(const Request& request,
                                               const HandleTable::OpenFile& file) {
  if (const auto attributes = co_await context_.file_system.GetAttributes(file.inode)) {
    std::ignore = co_await context_.cache.PrepareAttributes(file.record, *attributes,
                                                            ReplyKind::kChange, *request.call);
  }
}

// The kernel queues RELEASE during the last close. A read-ahead or write-back of the handle defers
// that until its reply.
Task<bool> FileLockHandlers::IsHandleClosed(fs::HandleId handle) {
  if (!handles_.IsOpen(handle)) co_return true;
  const FuseNodeId node = handles_.GetFile(handle).record->GetNode();
  co_await barrier_.WaitForQueuedRequests(node);
  const auto is_earlier_transfer = [node, now = context_.loop.GetTime()](const Request& request) {
    return request.node == node && request.start_time <= now &&
           (request.header.opcode == FUSE_READ || request.header.opcode == FUSE_WRITE);
  };
  while (std::ranges::any_of(unanswered_requests_, is_earlier_transfer)) {
    co_await Sleep(kTransferPollInterval);
  }
  if (handles_.IsOpen(handle)) co_await barrier_.WaitForQueuedRequests(node);
  co_return !handles_.IsOpen(handle);
}

void FileLockHandlers::ReportSharedMemoryConflict(fs::InodeNumber inode) {
  if (context_.loop.GetTime() < next_report_time_) return;
  next_report_time_ = context_.loop.GetTime() + kMinReportInterval;
  Log(LogLevel::kWarning,
      "lock refused: path={:?} is shared memory that another node is using. SQLite in WAL mode and "
      "LMDB work on one node at a time; for several, use journal_mode=DELETE, or MDB_NOLOCK with "
      "MDB_RDONLY",
      context_.file_system.DescribePath(inode));
}

void FileLockHandlers::InterruptWait(uint64_t unique) {
  const auto found = interrupts_.find(unique);
  if (found != interrupts_.end()) found->second.Set();
}

}  // namespace wutong::fuse
