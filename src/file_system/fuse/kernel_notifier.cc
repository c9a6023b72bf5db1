#include "fuse/kernel_notifier.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <utility>

#include "fuse/mount_table.h"

namespace wutong::fuse {
namespace {

// A batch of names can block behind a lookup that waits for a refresh, which in turn can wait for a
// page invalidation. Two threads therefore stay free of names.
constexpr size_t kMaxNameThreadCount = 8;
constexpr size_t kMaxThreadCount = kMaxNameThreadCount + 2;
constexpr int32_t kNotifyIncrementEpoch = 8;  // Newer than Debian 12's <linux/fuse.h>.

// A thread that is blocked in a notification survives SIGKILL until the request that blocks it
// ends. The kernel ends that request when the main descriptor is closed, so the thread must not
// share the process's descriptor table.
void KeepOnlyDescriptors(int first_fd, int second_fd) {
  const auto [low_fd, high_fd] = std::minmax(first_fd, second_fd);
  CHECK(close_range(high_fd + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
  if (low_fd + 1 < high_fd) close_range(low_fd + 1, high_fd - 1, 0);
  if (STDERR_FILENO + 1 < low_fd) close_range(STDERR_FILENO + 1, low_fd - 1, 0);
}

// A negative `offset` keeps the pages.
int InvalidateInode(int fd, fs::InodeNumber inode, int64_t offset, int64_t length) {
  const fuse_notify_inval_inode_out message{.ino = inode, .off = offset, .len = length};
  return WriteMessage(fd, 0, FUSE_NOTIFY_INVAL_INODE, {{MakeSegment(message)}});
}

// The kernel raises the size before it copies the stored bytes. The copy from a null address then
// fails, so that no cached byte is overwritten.
void RaiseSize(int fd, fs::InodeNumber inode, uint64_t size) {
  const fuse_notify_store_out message{.nodeid = inode, .offset = size - 1, .size = 1};
  WriteMessage(fd, 0, FUSE_NOTIFY_STORE, {{MakeSegment(message), iovec{nullptr, 1}}});
}

// Needs CAP_DAC_READ_SEARCH. No kernel lock is taken, so the callers that wait cannot block this.
void RefreshAttributes(const std::string& mount_point, fs::InodeNumber inode) {
  constexpr int kFuseHandleType = 0x81;
  // A struct file_handle with the two halves of the node id, and the generation.
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t), kFuseHandleType,
                                    static_cast<uint32_t>(inode >> 32),
                                    static_cast<uint32_t>(inode), 0};
  const real_runtime::OwnedDescriptor root(
      open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const real_runtime::OwnedDescriptor file(open_by_handle_at(
      root.Get(), reinterpret_cast<file_handle*>(handle.data()), O_PATH | O_CLOEXEC));
  // A write or a reply that was still pending can make the kernel discard one of the two.
  for (int i = 0; file && i < 2; ++i) {
    struct statx status{};
    statx(file.Get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status);
  }
}

}  // namespace

Result<std::unique_ptr<KernelNotifier>> KernelNotifier::Create(int device_fd,
                                                               KernelFeatures features,
                                                               std::string mount_device,
                                                               std::string mount_point) {
  real_runtime::OwnedDescriptor cloned_fd(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!cloned_fd.IsValid() || ioctl(cloned_fd.Get(), FUSE_DEV_IOC_CLONE, &device_fd) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot clone the /dev/fuse descriptor");
  }
  real_runtime::OwnedDescriptor completion_fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!completion_fd.IsValid())
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "eventfd failed");
  return std::make_unique<KernelNotifier>(std::move(cloned_fd), std::move(completion_fd), features,
                                          std::move(mount_device), std::move(mount_point));
}

void KernelNotifier::Disconnect() {
  TryStop();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  cloned_fd_ = real_runtime::OwnedDescriptor();
  completions_.insert(completions_.end(), queue_.begin(), queue_.end());
  queue_.clear();
  CollectCompletions();
}

// Storing no bytes changes nothing.
bool KernelNotifier::HasInode(fs::InodeNumber inode) {
  const fuse_notify_store_out message{.nodeid = inode};
  return WriteMessage(cloned_fd_.Get(), 0, FUSE_NOTIFY_STORE, {{MakeSegment(message)}}) != ENOENT;
}

