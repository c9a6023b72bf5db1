#pragma once

#include <unordered_map>

#include "fuse/coherence/queue_barrier.h"
#include "fuse/file_locks/lock_holders.h"

namespace wutong::fuse {

// Handles flock(2) and fcntl(2) locks. FLUSH and
// RELEASE end them.
class FileLockHandlers {
 public:
  FileLockHandlers(HandlerContext& context, HandleTable& handles, LockHolders& holders,
                   QueueBarrier& barrier, const IntrusiveList<Request>& unanswered_requests)
      : context_(context),
        handles_(handles),
        holders_(holders),
        barrier_(barrier),
        unanswered_requests_(unanswered_requests) {}

  Task<Result<>> HandleGetLock(Request& request);
  // SETLK and SETLKW.
  Task<Result<>> HandleSetLock(Request& request);
  // For an OPEN or CREATE. Takes SharedMemoryFiles::MakeHandleLock for the request's caller.
  Task<Result<>> SetHandleLock(Request& request, fs::HandleId handle);
  // Ends the wait of request `unique` with EINTR, if it is a SETLKW.
  void InterruptWait(uint64_t unique);
  bool MayInterruptWait(uint64_t unique) const {
    return interrupts_.contains(unique) && !interrupts_.at(unique).IsSet();
  }
  // Implements KernelCache::IsHandleClosed.
  Task<bool> IsHandleClosed(fs::HandleId handle);

 private:
  file_lock::FileLock ParseLock(Request& request) const;
  Task<Result<>> SetRequestedLock(Request& request, file_lock::FileLock requested);
  Task<Result<>> SetLock(Request& request, file_lock::FileLock lock,
                         std::function<Task<>()> after_grant);
  // Whether `lock` excludes other nodes only because an ordinary file has the name of a database's.
  Task<bool> IsOrdinaryLockFile(const Request& request, file_lock::FileLock lock);
  Task<> SynchronizeAttributes(const Request& request, const HandleTable::OpenFile& file);
  void ReportSharedMemoryConflict(fs::InodeNumber inode);

  HandlerContext& context_;
  HandleTable& handles_;
  LockHolders& holders_;
  QueueBarrier& barrier_;
  const IntrusiveList<Request>& unanswered_requests_;
  TimePoint next_report_time_;
  size_t lock_call_count_ = 0;                      // Of HandleSetLock, in progress.
  std::unordered_map<uint64_t, Event> interrupts_;  // By Request::header.unique.
};

}  // namespace wutong::fuse
