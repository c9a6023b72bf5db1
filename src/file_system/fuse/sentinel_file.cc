#include "fuse/sentinel_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr WorkerPool::WorkKind kWriterThread = WorkerPool::WorkKind::kInodes;
constexpr WorkerPool::WorkKind kReaderThread = WorkerPool::WorkKind::kEntries;
constexpr WorkerPool::WorkKind kWriteBackThread = WorkerPool::WorkKind::kDescriptors;

// No inode or alias has these ids. The directory keeps events from inotify watches on the root.
constexpr uint64_t kDirectoryNode = UINT64_MAX - 2;
constexpr uint64_t kSentinelNode = UINT64_MAX - 1;
constexpr uint64_t kErrorNode = UINT64_MAX;
constexpr char kSentinelName[] = "sentinel";
constexpr char kErrorName[] = "error";
constexpr uint64_t kHandle = UINT64_MAX;
constexpr uint64_t kCacheTimeoutSeconds = 365ULL * 24 * 3600;
constexpr Duration kSizeTimeout = 1s;

std::optional<uint64_t> ReadKernelSize(int fd) {
  struct statx status{};
  if (statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return {};
  return status.stx_size;
}

}  // namespace

SentinelFile::SentinelFile(Kernel& kernel, std::filesystem::path mount_point,
                           uint64_t random_number, std::function<void(uint64_t)> on_inode_write)
    : kernel_(kernel),
      mount_point_(std::move(mount_point)),
      directory_name_(fmt::format(".wutong-sync-{:016x}", random_number)),
      on_inode_write_(std::move(on_inode_write)),
      page_size_(getpagesize()),
      zeros_(2 * page_size_, '\0'),
      size_(page_size_) {}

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
  const uint64_t old_size = size_;
  std::optional<bool> is_extended;
  const auto extend_file = [&]() -> Task<> {
    is_extended = co_await workers_.RunFunction(kWriterThread, false, [this, old_size] {
      const auto offset = static_cast<off_t>(old_size - page_size_);
      return pwrite(write_fd_, zeros_.data(), zeros_.size(), offset) > 0 &&
             ReadKernelSize(write_fd_) == old_size + page_size_;
    });
    write_held_.NotifyAll();
  };
  TaskScope scope(co_await GetCurrentLoop());
  scope.Spawn(extend_file());
  while (held_write_ == 0 && !is_extended) co_await write_held_.Wait();
  Result<> result = MakeError(ErrorCode::kIo, "the write to the sentinel file failed");
  if (!is_extended) {
    result = co_await workers_.RunFunction(
        kReaderThread, disconnected, [this, old_size] { return ShrinkDuringWrite(old_size); });
  }
  AnswerHeldWrite();
  AnswerHeldRead();
  while (!is_extended) co_await write_held_.Wait();
  if (!result || *is_extended) co_return result;
  co_return MakeError(ErrorCode::kIo, "the kernel did not raise the sentinel file's size again");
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
  if (directory)
    write_fd_ = openat(directory.Get(), kSentinelName, O_WRONLY | O_DIRECT | O_CLOEXEC);
  if (write_fd_ < 0) {
    return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot open the sentinel file");
  }
  mount_copy_fd_ = fcntl(mount_copy.Get(), F_DUPFD_CLOEXEC, 0);
  directory_fd_ = fcntl(directory.Get(), F_DUPFD_CLOEXEC, 0);
  std::error_code error;
  write_fd_path_ = "/proc" / std::filesystem::read_symlink("/proc/thread-self", error) / "fd" /
                   std::to_string(write_fd_);
  return {};
}

// The READ of the last page keeps that page locked, and releases the WRITE. The READ of the new
// page then finds the end of the file.
Result<> SentinelFile::ShrinkDuringWrite(uint64_t old_size) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + kSizeTimeout;
  for (const auto& [offset, expected_size] :
       {std::pair(old_size - page_size_, old_size + page_size_), std::pair(old_size, old_size)}) {
    if (readahead(read_fd_, static_cast<off_t>(offset), page_size_) != 0) {
      return real_runtime::MakeErrnoError(ErrorCode::kIo, "cannot read the sentinel file");
    }
    while (ReadKernelSize(read_fd_) != expected_size) {
      if (std::chrono::steady_clock::now() > deadline) {
        return MakeError(ErrorCode::kTimeout, "the sentinel file's size did not become {}",
                         expected_size);
      }
      std::this_thread::sleep_for(10us);
    }
  }
  return {};
}

