#include "real_runtime/bulk_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "real_runtime/priority_governor.h"

namespace wutong::real_runtime {

size_t ChooseBulkThreadCount() {
  constexpr int kMaxThreadCount = 8;
  return std::min(CountAllowedCpus() / 2, kMaxThreadCount);
}

BulkPool::BulkPool(RealEventLoop& loop, size_t thread_count)
    : BulkExecutor(loop),
      real_loop_(loop),
      thread_count_(thread_count),
      job_count_(loop.GetMetrics().GetValue("event_loop_bulk_jobs_total")) {}

BulkPool::~BulkPool() = default;

void BulkPool::Offload(std::move_only_function<void()> work,
                       std::move_only_function<void()> completion) {
  ++job_count_;
  if (!threads_) threads_ = std::make_unique<boost::asio::thread_pool>(thread_count_);
  boost::asio::post(*threads_, [&loop = real_loop_, work = std::move(work),
                                completion = std::move(completion)]() mutable {
    FollowLoopPriority(/*is_real_time=*/false);
    work();
    // `work` returns to the loop, so that its captures are destroyed on that thread.
    loop.Post(
        [work = std::move(work), completion = std::move(completion)]() mutable { completion(); });
  });
}

}  // namespace wutong::real_runtime
