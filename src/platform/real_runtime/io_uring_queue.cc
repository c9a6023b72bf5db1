#include <liburing.h>

#include "base/log.h"
#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/disk_queue.h"
#include "real_runtime/posix.h"

namespace wutong::real_runtime {
namespace {

using Transfer = DiskOperation::Transfer;

// An operation has at most two entries, so neither queue of the ring can overflow.
constexpr int kRingEntryCount = 2 * DiskQueue::kMaxOperationCount;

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

class IoUringQueue final : public DiskQueue, private BatchedOutput {
 public:
  IoUringQueue(RealEventLoop& loop, int file, Ring ring, CompletionFunction complete)
      : loop_(loop),
        file_(file),
        ring_(std::move(ring)),
        complete_(std::move(complete)),
        watcher_(loop, ring_->ring_fd),
        scope_(loop) {
    scope_.Spawn(WatchCompletions());
  }

  ~IoUringQueue() override {
    FlushOutput();
    const auto deadline = std::chrono::steady_clock::now() + kCloseTimeout;
    while (pending_entry_count_ > 0 && std::chrono::steady_clock::now() < deadline) {
      __kernel_timespec interval{.tv_nsec = Duration(10ms).count()};
      io_uring_cqe* entry = nullptr;
      io_uring_wait_cqe_timeout(ring_.get(), &entry, &interval);
      ReapCompletions();
    }
  }

  void Submit(DiskOperation& operation) override {
    const auto& vectors = operation.vectors;
    if (operation.transfer != Transfer::kNone) {
      io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
      if (operation.transfer == Transfer::kRead) {
        io_uring_prep_readv(entry, file_, vectors.data(), vectors.size(), operation.offset);
      } else {
        io_uring_prep_writev2(entry, file_, vectors.data(), vectors.size(), operation.offset,
                              operation.transfer == Transfer::kDurableWrite ? RWF_DSYNC : 0);
      }
      if (operation.has_flush) entry->flags |= IOSQE_IO_LINK;
      QueueEntry(entry, operation);
    }
    if (operation.has_flush) {
      io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
      io_uring_prep_fsync(entry, file_, IORING_FSYNC_DATASYNC);
      QueueEntry(entry, operation);
    }
    loop_.ScheduleFlush(*this);
  }

 private:
  void QueueEntry(io_uring_sqe* entry, DiskOperation& operation) {
    io_uring_sqe_set_data(entry, &operation);
    ++operation.pending_step_count;
    ++pending_entry_count_;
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
      auto& operation = *static_cast<DiskOperation*>(io_uring_cqe_get_data(entry));
      if (entry->res >= 0) {
        operation.transferred_size += entry->res;
      } else if (operation.error_number == 0) {
        operation.error_number = -entry->res;
      }
      io_uring_cqe_seen(ring_.get(), entry);
      --pending_entry_count_;
      if (--operation.pending_step_count == 0) complete_(operation);
    }
  }

  RealEventLoop& loop_;
  const int file_;
  const Ring ring_;
  const CompletionFunction complete_;
  DescriptorWatcher watcher_;
  int pending_entry_count_ = 0;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<DiskQueue>> CreateIoUringQueue(RealEventLoop& loop, int file,
                                                      DiskQueue::CompletionFunction complete) {
  Ring ring = TRY(CreateRing());
  return std::make_unique<IoUringQueue>(loop, file, std::move(ring), std::move(complete));
}

}  // namespace wutong::real_runtime
