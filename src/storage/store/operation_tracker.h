#pragma once

#include <cstdint>

#include "runtime/sync.h"

namespace wutong::store {

// Tracks operations in the order in which they started.
class OperationTracker {
 public:
  // Marks one operation as running for its lifetime. It may outlive the tracker.
  class Operation : public IntrusiveListHook {
   public:
    explicit Operation(OperationTracker& tracker, TimePoint start_time = {})
        : number_(tracker.next_number_++), start_time_(start_time) {
      tracker.operations_.push_back(*this);
    }
    // Takes over the position of `other`.
    Operation(Operation&& other) noexcept : number_(other.number_), start_time_(other.start_time_) {
      swap_nodes(other);
    }
    ~Operation() { finished_.NotifyAll(); }

   private:
    friend class OperationTracker;
    uint64_t number_;
    TimePoint start_time_;
    Condition finished_;
  };

  // Returns when every operation that started before this call has finished.
  Task<> WaitForEarlierOperations() {
    const uint64_t end_number = next_number_;
    while (!operations_.empty() && operations_.front().number_ < end_number) {
      co_await operations_.front().finished_.Wait();
    }
  }

  bool IsEmpty() const { return operations_.empty(); }
  bool HasOperationOlderThan(TimePoint time) const {
    return !operations_.empty() && operations_.front().start_time_ < time;
  }

 private:
  IntrusiveList<Operation> operations_;
  uint64_t next_number_ = 0;
};

}  // namespace wutong::store
