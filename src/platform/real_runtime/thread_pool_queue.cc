#include <sys/eventfd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <mutex>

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

class ThreadPoolQueue final : public DiskQueue {
 public:
  ThreadPoolQueue(RealEventLoop& loop, int file, CompletionFunction complete)
      : file_(file), complete_(std::move(complete)), watcher_(loop, event_.Get()), scope_(loop) {
    scope_.Spawn(WatchCompletions());
  }

  ~ThreadPoolQueue() override {
    threads_.join();
    ReapCompletions();
  }

  void Submit(DiskOperation& operation) override {
    boost::asio::post(threads_, [this, &operation] {
      RunOperation(file_, operation);
      std::unique_lock lock(mutex_);
      const bool was_empty = completed_operations_.empty();
      completed_operations_.push_back(&operation);
      lock.unlock();
      if (was_empty) eventfd_write(event_.Get(), 1);
    });
  }

 private:
  Task<> WatchCompletions() {
    while (true) {
      co_await watcher_.WaitUntilReadable();
      eventfd_t signal_count = 0;
      eventfd_read(event_.Get(), &signal_count);
      ReapCompletions();
    }
  }

  void ReapCompletions() {
    std::unique_lock lock(mutex_);
    const std::vector<DiskOperation*> operations = std::exchange(completed_operations_, {});
    lock.unlock();
    for (DiskOperation* operation : operations) complete_(*operation);
  }

  const int file_;
  const CompletionFunction complete_;
  const OwnedDescriptor event_{eventfd(0, EFD_CLOEXEC)};
  DescriptorWatcher watcher_;
  std::mutex mutex_;
  std::vector<DiskOperation*> completed_operations_;  // Guarded by `mutex_`.
  boost::asio::thread_pool threads_{kThreadCount};
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<DiskQueue> CreateThreadPoolQueue(RealEventLoop& loop, int file,
                                                 DiskQueue::CompletionFunction complete) {
  return std::make_unique<ThreadPoolQueue>(loop, file, std::move(complete));
}

}  // namespace wutong::real_runtime
