#include "fuse_linux/connection/linux_kernel.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "fuse_linux/connection/page_dropper.h"
#include "fuse_linux/mounts/mount_point.h"
#include "fuse_linux/mounts/mount_table.h"
#include "fuse_linux/procfs/mapped_buffers.h"
#include "fuse_linux/procfs/proc_reader.h"
#include "fuse_linux/procfs/process_files.h"
#include "fuse_linux/procfs/process_status.h"
#include "fuse_linux/procfs/thread_files.h"

namespace wutong::fuse {
namespace {

using enum WorkerPool::WorkKind;

// Makes the mount's root the thread's working directory. A mount that has been detached or covered
// can still have users, and is then reached through a new mount of the connection `device_fd`.
Result<> EnterMount(const std::filesystem::path& mount_point, std::string_view mount_device,
                    int device_fd) {
  if (struct statx root{};
      chdir(mount_point.c_str()) == 0 &&
      statx(AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &root) == 0 &&
      fmt::format("{}:{}", root.stx_dev_major, root.stx_dev_minor) == mount_device) {
    return {};
  }
  const real_runtime::OwnedDescriptor mount = TRY(CreatePrivateMount(device_fd));
  if (fchdir(mount.Get()) == 0) return {};
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot enter the mount");
}

// Returns an O_PATH descriptor, or an invalid one if the kernel does not have the inode. Unlike a
// path walk, this takes no lock that a waiting caller can hold.
Result<real_runtime::OwnedDescriptor> OpenInWorkingMount(FuseNodeId node, uint32_t generation) {
  real_runtime::OwnedDescriptor file = OpenByNodeId(AT_FDCWD, node, generation, O_PATH);
  if (file || errno == ESTALE) return file;
  return real_runtime::MakeErrnoError(ErrorCode::kIo, "open_by_handle_at failed");
}

std::optional<fs::InodeStatus> ReadCopy(int fd, int sync_mode) {
  struct statx copy{};
  if (statx(fd, "", AT_EMPTY_PATH | sync_mode, STATX_BASIC_STATS, &copy) != 0) return std::nullopt;
  return fs::InodeStatus{.mode = copy.stx_mode,
                         .uid = copy.stx_uid,
                         .gid = copy.stx_gid,
                         .link_count = copy.stx_nlink,
                         .size = copy.stx_size};
}

std::optional<fs::InodeStatus> RefreshCopy(int fd) {
  return ReadCopy(fd, AT_STATX_FORCE_SYNC) ? ReadCopy(fd, AT_STATX_DONT_SYNC) : std::nullopt;
}

// The LISTXATTR tells LookupPolicy that this thread's previous walk has ended. If that one failed
// to move an entry, this one would otherwise count as its retry, and get an alias. The request for
// the attributes tells it that the kernel has moved the entry.
void LookUpDirectory(const std::filesystem::path& mount_point, const std::string& path_in_mount) {
  listxattr(mount_point.c_str(), nullptr, 0);
  const std::string path = mount_point.native() + path_in_mount;
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const real_runtime::OwnedDescriptor directory(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof(how))));
  struct statx status{};
  statx(directory.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status);
}

// Tells MountKeeper which page fills can block the calling thread.
class ScopedPageWait {
 public:
  ScopedPageWait(CrashMemory* memory, FuseNodeId node) {
    if (memory == nullptr) return;
    const ThreadId thread_id{static_cast<uint32_t>(gettid())};
    for (PageWaitRecord& record : memory->page_waits) {
      ThreadId free_id = ThreadId::kInvisible;
      if (!record.thread_id.compare_exchange_strong(free_id, thread_id)) continue;
      record.node = node;
      record_ = &record;
      return;
    }
  }
  ScopedPageWait(const ScopedPageWait&) = delete;
  ~ScopedPageWait() {
    if (record_ != nullptr) record_->thread_id = ThreadId::kInvisible;
  }

 private:
  PageWaitRecord* record_ = nullptr;
};

// Returns work for a worker that calls `function`, which may wait for the pages of `node`.
template <typename Function>
auto MakePageWork(Connection& connection, FuseNodeId node, Function function) {
  return [memory = connection.GetState().crash_state.memory, node, function] {
    const ScopedPageWait wait(memory.get(), node);
    return function();
  };
}

}  // namespace

