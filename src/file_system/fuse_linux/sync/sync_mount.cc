#include "fuse_linux/sync/sync_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "base/log.h"
#include "fuse_linux/mounts/mount_point.h"
#include "host/files.h"
#include "real_runtime/descriptor_watcher.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

using real_runtime::OwnedDescriptor;

constexpr WorkerPool::WorkKind kMountThread = WorkerPool::WorkKind::kDescriptors;
constexpr Duration kKillCheckInterval = 100ms;
constexpr Duration kRetryInterval = 60s;
// A script may rely on a low index, or on one that `losetup --find` has just printed.
constexpr uint32_t kFirstLoopIndex = 1024;
constexpr uint32_t kMaxLoopDeviceCount = 1024;

// Returns the path of a loop device of size 0. It stays open in the caller's descriptor table, and
// the kernel detaches it when that table is destroyed.
Result<std::string> AttachEmptyLoopDevice() {
  const OwnedDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control) return host::MakeSystemError("open", "/dev/loop-control");
  const OwnedDescriptor backing_file(memfd_create("wutong-sync", MFD_CLOEXEC));
  if (!backing_file) return real_runtime::MakeErrnoError(ErrorCode::kIo, "memfd_create failed");
  const loop_config configuration{.fd = static_cast<uint32_t>(backing_file.Get()),
                                  .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (uint32_t index = kFirstLoopIndex; index < kFirstLoopIndex + kMaxLoopDeviceCount; ++index) {
    if (host::IsPathPresent(fmt::format("/sys/block/loop{}/loop", index))) continue;
    std::string path = fmt::format("/dev/loop{}", index);
    const bool is_new = ioctl(control.Get(), LOOP_CTL_ADD, index) >= 0;
    if (!is_new && errno != EEXIST) return host::MakeSystemError("create", path);
    const OwnedDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (!device && !is_new) continue;  // Another node may be adding or detaching it.
    if (!device) {                     // As in a container whose /dev is not devtmpfs.
      const auto error = host::MakeSystemError("open", path);
      ioctl(control.Get(), LOOP_CTL_REMOVE, index);
      return error;
    }
    if (ioctl(device.Get(), LOOP_CONFIGURE, &configuration) == 0 &&
        fcntl(device.Get(), F_DUPFD_CLOEXEC, 0) >= 0) {
      return path;
    }
    if (errno != EBUSY) return host::MakeSystemError("configure", path);
  }
  return MakeError(ErrorCode::kIo, "{} loop devices from /dev/loop{} on are in use",
                   kMaxLoopDeviceCount, kFirstLoopIndex);
}

}  // namespace

SyncMount::SyncMount(real_runtime::RealEventLoop& loop, KernelConnection& kernel,
                     ProcessInspector& processes, std::function<Task<Result<>>()> synchronize_files)
    : loop_(loop),
      kernel_(kernel),
      processes_(processes),
      synchronize_files_(std::move(synchronize_files)) {}

Task<> SyncMount::CreateMount() {
  if (connection_ || !kernel_.GetFeatures().sends_fuseblk_syncfs) co_return;
  if (failure_time_ && loop_.GetTime() < *failure_time_ + kRetryInterval) co_return;
  const Result<> result = co_await OpenConnection();
  if (result) co_return;
  RemoveMount();
  if (!std::exchange(failure_time_, loop_.GetTime())) {
    Log(LogLevel::kWarning, "sync(2) may not wait for writes to open files; use syncfs(2): {}",
        result.error().message);
  }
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
  if (loop_device_path_.empty()) loop_device_path_ = TRY(AttachEmptyLoopDevice());
  const OwnedDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const OwnedDescriptor device(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.Get(), device_fd, 0)));
  if (!device) return real_runtime::MakeErrnoError(ErrorCode::kIo, "pidfd_getfd failed");
  const OwnedDescriptor mount = TRY(CreateDetachedBlockMount(device.Get(), loop_device_path_));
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
