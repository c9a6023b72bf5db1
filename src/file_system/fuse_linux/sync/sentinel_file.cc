#include "fuse_linux/sync/sentinel_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "fuse_linux/procfs/proc_reader.h"
#include "host/files.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr WorkerPool::WorkKind kWriterThread = WorkerPool::WorkKind::kInodes;
constexpr WorkerPool::WorkKind kReaderThread = WorkerPool::WorkKind::kEntries;

// The directory keeps events from inotify watches on the root.
constexpr uint64_t kDirectoryNode = kFirstSentinelNode;
constexpr uint64_t kSentinelNode = UINT64_MAX - 2;
constexpr std::array<uint64_t, 2> kErrorNodes = {UINT64_MAX - 1, UINT64_MAX};
constexpr char kSentinelName[] = "sentinel";
constexpr uint64_t kHandle = UINT64_MAX;
constexpr uint64_t kCacheTimeoutSeconds = 365ULL * 24 * 3600;
constexpr Duration kSizeTimeout = 1s;
constexpr int kMaxAttemptCount = 3;
// Each write covers this many pages below the size, and one new page.
constexpr uint64_t kLockablePageCount = 4;

std::optional<uint64_t> ReadKernelSize(int fd) {
  struct statx status{};
  if (statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return {};
  return status.stx_size;
}

// The GETXATTR follows them. A "system." attribute needs no permission check, and so no GETATTR.
void WaitForQueuedRequests(int fd) { fgetxattr(fd, "system.wutong.barrier", nullptr, 0); }

// Returns when the event loop has handled the READ.
Result<> ReadPageAhead(int fd, uint64_t offset) {
  if (readahead(fd, static_cast<off_t>(offset), 1) != 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot read the sentinel file");
  }
  WaitForQueuedRequests(fd);
  return {};
}

std::unexpected<Error> MakeSizeError(uint64_t expected_size) {
  return MakeError(ErrorCode::kIo, "the sentinel file's size did not become {}", expected_size);
}

}  // namespace

SentinelFile::SentinelFile(KernelConnection& kernel, std::filesystem::path mount_point,
                           uint64_t random_number, std::function<void(uint64_t)> on_inode_write,
                           Watchdog& watchdog)
    : kernel_(kernel),
      mount_point_(std::move(mount_point)),
      directory_name_(fmt::format(".wutong-sync-{:016x}", random_number)),
      on_inode_write_(std::move(on_inode_write)),
      watchdog_(watchdog),
      page_size_(getpagesize()),
      zeros_((kLockablePageCount + 1) * page_size_, '\0'),
      size_(kLockablePageCount * page_size_) {}

// generic_file_direct_write marks the inode dirty if its write has ended beyond the size. FUSE has
// raised the size by then, so the size must shrink again while the write waits for a locked page.
Task<Result<>> SentinelFile::MarkInodeDirty() {
  const Result<> disconnected = MakePosixError(ENOTCONN);
  if (write_fd_ < 0) {
    CO_TRY(co_await workers_.RunFunction(kWriterThread, disconnected,
                                         [this] { return OpenForWriting(); }));
  }
  if (read_fd_ < 0) {
    co_await workers_.RunWork(
        kReaderThread, [this] { read_fd_ = open(write_fd_path_.c_str(), O_RDONLY | O_CLOEXEC); });
  }
  if (held_write_back_ == 0) CO_TRY(co_await RenewWriteBack(0));
  Result<> result = co_await ExtendAndShrinkFile();
  // An unrelated sleep of the writing thread can make an attempt release a page too early.
  for (int count = 1; !result && count < kMaxAttemptCount; ++count) {
    result = co_await ExtendAndShrinkFile();
  }
  co_return result;
}

