#pragma once

#include "runtime/sync.h"

namespace wutong {

// Limits the memory or the number of concurrent operations, in order of arrival. A permit stops
// counting after kPermitLifetime, so operations that stall on an unavailable group neither block
// the others indefinitely nor deadlock with them. It must outlive its permits.
class ExpiringSemaphore {
 public:
  static constexpr Duration kPermitLifetime = 2s;

  class Permit : public IntrusiveListHook {
   public:
    Permit(ExpiringSemaphore& semaphore, size_t count);
    Permit(Permit&& other) noexcept;
    ~Permit() { Release(); }

   private:
    friend class ExpiringSemaphore;
    void Release();

    ExpiringSemaphore& semaphore_;
    size_t count_;
    TimePoint expiry_time_;
  };

  ExpiringSemaphore(EventLoop& loop, size_t capacity) : loop_(loop), capacity_(capacity) {}

  // Whether Acquire would return without suspending.
  bool IsAvailable() const { return held_count_ < capacity_ && queue_.IsIdle(); }
  // Returns when less than the capacity is held.
  Task<> WaitUntilAvailable();
  // The last permit may exceed the capacity.
  Task<Permit> Acquire(size_t count = 1);
  // For a resource that is already in use.
  Permit AcquireWithoutWaiting(size_t count) { return {*this, count}; }

 private:
  EventLoop& loop_;
  const size_t capacity_;
  size_t held_count_ = 0;
  IntrusiveList<Permit> permits_;  // Oldest first.
  Semaphore queue_;
  Condition released_;
};

}  // namespace wutong
