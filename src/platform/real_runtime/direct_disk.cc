#include "real_runtime/direct_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <climits>

#include "base/log.h"
#include "real_runtime/disk_queue.h"
#include "real_runtime/posix.h"

namespace wutong::real_runtime {
namespace {

using Transfer = DiskOperation::Transfer;

constexpr Duration kRetryInterval = 10ms;

struct SubmittedRequest : IntrusiveListHook {
  TimePoint submit_time;
  std::shared_ptr<const std::string> disk_path;
};

// Of this thread's event loop, oldest first. They can outlive their disks.
thread_local IntrusiveList<SubmittedRequest> submitted_requests;

class DirectDisk final : public Disk {
 public:
  DirectDisk(RealEventLoop& loop, const std::string& path, OwnedDescriptor file, uint64_t size)
      : loop_(loop),
        path_(std::make_shared<const std::string>(path)),
        file_(std::move(file)),
        size_(size) {
    const auto complete = [this](DiskOperation& operation) {
      CompleteRequest(std::move(static_cast<Request&>(operation).self));
    };
    Result<std::unique_ptr<DiskQueue>> ring = CreateIoUringQueue(loop, file_.Get(), complete);
    if (!ring) Log(LogLevel::kInfo, "the disk uses a thread pool: {}", ring.error().message);
    if (ring) ring_ = *std::move(ring);
    threads_ = CreateThreadPoolQueue(
        loop, file_.Get(), ring_ ? DiskWorkerKind::kProcess : DiskWorkerKind::kThread, complete);
  }

  uint64_t GetSize() const override { return size_; }

  uint64_t GetAllocatedPrefixSize() const override {
    // A block device does not support SEEK_HOLE, and has no holes.
    const off_t hole_offset = lseek(file_.Get(), 0, SEEK_HOLE);
    return hole_offset < 0 ? size_ : hole_offset;
  }

  Result<> CheckSize() const override {
    const struct statx status = GetFileStatus();
    if (!S_ISREG(status.stx_mode) || status.stx_size >= size_) return {};
    return MakeError(ErrorCode::kIo, "the disk file has been truncated from {} to {} bytes", size_,
                     status.stx_size);
  }

  bool IsFileDeleted() const override {
    const struct statx status = GetFileStatus();
    return S_ISREG(status.stx_mode) && status.stx_nlink == 0;
  }

  Task<Result<Buffer>> Read(uint64_t offset, size_t size) override {
    CO_TRY(ValidateDiskRange(offset, size, size_));
    Semaphore::Permit slot = co_await request_slots_.Acquire();
    const auto request = MakeRequest(std::move(slot), offset, {Buffer::AllocateAligned(size)});
    request->transfer = Transfer::kRead;
    co_await Submit(request);
    if (HasTransientError(*request)) co_await RetryRequest(request);
    CO_TRY(GetOutcome(*request, "read", offset));
    co_return std::move(request->buffers.front());
  }

  Task<Result<>> Write(uint64_t offset, std::vector<Buffer> segments, bool is_durable) override {
    size_t size = 0;
    for (const Buffer& segment : segments) size += segment.size();
    CO_TRY(ValidateDiskRange(offset, size, size_));
    if (!is_private_) CO_TRY(MakeFilePrivate());
    while (segments.size() > IOV_MAX) {
      std::vector<Buffer> suffix(segments.end() - IOV_MAX, segments.end());
      segments.resize(segments.size() - IOV_MAX);
      for (const Buffer& segment : suffix) size -= segment.size();
      CO_TRY(co_await Write(offset + size, std::move(suffix), /*is_durable=*/false));
    }

    const auto request =
        MakeRequest(co_await request_slots_.Acquire(), offset, std::move(segments));
    // A write would extend a truncated file again.
    CO_TRY(CheckSize());
    // RWF_DSYNC may become a FUA write, which leaves earlier writes in the device's cache.
    request->has_flush = is_durable && (size == 0 || flushed_count_ < cached_write_count_);
    request->is_cached_write = !is_durable;
    if (request->has_flush) {
      request->transfer = size > 0 ? Transfer::kWrite : Transfer::kNone;
      request->flushed_count = cached_write_count_;
    } else {
      request->transfer = is_durable ? Transfer::kDurableWrite : Transfer::kWrite;
    }
    co_await Submit(request);
    if (HasTransientError(*request)) co_await RetryRequest(request);
    co_return GetOutcome(*request, size > 0 ? "write" : "flush", offset);
  }