Task<Result<>> SentinelFile::ExtendAndShrinkFile() {
  const uint64_t old_size = size_;
  const uint64_t new_size = old_size + page_size_;
  const Result<> result = co_await RunDuringHeldCall(
      held_write_,
      [this, offset = static_cast<off_t>(new_size - zeros_.size())] {
        return pwrite(write_fd_, zeros_.data(), zeros_.size(), offset) > 0;
      },
      [this, old_size] { return ShrinkDuringWrite(old_size); });
  size_ = co_await workers_.RunFunction(kWriterThread, old_size, [this, old_size] {
    return ReadKernelSize(write_fd_).value_or(old_size);
  });
  CO_TRY(result);
  if (size_ != new_size) co_return MakeSizeError(new_size);
  co_return {};
}

Task<Result<>> SentinelFile::RunDuringHeldCall(const uint64_t& held_request,
                                               std::function<bool()> call,
                                               std::function<Result<>()> work) {
  std::optional<bool> has_succeeded;
  const auto run_call = [&]() -> Task<> {
    has_succeeded = co_await workers_.RunFunction(kWriterThread, false, std::move(call));
    request_held_.NotifyAll();
  };
  TaskScope scope(co_await GetCurrentLoop());
  scope.Spawn(run_call());
  while (held_request == 0 && !has_succeeded) co_await request_held_.Wait();
  const Result<> failure = MakeError(ErrorCode::kIo, "direct I/O on the sentinel file failed");
  Result<> result = failure;
  if (!has_succeeded)
    result = co_await workers_.RunFunction(kReaderThread, failure, std::move(work));
  AnswerHeldWrite();
  AnswerHeldRead();
  while (!has_succeeded) co_await request_held_.Wait();
  co_return !result || *has_succeeded ? result : failure;
}

