// Makes sync(2) and syncfs(2) wait for this node's writes on a kernel that sends no FUSE_SYNCFS.
// While a file is open for writing, the SentinelFile is dirty, or its SETATTR is unanswered and
// blocks the mount's flusher thread. Where neither can be achieved, writes are synchronous.
// The SyncMount exists for as long as the sentinel is open.
#pragma once

#include "fuse/dispatcher.h"
#include "fuse_linux/sync/sentinel_file.h"
#include "fuse_linux/sync/sync_mount.h"

namespace wutong::fuse {

class SyncCalls {
 public:
  SyncCalls(real_runtime::RealEventLoop& loop, fs::FileSystem& file_system,
            KernelConnection& kernel, ProcessInspector& processes, RequestDispatcher& dispatcher,
            std::filesystem::path mount_point, Watchdog& watchdog);

  SentinelFile& GetSentinel() { return sentinel_; }
  // Passes `message`, which is not the sentinel's, to the dispatcher. One that can leave an
  // unflushed change first waits until the sentinel is dirty.
  void DispatchMessage(DeviceMessage message);
  void Disconnect();
  // Starts to close the sentinel although files are open, and returns whether that is complete.
  // Every change must be durable, and no mapping may have a page.
  bool Suspend();
  // Call it before the next message that can lead to a change.
  void Resume();
  std::array<WorkerPool*, 2> GetWorkers() {
    return {&sentinel_.GetWorkers(), &sync_mount_.GetWorkers()};
  }

 private:
  struct Synchronization {
    Event completed;
    Result<> result;
  };

  Task<> MaintainSentinel();
  Task<> MarkSentinelDirty();
  Task<> CloseSentinel();
  Task<> HandleInodeWrite();
  Task<Result<>> SynchronizeFiles();
  Task<> RunSynchronization(std::shared_ptr<Synchronization> synchronization);
  Task<> WaitUntilCallersAreKilled();
  int64_t CountDrops() const;
  Task<> ReportNewDrops();
  Task<> RenewWriteBack(int posix_errno);
  bool IsSentinelNeeded() const;
  void RecordInodeWrite(uint64_t unique);
  void AnswerInodeWrite();
  Task<> ExpireDeferredMessages();
  void DispatchDeferredMessages();

  EventLoop& loop_;
  fs::FileSystem& file_system_;
  KernelConnection& kernel_;
  RequestDispatcher& dispatcher_;
  SentinelFile sentinel_;
  SyncMount sync_mount_;
  bool is_dirty_ = false;
  bool is_closing_ = false;
  bool is_idle_ = true;  // MaintainSentinel waits for a change.
  bool is_suspended_ = false;
  bool defers_reads_ = false;  // From Resume until the sentinel is dirty.
  bool has_failed_ = false;    // The latest attempt to mark the sentinel dirty.
  bool has_new_change_ = false;
  uint64_t inode_write_ = 0;  // The `unique` of the unanswered SETATTR, or 0.
  const int64_t& file_drop_count_ = loop_.GetMetrics().GetValue("fs_write_drops_total");
  int64_t reported_drop_count_ = file_drop_count_;
  TimePoint renewal_time_;
  TimePoint last_use_time_;
  TimePoint fast_poll_deadline_;
  std::optional<TimePoint> deferral_deadline_;
  std::vector<DeviceMessage> deferred_messages_;
  Condition state_changed_;
  Condition message_deferred_;
  TaskScope synchronizations_{loop_};  // Like requests, they continue after Disconnect.
  TaskScope tasks_;
};

}  // namespace wutong::fuse
