#pragma once

#include <array>

#include "fuse/coherence/open_file_refresher.h"
#include "fuse/coherence/working_directories.h"
#include "fuse/handlers/create_prefetcher.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/file_lock_handlers.h"
#include "fuse/handlers/open_handlers.h"
#include "fuse/handlers/unlink_batch_handler.h"
#include "fuse/request_statistics.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Runs each request of one FUSE connection as a task, and is the file system's KernelCache.
class RequestDispatcher final : public fs::KernelCache {
 public:
  // `state` must have no open file, because the checksums and file locks of a handle end with the
  // dispatcher that has opened it.
  RequestDispatcher(EventLoop& loop, fs::FileSystem& file_system, KernelConnection& kernel,
                    ProcessInspector& processes, ConnectionState& state,
                    RequestStatistics& statistics);

  void DispatchMessage(DeviceMessage message);
  // Fails the requests in progress with ENOTCONN. Their tasks run on until destruction.
  // Closes the handles, which the kernel cannot release any more, and with them the file locks.
  // Invalidates all attributes, so that the kernel answers no later call from its caches.
  void FailRequests();
  // Call after FailRequests. Frees the records of the kernel's inodes, unless a request still runs.
  void FreeCacheRecords();
  // Call it first. Fails the lookups of `names` that are in progress with EINTR.
  void InterruptLookups(const std::set<std::string>& names);
  // Waits for WriteBackMappedStores of every file. If this is cancelled, those continue.
  Task<> WriteBackMappings();
  // The files for which the kernel may have stores through a shared mapping.
  std::vector<FuseNodeId> ListMappedFiles();
  // Whether a file is open for writing, or one is being opened or released.
  bool HasWriters() const { return handle_change_count_ > 0 || handles_.HasWriters(); }
  const std::set<fs::InodeNumber>& GetUnmarkedFiles() const { return handles_.GetUnmarkedFiles(); }
  bool HasUnansweredFlush() const {
    return std::ranges::any_of(unanswered_requests_, [](const Request& request) {
      return request.header.opcode == FUSE_FLUSH;
    });
  }
  int64_t GetRefusedWritebackCount() const { return files_.GetRefusedWritebackCount(); }
  ExpiringSemaphore& GetWriteMemory() { return files_.GetWriteMemory(); }
  LockHolders& GetLockHolders() { return holders_; }
  OpenFileRefresher& GetRefresher() { return refresher_; }
  void SetPendingMounts(std::shared_ptr<PendingMountTracker> mounts) {
    context_.pending_mounts = std::move(mounts);
  }

  // For RequestDrain.
  HandlerContext& GetContext() { return context_; }
  // Returns nullopt if no handler is running.
  std::optional<std::string> DescribeRunningCall() const;
  // Each request that is waiting for a file lock ends without a reply, and is passed to `sink`.
  void WithdrawLockWaits(const std::function<void(DeviceMessage)>& sink);
  // Requires a complete drain. No message may be dispatched afterwards.
  SavedHandlers SaveState();
  // Call it first, in place of LockHolders::StartTracking.
  void RestoreState(const SavedHandlers& saved, std::unique_ptr<LockHolderStore> store,
                    uint64_t device);
  // The same for a result of RecoverHandlers. Dispatch no message before the end of the next task.
  void RecoverState(const SavedHandlers& saved, std::unique_ptr<LockHolderStore> store,
                    uint64_t device);
  // Returns when each reply of the crashed process has been applied, and its timeouts have ended.
  Task<> WaitForUnknownGrants();

