#pragma once

#include <unistd.h>

#include <filesystem>
#include <map>

#include "fuse/handover/handle_generation.h"
#include "fuse/policy/kernel_types.h"
#include "fuse_linux/connection/worker_pool.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// The node's own descriptors of the files that can be mapped for writing, through which it writes
// their pages back. They permit neither reads nor writes, so they block neither execve(2) nor a
// later lease. Implements the methods of KernelConnection that have the same names.
class MappedFileDescriptors {
 public:
  // `device` is the st_dev of the mount, and `device_fd` a descriptor of its connection.
  MappedFileDescriptors(EventLoop& loop, std::filesystem::path mount_point, uint64_t device,
                        int device_fd, const HandleGeneration& generation);

  void AddMappableHandle(FuseNodeId node);
  void RemoveMappableHandle(FuseNodeId node);
  Task<> PrepareWriteBack(FuseNodeId node);
  Task<bool> WriteBackPages(FuseNodeId node, bool locks_inode);
  // Starts to close the descriptors, which later calls open again. Returns whether there was one.
  bool CloseDescriptors();

  // Stopping them closes the descriptors.
  WorkerPool& GetWorkers() { return workers_; }

 private:
  struct File {
    size_t handle_count = 0;
    bool needs_descriptor = false;
    int fd = -1;
    Event mounted;
    Event opened;
    Condition changed;
  };

  // Copies the mount at once, before a syncfs(2) can prevent that. Opens the file's descriptor when
  // it is needed, and closes it after the file's last handle.
  Task<> MaintainDescriptor(FuseNodeId node, std::shared_ptr<File> file);

  const std::filesystem::path mount_point_;
  const uint64_t device_;
  const int device_fd_;
  const HandleGeneration& generation_;
  std::map<FuseNodeId, std::shared_ptr<File>> files_;
  // A detached copy of the mount, so that the descriptors do not keep the mount busy. Like those,
  // it is in the descriptor table of `workers_`.
  int mount_fd_ = -1;
  size_t mount_user_count_ = 0;
  Semaphore mount_mutex_;
  WorkerPool workers_{STDERR_FILENO};  // Its threads must not keep the connection alive.
  TaskScope tasks_;
};

}  // namespace wutong::fuse
