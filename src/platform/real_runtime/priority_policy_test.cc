#include "real_runtime/priority_policy.h"

#include <gtest/gtest.h>

#include <cmath>

namespace wutong::real_runtime {
namespace {

// Constant shares of the wall time.
struct Load {
  double idle_share = 0;
  double cpu_share = 0;
  double wait_share = 0;
};

class PolicyRunner {
 public:
  explicit PolicyRunner(int cpu_count) : cpu_count_(cpu_count), policy_(cpu_count) {}

  // Returns the share of `duration` with real-time priority.
  double RunLoad(Load load, Duration duration) {
    Duration real_time{};
    const TimePoint start_time = now_;
    while (now_ < start_time + duration) {
      const Duration interval = policy_.GetInterval();
      if (policy_.IsRealTime()) real_time += interval;
      now_ += interval;
      times_.cpu_time += std::chrono::duration_cast<Duration>(interval * load.cpu_share);
      times_.run_queue_time += std::chrono::duration_cast<Duration>(interval * load.wait_share);
      const double tick_count = cpu_count_ * (interval / 10.0ms);
      total_count_ += tick_count;
      idle_count_ += tick_count * load.idle_share;
      policy_.RecordThreadTimes(now_, times_);
      if (policy_.NeedsCpuTicks()) {
        policy_.RecordCpuTicks({std::llround(idle_count_), std::llround(total_count_)});
      }
    }
    return 1.0 * real_time / (now_ - start_time);
  }

 private:
  int cpu_count_;
  PriorityPolicy policy_;
  TimePoint now_{1h};
  ThreadTimes times_;
  double idle_count_ = 0;
  double total_count_ = 0;
};

TEST(PriorityPolicyTest, PromotesOnlyWhileMachineIsBusy) {
  PolicyRunner runner(32);
  EXPECT_EQ(runner.RunLoad({.idle_share = 0.15, .cpu_share = 1}, 10s), 0);
  runner.RunLoad({.cpu_share = 0.5}, 40ms);
  EXPECT_EQ(runner.RunLoad({.cpu_share = 0.5, .wait_share = 0.05}, 10s), 1);
  EXPECT_EQ(runner.RunLoad({.idle_share = 0.15}, 10s), 1);
  runner.RunLoad({.idle_share = 0.5}, 2s);
  EXPECT_EQ(runner.RunLoad({.idle_share = 0.5}, 10s), 0);
}

TEST(PriorityPolicyTest, SpinningLoopHasBoundedShare) {
  for (const auto& [cpu_count, share] : {std::pair(1, 0.25), {2, 0.5}, {64, 0.9}}) {
    EXPECT_NEAR(PolicyRunner(cpu_count).RunLoad({.cpu_share = 1}, 60s), share, 0.01);
  }
}

TEST(PriorityPolicyTest, LoopsThatWaitForEachOtherAreMostlyDemoted) {
  EXPECT_LT(PolicyRunner(32).RunLoad({.cpu_share = 0.08, .wait_share = 0.5}, 60s), 0.3);
  EXPECT_LT(PolicyRunner(32).RunLoad({.cpu_share = 0.08, .wait_share = 0.3}, 60s), 0.55);
  // The threshold is a quarter of the CPU time and 4% of the wall time.
  EXPECT_LT(PolicyRunner(32).RunLoad({.cpu_share = 0.08, .wait_share = 0.08}, 60s), 0.97);
  EXPECT_GT(PolicyRunner(32).RunLoad({.cpu_share = 0.08, .wait_share = 0.05}, 60s), 0.99);
}

TEST(PriorityPolicyTest, StallOfHypervisorCausesOnlyShortPause) {
  PolicyRunner runner(32);
  runner.RunLoad({.cpu_share = 0.1}, 1s);
  runner.RunLoad({.wait_share = 1}, 50ms);
  EXPECT_GT(runner.RunLoad({.cpu_share = 0.1}, 1s), 0.95);
}

}  // namespace
}  // namespace wutong::real_runtime
