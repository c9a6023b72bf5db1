#pragma once

#include <filesystem>
#include <future>

#include "fuse/kernel_connection.h"
#include "fuse_linux/connection/connection.h"
#include "fuse_linux/connection/eviction_monitor.h"
#include "fuse_linux/connection/large_replies.h"
#include "fuse_linux/connection/mapped_file_descriptors.h"
#include "fuse_linux/connection/timeout_guard.h"
#include "fuse_linux/connection/watchdog.h"
#include "fuse_linux/connection/worker_pool.h"

namespace wutong::fuse {

// The kernel of a real mount.
class LinuxKernel final : public KernelConnection {
 public:
  // `connection` must outlive the result. `mount_device` is the "MAJOR:MINOR" of the mount.
  static Result<std::unique_ptr<LinuxKernel>> Create(Connection& connection,
                                                     std::filesystem::path mount_point,
                                                     std::string mount_device,
                                                     const SavedWatchdog* predecessor);

  WorkerPool& GetWorkers() { return workers_; }
  WorkerPool& GetWriteBackWorkers() { return mapped_files_->GetWorkers(); }
  MappedFileDescriptors& GetMappedFiles() { return *mapped_files_; }
  Watchdog& GetWatchdog() { return *watchdog_; }
  // Only starts the drop. Call Disconnect next.
  void DropPagesOfOpenFiles();
  // Fails requests until no worker is blocked, and releases this object's hold on the connection.
  // If that takes long, it continues on a thread, for which the destructor waits.
  void Disconnect();

  const KernelFeatures& GetFeatures() const override { return device_.GetFeatures(); }
  bool SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) override;
  Task<> SendLargeReply(uint64_t unique, std::vector<Buffer> pieces) override;
  void GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                     TimeoutFields entry_timeout) override;
  GrantSlot AddGrant(FuseNodeId node) override { return watchdog_->GetGrants().AddGrant(node); }
  void RemoveGrant(GrantSlot slot) override { watchdog_->GetGrants().RemoveGrant(slot); }
  GrantSlot AddOpenFile(FuseNodeId node) override {
    return watchdog_->GetOpenFiles().AddGrant(node);
  }
  void RemoveOpenFile(GrantSlot slot) override { watchdog_->GetOpenFiles().RemoveGrant(slot); }
  bool QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset, uint32_t size) override;
  bool HasInode(FuseNodeId node) override;
  bool InvalidateAttributes(FuseNodeId node) override;
  Task<> InvalidateLargeFile(FuseNodeId node) override;
  Task<> ReleaseLargeFile(uint64_t unique) override;
  Task<> DropPages(FuseNodeId node, uint64_t offset, uint64_t size) override;
  void AddMappableHandle(FuseNodeId node) override { mapped_files_->AddMappableHandle(node); }
  void RemoveMappableHandle(FuseNodeId node) override { mapped_files_->RemoveMappableHandle(node); }
  Task<> PrepareWriteBack(FuseNodeId node) override {
    return mapped_files_->PrepareWriteBack(node);
  }
  Task<bool> WriteBackPages(FuseNodeId node, bool locks_inode) override {
    return mapped_files_->WriteBackPages(node, locks_inode);
  }
  bool IsWriteBackThread(uint32_t pid) const override {
    return mapped_files_->GetWorkers().IsWorkerThread(static_cast<pid_t>(pid));
  }
  Task<> ExpireEntries(FuseNodeId directory, std::vector<std::string> names) override;
  Task<std::optional<fs::InodeStatus>> RefreshAttributes(RefreshTarget target) override;
  Task<> RefreshSize(RefreshTarget target) override;
  Task<std::optional<uint64_t>> ReadCachedSize(RefreshTarget target) override;
  Task<> ProbeInodeLock(FuseNodeId node, ThreadId thread_id, uint64_t serial_number) override;
  Task<> LookUpPath(std::string path) override;
  bool IsOwnThread(uint32_t pid) const override {
    return workers_.IsWorkerThread(static_cast<pid_t>(pid));
  }

 private:
  // Returns 0 or the errno. Call it on the event loop.
  int SendNotification(fuse_notify_code code, iovec message);
  // Call it on a worker.
  Result<real_runtime::OwnedDescriptor> OpenNode(FuseNodeId node) const;

  LinuxKernel(Connection& connection, real_runtime::OwnedDescriptor cloned_fd)
      : connection_(connection), cloned_fd_(std::move(cloned_fd)) {}

  Connection& connection_;
  Device& device_ = connection_.GetDevice();
  real_runtime::OwnedDescriptor cloned_fd_;  // For notifications.
  std::filesystem::path mount_point_;
  std::string mount_device_;
  bool has_reported_refresh_failure_ = false;
  std::unique_ptr<MappedFileDescriptors> mapped_files_;
  LargeReplies large_replies_;
  EvictionMonitor eviction_monitor_;
  std::unique_ptr<TimeoutGuard> guard_;
  std::unique_ptr<Watchdog> watchdog_;
  WorkerPool workers_{cloned_fd_.Get()};
  std::future<void> final_page_drop_;
  std::jthread request_drainer_;
};

}  // namespace wutong::fuse
