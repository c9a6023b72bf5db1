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
  bool needs_monitor = false;
  {
    const std::scoped_lock lock(mutex_);
    if (is_stopping_) co_return;
    if (workers_.empty() && !shared_kinds_.empty()) StartSharingThreads();
    queue.jobs.push_back(job);
    if (queue.LacksThread() && !queue.is_monitored) {
      needs_monitor = queue.is_monitored =
          queue.thread_count < GetThreadLimit(queue) ? !StartThread(queue) : IsElastic(queue);
    }
  }
  queue.changed.notify_one();
  if (needs_monitor) {
    if (!monitors_) monitors_.emplace(co_await GetCurrentLoop());
    monitors_->Spawn(MonitorQueue(queue));
  }
  co_await job->completed.Wait();
}

bool WorkerPool::IsElastic(const Queue& queue) const {
  return &queue == &queues_.at(std::to_underlying(WorkKind::kSizes)) ||
         &queue == &queues_.at(std::to_underlying(WorkKind::kBuffers));
}

size_t WorkerPool::GetThreadLimit(const Queue& queue) const {
  return IsElastic(queue) ? elastic_limits_.thread_count : max_threads_per_kind_;
}

Task<> WorkerPool::MonitorQueue(Queue& queue) {
  std::optional<uint64_t> previous_ended_count;
  for (bool has_logged = false;; co_await Sleep(elastic_limits_.stall_time)) {
    const std::scoped_lock lock(mutex_);
    const bool is_stalled =
        std::exchange(previous_ended_count, queue.ended_count) == queue.ended_count;
    const size_t limit = is_stalled && IsElastic(queue)
                             ? std::max(GetThreadLimit(queue), queue.thread_count + 1)
                             : GetThreadLimit(queue);
    Result<> result;
    while (result && !is_stopping_ && queue.LacksThread() && queue.thread_count < limit) {
      result = StartThread(queue);
    }
    if (is_stopping_ || !queue.LacksThread()) {
      queue.is_monitored = false;
      co_return;
    }
    if (!result && !std::exchange(has_logged, true)) {
      Log(LogLevel::kError, "{} calls on the mount wait for a thread: {}", queue.jobs.size(),
          result.error().message);
    }
  }
}

bool WorkerPool::IsWorkerThread(pid_t thread_id) const {
  return thread_id != 0 && std::ranges::any_of(workers_, [=](const Worker& worker) {
           return worker.id == thread_id;
         });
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
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) worker.thread.join();
  }
  monitors_.reset();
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

Result<> WorkerPool::StartThread(Queue& queue) {
  if (queue.thread_count >= elastic_limits_.max_thread_count) {
    return MakeError(ErrorCode::kUnavailable, "all {} threads are blocked", queue.thread_count);
  }
  JoinExitedThreads();
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::thread(&WorkerPool::RunThread, this, std::ref(queue), std::ref(worker));
  } catch (const std::system_error& error) {
    workers_.pop_back();
    return MakeError(ErrorCode::kUnavailable, "cannot start one: {}", error.what());
  }
  ++queue.thread_count;
  return {};
}

void WorkerPool::JoinExitedThreads() {
  workers_.remove_if([](Worker& worker) {
    if (worker.has_exited) worker.thread.join();
    return worker.has_exited;
  });
}

// A thread inherits the descriptor table of the thread that starts it.
void WorkerPool::StartSharingThreads() {
  std::thread([this] {
    KeepOnlyDescriptors(device_fd_, completion_fd_.Get());
    for (const WorkKind kind : shared_kinds_) {
      Queue& queue = queues_.at(std::to_underlying(kind));
      while (queue.thread_count < max_threads_per_kind_) CHECK(StartThread(queue));
    }
  }).join();
}

void WorkerPool::RunThread(Queue& queue, Worker& worker) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  real_runtime::InheritNiceValue();
  pthread_setname_np(pthread_self(), kThreadName);
  if (shared_kinds_.empty() && &queue != &queues_.at(std::to_underlying(WorkKind::kEvictions))) {
    KeepOnlyDescriptors(device_fd_, completion_fd_.Get());
  }
  CHECK(unshare(CLONE_FS) == 0);  // Lets the work change its working directory.
  worker.id = gettid();

  std::unique_lock lock(mutex_);
  const auto is_needed = [&] { return is_stopping_ || !queue.jobs.empty(); };
  while (true) {
    if (!IsElastic(queue)) {
      queue.changed.wait(lock, is_needed);
    } else if (!queue.changed.wait_for(lock, elastic_limits_.idle_timeout, is_needed)) {
      --queue.thread_count;
      worker.id = 0;
      worker.has_exited = true;
      return;
    }
    if (is_stopping_) return;
    // If threads are lacking, the running work may be waiting for the newest.
    const bool takes_newest = IsElastic(queue) && queue.LacksThread();
    std::shared_ptr<Job> job = std::move(takes_newest ? queue.jobs.back() : queue.jobs.front());
    takes_newest ? queue.jobs.pop_back() : queue.jobs.pop_front();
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
    ++queue.ended_count;
  }
}

}  // namespace wutong::fuse
