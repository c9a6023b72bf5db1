#include "fuse_linux/snapshots/snapshot_mount.h"

#define FUSE_USE_VERSION 35
#include <fuse3/fuse.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>

#include "fuse_linux/connection/device.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/process_status.h"
#include "fuse_linux/snapshots/snapshot_handlers.h"
#include "host/files.h"
#include "real_runtime/descriptor_watcher.h"
#include "runtime/combinators.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {
namespace {

// The node fetches nothing ahead for this mount, so the kernel's requests must overlap.
constexpr size_t kReadAheadSize = 2 * kMiB;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kSignalPollInterval = 250ms;

// Every request only reads, so one that the node's restart has interrupted can be repeated.
Task<Result<std::string>> HandleWithRetries(SnapshotHandlers& handlers, DeviceMessage message) {
  EventLoop& loop = co_await GetCurrentLoop();
  std::optional<TimePoint> deadline;
  for (;; co_await Sleep(kRetryInterval)) {
    Result<std::string> reply = co_await handlers.HandleRequest(message);
    if (reply) co_return reply;
    const ErrorCode code = reply.error().code;
    // A reply that the node's exit has truncated is corrupt too, so that is repeated once.
    if (code == ErrorCode::kPosix || code == ErrorCode::kNotFound ||
        (deadline && (code == ErrorCode::kCorrupt || loop.GetTime() >= *deadline))) {
      co_return reply;
    }
    if (!deadline) deadline = loop.GetTime() + kSnapshotRetryTimeout;
  }
}

// The kernel lets no caller exit before its reply. FUSE_INTERRUPT comes only for the first signal,
// which need not be fatal.
Task<> WaitForFatalSignal(ThreadId thread_id) {
  do {
    co_await Sleep(kSignalPollInterval);
  } while (!IsThreadBeingKilled(thread_id));
}

Task<> AnswerRequest(SnapshotHandlers& handlers, int device, DeviceMessage message) {
  const uint64_t unique = message.header.unique;
  const Result<std::string> reply =
      (co_await RunUntil(HandleWithRetries(handlers, message),
                         WaitForFatalSignal(ThreadId(message.header.pid))))
          .value_or(MakePosixError(EINTR));
  if (reply) {
    WriteMessage(device, unique, 0, {{MakeByteSegment(*reply)}});
  } else if (reply.error().code == ErrorCode::kPosix && reply.error().posix_errno != 0) {
    WriteMessage(device, unique, -reply.error().posix_errno, {});
  } else {
    WriteMessage(device, unique, reply.error().code == ErrorCode::kNotFound ? -ESTALE : -EIO, {});
  }
}

// A process that has been killed leaves its mount.
Result<> DetachDeadMounts(const std::filesystem::path& path) {
  for (;;) {
    const std::vector<HostMount> stack = ReadMountStacks()[path];
    if (stack.empty() || stack.back().type != "fuse.wutong-snapshots" ||
        !IsConnectionAborted(path)) {
      return {};
    }
    if (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) != 0)
      return host::MakeSystemError("unmount the dead mount at", path);
  }
}

}  // namespace

Result<real_runtime::OwnedDescriptor> MountSnapshots(const std::filesystem::path& mount_point,
                                                     bool allows_other_users) {
  const std::filesystem::path path = ResolveMountPoint(mount_point);
  TRY(DetachDeadMounts(path));
  if (std::error_code error; !std::filesystem::is_directory(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot mount the snapshots at {:?}: {}",
                     mount_point.native(), error ? error.message() : "it is not a directory");
  }
  // An old set-user-ID program may have been replaced for a reason.
  std::string options =
      "ro,nosuid,nodev,default_permissions,fsname=wutong-snapshots,subtype=wutong-snapshots";
  if (allows_other_users) options += ",allow_other";
  real_runtime::OwnedDescriptor device(fuse_open_channel(mount_point.c_str(), options.c_str()));
  if (!device) {
    return MakeError(ErrorCode::kIo, "cannot mount {:?}; libfuse wrote the cause to standard error",
                     mount_point.native());
  }
  if (const std::vector<HostMount> stack = ReadMountStacks()[path]; !stack.empty()) {
    std::ofstream("/sys/class/bdi/" + stack.back().device + "/read_ahead_kb")
        << kReadAheadSize / kKiB;
  }
  return device;
}

Task<> ServeSnapshotMount(real_runtime::RealEventLoop& loop, int device,
                          fs::SnapshotClient client) {
  SnapshotHandlers handlers(loop, std::move(client));
  real_runtime::DescriptorWatcher watcher(loop, device);
  Device reader(device);
  TaskScope requests(loop);
  for (;;) {
    co_await watcher.WaitUntilReadable();
    Result<DeviceMessage> message = reader.ReadMessage();
    if (!message && message.error().posix_errno != EAGAIN) co_return;
    if (message && !handlers.HandleNotification(*message)) {
      requests.Spawn(AnswerRequest(handlers, device, *std::move(message)));
    }
  }
}

}  // namespace wutong::fuse