Result<std::unique_ptr<LinuxKernel>> LinuxKernel::Create(Connection& connection,
                                                         std::filesystem::path mount_point,
                                                         std::string mount_device,
                                                         const SavedWatchdog* predecessor) {
  const Device& device = connection.GetDevice();
  std::unique_ptr<LinuxKernel> kernel(
      new LinuxKernel(connection, TRY(CloneDevice(device.GetDescriptor()))));
  kernel->mount_point_ = std::move(mount_point);
  kernel->mount_device_ = std::move(mount_device);
  kernel->mapped_files_ = std::make_unique<MappedFileDescriptors>(
      connection.GetLoop(), kernel->mount_point_, ParseDeviceNumber(kernel->mount_device_),
      kernel->cloned_fd_.Get(), connection.GetState().handle_generation);
  kernel->guard_ = TRY(TimeoutGuard::Create());
  kernel->watchdog_ =
      TRY(Watchdog::Start(device.GetDescriptor(), kernel->mount_device_, predecessor));
  return kernel;
}

void LinuxKernel::DropPagesOfOpenFiles() {
  final_page_drop_ = DropPagesInThread(cloned_fd_.Get(), watchdog_->GetOpenFiles().ListGrants());
}

void LinuxKernel::Disconnect() {
  large_replies_.WaitForWrites();
  GetWriteBackWorkers().TryStop();
  const auto try_stop = [this] {
    return workers_.TryStop() && final_page_drop_.wait_for(0ns) == std::future_status::ready;
  };
  constexpr Duration kWorkerTimeout = 200ms;
  const auto deadline = std::chrono::steady_clock::now() + kWorkerTimeout;
  while (!try_stop() && std::chrono::steady_clock::now() < deadline) {
    device_.FailNextRequest();
  }
  real_runtime::OwnedDescriptor aborter_pipe = watchdog_->TakeAborterPipe();
  if (try_stop()) {
    workers_.Stop();
  } else {
    // A worker waits for a kernel lock whose holder waits for another file system, or there are
    // many pages to drop. The descriptor keeps the connection alive.
    workers_.CancelQueuedWork();
    request_drainer_ =
        std::jthread([try_stop, fd = std::move(cloned_fd_), pipe = std::move(aborter_pipe)] {
          for (Device device(fd.Get()); !try_stop();) device.FailNextRequest();
        });
  }
  cloned_fd_ = real_runtime::OwnedDescriptor();
  watchdog_->Stop();
}

bool LinuxKernel::SendReply(uint64_t unique, int posix_errno, std::span<const iovec> segments) {
  const bool was_received = connection_.SendReply(unique, posix_errno, segments);
  TimeoutGuard::EndReply();
  return was_received;
}

Task<> LinuxKernel::SendLargeReply(uint64_t unique, std::vector<Buffer> pieces) {
  co_await large_replies_.SendReply(device_.GetDescriptor(), unique, std::move(pieces));
  connection_.RecordReply(unique);
}

void LinuxKernel::GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                                TimeoutFields entry_timeout) {
  watchdog_->SetCutoff(cutoff);
  guard_->BeginReply(cutoff, attribute_timeout, entry_timeout);
}

int LinuxKernel::SendNotification(fuse_notify_code code, iovec message) {
  return eviction_monitor_.RunNotification(
      [&] { return WriteMessage(cloned_fd_.Get(), 0, code, {&message, 1}); });
}

bool LinuxKernel::QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset, uint32_t size) {
  const fuse_notify_retrieve_out message{
      .notify_unique = marker, .nodeid = std::to_underlying(node), .offset = offset, .size = size};
  return SendNotification(FUSE_NOTIFY_RETRIEVE, MakeSegment(message)) == 0;
}

// Storing no bytes changes nothing.
bool LinuxKernel::HasInode(FuseNodeId node) {
  const fuse_notify_store_out message{.nodeid = std::to_underlying(node)};
  return SendNotification(FUSE_NOTIFY_STORE, MakeSegment(message)) != ENOENT;
}

bool LinuxKernel::InvalidateAttributes(FuseNodeId node) {
  return eviction_monitor_.RunNotification([&] { return InvalidateInode(cloned_fd_.Get(), node); });
}

Task<> LinuxKernel::InvalidateLargeFile(FuseNodeId node) {
  return workers_.RunWork(kEvictions, [node, fd = cloned_fd_.Get()] { InvalidateInode(fd, node); });
}

