// Since Linux 7.0, sync(2) does not wait for the SentinelFile. It does send a FUSE_SYNCFS to each
// file system of type "fuseblk", and waits for the reply. This is such a file system: it has no
// files, is attached to no mount namespace, and uses a loop device of size 0.
#pragma once

#include "fuse/process_inspector.h"
#include "fuse_linux/connection/device.h"
#include "fuse_linux/connection/worker_pool.h"
#include "real_runtime/real_event_loop.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

class SyncMount {
 public:
  // Each sync(2) waits for one call of `synchronize_files`, unless its caller is killed.
  SyncMount(real_runtime::RealEventLoop& loop, KernelConnection& kernel,
            ProcessInspector& processes, std::function<Task<Result<>>()> synchronize_files);

  // Does nothing if the mount exists.
  Task<Result<>> CreateMount();
  // Ends the wait of all callers.
  void RemoveMount();
  WorkerPool& GetWorkers() { return workers_; }
  void Disconnect();

 private:
  struct Connection {
    Connection(EventLoop& loop, real_runtime::OwnedDescriptor fuse_device)
        : descriptor(std::move(fuse_device)), tasks(loop) {}

    real_runtime::OwnedDescriptor descriptor;
    Device device{descriptor.Get()};
    TaskScope tasks;
  };

  Task<Result<>> OpenConnection();
  Result<> MountOnLoopDevice(int device_fd);
  Task<> ReadRequests();
  Task<> HandleSyncRequest(fuse_in_header header);
  Task<> WaitUntilKilled(ThreadId thread_id);

  real_runtime::RealEventLoop& loop_;
  KernelConnection& kernel_;
  ProcessInspector& processes_;
  const std::function<Task<Result<>>()> synchronize_files_;
  std::optional<Connection> connection_;

  // These belong to the worker, which has no descriptor of the connection: the last close of the
  // mount waits for a reply, or for the end of the connection.
  int loop_device_fd_ = -1;
  int mount_fd_ = -1;
  WorkerPool workers_{STDERR_FILENO, /*max_threads_per_kind=*/1};
  TaskScope unmounts_{loop_};
};

}  // namespace wutong::fuse
