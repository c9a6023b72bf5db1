#include "fuse/linux/connection/linux_kernel.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>

#include "fuse/linux/connection/page_dropper.h"
#include "fuse/linux/procfs/mapped_buffers.h"
#include "fuse/linux/procfs/process_files.h"
#include "fuse/linux/procfs/process_status.h"
#include "fuse/linux/procfs/removal_call.h"
#include "fuse/linux/procfs/thread_files.h"
#include "fuse/linux/procfs/write_call.h"

namespace wutong::fuse {
namespace {

using enum WorkerPool::WorkKind;

// Returns an O_PATH descriptor, or an invalid one if the kernel does not have the inode. Needs
// CAP_DAC_READ_SEARCH. Unlike a path walk, this takes no lock that a waiting caller can hold.
Result<real_runtime::OwnedDescriptor> OpenNode(const std::filesystem::path& mount_point,
                                               std::string_view mount_device, FuseNodeId node) {
  if (chdir(mount_point.c_str()) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot enter the mount point");
  }
  Result<real_runtime::OwnedDescriptor> file =
      MakeError(ErrorCode::kIo, "the mount has been detached or covered");
  if (struct statx root{};
      statx(AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &root) == 0 &&
      fmt::format("{}:{}", root.stx_dev_major, root.stx_dev_minor) == mount_device) {
    file = OpenByNodeId(AT_FDCWD, node, O_PATH);
    if (!file->IsValid() && errno != ESTALE) {
      file = real_runtime::MakeErrnoError(ErrorCode::kIo, "open_by_handle_at failed");
    }
  }
  CHECK(chdir("/") == 0);
  return file;
}

Result<real_runtime::OwnedDescriptor> OpenTarget(const std::filesystem::path& mount_point,
                                                 const std::string& mount_device,
                                                 const RefreshTarget& target) {
  Result<real_runtime::OwnedDescriptor> result = OpenNode(mount_point, mount_device, target.node);
  if (result) return result;
  const MountedFile identity{mount_device, target.serial_number};
  for (const ThreadId reader_id : target.reader_ids) {
    const std::optional<std::string> path = FindDescriptorPath(reader_id, identity);
    if (!path) continue;
    real_runtime::OwnedDescriptor file(open(path->c_str(), O_PATH | O_CLOEXEC));
    // The reader may have reused its descriptor meanwhile.
    if (IsSameFile(fmt::format("/proc/thread-self/fd/{}", file.Get()), identity)) return file;
  }
  return result;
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

// The kernel raises the size before it copies the stored bytes. The copy from a null address then
// fails, so that no cached byte is overwritten.
void RaiseSize(int fd, FuseNodeId node, uint64_t size) {
  const fuse_notify_store_out message{
      .nodeid = std::to_underlying(node), .offset = size - 1, .size = 1};
  WriteMessage(fd, 0, FUSE_NOTIFY_STORE, {{MakeSegment(message), iovec{nullptr, 1}}});
  InvalidateInode(fd, node, /*offset=*/0);
}

uint64_t ParseDeviceNumber(const std::string& mount_device) {
  return makedev(std::stoul(mount_device),
                 std::stoul(mount_device.substr(mount_device.find(':') + 1)));
}

ThreadState ReadThreadStateOrExit(ThreadId thread_id) {
  const bool has_exited = kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH;
  return has_exited ? ThreadState{.has_exited = true} : ReadThreadState(thread_id);
}

// The thread may not have reached its sleep. One that was killed may never do so.
template <typename Function,
          typename CallKind = std::invoke_result_t<Function, ThreadId>::value_type>
Task<CallKind> ReadBlockedCall(WorkerPool& workers, Function read_call, ThreadId thread_id) {
  constexpr int kMaxAttemptCount = 1000;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    const std::optional<CallKind> call = co_await workers.RunFunction(
        kProcesses, std::optional(CallKind{}), std::bind_front(read_call, thread_id));
    if (call) co_return *call;
    co_await Sleep(count * 20us);
  }
  co_return CallKind{};
}

}  // namespace

Result<std::unique_ptr<LinuxKernel>> LinuxKernel::Create(Device& device,
                                                         std::filesystem::path mount_point,
                                                         std::string mount_device) {
  std::unique_ptr<LinuxKernel> kernel(
      new LinuxKernel(device, TRY(CloneDevice(device.GetDescriptor()))));
  kernel->mount_point_ = std::move(mount_point);
  kernel->mount_device_ = std::move(mount_device);
  kernel->are_threads_visible_ = AreAllThreadsVisible();
  if (!kernel->are_threads_visible_) {
    Log(LogLevel::kWarning,
        "/proc hides other processes from this node; the kernel will cache no names, and a "
        "stalled caller cannot be killed");
  }
  kernel->guard_ = TRY(TimeoutGuard::Create());
  kernel->watchdog_ = TRY(Watchdog::Start(device.GetDescriptor(), kernel->mount_device_));
  return kernel;
}

void LinuxKernel::DropPagesOfOpenFiles() {
  final_page_drop_ = DropPagesInThread(cloned_fd_.Get(), watchdog_->GetOpenFiles().ListGrants());
}

void LinuxKernel::Disconnect() {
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
  const int error = WriteMessage(device_.GetDescriptor(), unique, -posix_errno, segments);
  TimeoutGuard::EndReply();
  // These two mean that the connection was aborted.
  if (error != 0 && error != ENOENT && error != ENODEV) {
    Log(LogLevel::kError, "FUSE reply failed: unique={}: {}", unique, std::strerror(error));
  }
  return error == 0;
}

void LinuxKernel::GuardTimeouts(TimePoint cutoff, TimeoutFields attribute_timeout,
                                TimeoutFields entry_timeout) {
  watchdog_->SetCutoff(cutoff);
  guard_->BeginReply(cutoff, attribute_timeout, entry_timeout);
}

bool LinuxKernel::QueueMarker(FuseNodeId node, uint64_t marker, uint64_t offset, uint32_t size) {
  const fuse_notify_retrieve_out message{
      .notify_unique = marker, .nodeid = std::to_underlying(node), .offset = offset, .size = size};
  return WriteMessage(cloned_fd_.Get(), 0, FUSE_NOTIFY_RETRIEVE, {{MakeSegment(message)}}) == 0;
}

// Storing no bytes changes nothing.
bool LinuxKernel::HasInode(FuseNodeId node) {
  const fuse_notify_store_out message{.nodeid = std::to_underlying(node)};
  return WriteMessage(cloned_fd_.Get(), 0, FUSE_NOTIFY_STORE, {{MakeSegment(message)}}) != ENOENT;
}

bool LinuxKernel::InvalidateAttributes(FuseNodeId node) {
  return InvalidateInode(cloned_fd_.Get(), node);
}

Task<> LinuxKernel::InvalidateLargeFile(FuseNodeId node) {
  return workers_.RunWork(kEvictions, [node, fd = cloned_fd_.Get()] { InvalidateInode(fd, node); });
}

// Only the descriptor that has read a request can answer it.
Task<> LinuxKernel::ReleaseLargeFile(uint64_t unique) {
  return workers_.RunWork(
      kEvictions, [unique, fd = device_.GetDescriptor()] { WriteMessage(fd, unique, 0, {}); });
}

Task<> LinuxKernel::DropPages(FuseNodeId node, uint64_t offset, uint64_t size) {
  return workers_.RunWork(kInodes, [=, fd = cloned_fd_.Get()] {
    InvalidateInode(fd, node, static_cast<int64_t>(offset), static_cast<int64_t>(size));
  });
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

Task<std::optional<fs::InodeStatus>> LinuxKernel::RefreshAttributes(RefreshTarget target) {
  using Copy = Result<std::optional<fs::InodeStatus>>;
  const Copy copy = co_await workers_.RunFunction(kInodes, Copy(), [=, this]() -> Copy {
    const Result<real_runtime::OwnedDescriptor> file =
        OpenTarget(mount_point_, mount_device_, target);
    if (file) return RefreshCopy(file->Get());
    if (target.size > 0) RaiseSize(cloned_fd_.Get(), target.node, target.size);
    return std::unexpected(file.error());
  });
  if (!copy && cloned_fd_ && !std::exchange(has_reported_refresh_failure_, true)) {
    Log(LogLevel::kWarning,
        "cannot refresh the kernel's attributes in {:?}, so a call can use the mode or size from "
        "before a peer's latest change: {}",
        mount_point_.native(), copy.error().message);
  }
  co_return copy.value_or(std::nullopt);
}

Task<> LinuxKernel::RefreshSize(RefreshTarget target) {
  return workers_.RunWork(kSizes, [=, this] {
    if (const auto file = OpenTarget(mount_point_, mount_device_, target)) {
      ReadCopy(file->Get(), AT_STATX_FORCE_SYNC);
    }
  });
}

Task<std::optional<uint64_t>> LinuxKernel::ReadCachedSize(RefreshTarget target) {
  using Size = std::optional<uint64_t>;
  return workers_.RunFunction(kSizes, Size(), [=, this]() -> Size {
    const Result<real_runtime::OwnedDescriptor> file =
        OpenTarget(mount_point_, mount_device_, target);
    const auto copy = file ? ReadCopy(file->Get(), AT_STATX_DONT_SYNC) : std::nullopt;
    return copy ? Size(copy->size) : std::nullopt;
  });
}

// The kernel checks no permission for a "system." attribute.
Task<> LinuxKernel::ProbeInodeLock(FuseNodeId node, ThreadId thread_id, uint64_t serial_number) {
  return workers_.RunWork(kEntries, [=, this] {
    const Result<real_runtime::OwnedDescriptor> file = OpenNode(mount_point_, mount_device_, node);
    const std::optional<std::string> path =
        file ? fmt::format("/proc/thread-self/fd/{}", file->Get())
             : FindDescriptorPath(thread_id, {mount_device_, serial_number});
    if (path) removexattr(path->c_str(), "system.wutong.probe");
  });
}

Task<std::vector<ThreadState>> LinuxKernel::ReadReaderStates(std::vector<ThreadId> thread_ids,
                                                             uint64_t serial_number) {
  const auto read_state = [=, this](ThreadId thread_id) {
    ThreadState state = ReadThreadStateOrExit(thread_id);
    state.is_in_read =
        !state.is_runnable && MayBeInCachedRead(thread_id, {mount_device_, serial_number},
                                                GetFeatures().supports_direct_mappings);
    return state;
  };
  return workers_.RunFunction(kProcesses, std::vector<ThreadState>(thread_ids.size()), [=] {
    std::vector<ThreadState> states(thread_ids.size());
    std::ranges::transform(thread_ids, states.begin(), read_state);
    return states;
  });
}

Task<std::vector<ThreadState>> LinuxKernel::ReadThreadStates(std::vector<ThreadId> thread_ids) {
  return workers_.RunFunction(
      kProcesses, std::vector<ThreadState>(thread_ids.size()), [thread_ids] {
        std::vector<ThreadState> states(thread_ids.size());
        std::ranges::transform(thread_ids, states.begin(), ReadThreadStateOrExit);
        return states;
      });
}

Task<std::set<FuseNodeId>> LinuxKernel::ListWorkingDirectories() {
  return workers_.RunFunction(
      kProcesses, std::set<FuseNodeId>(),
      std::bind_front(fuse::ListWorkingDirectories, ParseDeviceNumber(mount_device_)));
}

Task<UsedNodes> LinuxKernel::ListUsedNodes() {
  return workers_.RunFunction(
      kProcesses, UsedNodes(),
      std::bind_front(fuse::ListUsedNodes, ParseDeviceNumber(mount_device_)));
}

Task<SystemCall> LinuxKernel::ReadSystemCall(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadSystemCall, thread_id);
}

Task<bool> LinuxKernel::IsRemovingUnmountedName(ThreadId thread_id, std::string name) {
  if (co_await ReadBlockedCall(workers_, ReadRemovedName, thread_id) != name) co_return false;
  co_return !co_await workers_.RunFunction(kProcesses, true,
                                           std::bind_front(HasMountBelowName, mount_device_, name));
}

Task<std::string> LinuxKernel::ReadRemovedPath(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadRemovedPath, thread_id);
}

