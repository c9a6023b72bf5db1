#include "runtime/event_loop.h"

#include "base/log.h"
#include "base/safety_rules.h"

namespace wutong {
namespace {

constexpr Duration kMaxLowPriorityDelay = 100us;
// After this long, the remaining tasks of a turn wait for the loop to poll for input.
constexpr Duration kMaxTurnDuration = 2ms;

}  // namespace

class EventLoop::HighPriorityView final : public EventLoop {
 public:
  explicit HighPriorityView(EventLoop& owner) { owner_ = &owner; }

  TimePoint GetTime() const override { return owner_->GetTime(); }
  Duration GetWallTime() const override { return owner_->GetWallTime(); }
  uint64_t GenerateRandom() override { return owner_->GenerateRandom(); }
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> completion) override {
    owner_->Offload(std::move(work), std::move(completion));
  }
};

EventLoop& EventLoop::GetHighPriorityView() {
  if (!IsRuleEnabled("liveness_is_not_queued")) return *owner_;
  std::unique_ptr<EventLoop>& view = owner_->high_priority_view_;
  if (!view) view = std::make_unique<HighPriorityView>(*owner_);
  return *view;
}

TimePoint EventLoop::ComputeDeadline(Duration timeout) const {
  if (timeout == Duration::max()) return TimePoint::max();
  const TimePoint now = GetTime();
  return timeout > TimePoint::max() - now ? TimePoint::max() : now + timeout;
}

void EventLoop::CheckThread() const {
  const std::thread::id running_thread_id =
      owner_->running_thread_id_.load(std::memory_order_relaxed);
  CHECK(running_thread_id == std::thread::id() || running_thread_id == std::this_thread::get_id());
}

void EventLoop::Schedule(Waiter& waiter) {
  CheckThread();
  waiter.IntrusiveListHook::unlink();
  waiter.set_base_hook::unlink();
  IntrusiveList<Waiter>& queue = owner_ == this ? run_queue_ : owner_->high_priority_queue_;
  const bool was_empty = queue.empty();
  queue.push_back(waiter);
  if (was_empty) owner_->OnWorkAdded();
}

void EventLoop::ScheduleWithLowPriority(Waiter& waiter) {
  CheckThread();
  const bool was_idle = !owner_->HasReadyTasks();
  owner_->low_priority_queue_.push_back(waiter);
  if (was_idle) owner_->OnWorkAdded();
}

void EventLoop::ScheduleAt(Waiter& waiter, TimePoint deadline) {
  CheckThread();
  if (deadline == TimePoint::max()) return;
  waiter.deadline = deadline;
  const auto position = owner_->timers_.insert(waiter);
  if (position == owner_->timers_.begin()) owner_->OnWorkAdded();
}

bool EventLoop::RunReadyTasks() {
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    timers_.begin()->loop->Schedule(*timers_.begin());
  }
  if (!low_priority_queue_.empty() && (run_queue_.empty() || now >= low_priority_deadline_)) {
    low_priority_deadline_ = now + kMaxLowPriorityDelay;
    Schedule(low_priority_queue_.front());
  }
  if (run_queue_.empty() && high_priority_queue_.empty()) return false;
  IntrusiveList<Waiter> high_priority_batch;
  high_priority_batch.swap(high_priority_queue_);
  IntrusiveList<Waiter> batch;
  batch.swap(run_queue_);
  turn_deadline_ = now + kMaxTurnDuration;
  while (!high_priority_batch.empty()) {
    const std::coroutine_handle<> handle = high_priority_batch.front().handle;
    high_priority_batch.pop_front();
    handle.resume();
    if (high_priority_batch.empty() && batch.empty()) break;
    OnTaskSwitch();
    if (GetTime() >= (batch.empty() ? turn_deadline_ : now + (kMaxTurnDuration / 2))) {
      high_priority_queue_.splice(high_priority_queue_.begin(), high_priority_batch);
    }
  }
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
