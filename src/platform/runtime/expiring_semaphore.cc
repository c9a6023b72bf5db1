#include "runtime/expiring_semaphore.h"

#include "base/log.h"

namespace wutong {

ExpiringSemaphore::Permit::Permit(ExpiringSemaphore& semaphore, size_t count)
    : semaphore_(semaphore),
      count_(count),
      expiry_time_(semaphore.loop_.GetTime() + kPermitLifetime) {
  semaphore.held_count_ += count;
  semaphore.permits_.push_back(*this);
}

ExpiringSemaphore::Permit::Permit(Permit&& other) noexcept
    : semaphore_(other.semaphore_), count_(other.count_), expiry_time_(other.expiry_time_) {
  swap_nodes(other);
}

void ExpiringSemaphore::Permit::Release() {
  if (!is_linked()) return;
  unlink();
  semaphore_.held_count_ -= count_;
  semaphore_.released_.NotifyAll();
}

Task<> ExpiringSemaphore::WaitUntilAvailable() {
  const Semaphore::Permit turn = co_await queue_.Acquire();
  while (held_count_ >= capacity_) {
    CHECK(!permits_.empty());
    if (Permit& oldest = permits_.front(); oldest.expiry_time_ <= loop_.GetTime()) {
      oldest.Release();
    } else {
      co_await released_.WaitUntil(oldest.expiry_time_);
    }
  }
}

Task<ExpiringSemaphore::Permit> ExpiringSemaphore::Acquire(size_t count) {
  if (!IsAvailable()) co_await WaitUntilAvailable();
  co_return AcquireWithoutWaiting(count);
}

}  // namespace wutong
