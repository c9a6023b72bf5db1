#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/random.h"

namespace wutong::sim_runtime {

// The virtual time, randomness and pending events of one simulation. Events with equal times run in
// the order in which they were scheduled.
class EventQueue {
 public:
  using Callback = std::move_only_function<void()>;

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  // The true time since the start of the simulation.
  Duration GetTime() const { return time_; }
  Random& GetRandom() { return random_; }

  void ScheduleAfter(Duration delay, Callback callback);
  // Runs the next event if it is due by `limit`. Otherwise advances the time to `limit`, unless
  // that is Duration::max(), and returns false.
  bool Step(Duration limit = Duration::max());

  // The trace hash covers the time and order of all events, and the values added here.
  void AddToTrace(uint64_t value) { trace_hash_ = Random(trace_hash_ ^ value)(); }
  uint64_t GetTraceHash() const { return trace_hash_; }

 protected:
  void DiscardEvents();

 private:
  struct Entry {
    Duration time;
    uint64_t sequence;
    size_t callback_index;

    auto operator<=>(const Entry&) const = default;
  };

  Random random_;
  Duration time_{};
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  bool is_in_event_ = false;
  // The callbacks are outside the heap so that reordering it moves only plain entries.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_callback_indexes_;
};

}  // namespace wutong::sim_runtime