// Only the descriptor that has read a request can answer it.
Task<> LinuxKernel::ReleaseLargeFile(uint64_t unique) {
  co_await workers_.RunWork(
      kEvictions, [unique, fd = device_.GetDescriptor()] { WriteMessage(fd, unique, 0, {}); });
  connection_.RecordReply(unique);
}

Task<> LinuxKernel::DropPages(FuseNodeId node, uint64_t offset, uint64_t size) {
  const auto drop_pages = [=, fd = cloned_fd_.Get()] {
    InvalidateInode(fd, node, static_cast<int64_t>(offset), static_cast<int64_t>(size));
  };
  return workers_.RunWork(kInodes, MakePageWork(connection_, node, drop_pages));
}

// The only errors mean that the directory, the entry or the connection no longer exists.
Task<> LinuxKernel::ExpireEntries(FuseNodeId directory, std::vector<std::string> names) {
  return workers_.RunWork(kEntries, [directory, names = std::move(names), fd = cloned_fd_.Get()] {
    for (const std::string& name : names) {
      const fuse_notify_inval_entry_out message{.parent = std::to_underlying(directory),
                                                .namelen = static_cast<uint32_t>(name.size()),
                                                .flags = FUSE_EXPIRE_ONLY};
      WriteMessage(fd, 0, FUSE_NOTIFY_INVAL_ENTRY,
                   {{MakeSegment(message), MakeByteSegment({name.c_str(), name.size() + 1})}});
    }
  });
}

Result<real_runtime::OwnedDescriptor> LinuxKernel::OpenNode(FuseNodeId node) const {
  const absl::Cleanup leave_mount = [] { CHECK(chdir("/") == 0); };
  TRY(EnterMount(mount_point_, mount_device_, cloned_fd_.Get()));
  return OpenInWorkingMount(node, connection_.GetState().handle_generation.GetForNode(node));
}

Task<std::optional<fs::InodeStatus>> LinuxKernel::RefreshAttributes(RefreshTarget target) {
  using Copy = Result<std::optional<fs::InodeStatus>>;
  const auto refresh_copy = [=, this]() -> Copy {
    const Result<real_runtime::OwnedDescriptor> file = OpenNode(target.node);
    if (file) return RefreshCopy(file->Get());
    return std::unexpected(file.error());
  };
  const Copy copy = co_await workers_.RunFunction(
      kInodes, Copy(), MakePageWork(connection_, target.node, refresh_copy));
  if (!copy && cloned_fd_ && !std::exchange(has_reported_refresh_failure_, true)) {
    Log(LogLevel::kWarning,
        "cannot refresh the kernel's attributes in {:?}, so a call can use the mode or size from "
        "before a peer's latest change: {}",
        mount_point_.native(), copy.error().message);
  }
  co_return copy.value_or(std::nullopt);
}

Task<> LinuxKernel::RefreshSize(RefreshTarget target) {
  const auto refresh_size = [=, this] {
    if (const auto file = OpenNode(target.node)) {
      ReadCopy(file->Get(), AT_STATX_FORCE_SYNC);
    }
  };
  return workers_.RunWork(kSizes, MakePageWork(connection_, target.node, refresh_size));
}

Task<std::optional<uint64_t>> LinuxKernel::ReadCachedSize(RefreshTarget target) {
  using Size = std::optional<uint64_t>;
  return workers_.RunFunction(kSizes, Size(), [=, this]() -> Size {
    const Result<real_runtime::OwnedDescriptor> file = OpenNode(target.node);
    const auto copy = file ? ReadCopy(file->Get(), AT_STATX_DONT_SYNC) : std::nullopt;
    return copy ? Size(copy->size) : std::nullopt;
  });
}

// The kernel checks no permission for a "system." attribute.
Task<> LinuxKernel::ProbeInodeLock(FuseNodeId node, ThreadId /*thread_id*/,
                                   uint64_t /*serial_number*/) {
  return workers_.RunWork(kEntries, [=, this] {
    if (const Result<real_runtime::OwnedDescriptor> file = OpenNode(node)) {
      removexattr(GetOwnDescriptorPath(file->Get()).c_str(), "system.wutong.probe");
    }
  });
}

Task<> LinuxKernel::LookUpPath(std::string path) {
  return workers_.RunWork(kDescriptors,
                          std::bind_front(LookUpDirectory, mount_point_, std::move(path)));
}

}  // namespace wutong::fuse
