#include "fuse_linux/connection/worker_pool.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>

#include "base/log.h"
#include "real_runtime/priority_governor.h"

namespace wutong::fuse {
namespace {

// A thread that is blocked in a notification survives SIGKILL until the request that blocks it
// ends. The kernel ends that request when the main descriptor is closed, so the thread must not
// share the process's descriptor table.
void KeepOnlyDescriptors(int first_fd, int second_fd) {
  const auto [low_fd, high_fd] = std::minmax(first_fd, second_fd);
  CHECK(close_range(high_fd + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
  if (low_fd + 1 < high_fd) close_range(low_fd + 1, high_fd - 1, 0);
  if (STDERR_FILENO + 1 < low_fd) close_range(STDERR_FILENO + 1, low_fd - 1, 0);
}

}  // namespace

WorkerPool::WorkerPool(int device_fd, size_t max_threads_per_kind)
    : device_fd_(device_fd),
      max_threads_per_kind_(max_threads_per_kind),
      completion_fd_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  CHECK(completion_fd_.IsValid());
}

Task<> WorkerPool::RunWork(WorkKind kind, std::move_only_function<void()> work) {
  const auto job = std::make_shared<Job>();
  job->work = std::move(work);
  Queue& queue = queues_.at(std::to_underlying(kind));
  {
    const std::scoped_lock lock(mutex_);
    if (is_stopping_) co_return;
    if (threads_.empty() && !shared_kinds_.empty()) StartSharingThreads();
    queue.jobs.push_back(job);
    if (queue.thread_count < std::min(queue.running_count + queue.jobs.size(),
                                      kind == WorkKind::kSizes || kind == WorkKind::kBuffers
                                          ? SIZE_MAX
                                          : max_threads_per_kind_)) {
      StartThread(queue);
    }
  }
  queue.changed.notify_one();
  co_await job->completed.Wait();
}

bool WorkerPool::IsWorkerThread(pid_t thread_id) const {
  return thread_id != 0 &&
         std::ranges::count(thread_ids_, thread_id, [](const auto& id) { return id.load(); }) > 0;
}

bool WorkerPool::MayWaitForRequest() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(std::span(queues_).first(std::to_underlying(WorkKind::kProcesses)),
                             [](const Queue& queue) { return queue.running_count > 0; });
}

void WorkerPool::CollectCompletions() {
  eventfd_t ignored = 0;
  eventfd_read(completion_fd_.Get(), &ignored);
  const std::scoped_lock lock(mutex_);
  for (const auto& job : std::exchange(completions_, {})) job->completed.Set();
}

bool WorkerPool::TryStop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  for (Queue& queue : queues_) queue.changed.notify_all();
  return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.running_count == 0; });
}

void WorkerPool::Stop() {
  TryStop();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  CancelQueuedWork();
}

void WorkerPool::Close() {
  Stop();
  completion_fd_ = real_runtime::OwnedDescriptor();
}

void WorkerPool::CancelQueuedWork() {
  for (Queue& queue : queues_) {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(std::exchange(queue.jobs, {}), std::back_inserter(completions_));
  }
  CollectCompletions();
}

void WorkerPool::StartThread(Queue& queue) {
  ++queue.thread_count;
  threads_.emplace_back(&WorkerPool::RunThread, this, std::ref(queue),
                        std::ref(thread_ids_.emplace_back()));
}

// A thread inherits the descriptor table of the thread that starts it.
void WorkerPool::StartSharingThreads() {
  std::thread([this] {
    KeepOnlyDescriptors(device_fd_, completion_fd_.Get());
    for (const WorkKind kind : shared_kinds_) {
      Queue& queue = queues_.at(std::to_underlying(kind));
      while (queue.thread_count < max_threads_per_kind_) StartThread(queue);
    }
  }).join();
}

void WorkerPool::RunThread(Queue& queue, std::atomic<pid_t>& thread_id) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  real_runtime::InheritNiceValue();
  pthread_setname_np(pthread_self(), kThreadName);
  if (shared_kinds_.empty() && &queue != &queues_.at(std::to_underlying(WorkKind::kEvictions))) {
    KeepOnlyDescriptors(device_fd_, completion_fd_.Get());
  }
  CHECK(unshare(CLONE_FS) == 0);  // Lets the work change its working directory.
  thread_id = gettid();

  std::unique_lock lock(mutex_);
  while (true) {
    queue.changed.wait(lock, [&] { return is_stopping_ || !queue.jobs.empty(); });
    if (is_stopping_) return;
    std::shared_ptr<Job> job = std::move(queue.jobs.front());
    queue.jobs.pop_front();
    ++queue.running_count;
    lock.unlock();
    std::move_only_function<void()> work = std::exchange(job->work, nullptr);
    work();
    lock.lock();
    completions_.push_back(std::move(job));
    lock.unlock();
    eventfd_write(completion_fd_.Get(), 1);
    work = nullptr;
    lock.lock();
    --queue.running_count;
  }
}

}  // namespace wutong::fuse
