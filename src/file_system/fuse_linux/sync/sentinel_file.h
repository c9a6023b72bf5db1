// A hidden file of the mount whose only purpose is to be a dirty inode in the kernel. The kernel
// writes a dirty inode with a SETATTR, for whose reply sync(2) and syncfs(2) wait. No other FUSE
// inode is ever dirty without FUSE_WRITEBACK_CACHE. See journal/710-syncfs.md.
#pragma once

#include <filesystem>

#include "fuse_linux/connection/device.h"
#include "fuse_linux/connection/watchdog.h"
#include "fuse_linux/connection/worker_pool.h"

namespace wutong::fuse {

// Makes the system calls on the file, and answers the requests that they cause. Run one of its
// tasks at a time.
class SentinelFile {
 public:
  // `on_inode_write` gets the `unique` of each SETATTR by which the kernel cleans the inode.
  SentinelFile(KernelConnection& kernel, std::filesystem::path mount_point, uint64_t random_number,
               std::function<void(uint64_t)> on_inode_write, Watchdog& watchdog);

  // Returns false if `message` does not belong to this object.
  bool HandleMessage(const DeviceMessage& message);

  // Opens the file unless it is open. The first open waits for the kernel's lock on the root.
  Task<Result<>> MarkInodeDirty();
  // Leaves the inode clean, because the kernel warns if it evicts a dirty one.
  Task<> CloseFile();
  // While the file is open, one write-back of another hidden file is unanswered, so that syncfs(2)
  // fails if the connection ends. This starts a new one, and ends the old one with `posix_errno`.
  Task<Result<>> RenewWriteBack(int posix_errno);

  // Both require that the file is closed. The kernel keeps its entries and its size.
  SavedSentinel SaveState() const { return {directory_name_, size_, was_looked_up_}; }
  void RestoreState(const SavedSentinel& saved);

  bool WasLookedUp() const { return was_looked_up_; }
  // True unless the file is open through a private copy of the mount.
  bool KeepsMountBusy() const { return mount_copy_fd_ < 0; }
  WorkerPool& GetWorkers() { return workers_; }
  // The workers' exit closes the file. Destroy this object only after the connection has ended.
  void Disconnect();

 private:
  // Runs `work` while `call` waits for the request that is stored in `held_request`.
  Task<Result<>> RunDuringHeldCall(const uint64_t& held_request, std::function<bool()> call,
                                   std::function<Result<>()> work);
  Result<> OpenForWriting();
  Task<Result<>> ExtendAndShrinkFile();
  Result<> ShrinkDuringWrite(uint64_t old_size) const;
  void AnswerRequest(const DeviceMessage& message);
  void SendEntry(uint64_t unique, uint64_t node);
  fuse_attr GetAttributes(uint64_t node) const;
  void AnswerHeldWrite();
  void AnswerHeldWriteBack(int posix_errno);
  void AnswerHeldRead();

  KernelConnection& kernel_;
  const std::filesystem::path mount_point_;
  std::string directory_name_;
  const std::function<void(uint64_t)> on_inode_write_;
  Watchdog& watchdog_;
  const uint64_t page_size_;
  const std::string zeros_;
  uint64_t size_;
  bool was_looked_up_ = false;
  std::atomic<bool> expects_write_back_ = false;
  uint64_t held_write_back_node_ = 0;
  // The `unique` of each request, or 0.
  uint64_t held_write_ = 0;
  uint64_t held_read_ = 0;
  uint64_t held_write_back_ = 0;
  uint64_t new_write_back_ = 0;
  Condition request_held_;

  // These are in the workers' own descriptor tables.
  int mount_copy_fd_ = -1;
  int directory_fd_ = -1;
  int write_fd_ = -1;
  int read_fd_ = -1;
  std::array<int, 2> error_fds_ = {-1, -1};
  std::filesystem::path write_fd_path_;
  // Its threads have no descriptor of the connection, because closing the file waits for a reply.
  WorkerPool workers_{STDERR_FILENO, /*max_threads_per_kind=*/1};
};

}  // namespace wutong::fuse
