#include "fuse/mount.h"

#define FUSE_USE_VERSION 35
#include <fuse3/fuse_lowlevel.h>
#include <poll.h>
#include <unistd.h>

#include <fstream>

#include "fuse/dispatcher.h"
#include "fuse/kernel_notifier.h"
#include "fuse/mount_table.h"
#include "real_runtime/descriptor_watcher.h"

namespace wutong {
namespace {

// Bounds the delay of the loop's other work.
constexpr int kMaxRequestsPerTurn = 32;
constexpr size_t kReadAheadSize = 4 * kMiB;

// libfuse only mounts and unmounts: version 3.14 cannot negotiate the features that Device needs.
struct SessionDeleter {
  void operator()(fuse_session* session) const {
    fuse_session_unmount(session);
    fuse_session_destroy(session);
  }
};
using SessionPointer = std::unique_ptr<fuse_session, SessionDeleter>;

bool MayAllowOtherUsers() {
  if (geteuid() == 0) return true;
  std::ifstream configuration("/etc/fuse.conf");
  for (std::string line; std::getline(configuration >> std::ws, line);) {
    // fusermount3 ignores the option if anything but a comment follows it.
    line.erase(std::min(line.find('#'), line.size()));
    line.erase(line.find_last_not_of(" \t\r") + 1);
    if (line == "user_allow_other") return true;
  }
  return false;
}

Result<SessionPointer> MountSession(const std::filesystem::path& path,
                                    const MountOptions& options) {
  std::string mount_options = "-osubtype=wutong,default_permissions,noatime,fsname=";
  for (const char character : options.source) {
    if (character == ',' || character == '\\') mount_options += '\\';
    mount_options += character;
  }
  if (options.allows_other_users && MayAllowOtherUsers()) mount_options += ",allow_other";
  std::string program_name = "wutong";
  std::array<char*, 2> words = {program_name.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  const fuse_lowlevel_ops operations{};
  SessionPointer session(fuse_session_new(&arguments, &operations, sizeof(operations), nullptr));
  fuse_opt_free_args(&arguments);
  if (!session || fuse_session_mount(session.get(), path.c_str()) != 0) {
    return MakeError(ErrorCode::kIo, "cannot mount {:?}; libfuse wrote the cause to standard error",
                     path.native());
  }
  return session;
}

// INIT can only lower the read-ahead. This setting belongs to the one mount, and needs root.
void RaiseReadAhead(const std::filesystem::path& mount_point) {
  if (const auto device = FindMountDevice(mount_point)) {
    std::ofstream("/sys/class/bdi/" + *device + "/read_ahead_kb") << kReadAheadSize / kKiB;
  }
}

// The parts of a connection whose creation can fail.
struct Connection {
  SessionPointer session;
  Device device;
  std::unique_ptr<KernelNotifier> notifier;
  std::unique_ptr<TimeoutGuard> guard;
  std::shared_ptr<RequestStatistics> statistics;
};

class FuseMount final : public Mount {
 public:
  FuseMount(RealEventLoop& loop, FileSystem& file_system, Connection connection)
      : loop_(loop),
        file_system_(file_system),
        connection_(std::move(connection)),
        dispatcher_(loop, file_system, connection_.device, *connection_.notifier,
                    *connection_.guard, *connection_.statistics),
        readers_(loop) {
    file_system.SetKernelCache(&dispatcher_);
    readers_.Spawn(ReadRequests());
    readers_.Spawn(ReadCompletions());
  }
  ~FuseMount() override { Unmount(); }

  void Unmount() override {
    if (!connection_.session) return;
    is_mounted_ = false;
    file_system_.SetKernelCache(nullptr);
    readers_.Close();
    dispatcher_.FailRequests();
    while (!connection_.notifier->TryStop()) FailNextRequest();
    connection_.notifier->Disconnect();
    connection_.session.reset();
  }

  bool IsMounted() const override { return is_mounted_; }

 private:
  Task<> ReadRequests() {
    DescriptorWatcher watcher(loop_, connection_.device.GetDescriptor());
    while (true) {
      co_await watcher.WaitUntilReadable();
      for (int i = 0; i < kMaxRequestsPerTurn; ++i) {
        const Result<DeviceMessage> message = connection_.device.ReadMessage();
        if (!message && message.error().posix_errno == EAGAIN) break;
        if (!message) {
          Log(LogLevel::kWarning, "the FUSE connection ended: {}",
              std::strerror(message.error().posix_errno));
          is_mounted_ = false;
          dispatcher_.FailRequests();
          co_return;
        }
        dispatcher_.DispatchMessage(*message);
      }
    }
  }

  Task<> ReadCompletions() {
    DescriptorWatcher watcher(loop_, connection_.notifier->GetCompletionDescriptor());
    while (true) {
      co_await watcher.WaitUntilReadable();
      connection_.notifier->CollectCompletions();
    }
  }

  // A blocked notification returns only after the request that blocks it has been answered.
  void FailNextRequest() {
    pollfd device{.fd = connection_.device.GetDescriptor(), .events = POLLIN};
    poll(&device, 1, /*timeout=*/1);
    if (const Result<DeviceMessage> message = connection_.device.ReadMessage()) {
      WriteMessage(device.fd, message->header.unique, -ENOTCONN, {});
    }
  }

  RealEventLoop& loop_;
  FileSystem& file_system_;
  Connection connection_;
  RequestDispatcher dispatcher_;
  bool is_mounted_ = true;
  TaskScope readers_;
};

}  // namespace

Result<std::unique_ptr<Mount>> MountFileSystem(RealEventLoop& loop, FileSystem& file_system,
                                               const MountOptions& options) {
  const std::filesystem::path path = ResolveMountPoint(options.mount_point);
  TRY(RemoveDeadMount(path));
  if (FindMountDevice(path)) {
    return MakeError(ErrorCode::kConflict, "{:?} is already mounted by a running or paused node",
                     path.native());
  }
  if (std::error_code error; !std::filesystem::is_directory(path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "mount point {:?} is not a directory",
                     path.native());
  }
  SessionPointer session = TRY(MountSession(path, options));
  Device device(fuse_session_fd(session.get()));
  const KernelFeatures features = TRY(device.NegotiateFeatures());
  RaiseReadAhead(path);
  auto notifier = TRY(KernelNotifier::Create(device.GetDescriptor(), features));
  auto guard = TRY(TimeoutGuard::Create());
  return std::make_unique<FuseMount>(
      loop, file_system,
      Connection{std::move(session), std::move(device), std::move(notifier), std::move(guard),
                 options.statistics});
}

}  // namespace wutong
