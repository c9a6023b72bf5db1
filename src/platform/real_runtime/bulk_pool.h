#pragma once

#include "real_runtime/real_event_loop.h"
#include "runtime/bulk_work.h"

namespace boost::asio {
class thread_pool;
}

namespace wutong::real_runtime {

// Half of the CPUs on which this process may run, up to 8. With one CPU it is 0, because
// another thread would only add context switches.
size_t ChooseBulkThreadCount();

// Runs bulk work on a fixed number of threads, which start with the first work. The queue needs no
// limit, because each caller's memory budget covers its bytes. The destructor waits for the work
// that has started, and discards the rest.
class BulkPool final : public BulkExecutor {
 public:
  BulkPool(RealEventLoop& loop, size_t thread_count);
  ~BulkPool() override;

  bool HasIdleCpus() const override { return thread_count_ > 0 && !real_loop_.IsRealTime(); }
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> completion) override;

 private:
  RealEventLoop& real_loop_;
  const size_t thread_count_;
  int64_t& job_count_;
  std::unique_ptr<boost::asio::thread_pool> threads_;
};

}  // namespace wutong::real_runtime
