#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <thread>

#include "base/metrics.h"

namespace wutong {

using namespace std::chrono_literals;

class EventLoop;

using Duration = std::chrono::nanoseconds;
// On the node's own monotonic clock, which also advances during a pause (CLOCK_BOOTTIME).
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;
using IntrusiveListHook = boost::intrusive::list_base_hook<AutoUnlink>;

// A suspended coroutine. It lives in that coroutine's frame, so cancellation deregisters it.
struct Waiter : IntrusiveListHook, boost::intrusive::set_base_hook<AutoUnlink> {
  template <typename Promise>
  void Bind(std::coroutine_handle<Promise> suspended) {
    handle = suspended;
    loop = suspended.promise().loop;
  }
  friend bool operator<(const Waiter& left, const Waiter& right) {
    return left.deadline < right.deadline;
  }

  std::coroutine_handle<> handle;
  EventLoop* loop = nullptr;
  TimePoint deadline;
};

// The single thread on which a node's protocol state lives, with its clocks and randomness. This
// class holds the run queue and the timers; a real or a simulated subclass drives them.
class EventLoop {
 public:
  EventLoop() = default;
  EventLoop(const EventLoop&) = delete;
  virtual ~EventLoop() = default;

  virtual TimePoint GetTime() const = 0;
  // Time since the Unix epoch. For timestamps only: it decides nothing.
  virtual Duration GetWallTime() const = 0;
  // Not for secrets.
  virtual uint64_t GenerateRandom() = 0;
  // Runs `work` on another thread, then `completion` on this loop. Both own what they use.
  virtual void Offload(std::move_only_function<void()> work,
                       std::move_only_function<void()> completion) = 0;

  Metrics& GetMetrics() { return owner_->metrics_; }
  // The same loop, for tasks that run first in each turn, for up to half of it. See RaisePriority.
  EventLoop& GetHighPriorityView();
  // Returns the time `timeout` from now, saturated at TimePoint::max().
  TimePoint ComputeDeadline(Duration timeout) const;

  // Removes `waiter` from its wait list and timer, and appends it to the run queue.
  void Schedule(Waiter& waiter);
  // Appends `waiter` to the low-priority queue. See YieldToOtherTasks.
  void ScheduleWithLowPriority(Waiter& waiter);
  // Schedules `waiter` at `deadline`, unless it is scheduled or destroyed earlier.
  void ScheduleAt(Waiter& waiter, TimePoint deadline);

  // Whether the tasks of this turn have run for so long that the loop should poll for input. Never
  // true in the simulation, where tasks take no time.
  bool IsTurnOverdue() const { return GetTime() >= owner_->turn_deadline_; }

 protected:
  // Schedules the expired timers and resumes the coroutines that are then in the run queue; those
  // that they schedule wait for the next call, as do the rest once the turn is overdue. Returns
  // whether any ran.
  bool RunReadyTasks();
  bool HasReadyTasks() const {
    return !run_queue_.empty() || !high_priority_queue_.empty() || !low_priority_queue_.empty();
  }
  std::optional<TimePoint> GetNextDeadline() const;
  // Called when the run queue becomes non-empty or the next deadline becomes earlier.
  virtual void OnWorkAdded() {}
  // Called between two tasks of one RunReadyTasks call.
  virtual void OnTaskSwitch() {}

  // While a subclass has set this, no other thread may schedule a task.
  std::atomic<std::thread::id> running_thread_id_;

 private:
  class HighPriorityView;

  void CheckThread() const;

  EventLoop* owner_ = this;  // Has the queues, timers and metrics. Differs only in a view.
  std::unique_ptr<EventLoop> high_priority_view_;
  IntrusiveList<Waiter> high_priority_queue_;
  IntrusiveList<Waiter> run_queue_;
  IntrusiveList<Waiter> low_priority_queue_;
  TimePoint low_priority_deadline_;  // From then on, its first task runs even if others are ready.
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
  TimePoint turn_deadline_ = TimePoint::max();
  Metrics metrics_;
};

}  // namespace wutong
