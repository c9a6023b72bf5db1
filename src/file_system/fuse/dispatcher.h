#pragma once

#include <array>

#include "fuse/file_handlers.h"
#include "fuse/file_lock_handlers.h"
#include "fuse/open_handlers.h"
#include "fuse/request_statistics.h"
#include "fuse/responder.h"
#include "fuse/unlink_batch_handler.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Runs each request of one FUSE connection as a task, and is the file system's KernelCache.
class RequestDispatcher final : public fs::KernelCache {
 public:
  RequestDispatcher(EventLoop& loop, fs::FileSystem& file_system, Device& device,
                    Notifier& notifier, TimeoutGuard& guard, Watchdog& watchdog,
                    RequestStatistics& statistics);

  void DispatchMessage(DeviceMessage message);
  // Fails the requests in progress with ENOTCONN. Their tasks run on until destruction.
  // Closes the handles, which the kernel cannot release any more, and with them the file locks.
  // Invalidates all attributes, so that the kernel answers no later call from its caches.
  void FailRequests();
  ExpiringSemaphore& GetWriteMemory() { return files_.GetWriteMemory(); }

  Task<bool> IsHandleClosed(fs::HandleId handle) override {
    return file_locks_.IsHandleClosed(handle);
  }
  void RecordLostLock(fs::InodeNumber inode, bool had_file_lock) override;
  void InvalidateInode(fs::InodeNumber inode) override;
  Task<> WaitForInodeInvalidation(fs::InodeNumber inode) override;
  Task<> InvalidateEntries(fs::InodeNumber directory) override;
  Task<> InvalidateName(fs::InodeNumber directory) override;
  Task<> WaitForInodeChanges(fs::InodeNumber inode) override {
    return changes_.WaitForInodeChanges(inode);
  }
  Task<> WaitForNameChanges(std::optional<fs::InodeNumber> directory) override {
    return changes_.WaitForNameChanges(directory);
  }

 private:
  static constexpr size_t kOpcodeLimit = 64;

  Task<> RunRequest(DeviceMessage message);
  Task<Result<>> StartHandler(Request& request);
  void HandleForget(DeviceMessage& message);
  Task<> AbortKilledCallers();
  int64_t CountStalledRequests() const;
  void ExtendTimeouts(PendingReply& reply);
  Task<> InvalidateLateEntry(EntryKey key);
  bool IsDirectoryBusy(fs::InodeNumber directory) const;

  Device& device_;
  RequestStatistics& statistics_;
  PendingReplies replies_;
  EntryTracker entries_;
  ReaderThreads readers_;
  InodeRecordTable records_;
  PageTracker pages_;
  PageChecksums checksums_;
  InodeTracker inodes_;
  DirectoryNodes nodes_;
  LocalChanges changes_;
  Responder responder_;
  HandlerContext context_;
  HandleTable handles_{context_, device_};
  WriteOverlay overlay_;
  OpenHandlers opens_{context_, handles_, overlay_};
  FileHandlers files_{context_, device_, handles_, overlay_};
  UnlinkBatchHandler unlinks_{context_};
  IntrusiveList<Request> unanswered_requests_;
  QueueBarrier barrier_{device_.GetDescriptor()};
  FileLockHandlers file_locks_{context_, handles_, barrier_, unanswered_requests_};
  std::array<int64_t*, kOpcodeLimit> request_counts_{};
  Condition request_suspended_;
  TaskScope tasks_;
};

}  // namespace wutong::fuse
