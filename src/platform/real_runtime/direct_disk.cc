#include "real_runtime/direct_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <boost/container/small_vector.hpp>
#include <climits>

#include "real_runtime/descriptor_watcher.h"

namespace wutong::real_runtime {
namespace {

// A request has at most two entries, so neither queue of the ring can overflow.
constexpr int kMaxRequestCount = 256;
constexpr int kRingEntryCount = 2 * kMaxRequestCount;

struct RingDeleter {
  void operator()(io_uring* ring) const {
    io_uring_queue_exit(ring);
    delete ring;
  }
};
using Ring = std::unique_ptr<io_uring, RingDeleter>;

Result<Ring> CreateRing() {
  auto ring = std::make_unique<io_uring>();
  // The event loop enters the kernel often enough to collect completions without an interrupt,
  // which the CPU that serves the disk would have to send. Linux before 5.19 lacks the flag.
  int result = io_uring_queue_init(kRingEntryCount, ring.get(), IORING_SETUP_COOP_TASKRUN);
  if (result == -EINVAL) result = io_uring_queue_init(kRingEntryCount, ring.get(), 0);
  if (result < 0) return MakeErrnoError(ErrorCode::kIo, "io_uring_setup", -result);
  return Ring(ring.release());
}

class DirectDisk final : public Disk, private BatchedOutput {
 public:
  DirectDisk(RealEventLoop& loop, OwnedDescriptor file, uint64_t size, Ring ring)
      : loop_(loop),
        file_(std::move(file)),
        size_(size),
        ring_(std::move(ring)),
        watcher_(loop, ring_->ring_fd),
        scope_(loop) {
    scope_.Spawn(WatchCompletions());
  }

  ~DirectDisk() override {
    while (pending_entry_count_ > 0) {
      io_uring_submit_and_wait(ring_.get(), 1);
      ReapCompletions();
    }
  }

  uint64_t GetSize() const override { return size_; }

  uint64_t GetAllocatedPrefixSize() const override {
    // A block device does not support SEEK_HOLE, and has no holes.
    const off_t hole_offset = lseek(file_.Get(), 0, SEEK_HOLE);
    return hole_offset < 0 ? size_ : hole_offset;
  }

  Task<Result<Buffer>> Read(uint64_t offset, size_t size) override {
    CO_TRY(ValidateDiskRange(offset, size, size_));
    const auto request = std::make_shared<Request>(co_await request_slots_.Acquire(), size);
    Buffer& buffer = request->buffers.emplace_back(Buffer::AllocateAligned(size));
    io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
    io_uring_prep_read(entry, file_.Get(), buffer.GetMutableData(), size, offset);
    QueueEntry(entry, request);
    co_await request->completed.Wait();
    CO_TRY(GetOutcome(*request, "read", offset));
    co_return std::move(buffer);
  }

  Task<Result<>> Write(uint64_t offset, std::vector<Buffer> segments, bool is_durable) override {
    size_t size = 0;
    for (const Buffer& segment : segments) size += segment.size();
    CO_TRY(ValidateDiskRange(offset, size, size_));
    while (segments.size() > IOV_MAX) {
      std::vector<Buffer> suffix(segments.end() - IOV_MAX, segments.end());
      segments.resize(segments.size() - IOV_MAX);
      for (const Buffer& segment : suffix) size -= segment.size();
      CO_TRY(co_await Write(offset + size, std::move(suffix), /*is_durable=*/false));
    }

    const auto request =
        std::make_shared<Request>(co_await request_slots_.Acquire(), size, std::move(segments));
    // RWF_DSYNC may become a FUA write, which leaves earlier writes in the device's cache.
    const bool needs_flush = is_durable && (size == 0 || flushed_count_ < cached_write_count_);
    request->is_cached_write = !is_durable;
    if (size > 0 || !needs_flush) {
      for (Buffer& buffer : request->buffers) {
        request->vectors.push_back({buffer.GetMutableData(), buffer.size()});
      }
      io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
      io_uring_prep_writev2(entry, file_.Get(), request->vectors.data(), request->vectors.size(),
                            offset, is_durable && !needs_flush ? RWF_DSYNC : 0);
      if (needs_flush) entry->flags |= IOSQE_IO_LINK;
      QueueEntry(entry, request);
    }
    if (needs_flush) {
      request->flushed_count = cached_write_count_;
      io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
      io_uring_prep_fsync(entry, file_.Get(), IORING_FSYNC_DATASYNC);
      QueueEntry(entry, request);
    }
    co_await request->completed.Wait();
    co_return GetOutcome(*request, size > 0 ? "write" : "flush", offset);
  }

  Task<Result<>> Flush() override { return Write(0, {}, /*is_durable=*/true); }

