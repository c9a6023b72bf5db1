#include "fuse_linux/connection/mapped_file_descriptors.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "fuse_linux/connection/device.h"
#include "fuse_linux/mounts/mount_point.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

// An fdatasync(2) can wait for a request that needs either of the other kinds.
constexpr WorkerPool::WorkKind kLockingWriteBacks = WorkerPool::WorkKind::kEntries;
constexpr WorkerPool::WorkKind kOtherWriteBacks = WorkerPool::WorkKind::kInodes;
constexpr WorkerPool::WorkKind kOpens = WorkerPool::WorkKind::kProcesses;
// Consecutive files share one copy of the mount, whose removal waits for an RCU grace period.
constexpr Duration kMountIdleTimeout = 200ms;
// A new mount waits for a syncfs(2), which can wait for a write-back.
constexpr Duration kMountTimeout = 1s;
// A blocking open would occupy one of the few threads until the lease's holder reacts.
constexpr Duration kLeasePollInterval = 10ms;

// For a mount that has been detached or covered. `device_fd` is in the main thread's table.
int CreateMountOfConnection(int device_fd) {
  using real_runtime::OwnedDescriptor;
  const OwnedDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  const OwnedDescriptor device(
      static_cast<int>(syscall(SYS_pidfd_getfd, process.Get(), device_fd, 0)));
  Result<OwnedDescriptor> mount = CreatePrivateMount(device.Get());
  return mount ? mount->ReleaseOwnership() : -1;
}

// Returns -1 on failure.
int CopyMount(const std::filesystem::path& mount_point, uint64_t device, int device_fd) {
  const int fd = open_tree(AT_FDCWD, mount_point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (struct statx root{}; statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &root) == 0 &&
                           makedev(root.stx_dev_major, root.stx_dev_minor) == device) {
    return fd;
  }
  close(fd);
  return CreateMountOfConnection(device_fd);
}

// Returns -1 on failure, or nullopt while the break of a lease on the file is in progress.
std::optional<int> OpenWithoutAccess(int mount_fd, FuseNodeId node, uint32_t generation) {
  if (fchdir(mount_fd) != 0) return -1;
  real_runtime::OwnedDescriptor file =
      OpenByNodeId(AT_FDCWD, node, generation, O_ACCMODE | O_NONBLOCK);
  const bool has_lease = !file && errno == EWOULDBLOCK;
  CHECK(chdir("/") == 0);
  if (has_lease) return std::nullopt;
  return file.ReleaseOwnership();
}

}  // namespace

MappedFileDescriptors::MappedFileDescriptors(EventLoop& loop, std::filesystem::path mount_point,
                                             uint64_t device, int device_fd,
                                             const HandleGeneration& generation)
    : mount_point_(std::move(mount_point)),
      device_(device),
      device_fd_(device_fd),
      generation_(generation),
      tasks_(loop) {
  workers_.ShareDescriptorTable({kLockingWriteBacks, kOtherWriteBacks, kOpens});
}

void MappedFileDescriptors::AddMappableHandle(FuseNodeId node) {
  std::shared_ptr<File>& file = files_[node];
  if (!file) file = std::make_shared<File>();
  if (++file->handle_count == 1) tasks_.Spawn(MaintainDescriptor(node, file));
}

void MappedFileDescriptors::RemoveMappableHandle(FuseNodeId node) {
  if (--files_.at(node)->handle_count == 0) files_.extract(node).mapped()->changed.NotifyAll();
}

Task<> MappedFileDescriptors::PrepareWriteBack(FuseNodeId node) {
  const auto found = files_.find(node);
  if (found == files_.end()) co_return;
  const std::shared_ptr<File> file = found->second;
  if (!std::exchange(file->needs_descriptor, true)) file->changed.NotifyAll();
  const auto wait_for_mount = [](File& file) -> Task<> { co_await file.mounted.Wait(); };
  if (co_await RunWithTimeout(wait_for_mount(*file), kMountTimeout)) co_await file->opened.Wait();
}

Task<bool> MappedFileDescriptors::WriteBackPages(FuseNodeId node, bool locks_inode) {
  // The kernel releases a file's last mappable handle after its write-backs.
  const auto found = files_.find(node);
  if (found == files_.end()) co_return true;
  const std::shared_ptr<File> file = found->second;
  co_await PrepareWriteBack(node);
  const int fd = file->fd;
  bool is_written = false;
  if (locks_inode) {
    is_written = co_await workers_.RunFunction(kLockingWriteBacks, false,
                                               [fd] { return fdatasync(fd) == 0; });
  } else {
    // Without all three flags, the kernel writes nothing while the connection is congested.
    is_written = co_await workers_.RunFunction(kOtherWriteBacks, false, [fd] {
      return sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
    });
  }
  co_return is_written || file->handle_count == 0;
}

bool MappedFileDescriptors::CloseDescriptors() {
  bool has_descriptor = false;
  for (auto& [node, file] : files_) {
    if (!file->needs_descriptor) continue;
    has_descriptor = true;
    const std::shared_ptr<File> closed = std::exchange(file, std::make_shared<File>());
    file->handle_count = std::exchange(closed->handle_count, 0);
    closed->changed.NotifyAll();
    tasks_.Spawn(MaintainDescriptor(node, file));
  }
  return has_descriptor;
}

Task<> MappedFileDescriptors::MaintainDescriptor(FuseNodeId node, std::shared_ptr<File> file) {
  ++mount_user_count_;
  if (const Semaphore::Permit permit = co_await mount_mutex_.Acquire(); mount_fd_ < 0) {
    mount_fd_ = co_await workers_.RunFunction(
        kOpens, -1, std::bind_front(CopyMount, mount_point_, device_, device_fd_));
  }
  file->mounted.Set();
  while (file->handle_count > 0 && !file->needs_descriptor) co_await file->changed.Wait();
  if (file->needs_descriptor) {
    // Without the descriptor, a write-back would drop the pages, even those of a direct read.
    std::optional<int> fd;
    while (true) {
      fd = co_await workers_.RunFunction(
          kOpens, std::optional(-1),
          std::bind_front(OpenWithoutAccess, mount_fd_, node, generation_.GetForNode(node)));
      if (fd || file->handle_count == 0) break;
      co_await Sleep(kLeasePollInterval);
    }
    file->fd = fd.value_or(-1);
    file->opened.Set();
    while (file->handle_count > 0) co_await file->changed.Wait();
    co_await workers_.RunWork(kOpens, [fd = std::exchange(file->fd, -1)] { close(fd); });
  }
  co_await Sleep(kMountIdleTimeout);
  if (--mount_user_count_ > 0) co_return;
  co_await workers_.RunWork(kOpens, [fd = std::exchange(mount_fd_, -1)] { close(fd); });
}

}  // namespace wutong::fuse
