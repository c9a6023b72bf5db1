#include "runtime/event_loop.h"

#include "base/log.h"

namespace wutong {
namespace {

constexpr Duration kMaxLowPriorityDelay = 100us;
// After this long, the remaining tasks of a turn wait for the loop to poll for input.
constexpr Duration kMaxTurnDuration = 2ms;

}  // namespace

TimePoint EventLoop::ComputeDeadline(Duration timeout) const {
  if (timeout == Duration::max()) return TimePoint::max();
  const TimePoint now = GetTime();
  return timeout > TimePoint::max() - now ? TimePoint::max() : now + timeout;
}

void EventLoop::CheckThread() const {
  const std::thread::id running_thread_id = running_thread_id_.load(std::memory_order_relaxed);
  CHECK(running_thread_id == std::thread::id() || running_thread_id == std::this_thread::get_id());
}

void EventLoop::Schedule(Waiter& waiter) {
  CheckThread();
  waiter.IntrusiveListHook::unlink();
  waiter.set_base_hook::unlink();
  const bool was_empty = run_queue_.empty();
  run_queue_.push_back(waiter);
  if (was_empty) OnWorkAdded();
}

void EventLoop::ScheduleWithLowPriority(Waiter& waiter) {
  CheckThread();
  const bool was_idle = !HasReadyTasks();
  low_priority_queue_.push_back(waiter);
  if (was_idle) OnWorkAdded();
}

void EventLoop::ScheduleAt(Waiter& waiter, TimePoint deadline) {
  CheckThread();
  if (deadline == TimePoint::max()) return;
  waiter.deadline = deadline;
  const auto position = timers_.insert(waiter);
  if (position == timers_.begin()) OnWorkAdded();
}

bool EventLoop::RunReadyTasks() {
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline <= now) Schedule(*timers_.begin());
  if (!low_priority_queue_.empty() && (run_queue_.empty() || now >= low_priority_deadline_)) {
    low_priority_deadline_ = now + kMaxLowPriorityDelay;
    Schedule(low_priority_queue_.front());
  }
  if (run_queue_.empty()) return false;
  IntrusiveList<Waiter> batch;
  batch.swap(run_queue_);
  turn_deadline_ = now + kMaxTurnDuration;
  while (!batch.empty()) {
    const std::coroutine_handle<> handle = batch.front().handle;
    batch.pop_front();
    handle.resume();
    if (batch.empty()) break;
    OnTaskSwitch();
    if (IsTurnOverdue()) run_queue_.splice(run_queue_.begin(), batch);
  }
  turn_deadline_ = TimePoint::max();
  return true;
}

std::optional<TimePoint> EventLoop::GetNextDeadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline;
}

}  // namespace wutong
