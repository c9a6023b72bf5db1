#include "fuse_linux/sync/sync_mount.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/sync/loop_device.h"
#include "real_runtime/descriptor_watcher.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

constexpr WorkerPool::WorkKind kMountThread = WorkerPool::WorkKind::kDescriptors;
constexpr Duration kKillCheckInterval = 100ms;

}  // namespace

SyncMount::SyncMount(real_runtime::RealEventLoop& loop, KernelConnection& kernel,
                     ProcessInspector& processes, std::function<Task<Result<>>()> synchronize_files)
    : loop_(loop),
      kernel_(kernel),
      processes_(processes),
      synchronize_files_(std::move(synchronize_files)) {}

Task<Result<>> SyncMount::CreateMount() {
  if (connection_ || !kernel_.GetFeatures().sends_fuseblk_syncfs) co_return {};
  const Result<> result = co_await OpenConnection();
  if (!result) RemoveMount();
  co_return result;
}

void SyncMount::RemoveMount() {
  if (!connection_) return;
  connection_.reset();
  unmounts_.Spawn(workers_.RunWork(kMountThread, [this] { close(std::exchange(mount_fd_, -1)); }));
}

// The worker's exit closes the mount and the loop device. Stop does not wait for that.
void SyncMount::Disconnect() {
  workers_.Stop();
  connection_.reset();
}

Task<Result<>> SyncMount::OpenConnection() {
  OwnedDescriptor descriptor = CO_TRY(OpenFuseDevice());
  const int device_fd = descriptor.Get();
  Connection& connection = connection_.emplace(loop_, std::move(descriptor));
  const Result<> disconnected = MakePosixError(ENOTCONN);
  CO_TRY(co_await workers_.RunFunction(kMountThread, disconnected,
                                       [this, device_fd] { return MountOnLoopDevice(device_fd); }));
  CO_TRY(connection.device.NegotiateFeatures());
  connection.tasks.Spawn(ReadRequests());
  co_return {};
}

// `device_fd` is in the main thread's descriptor table.
Result<> SyncMount::MountOnLoopDevice(int device_fd) {
  if (loop_device_fd_ < 0) {
    const OwnedDescriptor loop_device = TRY(AttachEmptyLoopDevice());
    loop_device_fd_ = fcntl(loop_device.Get(), F_DUPFD_CLOEXEC, 0);
  }
  const OwnedDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const OwnedDescriptor device(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.Get(), device_fd, 0)));
  if (!device) return real_runtime::MakeErrnoError(ErrorCode::kIo, "pidfd_getfd failed");
  const OwnedDescriptor mount =
      TRY(CreateDetachedBlockMount(device.Get(), GetOwnDescriptorPath(loop_device_fd_)));
  mount_fd_ = fcntl(mount.Get(), F_DUPFD_CLOEXEC, 0);
  return {};
}

Task<> SyncMount::ReadRequests() {
  Device& device = connection_->device;
  real_runtime::DescriptorWatcher watcher(loop_, device.GetDescriptor());
  while (true) {
    co_await watcher.WaitUntilReadable();
    const Result<DeviceMessage> message = device.ReadMessage();
    if (!message && message.error().posix_errno != EAGAIN) co_return;
    if (!message || message->header.opcode == FUSE_INTERRUPT) continue;
    if (message->header.opcode == FUSE_SYNCFS) {
      connection_->tasks.Spawn(HandleSyncRequest(message->header));
    } else {  // /proc leads to the root directory.
      WriteMessage(device.GetDescriptor(), message->header.unique, -EPERM, {});
    }
  }
}

// sync(2) has no result. A failed flush fails the file's descriptors and the next syncfs(2).
Task<> SyncMount::HandleSyncRequest(fuse_in_header header) {
  co_await RunUntil(synchronize_files_(), WaitUntilKilled(processes_.GetThreadId(header.pid)));
  WriteMessage(connection_->descriptor.Get(), header.unique, 0, {});
}

Task<> SyncMount::WaitUntilKilled(ThreadId thread_id) {
  const std::vector<ThreadId> thread_ids = {thread_id};
  do {
    co_await Sleep(kKillCheckInterval);
  } while ((co_await processes_.SelectKilledThreads(thread_ids)).empty());
}

}  // namespace wutong::fuse
