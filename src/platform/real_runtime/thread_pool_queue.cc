#include <fcntl.h>
#include <sys/eventfd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>
#include <thread>

#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/disk_queue.h"
#include "real_runtime/posix.h"

namespace wutong::real_runtime {
namespace {

using Transfer = DiskOperation::Transfer;

// The queue depth that the device sees.
constexpr int kThreadCount = 16;

void RunOperation(int file, DiskOperation& operation) {
  ssize_t result = 0;
  if (operation.transfer != Transfer::kNone) {
    const auto transfer = operation.transfer == Transfer::kRead ? preadv2 : pwritev2;
    result = transfer(file, operation.vectors.data(), operation.vectors.size(), operation.offset,
                      operation.transfer == Transfer::kDurableWrite ? RWF_DSYNC : 0);
    if (result > 0) operation.transferred_size = result;
  }
  if (result >= 0 && operation.has_flush) result = fdatasync(file);
  if (result < 0) operation.error_number = errno;
}

// What the threads use. It is never destroyed if one of them hangs.
struct Workers {
  const OwnedDescriptor file;
  const OwnedDescriptor event{eventfd(0, EFD_CLOEXEC)};
  std::mutex mutex;
  std::vector<DiskOperation*> completed_operations;  // Guarded by `mutex`.
  boost::asio::thread_pool threads{kThreadCount};
};

class ThreadPoolQueue final : public DiskQueue {
 public:
  ThreadPoolQueue(RealEventLoop& loop, int file, CompletionFunction complete)
      : complete_(std::move(complete)),
        workers_(std::make_unique<Workers>(OwnedDescriptor(fcntl(file, F_DUPFD_CLOEXEC, 0)))),
        watcher_(loop, workers_->event.Get()),
        scope_(loop) {
    scope_.Spawn(WatchCompletions());
  }

  ~ThreadPoolQueue() override {
    const auto deadline = std::chrono::steady_clock::now() + kCloseTimeout;
    while (pending_count_ > 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
      ReapCompletions();
    }
    if (pending_count_ > 0) std::ignore = workers_.release();
  }

  void Submit(DiskOperation& operation) override {
    ++pending_count_;
    boost::asio::post(workers_->threads, [&workers = *workers_, &operation] {
      RunOperation(workers.file.Get(), operation);
      std::unique_lock lock(workers.mutex);
      const bool was_empty = workers.completed_operations.empty();
      workers.completed_operations.push_back(&operation);
      lock.unlock();
      if (was_empty) eventfd_write(workers.event.Get(), 1);
    });
  }

 private:
  Task<> WatchCompletions() {
    while (true) {
      co_await watcher_.WaitUntilReadable();
      eventfd_t signal_count = 0;
      eventfd_read(workers_->event.Get(), &signal_count);
      ReapCompletions();
    }
  }

  void ReapCompletions() {
    std::unique_lock lock(workers_->mutex);
    const std::vector<DiskOperation*> operations =
        std::exchange(workers_->completed_operations, {});
    lock.unlock();
    pending_count_ -= operations.size();
    for (DiskOperation* operation : operations) complete_(*operation);
  }

  const CompletionFunction complete_;
  std::unique_ptr<Workers> workers_;
  DescriptorWatcher watcher_;
  size_t pending_count_ = 0;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<DiskQueue> CreateThreadPoolQueue(RealEventLoop& loop, int file,
                                                 DiskQueue::CompletionFunction complete) {
  return std::make_unique<ThreadPoolQueue>(loop, file, std::move(complete));
}

}  // namespace wutong::real_runtime