  Task<bool> IsHandleClosed(fs::HandleId handle) override {
    return file_locks_.IsHandleClosed(handle);
  }
  Task<> PrepareUnlock(fs::InodeNumber inode) override { return holders_.PrepareUnlock(inode); }
  Task<> PrepareRemovalByPeer(fs::InodeNumber inode) override {
    handles_.RecordRequestOfPeer(inode);
    return holders_.GetNames().CommitBeforeRemovalByPeer(inode);
  }
  bool IsWrittenWithoutLock(fs::InodeNumber inode) const override {
    return handles_.GetWriters().IsWrittenWithoutLock(inode);
  }
  void RequestAppendEnd(fs::InodeNumber inode) override { context_.appends.RequestEnd(inode); }
  void InvalidateInode(fs::InodeNumber inode) override;
  void InvalidateAbsences(fs::InodeNumber directory) override;
  void InvalidateName(fs::InodeNumber inode) override;
  Task<> RefreshInode(fs::InodeNumber inode) override;
  Task<> RefreshContents(fs::InodeNumber inode, uint64_t size) override;
  uint64_t GetMinRefreshSize(fs::InodeNumber inode) override {
    return context_.cache.GetMinRefreshSize(FuseNodeId{inode});
  }
  void PublishInodeChanges(fs::InodeNumber inode) override;
  void PublishNameChanges(std::optional<fs::InodeNumber> directory) override;
  Task<> WaitForInodeInvalidation(fs::InodeNumber inode) override;
  void RecordBufferMark(fs::InodeNumber inode) override { handles_.MirrorFlushState(inode); }
  void RecordStoredLoss(fs::InodeNumber inode) override;
  void RecordEndedRefusal(fs::InodeNumber inode) override;
  void RecordFailedHandle(fs::HandleId handle, Version failure_version) override;
  void RecordLostLock(fs::InodeNumber inode, bool had_file_lock) override;
  void RecordTimeQuery(fs::InodeNumber directory, fs::InodeNumber parent,
                       std::string_view name) override {
    create_prefetcher_.RecordTimeQuery(directory, parent, name);
  }
  void InvalidateAll() override {
    context_.cache.RevokeAll();
    refresher_.StartRefreshes();
    working_directories_.RecordLostNameLock(std::nullopt);
  }
  Task<std::vector<fs::InodeNumber>> SelectFormerHolderFiles(
      std::vector<fs::InodeNumber> inodes) override {
    return holders_.SelectFormerHolderFiles(std::move(inodes));
  }

 private:
  static constexpr size_t kOpcodeLimit = 64;

  Task<> RunRequest(DeviceMessage message);
  Task<Result<>> RunHandler(Request& request);
  Task<Result<>> StartHandler(Request& request);
  Task<> RunRefresh(fs::InodeNumber inode);
  void HandleForget(const DeviceMessage& message);
  Task<> AbortKilledCallers();
  void AbortRequest(Request& request);
  int64_t CountStalledRequests() const;

  RequestStatistics& statistics_;
  HandlerContext context_;
  HandleTable handles_{context_};
  LockHolders holders_{context_, handles_};
  WorkingDirectories working_directories_{context_};
  OpenFileRefresher refresher_{context_};
  WriteOverlay overlay_;
  QueueBarrier& barrier_ = context_.barrier;
  FileHandlers files_{context_, handles_, overlay_, barrier_};
  UnlinkBatchHandler unlinks_{context_};
  IntrusiveList<Request> unanswered_requests_;
  FileLockHandlers file_locks_{context_, handles_, holders_, barrier_, unanswered_requests_};
  CopyGuard copy_guard_{context_};
  OpenHandlers opens_{context_, handles_, overlay_, file_locks_, copy_guard_};
  CreatePrefetcher create_prefetcher_{context_, unanswered_requests_};
  std::array<int64_t*, kOpcodeLimit> request_counts_{};
  int64_t& aborted_count_ = context_.loop.GetMetrics().GetValue("fuse_aborted_requests_total");
  std::map<uint64_t, std::function<void(DeviceMessage)>> withdrawn_waits_;  // By `unique`.
  std::optional<TimePoint> disconnect_time_;
  bool has_refused_caller_ = false;
  bool has_unreported_crash_ = false;  // It may have lost writes, and no SYNCFS has followed.
  int handle_change_count_ = 0;
  int running_handler_count_ = 0;
  Condition request_suspended_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