Task<std::optional<std::vector<MappedBuffer>>> LinuxKernel::FindMappedBuffers(
    ThreadId thread_id, uint64_t serial_number, uint64_t offset, size_t size) {
  return workers_.RunFunction(
      kBuffers, std::optional(std::vector<MappedBuffer>()),
      std::bind_front(fuse::FindMappedBuffers, thread_id, MountedFile{mount_device_, serial_number},
                      offset, size));
}

Task<bool> LinuxKernel::WriteMappedBuffers(ThreadId thread_id, std::vector<MappedBuffer> buffers,
                                           Buffer data) {
  return workers_.RunFunction(
      kBuffers, false,
      std::bind_front(fuse::WriteMappedBuffers, thread_id, std::move(buffers), std::move(data)));
}

Task<Buffer> LinuxKernel::ReadWrittenBytes(ThreadId thread_id, uint64_t serial_number,
                                           uint64_t offset, size_t size) {
  const auto read_bytes = [=, this](ThreadId id) {
    return fuse::ReadWrittenBytes(id, {mount_device_, serial_number}, offset, size);
  };
  return ReadBlockedCall(workers_, read_bytes, thread_id);
}

Task<WriteCall> LinuxKernel::ReadWriteCall(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadWriteCall, thread_id);
}

Task<WriteSize> LinuxKernel::ReadWriteSize(ThreadId thread_id) {
  return ReadBlockedCall(workers_, fuse::ReadWriteSize, thread_id);
}

