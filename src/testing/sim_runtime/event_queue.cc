#include "sim_runtime/event_queue.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace wutong::sim_runtime {

void EventQueue::ScheduleAfter(Duration delay, Callback callback) {
  size_t index = callbacks_.size();
  if (free_callback_indexes_.empty()) {
    callbacks_.push_back(std::move(callback));
  } else {
    index = free_callback_indexes_.back();
    free_callback_indexes_.pop_back();
    callbacks_[index] = std::move(callback);
  }
  entries_.push({time_ + std::clamp(delay, 0ns, Duration::max() - time_), next_sequence_++, index});
}

bool EventQueue::Step(Duration limit) {
  if (is_in_event_) AbortWithMessage("a simulated task or event must not run the simulator");
  if (entries_.empty() || entries_.top().time > limit) {
    if (limit != Duration::max()) time_ = std::max(time_, limit);
    return false;
  }
  const Entry entry = entries_.top();
  entries_.pop();
  time_ = entry.time;
  AddToTrace(entry.time.count() ^ (entry.sequence << 32));
  Callback callback = std::move(callbacks_[entry.callback_index]);
  free_callback_indexes_.push_back(entry.callback_index);
  is_in_event_ = true;
  callback();
  is_in_event_ = false;
  return true;
}

void EventQueue::DiscardEvents() {
  entries_ = {};
  free_callback_indexes_.clear();
  std::exchange(callbacks_, {}).clear();
}

}  // namespace wutong::sim_runtime
