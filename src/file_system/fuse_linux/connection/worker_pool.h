#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "real_runtime/posix.h"
#include "runtime/sync.h"
#include "runtime/task_scope.h"

namespace wutong::fuse {

// Runs the blocking calls of one mount on threads of its own, started on demand. On a shared pool,
// they could block the work that the request which blocks them waits for.
class WorkerPool {
 public:
  // Work of one kind can wait for a request that needs work of a later kind, so each has its
  // threads. Work of kSizes can wait for further such work, and work of kBuffers for an unavailable
  // file, so their number of threads is elastic.
  enum class WorkKind : uint8_t {
    kBuffers,
    kDescriptors,
    kEntries,
    kInodes,
    kSizes,
    kProcesses,
    kEvictions
  };

  // Of the threads of each elastic kind.
  struct ElasticLimits {
    size_t thread_count = 256;
    // One more starts whenever work is queued and none has ended for this long.
    Duration stall_time = 50ms;
    size_t max_thread_count = 2048;  // Twice this is below systemd's default TasksMax.
    Duration idle_timeout = 1min;
  };

  static constexpr char kThreadName[] = "fuse-notifier";

  // Of this process's descriptors, the threads keep only `device_fd` and the standard streams.
  // Those of kEvictions, which wait for no request, keep all.
  explicit WorkerPool(int device_fd, size_t max_threads_per_kind = 8);
  WorkerPool(const WorkerPool&) = delete;
  ~WorkerPool() { Stop(); }

  // Gives all threads one descriptor table, instead of one each. They then start together, with the
  // first work, which like all later work must be of `kinds`.
  void ShareDescriptorTable(std::vector<WorkKind> kinds) { shared_kinds_ = std::move(kinds); }

  // Call it before any work.
  void SetElasticLimits(ElasticLimits limits) { elastic_limits_ = limits; }

  // Returns the value of `function`, which must own what it uses, or `fallback` after TryStop.
  template <typename T, typename Function>
  Task<T> RunFunction(WorkKind kind, T fallback, Function function) {
    const auto result = std::make_shared<T>(std::move(fallback));
    co_await RunWork(kind,
                     [result, function = std::move(function)]() mutable { *result = function(); });
    co_return std::move(*result);
  }
  // If `work` runs, its thread destroys it after reporting the completion.
  Task<> RunWork(WorkKind kind, std::move_only_function<void()> work);
  // Whether running work may wait for a request.
  bool MayWaitForRequest();
  // Whether all work has ended, and its completion has been collected.
  bool IsIdle() {
    const std::scoped_lock lock(mutex_);
    return completions_.empty() && std::ranges::all_of(queues_, [](const Queue& queue) {
             return queue.running_count == 0 && queue.jobs.empty();
           });
  }
  bool IsWorkerThread(pid_t thread_id) const;

  // Call CollectCompletions on the event loop whenever this descriptor is readable.
  int GetCompletionDescriptor() const { return completion_fd_.Get(); }
  void CollectCompletions();
  // Starts no more work. Returns false while some is still running.
  bool TryStop();
  // Completes the work that has not started. Call it after TryStop.
  void CancelQueuedWork();
  // Blocks until TryStop would return true, and completes all work.
  void Stop();
  // The same, and closes the completion descriptor, which nothing may be watching.
  void Close();

 private:
  static constexpr size_t kKindCount = std::to_underlying(WorkKind::kEvictions) + 1;

  struct Job {
    std::move_only_function<void()> work;
    Event completed;  // Used on the event loop only.
  };
  struct Queue {
    std::deque<std::shared_ptr<Job>> jobs;
    std::condition_variable changed;
    size_t thread_count = 0;
    size_t running_count = 0;
    uint64_t ended_count = 0;
    bool is_monitored = false;

    bool LacksThread() const { return thread_count < running_count + jobs.size(); }
  };
  struct Worker {
    std::thread thread;
    std::atomic<pid_t> id;
    bool has_exited = false;
  };

  bool IsElastic(const Queue& queue) const;
  size_t GetThreadLimit(const Queue& queue) const;
  // These require `mutex_`. StartThread fails if the process may start no more threads.
  Result<> StartThread(Queue& queue);
  void StartSharingThreads();
  void JoinExitedThreads();
  // Starts the threads that RunWork could not start.
  Task<> MonitorQueue(Queue& queue);
  void RunThread(Queue& queue, Worker& worker);

  const int device_fd_;
  const size_t max_threads_per_kind_;
  std::vector<WorkKind> shared_kinds_;
  real_runtime::OwnedDescriptor completion_fd_;
  ElasticLimits elastic_limits_;
  std::list<Worker> workers_;

  std::mutex mutex_;
  bool is_stopping_ = false;
  std::array<Queue, kKindCount> queues_;
  std::vector<std::shared_ptr<Job>> completions_;
  std::optional<TaskScope> monitors_;
};

}  // namespace wutong::fuse
