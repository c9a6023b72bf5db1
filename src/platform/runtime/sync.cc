#include "runtime/sync.h"

namespace wutong {

Task<Semaphore::Permit> Semaphore::Acquire(int64_t count) {
  Request request;
  request.semaphore = this;
  request.count = count;
  requests_.push_back(request);
  Release(0);
  if (!request.permit) co_await request.granted.Wait();
  co_return std::move(request.permit);
}

void Semaphore::Release(int64_t count) {
  held_count_ -= count;
  while (!requests_.empty()) {
    Request& request = requests_.front();
    if (held_count_ > 0 && held_count_ + request.count > capacity_) return;
    held_count_ += request.count;
    request.permit = Permit(this, {request.count});
    request.granted.NotifyAll();
    requests_.pop_front();
  }
}

}  // namespace wutong