Result<> SentinelFile::OpenForWriting() {
  real_runtime::OwnedDescriptor mount_copy(
      open_tree(AT_FDCWD, mount_point_.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  // A read-only mount can have a writable bind mount.
  mount_attr change{.attr_clr = MOUNT_ATTR_RDONLY};
  mount_setattr(mount_copy.Get(), "", AT_EMPTY_PATH, &change, sizeof(change));
  const std::filesystem::path path = (mount_copy ? "." : mount_point_) / directory_name_;
  const real_runtime::OwnedDescriptor directory(
      openat(mount_copy.Get(), path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (directory) write_fd_ = openat(directory.Get(), kSentinelName, O_RDWR | O_DIRECT | O_CLOEXEC);
  if (write_fd_ < 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot open the sentinel file");
  }
  mount_copy_fd_ = fcntl(mount_copy.Get(), F_DUPFD_CLOEXEC, 0);
  directory_fd_ = fcntl(directory.Get(), F_DUPFD_CLOEXEC, 0);
  std::ranges::transform(kErrorNodes, error_fds_.begin(), [this](uint64_t node) {
    return openat(directory_fd_, std::to_string(node).c_str(), O_RDWR | O_CLOEXEC);
  });
  write_fd_path_ = ResolveOwnDescriptorPath(write_fd_);
  return {};
}

// The READ of the last page keeps that page locked, and releases the WRITE. Some kernels also
// invalidate the pages before they raise the size. An invalidation ascends, so the READ of a lower
// page, which releases the previous one, blocks only the next invalidation. The READ of the new
// page then finds the end of the file.
Result<> SentinelFile::ShrinkDuringWrite(uint64_t old_size) const {
  const auto has_grown = [&] { return ReadKernelSize(read_fd_) == old_size + page_size_; };
  const std::filesystem::path status_path = write_fd_path_.parent_path().parent_path() / "status";
  const TimePoint deadline = std::chrono::steady_clock::now() + kSizeTimeout;
  for (uint64_t count = 1; !has_grown(); ++count) {
    if (count > kLockablePageCount) return MakeSizeError(old_size + page_size_);
    TRY(ReadPageAhead(read_fd_, old_size - (count * page_size_)));
    while (!has_grown() && std::chrono::steady_clock::now() < deadline &&
           !host::ReadWholeFile(status_path).value_or("").contains("\nState:\tD")) {
      std::this_thread::sleep_for(10us);
    }
  }
  TRY(ReadPageAhead(read_fd_, old_size));
  if (ReadKernelSize(read_fd_) != old_size) return MakeSizeError(old_size);
  return {};
}

Task<> SentinelFile::CloseFile() {
  AnswerHeldWriteBack(0);
  co_await workers_.RunWork(kReaderThread, [this] { close(std::exchange(read_fd_, -1)); });
  co_await workers_.RunWork(kWriterThread, [this] {
    for (int* fd : {&write_fd_, &directory_fd_, &mount_copy_fd_}) close(std::exchange(*fd, -1));
    for (int& fd : error_fds_) close(std::exchange(fd, -1));
  });
}

// A page is dirtied through a mapping, but munmap(2) and exit(2) wait for the file's write-back. So
// a direct read pins the mapped page, and dirties it again after the mapping is gone.
Task<Result<>> SentinelFile::RenewWriteBack(int posix_errno) {
  const size_t file_index = held_write_back_node_ == kErrorNodes[0] ? 1 : 0;
  const int fd = error_fds_.at(file_index);
  void* const page = co_await workers_.RunFunction(kWriterThread, MAP_FAILED, [this, fd] {
    // A page fault must not wait for the event loop, whose allocations it would block.
    if (char byte = 0; pread(fd, &byte, 1, 0) != 1) return MAP_FAILED;
    return mmap(nullptr, page_size_, PROT_WRITE, MAP_SHARED, fd, 0);
  });
  if (page != MAP_FAILED) {
    std::ignore = co_await RunDuringHeldCall(
        held_read_, [this, page] { return pread(write_fd_, page, page_size_, 0) > 0; },
        [this, page] {
          msync(page, page_size_, MS_SYNC);
          munmap(page, page_size_);
          expects_write_back_ = true;
          return Result<>();
        });
    co_await workers_.RunWork(kWriterThread, [fd] {
      sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE);
      WaitForQueuedRequests(fd);
    });
    expects_write_back_ = false;
  }
  const uint64_t new_write_back = std::exchange(new_write_back_, 0);
  if (new_write_back != 0) watchdog_.SetHeldWriteBack(new_write_back);
  if (new_write_back != 0 || posix_errno != 0) AnswerHeldWriteBack(posix_errno);
  if (new_write_back == 0) co_return MakeError(ErrorCode::kIo, "the kernel started no write-back");
  held_write_back_ = new_write_back;
  held_write_back_node_ = kErrorNodes.at(file_index);
  co_return {};
}

void SentinelFile::RestoreState(const SavedSentinel& saved) {
  directory_name_ = saved.directory_name;
  size_ = saved.size;
  was_looked_up_ = saved.was_looked_up;
}

void SentinelFile::Disconnect() {
  AnswerHeldWriteBack(ENOTCONN);
  AnswerHeldWrite();
  AnswerHeldRead();
  workers_.TryStop();
}

bool SentinelFile::HandleMessage(const DeviceMessage& message) {
  const fuse_in_header& header = message.header;
  if (header.opcode == FUSE_LOOKUP && header.nodeid == FUSE_ROOT_ID &&
      message.GetArguments().ReadName() == directory_name_) {
    was_looked_up_ = true;
    SendEntry(header.unique, kDirectoryNode);
    return true;
  }
  bool is_own_request = header.nodeid >= kDirectoryNode;
  if (header.opcode == FUSE_FSYNC || header.opcode == FUSE_FLUSH || header.opcode == FUSE_RELEASE) {
    is_own_request = message.GetArguments().ReadStruct<uint64_t>() == kHandle;
  }
  if (is_own_request) AnswerRequest(message);
  return is_own_request;
}

void SentinelFile::AnswerRequest(const DeviceMessage& message) {
  const uint64_t unique = message.header.unique;
  const uint64_t node = message.header.nodeid;
  const auto send_reply = [&](const auto& reply) {
    kernel_.SendReply(unique, 0, {{MakeSegment(reply)}});
  };
  int posix_errno = 0;
  switch (message.header.opcode) {
    case FUSE_FORGET:
      return;
    case FUSE_LOOKUP:
      for (const uint64_t error_node : kErrorNodes) {
        if (message.GetArguments().ReadName() == std::to_string(error_node)) {
          return SendEntry(unique, error_node);
        }
      }
      return SendEntry(unique, kSentinelNode);
    case FUSE_SETATTR:
      if (!workers_.IsWorkerThread(static_cast<pid_t>(message.header.pid))) {
        return on_inode_write_(unique);
      }
      [[fallthrough]];
    case FUSE_GETATTR:
      return send_reply(
          fuse_attr_out{.attr_valid = kCacheTimeoutSeconds, .attr = GetAttributes(node)});
    case FUSE_OPEN: {
      const uint32_t flags = FOPEN_KEEP_CACHE | (node == kSentinelNode ? 0 : FOPEN_NOFLUSH);
      return send_reply(fuse_open_out{.fh = kHandle, .open_flags = flags});
    }
    case FUSE_WRITE:
      if (node != kSentinelNode) {
        if (!expects_write_back_.exchange(false)) {
          return send_reply(fuse_write_out{.size = static_cast<uint32_t>(page_size_)});
        }
        new_write_back_ = unique;
        return;
      }
      // With the mount option "sync", the write would wait until the inode is clean.
      posix_errno = EIO;
      if ((message.GetArguments().ReadStruct<fuse_write_in>().flags & O_DSYNC) != 0) break;
      held_write_ = unique;
      return request_held_.NotifyAll();
    case FUSE_READ: {
      const auto read = message.GetArguments().ReadStruct<fuse_read_in>();
      const bool is_direct = (read.read_flags & FUSE_READ_LOCKOWNER) != 0;
      if (node == kSentinelNode && held_write_ == 0 && !is_direct) {
        if (held_read_ == 0 || read.offset + page_size_ >= size_) break;
        AnswerHeldRead();
      }
      held_read_ = unique;
      if (is_direct) return request_held_.NotifyAll();
      return node == kSentinelNode ? AnswerHeldWrite() : AnswerHeldRead();
    }
    case FUSE_FSYNC:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      break;
    // The kernel would remember ENOSYS for all files.
    default:
      posix_errno = message.header.opcode == FUSE_GETXATTR ? ENODATA : EPERM;
  }
  kernel_.SendReply(unique, posix_errno, {});
}

void SentinelFile::SendEntry(uint64_t unique, uint64_t node) {
  const fuse_entry_out entry{.nodeid = node,
                             .entry_valid = kCacheTimeoutSeconds,
                             .attr_valid = kCacheTimeoutSeconds,
                             .attr = GetAttributes(node)};
  kernel_.SendReply(unique, 0, {{MakeSegment(entry)}});
}

fuse_attr SentinelFile::GetAttributes(uint64_t node) const {
  return {.ino = node,
          .size = node == kSentinelNode ? size_ : page_size_,
          .mode = node == kDirectoryNode ? S_IFDIR | 0100U : S_IFREG | 0600U,
          .nlink = 1,
          .uid = geteuid(),
          .gid = getegid()};
}

void SentinelFile::AnswerHeldWrite() {
  if (held_write_ == 0) return;
  size_ += page_size_;
  const fuse_write_out reply{.size = static_cast<uint32_t>(zeros_.size())};
  kernel_.SendReply(std::exchange(held_write_, 0), 0, {{MakeSegment(reply)}});
}

void SentinelFile::AnswerHeldWriteBack(int posix_errno) {
  if (held_write_back_ == 0) return;
  const fuse_write_out reply{.size = static_cast<uint32_t>(page_size_)};
  const iovec segment = MakeSegment(reply);
  kernel_.SendReply(std::exchange(held_write_back_, 0), posix_errno,
                    {&segment, posix_errno == 0 ? 1U : 0U});
}

void SentinelFile::AnswerHeldRead() {
  if (held_read_ == 0) return;
  kernel_.SendReply(std::exchange(held_read_, 0), 0,
                    {{MakeByteSegment({zeros_.data(), page_size_})}});
}

}  // namespace wutong::fuse
