#include "fuse/handlers/file_lock_handlers.h"

#include <fcntl.h>

#include "fuse/pages/mapped_stores.h"

namespace wutong::fuse {
namespace {

constexpr Duration kTransferPollInterval = 200us;
constexpr Duration kMinReportInterval = 10s;
constexpr uint64_t kMinLmdbLockFileSize = 128;  // Its header alone takes two cache lines.

// The caller of any other write still has its file open, and can be waiting for the peer that asks.
bool MayDeferRelease(const Request& request) {
  if (request.header.opcode != FUSE_WRITE) return request.header.opcode == FUSE_READ;
  ArgumentReader arguments({request.argument_bytes.data(), request.argument_bytes.size()});
  return (arguments.ReadStruct<fuse_write_in>().write_flags & FUSE_WRITE_CACHE) != 0;
}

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
  file_lock::FileLock lock = ParseLock(request);
  if (context_.kernel.IsOwnThread(request.header.pid)) {  // DescriptorScan asks for the handle.
    request.SendReply(fuse_lk_out{.lk = {lock.handle, lock.handle, F_RDLCK}});
    co_return Result<>{};
  }
  const HandleTable::FileCall file = handles_.BeginCall(lock.handle);
  if (co_await IsOrdinaryLockFile(request, lock)) lock.range.excludes_other_nodes = false;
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
  interrupts_.try_emplace(request.header.unique);
  const Result<> result = co_await SetRequestedLock(request, ParseLock(request));
  interrupts_.erase(request.header.unique);
  co_return result;
}

Task<Result<>> FileLockHandlers::SetRequestedLock(Request& request, file_lock::FileLock requested) {
  const HandleTable::FileCall file = handles_.BeginCall(requested.handle);
  // The next holder may be on another node. A shared lock can replace an exclusive one.
  if (requested.range.type == file_lock::FileLockType::kExclusive) {
    file->record->was_locked_exclusively = true;
  } else if (file->record->was_locked_exclusively && !IsSharedMemoryInUse(context_, file->inode)) {
    co_await WriteBackMappedStores(context_, file->record);
  }
  // An unlock or a downgrade can split an exclusive range.
  if (requested.range.type == file_lock::FileLockType::kExclusive ||
      context_.file_system.HasExclusiveFileLock(file->inode, requested.handle, requested.owner)) {
    co_await KeepBoundaryPages(context_, file->inode, requested.handle, requested.range.first,
                               requested.range.last + 1, OriginalPages::Purpose::kLock);
  }
  file_lock::FileLock lock = requested;
  bool is_ordinary = co_await IsOrdinaryLockFile(request, requested);
  if (is_ordinary) lock.range.excludes_other_nodes = false;
  const auto after_grant = [&]() -> Task<> {
    // The previous holder may have created the database.
    if (is_ordinary) is_ordinary = co_await IsOrdinaryLockFile(request, requested);
    co_await SynchronizeAttributes(request, *file);
  };
  CO_TRY(co_await SetLock(request, lock, after_grant));
  if (lock != requested && !is_ordinary) {
    lock.range.type = file_lock::FileLockType::kUnlocked;
    CO_TRY(co_await SetLock(request, std::exchange(lock, requested), {}));
    CO_TRY(co_await SetLock(request, lock, after_grant));
  }
  holders_.RecordGrant(lock);
  // If the caller has been killed since the grant, the close of its descriptor ends the lock.
  request.SendReply();
  co_return Result<>{};
}

Task<Result<>> FileLockHandlers::SetHandleLock(Request& request, fs::HandleId handle) {
  const HandleTable::FileCall file = handles_.BeginCall(handle);
  file_lock::FileLock lock = SharedMemoryFiles::MakeHandleLock(handle);
  lock.pid = std::to_underlying(handles_.FindOpenerProcess(handle));
  // A peer's removal of the file may have preceded the grant. Its successor is another inode.
  Result<fs::Attributes> attributes;
  const auto after_grant = [&]() -> Task<> {
    attributes = co_await context_.file_system.GetAttributes(file->inode);
  };
  CO_TRY(co_await SetLock(request, lock, after_grant));
  // This node's own removal could equally have followed the open.
  if (CO_TRY(attributes).status.link_count == 0 &&
      !context_.shared_memory_files.IsRemovedLocally(file->inode)) {
    co_return MakePosixError(ENOENT);
  }
  if (!request.status.is_abandoned) holders_.RecordGrant(lock);
  co_return Result<>{};
}

Task<Result<>> FileLockHandlers::SetLock(Request& request, file_lock::FileLock lock,
                                         std::function<Task<>()> after_grant) {
  if (lock.range.IsExclusiveAcrossNodes()) CO_TRY(holders_.ReserveRecords(lock_call_count_ + 1));
  if (lock.range.type != file_lock::FileLockType::kUnlocked) {
    // The reads of a handle that has lost its lock must fail.
    context_.cache.ReviewFileTimeout(handles_.GetFile(lock.handle).record,
                                     /*forbids_timeouts=*/true);
    handles_.GetWriters().RecordLock(handles_.GetFile(lock.handle).inode, lock.handle,
                                     context_.processes.GetThreadId(lock.pid));
  }
  const uint64_t unique = request.header.unique;
  Event* interrupt = request.header.opcode == FUSE_SETLKW ? &interrupts_[unique] : nullptr;
  ++lock_call_count_;
  const Result<> result = co_await context_.file_system.SetFileLock(
      lock, interrupt, std::move(after_grant), &request.status);
  --lock_call_count_;
  if (result && lock.range.type != file_lock::FileLockType::kUnlocked) {
    handles_.RecordLock(lock.handle);
  }
  if (lock.range.excludes_other_nodes && !result && GetPosixErrno(result.error()) == ENOLCK) {
    ReportSharedMemoryConflict(request.inode);
  }
  co_return result;
}

// LMDB opens its lock file with O_RDWR, and sets its size under an exclusive lock, which needs no
// distinction.
Task<bool> FileLockHandlers::IsOrdinaryLockFile(const Request& request, file_lock::FileLock lock) {
  if (!lock.range.excludes_other_nodes ||
      !context_.shared_memory_files.HasAmbiguousName(request.header.nodeid)) {
    co_return false;
  }
  if (lock.range.type != file_lock::FileLockType::kShared ||
      !handles_.GetFile(lock.handle).IsMappable()) {
    co_return true;
  }
  const auto attributes = co_await context_.file_system.GetAttributes(request.inode);
  if (!attributes) co_return false;
  co_return attributes->status.size < kMinLmdbLockFileSize;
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
    return request.node == node && request.start_time <= now && MayDeferRelease(request);
  };
  while (std::ranges::any_of(unanswered_requests_, is_earlier_transfer)) {
    co_await Sleep(kTransferPollInterval);
  }
  // A large reply counts as answered before it is written. A further one shows that the handle is
  // still in use.
  const uint64_t reply_count =
      handles_.IsOpen(handle) ? handles_.GetFile(handle).started_reply_count : 0;
  while (handles_.IsOpen(handle) && handles_.GetFile(handle).started_reply_count == reply_count &&
         handles_.GetFile(handle).written_reply_count < reply_count) {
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