  Task<Result<>> Flush() override { return Write(0, {}, /*is_durable=*/true); }

 private:
  struct Request : DiskOperation, SubmittedRequest {
    Semaphore::Permit slot;
    size_t expected_size = 0;
    std::vector<Buffer> buffers;
    bool is_cached_write = false;
    uint64_t flushed_count = 0;  // The cached writes that are durable if this request succeeds.

    // Keeps the buffers alive while the kernel uses them, even if the call is cancelled.
    std::shared_ptr<Request> self;
    Condition completed;
  };

  // A write is short if the file system fills up during it. It may be repeated, unlike a flush.
  static bool IsFileSystemFull(const Request& request) {
    return request.transfer != Transfer::kRead &&
           request.transferred_size < request.expected_size &&
           (request.error_number == ENOSPC || request.transferred_size > 0);
  }

  // These errors come from the kernel's submission path, and say nothing about the device.
  static bool HasTransientError(const Request& request) {
    const int error_number = request.error_number;
    return (error_number == EAGAIN || error_number == EINTR || error_number == ENOMEM ||
            error_number == ECANCELED) &&
           !IsFileSystemFull(request);
  }

  // Repeats the whole request, with its flush. While the error lasts, the disk appears to hang.
  Task<> RetryRequest(std::shared_ptr<Request> request) {
    while (HasTransientError(*request)) {
      co_await Sleep(kRetryInterval);
      request->slot = co_await request_slots_.Acquire();
      request->error_number = 0;
      request->transferred_size = 0;
      co_await Submit(request);
    }
  }

  static Result<> GetOutcome(const Request& request, std::string_view operation, uint64_t offset) {
    if (request.error_number == 0 && request.transferred_size == request.expected_size) return {};
    const bool is_full = IsFileSystemFull(request);
    const int error_number = request.error_number != 0 ? request.error_number : EIO;
    return MakeErrnoError(is_full ? ErrorCode::kNoSpace : ErrorCode::kIo,
                          fmt::format("disk {} at offset {} failed after {} of {} bytes", operation,
                                      offset, request.transferred_size, request.expected_size),
                          is_full ? ENOSPC : error_number);
  }

  // Returns the kernel's cached attributes, without waiting for a server, or zeros on failure.
  struct statx GetFileStatus() const {
    struct statx status{};
    statx(file_.Get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
          STATX_TYPE | STATX_SIZE | STATX_NLINK, &status);
    return status;
  }

  // Not done when the file is opened, because it may turn out to be no disk of ours.
  Result<> MakeFilePrivate() {
    struct stat status{};
    if (fstat(file_.Get(), &status) != 0 ||
        (S_ISREG(status.st_mode) && (status.st_mode & 077) != 0 &&
         fchmod(file_.Get(), 0600) != 0)) {
      return MakeErrnoError(ErrorCode::kIo, "setting the disk file's mode to 0600");
    }
    is_private_ = true;
    return {};
  }

  static std::shared_ptr<Request> MakeRequest(Semaphore::Permit slot, uint64_t offset,
                                              std::vector<Buffer> buffers) {
    auto request = std::make_shared<Request>();
    request->slot = std::move(slot);
    request->offset = offset;
    request->buffers = std::move(buffers);
    for (Buffer& buffer : request->buffers) {
      request->vectors.push_back({buffer.GetMutableData(), buffer.size()});
      request->expected_size += buffer.size();
    }
    return request;
  }

  Condition::Awaiter Submit(const std::shared_ptr<Request>& request) {
    request->self = request;
    request->submit_time = loop_.GetTime();
    request->disk_path = path_;
    submitted_requests.push_back(*request);
    // With io_uring, a flush waits for a kernel worker of normal priority, and so for the renders.
    // See journal/1601-durable-writes-in-a-helper-process.md.
    const bool is_durable = request->has_flush || request->transfer == Transfer::kDurableWrite;
    const bool needs_thread = !ring_ || (loop_.IsRealTime() && is_durable);
    (needs_thread ? threads_ : ring_)->Submit(*request);
    return request->completed.Wait();
  }

  void CompleteRequest(std::shared_ptr<Request> request) {
    request->unlink();
    if (request->is_cached_write) ++cached_write_count_;
    if (request->error_number == 0) {
      flushed_count_ = std::max(flushed_count_, request->flushed_count);
    }
    request->slot.reset();
    request->completed.NotifyAll();
  }

