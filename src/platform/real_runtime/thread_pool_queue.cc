#include <fcntl.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "real_runtime/descriptor_watcher.h"
#include "real_runtime/disk_queue.h"
#include "real_runtime/helper_process.h"
#include "real_runtime/posix.h"
#include "real_runtime/priority_governor.h"

namespace wutong::real_runtime {
namespace {

using Transfer = DiskOperation::Transfer;

// The queue depth that the device sees.
constexpr size_t kMaxThreadCount = 16;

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
  ~Workers() {
    std::unique_lock lock(mutex);
    is_stopping = true;
    lock.unlock();
    submitted.notify_all();
  }

  void RunThread() {
    pthread_setname_np(pthread_self(), "wutong-disk");
    FollowLoopPriority(/*is_real_time=*/false);  // A helper process inherits the nice value.
    if (kind == DiskWorkerKind::kThread) return RunOperations();
    RunInHelperProcess({file.Get(), event.Get()}, [this] { RunOperations(); });
  }

  void RunOperations() {
    for (std::unique_lock lock(mutex);;) {
      submitted.wait(lock, [this] { return is_stopping || !submitted_operations.empty(); });
      if (is_stopping) return;
      DiskOperation& operation = *submitted_operations.front();
      submitted_operations.pop_front();
      lock.unlock();
      FollowLoopPriority(is_real_time);
      RunOperation(file.Get(), operation);
      lock.lock();
      completed_operations.push_back(&operation);
      if (completed_operations.size() > 1) continue;
      lock.unlock();
      eventfd_write(event.Get(), 1);
      lock.lock();
    }
  }

  const OwnedDescriptor file;
  const DiskWorkerKind kind;
  const OwnedDescriptor event{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> is_real_time = false;
  std::mutex mutex;  // Guards the following, except `threads`.
  std::condition_variable submitted;
  bool is_stopping = false;
  std::deque<DiskOperation*> submitted_operations;
  std::vector<DiskOperation*> completed_operations;
  std::vector<std::jthread> threads;
};

class ThreadPoolQueue final : public DiskQueue {
 public:
  ThreadPoolQueue(RealEventLoop& loop, int file, DiskWorkerKind kind, CompletionFunction complete)
      : loop_(loop),
        complete_(std::move(complete)),
        workers_(std::make_unique<Workers>(OwnedDescriptor(fcntl(file, F_DUPFD_CLOEXEC, 0)), kind)),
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
    Workers& workers = *workers_;
    workers.is_real_time = loop_.IsRealTime();
    if (workers.threads.size() < std::min(++pending_count_, kMaxThreadCount)) {
      workers.threads.emplace_back(&Workers::RunThread, &workers);
    }
    std::unique_lock lock(workers.mutex);
    workers.submitted_operations.push_back(&operation);
    lock.unlock();
    workers.submitted.notify_one();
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

  RealEventLoop& loop_;
  const CompletionFunction complete_;
  std::unique_ptr<Workers> workers_;
  DescriptorWatcher watcher_;
  size_t pending_count_ = 0;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<DiskQueue> CreateThreadPoolQueue(RealEventLoop& loop, int file, DiskWorkerKind kind,
                                                 DiskQueue::CompletionFunction complete) {
  return std::make_unique<ThreadPoolQueue>(loop, file, kind, std::move(complete));
}

}  // namespace wutong::real_runtime
