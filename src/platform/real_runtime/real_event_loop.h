#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "real_runtime/poll_policy.h"
#include "runtime/combinators.h"
#include "runtime/event_loop.h"
#include "runtime/random.h"

namespace boost::asio {
class io_context;
}

namespace wutong::real_runtime {

struct RealEventLoopOptions {
  // The longest time for which the loop polls before it sleeps (see PollPolicy). 0 disables it.
  Duration max_poll_duration = 1ms;
  // Offload starts a thread only when all the others are busy.
  int max_offload_thread_count = 8;
};

// Output that is batched into one system call per turn of the loop. Destruction deregisters it.
class BatchedOutput : public IntrusiveListHook {
 public:
  virtual ~BatchedOutput() = default;
  virtual void FlushOutput() = 0;
};

// An event loop on the operating system. Only Post and Stop are thread-safe. Objects that use the
// loop must be destroyed before it; its destructor waits for the Offload work that has started.
class RealEventLoop final : public EventLoop {
 public:
  explicit RealEventLoop(RealEventLoopOptions options = {});
  ~RealEventLoop() override;

  TimePoint GetTime() const override;
  Duration GetWallTime() const override;
  uint64_t GenerateRandom() override { return random_(); }
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> completion) override;

  // Gives the calling thread, which must be the loop's, real-time priority according to
  // PriorityPolicy. Fails if that is not permitted.
  Result<> EnableRealTimePriority();
  bool IsRealTime() const;

  // Runs the loop on the calling thread until Stop is called.
  void Run();
  // Makes the current or the next Run return.
  void Stop();
  // Runs the loop on the calling thread until `task` completes. Ignores Stop.
  template <typename T>
  T RunTask(Task<T> task) {
    std::optional<TaskValue<T>> result;
    Condition completed;
    TaskScope scope(*this);
    RunUntil([&] { return scope.IsEmpty(); },
             [&] {
               scope.Spawn(combinators_internal::StoreResult(std::move(task), result, completed));
             });
    if constexpr (!std::is_void_v<T>) return *std::move(result);
  }

  // Runs `function` on the loop's thread.
  void Post(std::move_only_function<void()> function);
  // Returns the first of `signal_numbers` that arrives. They are handled only while the task runs.
  Task<int> WaitForSignal(std::vector<int> signal_numbers);

  // Flushes `output` after the tasks that are ready have run, or earlier if they take long.
  void ScheduleFlush(BatchedOutput& output);
  boost::asio::io_context& GetIoContext();

 private:
  struct Reactor;

  // Calls `start` first. The check of the calling thread already applies during that call.
  void RunUntil(const std::function<bool()>& is_done, const std::function<void()>& start);
  void WaitForEvents();
  void SleepUntil(TimePoint deadline);
  void OnTaskSwitch() override;
  void FlushOutputs();
  void MeasureTurn();

  RealEventLoopOptions options_;
  Random random_;
  PollPolicy poll_policy_;
  IntrusiveList<BatchedOutput> outputs_;
  TimePoint flush_deadline_;
  bool is_stop_requested_ = false;
  int offload_count_ = 0;
  int64_t& sleep_count_;
  int64_t& max_turn_microseconds_;
  TimePoint next_cpu_sample_time_;
  Duration sampled_cpu_time_{};
  std::unique_ptr<Reactor> reactor_;
};

}  // namespace wutong::real_runtime