  RealEventLoop& loop_;
  std::shared_ptr<const std::string> path_;
  OwnedDescriptor file_;
  uint64_t size_;
  bool is_private_ = false;
  Semaphore request_slots_{DiskQueue::kMaxOperationCount};
  // Completed writes that were not durable. The first stands for those of an earlier process.
  uint64_t cached_write_count_ = 1;
  uint64_t flushed_count_ = 0;
  // Last, because their destructors complete requests.
  std::unique_ptr<DiskQueue> ring_;  // Null where io_uring is denied.
  std::unique_ptr<DiskQueue> threads_;
};

Result<> InitializeFile(int file, const std::filesystem::path& path, uint64_t size,
                        uint64_t prewrite_size) {
  if (ftruncate(file, size) != 0) return MakeErrnoError(ErrorCode::kIo, "ftruncate");
  Buffer zeros = Buffer::AllocateAligned(kMiB);
  std::fill_n(zeros.GetMutableData(), zeros.size(), 0);
  for (uint64_t offset = 0; offset + zeros.size() <= std::min(size, prewrite_size);
       offset += zeros.size()) {
    if (pwrite(file, zeros.data(), zeros.size(), offset) < 0) {
      return MakeErrnoError(ErrorCode::kIo, "pwrite");
    }
  }
  const OwnedDescriptor directory(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(file) != 0 || fsync(directory.Get()) != 0) {
    return MakeErrnoError(ErrorCode::kIo, "fsync");
  }
  return {};
}

Result<std::unique_ptr<Disk>> OpenAndLock(RealEventLoop& loop, const std::filesystem::path& path) {
  // Without O_CREAT, O_EXCL claims a block device against mounts, and has no effect on a file.
  constexpr int kFlags = O_RDWR | O_DIRECT | O_CLOEXEC | O_EXCL;
  OwnedDescriptor file(open(path.c_str(), kFlags));
  if (!file.IsValid() || flock(file.Get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EBUSY || errno == EWOULDBLOCK) {
      const bool is_lock_shared = file.IsValid() && flock(file.Get(), LOCK_SH | LOCK_NB) == 0;
      return std::unexpected(Error{ErrorCode::kConflict,
                                   "it is mounted or in use by another process",
                                   is_lock_shared ? EWOULDBLOCK : 0});
    }
    return MakeErrnoError(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
                          "open with O_DIRECT");
  }
  const off_t size = lseek(file.Get(), 0, SEEK_END);
  if (size < 0) return MakeErrnoError(ErrorCode::kIo, "lseek");

  return std::make_unique<DirectDisk>(loop, path, std::move(file), size - size % Buffer::kPageSize);
}

}  // namespace

Result<> CreateDiskFile(const std::filesystem::path& path, uint64_t size, uint64_t prewrite_size) {
  const OwnedDescriptor file(open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC | O_CREAT, 0600));
  Result<> result;
  if (!file.IsValid()) {
    result = MakeErrnoError(ErrorCode::kIo, "open with O_DIRECT");
  } else if (lseek(file.Get(), 0, SEEK_END) == 0) {
    result = InitializeFile(file.Get(), path, size, prewrite_size);
  }
  if (result) return {};
  return MakeError(result.error().code, "cannot create disk {:?}: {}", path.string(),
                   result.error().message);
}

Result<std::unique_ptr<Disk>> OpenDirectDisk(RealEventLoop& loop, const std::filesystem::path& path,
                                             uint64_t size_if_new, uint64_t prewrite_size) {
  if (size_if_new > 0) TRY(CreateDiskFile(path, size_if_new, prewrite_size));
  Result<std::unique_ptr<Disk>> disk = OpenAndLock(loop, path);
  if (!disk) {
    disk.error().message =
        fmt::format("cannot open disk {:?}: {}", path.string(), disk.error().message);
  }
  return disk;
}

Result<> CheckNoStalledDiskRequest(const EventLoop& loop, Duration max_age) {
  if (submitted_requests.empty()) return {};
  const SubmittedRequest& oldest = submitted_requests.front();
  const Duration age = loop.GetTime() - oldest.submit_time;
  if (age <= max_age) return {};
  return MakeError(ErrorCode::kTimeout, "disk {:?} has not completed a request for {} s",
                   *oldest.disk_path, age / 1s);
}

}  // namespace wutong::real_runtime