Task<std::optional<fs::Privileges>> LinuxKernel::ReadPrivileges(ThreadId thread_id) {
  return workers_.RunFunction(kProcesses, std::optional<fs::Privileges>(),
                              std::bind_front(fuse::ReadPrivileges, thread_id));
}

Task<std::vector<ThreadId>> LinuxKernel::SelectKilledThreads(std::vector<ThreadId> thread_ids) {
  return workers_.RunFunction(kProcesses, std::vector<ThreadId>(), [thread_ids] {
    std::vector<ThreadId> killed_ids;
    std::ranges::copy_if(thread_ids, std::back_inserter(killed_ids), IsThreadBeingKilled);
    return killed_ids;
  });
}

Task<bool> LinuxKernel::HasEndedMapper(std::vector<ThreadId> thread_ids, uint64_t serial_number) {
  const FileIdentity file{ParseDeviceNumber(mount_device_), serial_number};
  return workers_.RunFunction(kProcesses, true, [thread_ids, file] {
    const auto has_ended = [](ThreadId id) {
      return IsThreadBeingKilled(id) || ListAncestors(id).empty();
    };
    return std::ranges::any_of(thread_ids, has_ended) || DescriptorScan::HasKilledWriter(file);
  });
}

ThreadId LinuxKernel::FindProcessId(ThreadId thread_id) const {
  return fuse::FindProcessId(thread_id);
}

}  // namespace wutong::fuse
