#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "fuse/device.h"
#include "fuse/notifier.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// Writes notifications to a FUSE connection. Batches run on threads of their own, started on
// demand: on a shared pool, one could block the work that the blocking request waits for.
class KernelNotifier final : public Notifier {
 public:
  // `mount_device` is the "MAJOR:MINOR" of the mount.
  static Result<std::unique_ptr<KernelNotifier>> Create(int device_fd, KernelFeatures features,
                                                        std::string mount_device,
                                                        std::string mount_point);
  KernelNotifier(real_runtime::OwnedDescriptor cloned_fd,
                 real_runtime::OwnedDescriptor completion_fd, KernelFeatures features,
                 std::string mount_device, std::string mount_point)
      : cloned_fd_(std::move(cloned_fd)),
        completion_fd_(std::move(completion_fd)),
        features_(features),
        mount_device_(std::move(mount_device)),
        mount_point_(std::move(mount_point)) {}
  ~KernelNotifier() override { Disconnect(); }

  bool HasInode(fs::InodeNumber inode) override;
  bool InvalidateAttributes(fs::InodeNumber inode) override;
  bool InvalidateAllEntries() override;
  bool IsOwnThread(uint32_t thread_id) override;
  bool SupportsExpiry() const override { return features_.supports_entry_expiry; }
  void SubmitBatch(std::shared_ptr<NotificationBatch> batch) override;

  // A non-blocking clone of `device_fd`.
  int GetDeviceDescriptor() const { return cloned_fd_.Get(); }
  // Call CollectCompletions on the event loop whenever this descriptor is readable.
  int GetCompletionDescriptor() const { return completion_fd_.Get(); }
  void CollectCompletions();
  // Starts no more notifications. Returns false while one is still blocked in the kernel.
  bool TryStop();
  // Blocks until TryStop would return true, releases the connection, and completes every batch.
  void Disconnect();

 private:
  void RunThread();
  void SendBatch(const NotificationBatch& batch) const;

  real_runtime::OwnedDescriptor cloned_fd_;
  const real_runtime::OwnedDescriptor completion_fd_;
  const KernelFeatures features_;
  const std::string mount_device_;
  const std::string mount_point_;
  std::chrono::steady_clock::time_point next_submount_check_time_;
  std::vector<std::thread> threads_;
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<std::shared_ptr<NotificationBatch>> queue_;
  std::vector<std::shared_ptr<NotificationBatch>> completions_;
  size_t running_count_ = 0;
  size_t running_name_count_ = 0;  // Of the running batches, those with names.
};

}  // namespace wutong::fuse