bool KernelNotifier::InvalidateAttributes(fs::InodeNumber inode) {
  return InvalidateInode(cloned_fd_.Get(), inode, /*offset=*/-1, /*length=*/0) != ENOENT;
}

bool KernelNotifier::InvalidateAllEntries() {
  const auto now = std::chrono::steady_clock::now();
  if (!features_.supports_entry_epoch || now < next_submount_check_time_) return false;
  // The kernel would detach these mounts. The caller polls, so a refusal lasts for a while.
  if (std::ifstream mount_info("/proc/self/mountinfo"); HasSubmounts(mount_info, mount_device_)) {
    next_submount_check_time_ = now + std::chrono::seconds(1);
    return false;
  }
  return WriteMessage(cloned_fd_.Get(), 0, kNotifyIncrementEpoch, {}) == 0;
}

bool KernelNotifier::IsOwnThread(uint32_t thread_id) {
  return thread_id != 0 && tgkill(getpid(), static_cast<pid_t>(thread_id), 0) == 0;
}

void KernelNotifier::SubmitBatch(std::shared_ptr<NotificationBatch> batch) {
  if (is_stopping_) {
    batch->is_complete = true;
    return;
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(queue_, [](const auto& queued) { return queued->is_cancelled.load(); });
  queue_.push_back(std::move(batch));
  if (threads_.size() < std::min(running_count_ + queue_.size(), kMaxThreadCount)) {
    threads_.emplace_back(&KernelNotifier::RunThread, this);
  }
  queue_changed_.notify_one();
}

void KernelNotifier::CollectCompletions() {
  eventfd_t ignored = 0;
  eventfd_read(completion_fd_.Get(), &ignored);
  const std::scoped_lock lock(mutex_);
  for (const auto& batch : completions_) {
    batch->is_complete = true;
    batch->completed.NotifyAll();
  }
  completions_.clear();
}

bool KernelNotifier::TryStop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  queue_changed_.notify_all();
  return running_count_ == 0;
}

void KernelNotifier::RunThread() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pthread_setname_np(pthread_self(), "fuse-notifier");
  KeepOnlyDescriptors(cloned_fd_.Get(), completion_fd_.Get());

  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto next = std::ranges::find_if(queue_, [this](const auto& queued) {
      return queued->names.empty() || running_name_count_ < kMaxNameThreadCount;
    });
    if (next == queue_.end()) {
      queue_changed_.wait(lock);
      continue;
    }
    std::shared_ptr<NotificationBatch> batch = std::move(*next);
    queue_.erase(next);
    const bool has_names = !batch->names.empty();
    ++running_count_;
    running_name_count_ += has_names;
    lock.unlock();
    SendBatch(*batch);
    lock.lock();
    --running_count_;
    running_name_count_ -= has_names;
    if (!has_names && !batch->is_awaited) continue;
    completions_.push_back(std::move(batch));
    eventfd_write(completion_fd_.Get(), 1);
  }
}

// The only errors mean that the inode, the entry or the connection no longer exists.
void KernelNotifier::SendBatch(const NotificationBatch& batch) const {
  if (batch.refreshes) return RefreshAttributes(mount_point_, batch.inode);
  if (batch.min_size > 0) RaiseSize(cloned_fd_.Get(), batch.inode, batch.min_size);
  if (batch.min_size > 0 && batch.length == 0) return;
  if (batch.names.empty())
    InvalidateInode(cloned_fd_.Get(), batch.inode, batch.offset, batch.length);
  for (const auto& [name, expires_only] : batch.names) {
    if (batch.is_cancelled || is_stopping_) return;
    const fuse_notify_inval_entry_out message{.parent = batch.inode,
                                              .namelen = static_cast<uint32_t>(name.size()),
                                              .flags = expires_only ? FUSE_EXPIRE_ONLY : 0U};
    WriteMessage(cloned_fd_.Get(), 0, FUSE_NOTIFY_INVAL_ENTRY,
                 {{MakeSegment(message), MakeByteSegment({name.c_str(), name.size() + 1})}});
  }
}

}  // namespace wutong::fuse