 private:
  struct Request {
    Semaphore::Permit slot;
    size_t expected_size = 0;
    std::vector<Buffer> buffers;
    boost::container::small_vector<iovec, 4> vectors;
    bool is_cached_write = false;
    uint64_t flushed_count = 0;  // The cached writes that are durable if this request succeeds.

    // Keeps the buffers alive while the kernel uses them, even if the call is cancelled.
    std::shared_ptr<Request> self;
    int pending_entry_count = 0;
    size_t transferred_size = 0;
    int error_number = 0;
    Condition completed;
  };

  static Result<> GetOutcome(const Request& request, std::string_view operation, uint64_t offset) {
    if (request.error_number == 0 && request.transferred_size == request.expected_size) return {};
    return MakeErrnoError(request.error_number == ENOSPC ? ErrorCode::kNoSpace : ErrorCode::kIo,
                          fmt::format("disk {} at offset {} failed after {} of {} bytes", operation,
                                      offset, request.transferred_size, request.expected_size),
                          request.error_number != 0 ? request.error_number : EIO);
  }

  void QueueEntry(io_uring_sqe* entry, const std::shared_ptr<Request>& request) {
    io_uring_sqe_set_data(entry, request.get());
    request->self = request;
    ++request->pending_entry_count;
    ++pending_entry_count_;
    loop_.ScheduleFlush(*this);
  }

  void FlushOutput() override {
    // The kernel consumes fewer entries than it is offered if one fails or memory is short.
    while (io_uring_sq_ready(ring_.get()) > 0) {
      const int result = io_uring_submit(ring_.get());
      CHECK(result >= 0 || result == -EAGAIN || result == -EINTR);
    }
  }

  Task<> WatchCompletions() {
    while (true) {
      co_await watcher_.WaitUntilReadable();
      ReapCompletions();
    }
  }

  void ReapCompletions() {
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0;) {
      Request& request = *static_cast<Request*>(io_uring_cqe_get_data(entry));
      if (entry->res >= 0) {
        request.transferred_size += entry->res;
      } else if (request.error_number == 0) {
        request.error_number = -entry->res;
      }
      io_uring_cqe_seen(ring_.get(), entry);
      --pending_entry_count_;
      if (--request.pending_entry_count == 0) CompleteRequest(std::move(request.self));
    }
  }

  void CompleteRequest(std::shared_ptr<Request> request) {
    if (request->is_cached_write) ++cached_write_count_;
    if (request->error_number == 0) {
      flushed_count_ = std::max(flushed_count_, request->flushed_count);
    }
    request->slot.reset();
    request->completed.NotifyAll();
  }

  RealEventLoop& loop_;
  OwnedDescriptor file_;
  uint64_t size_;
  Ring ring_;
  DescriptorWatcher watcher_;
  Semaphore request_slots_{kMaxRequestCount};
  int pending_entry_count_ = 0;
  // Completed writes that were not durable. The first stands for those of an earlier process.
  uint64_t cached_write_count_ = 1;
  uint64_t flushed_count_ = 0;
  TaskScope scope_;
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

Result<std::unique_ptr<Disk>> OpenAndLock(RealEventLoop& loop, const std::filesystem::path& path,
                                          uint64_t size_if_new, uint64_t prewrite_size) {
  // Without O_CREAT, O_EXCL claims a block device against mounts, and has no effect on a file.
  constexpr int kFlags = O_RDWR | O_DIRECT | O_CLOEXEC | O_EXCL;
  OwnedDescriptor file(open(path.c_str(), kFlags));
  if (!file.IsValid() && errno == ENOENT && size_if_new > 0) {
    file = OwnedDescriptor(open(path.c_str(), kFlags | O_CREAT, 0600));
  }
  if (!file.IsValid() || flock(file.Get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EBUSY || errno == EWOULDBLOCK) {
      return MakeError(ErrorCode::kConflict, "it is mounted or in use by another process");
    }
    return MakeErrnoError(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
                          "open with O_DIRECT");
  }
  off_t size = lseek(file.Get(), 0, SEEK_END);
  if (size < 0) return MakeErrnoError(ErrorCode::kIo, "lseek");
  if (size == 0 && size_if_new > 0) {
    TRY(InitializeFile(file.Get(), path, size_if_new, prewrite_size));
    size = size_if_new;
  }
  Ring ring = TRY(CreateRing());
  return std::make_unique<DirectDisk>(loop, std::move(file), size - size % Buffer::kPageSize,
                                      std::move(ring));
}

}  // namespace

Result<std::unique_ptr<Disk>> OpenDirectDisk(RealEventLoop& loop, const std::filesystem::path& path,
                                             uint64_t size_if_new, uint64_t prewrite_size) {
  Result<std::unique_ptr<Disk>> disk = OpenAndLock(loop, path, size_if_new, prewrite_size);
  if (disk) return disk;
  return MakeError(disk.error().code, "cannot open disk {:?}: {}", path.string(),
                   disk.error().message);
}

}  // namespace wutong::real_runtime