Task<> SentinelFile::CloseFile() {
  co_await workers_.RunWork(kReaderThread, [this] { close(std::exchange(read_fd_, -1)); });
  co_await workers_.RunWork(kWriterThread, [this] {
    for (int* fd : {&write_fd_, &directory_fd_, &mount_copy_fd_}) close(std::exchange(*fd, -1));
  });
}

Task<bool> SentinelFile::WriteBackPages(FuseNodeId node) {
  const auto directory = write_fd_path_.parent_path() / std::to_string(directory_fd_);
  return workers_.RunFunction(kWriteBackThread, true, [directory, node] {
    if (chdir(directory.c_str()) != 0) return false;
    const real_runtime::OwnedDescriptor file = OpenByNodeId(AT_FDCWD, node, O_RDONLY);
    CHECK(chdir("/") == 0);
    if (file) fdatasync(file.Get());
    return file.IsValid();
  });
}

// Only a mapping dirties a page. Unlike a store, MADV_POPULATE_WRITE raises no SIGBUS. It and
// munmap must not wait for the event loop, whose allocations they block: so the page is read and
// written by other calls.
Task<> SentinelFile::SetWriteBackError(int posix_errno) {
  write_back_errno_ = posix_errno;
  return workers_.RunWork(kWriterThread, [this] {
    const real_runtime::OwnedDescriptor file(openat(directory_fd_, kErrorName, O_RDWR | O_CLOEXEC));
    if (char byte = 0; pread(file.Get(), &byte, 1, 0) != 1) return;
    void* const page = mmap(nullptr, page_size_, PROT_WRITE, MAP_SHARED, file.Get(), 0);
    if (page == MAP_FAILED) return;
    madvise(page, page_size_, MADV_POPULATE_WRITE);
    fdatasync(file.Get());
    munmap(page, page_size_);
  });
}

void SentinelFile::Disconnect() {
  AnswerHeldWrite();
  AnswerHeldRead();
  workers_.TryStop();
}

bool SentinelFile::HandleMessage(const DeviceMessage& message) {
  const fuse_in_header& header = message.header;
  if (header.opcode == FUSE_LOOKUP && header.nodeid == FUSE_ROOT_ID &&
      auto(message.arguments).ReadName() == directory_name_) {
    was_looked_up_ = true;
    SendEntry(header.unique, kDirectoryNode);
    return true;
  }
  bool is_own_request = header.nodeid >= kDirectoryNode;
  if (header.opcode == FUSE_OPEN) {
    is_own_request |= workers_.IsWorkerThread(static_cast<pid_t>(header.pid));
  } else if (header.opcode == FUSE_FSYNC || header.opcode == FUSE_FLUSH ||
             header.opcode == FUSE_RELEASE) {
    is_own_request = auto(message.arguments).ReadStruct<uint64_t>() == kHandle;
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
      return SendEntry(
          unique, auto(message.arguments).ReadName() == kErrorName ? kErrorNode : kSentinelNode);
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
      posix_errno = write_back_errno_;
      // With the mount option "sync", the write would wait until the inode is clean.
      if (node == kErrorNode ||
          (auto(message.arguments).ReadStruct<fuse_write_in>().flags & O_DSYNC) != 0) {
        break;
      }
      held_write_ = unique;
      return write_held_.NotifyAll();
    case FUSE_READ:
      if (node == kSentinelNode && held_write_ == 0) break;
      held_read_ = unique;
      return node == kErrorNode ? AnswerHeldRead() : AnswerHeldWrite();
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

void SentinelFile::AnswerHeldRead() {
  if (held_read_ == 0) return;
  kernel_.SendReply(std::exchange(held_read_, 0), 0,
                    {{MakeByteSegment({zeros_.data(), page_size_})}});
}

}  // namespace wutong::fuse
