#include "fuse_linux/connection/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <set>

#include "real_runtime/real_event_loop.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

using enum WorkerPool::WorkKind;

class WorkerPoolTest : public testing::Test {
 protected:
  void TearDown() override { Unblock(); }

  void Unblock() {
    is_unblocked_ = true;
    is_unblocked_.notify_all();
  }
  Task<> RunJob(WorkerPool::WorkKind kind, std::function<void()> work) {
    const pid_t thread_id = co_await pool_.RunFunction(kind, pid_t{0}, [this, work] {
      ++started_count_;
      work();
      return gettid();
    });
    thread_ids_.insert(thread_id);
    ++completed_count_;
  }
  void StartBlockedJobs(size_t count) {
    for (; count > 0; --count) scope_.Spawn(RunJob(kSizes, [this] { is_unblocked_.wait(false); }));
  }
  // Returns whether `predicate` has become true within `timeout`.
  bool WaitUntil(const std::function<bool()>& predicate, Duration timeout = 1min) {
    const auto poll_pool = [&]() -> Task<> {
      for (pool_.CollectCompletions(); !predicate(); pool_.CollectCompletions()) {
        co_await Sleep(1ms);
      }
    };
    return loop_.RunTask(RunWithTimeout(poll_pool(), timeout)).has_value();
  }

  real_runtime::RealEventLoop loop_;
  std::atomic<bool> is_unblocked_;
  std::atomic<size_t> started_count_;
  size_t completed_count_ = 0;
  std::set<pid_t> thread_ids_;
  WorkerPool pool_{STDERR_FILENO};
  TaskScope scope_{loop_};
};

TEST_F(WorkerPoolTest, BlockedJobsGetLimitedNumberOfThreads) {
  pool_.SetElasticLimits({.thread_count = 4, .stall_time = 1ms, .max_thread_count = 8});
  StartBlockedJobs(1000);
  ASSERT_TRUE(WaitUntil([&] { return started_count_ >= 8; }));
  EXPECT_FALSE(WaitUntil([&] { return started_count_ > 8; }, 50ms));
  Unblock();
  ASSERT_TRUE(WaitUntil([&] { return completed_count_ == 1000; }));
  EXPECT_LE(thread_ids_.size(), 8);
}

TEST_F(WorkerPoolTest, JobThatOthersWaitForOvertakesQueue) {
  pool_.SetElasticLimits({.thread_count = 4, .stall_time = 1ms, .max_thread_count = 8});
  StartBlockedJobs(4);
  ASSERT_TRUE(WaitUntil([&] { return started_count_ == 4; }));
  StartBlockedJobs(100);
  scope_.Spawn(RunJob(kSizes, [this] { Unblock(); }));
  EXPECT_TRUE(WaitUntil([&] { return completed_count_ == 105; }));
}

TEST_F(WorkerPoolTest, IdleThreadsEndAndLaterWorkStartsNewOne) {
  pool_.SetElasticLimits({.idle_timeout = 1ms});
  StartBlockedJobs(4);
  Unblock();
  ASSERT_TRUE(WaitUntil([&] { return completed_count_ == 4; }));
  EXPECT_TRUE(WaitUntil([&] {
    return std::ranges::none_of(thread_ids_, [&](pid_t id) {
      return pool_.IsWorkerThread(id) || tgkill(getpid(), id, 0) == 0;
    });
  }));
  StartBlockedJobs(1);
  EXPECT_TRUE(WaitUntil([&] { return completed_count_ == 5; }));
}

TEST_F(WorkerPoolTest, FailedStartOfThreadIsRepeated) {
  // No address space has room for such a stack. Root is exempt from RLIMIT_NPROC.
  pthread_attr_t attributes;
  size_t stack_size = 0;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  ASSERT_EQ(pthread_attr_getstacksize(&attributes, &stack_size), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&attributes, size_t{1} << 60), 0);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  for (const WorkerPool::WorkKind kind : {kBuffers, kEntries}) scope_.Spawn(RunJob(kind, [] {}));
  EXPECT_FALSE(WaitUntil([&] { return started_count_ > 0; }, 100ms));
  ASSERT_EQ(pthread_attr_setstacksize(&attributes, stack_size), 0);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
  EXPECT_TRUE(WaitUntil([&] { return completed_count_ == 2; }));
}

}  // namespace
}  // namespace wutong::fuse
