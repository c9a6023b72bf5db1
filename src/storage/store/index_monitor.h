#pragma once

#include <memory>
#include <optional>

#include "runtime/combinators.h"
#include "store/index.h"
#include "store/operation_tracker.h"

namespace wutong::store {

// Runs the blocking calls of an index, and tells a hung index from a slow one. A call may wait long
// for a compaction or an fsync, so a late call only starts a probe of the index's device.
class IndexMonitor {
 public:
  IndexMonitor(EventLoop& loop, std::shared_ptr<Index> index);

  // As RunBlocking.
  template <typename Function>
  Task<std::invoke_result_t<Function>> RunCall(Function function) {
    const TimePoint start_time = loop_.GetTime();
    const OperationTracker::Operation call(calls_, start_time);
    call_started_.NotifyAll();
    auto result = co_await RunBlocking(std::move(function));
    if (probe_) RecordCompletion(start_time);
    co_return result;
  }

  // False while a probe exceeds the timeouts of a disk request, or a call takes over 30 s.
  bool IsMakingProgress() const;

 private:
  struct Probe {
    TimePoint start_time;
    // The probe may wait for a thread until the calls that started before it have completed.
    TimePoint last_earlier_completion_time = start_time;
    TimePoint last_completion_time = start_time;
  };

  void RecordCompletion(TimePoint call_start_time);
  Task<> ProbeWhileCallsAreLate(std::shared_ptr<Index> index);

  EventLoop& loop_;
  OperationTracker calls_;
  Condition call_started_;
  std::optional<Probe> probe_;  // Set while it runs.
  TaskScope scope_;
};

}  // namespace wutong::store
