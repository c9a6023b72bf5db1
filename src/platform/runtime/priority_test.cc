#include "runtime/priority.h"

#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

constexpr Duration kTaskCost = 100us;
constexpr int kBusyTaskCount = 1000;

class PriorityTest : public ::testing::Test {
 protected:
  PriorityTest() { loop_.SetTaskCost(kTaskCost); }

  static Task<> StayReady() {
    while (true) co_await Sleep(0ns);
  }
  static Task<> RunWithHighPriority(Task<> task) {
    co_await RaisePriority();
    co_await task;
  }
  // Suspends twice: for a timer, and for a notification in a combinator.
  static Task<> WaitForTimeout() { co_await RunWithTimeout(SleepFor(1h), 1ms); }

  Duration MeasureDuration(Task<> task) {
    const auto run_task = [&]() -> Task<Duration> {
      const TimePoint start_time = loop_.GetTime();
      co_await task;
      co_return loop_.GetTime() - start_time;
    };
    return simulator_.RunTask(loop_, run_task());
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& loop_ = simulator_.AddMachine();
  TaskScope scope_{loop_};
};

TEST_F(PriorityTest, HighPriorityTaskWaitsForOneTurnAtEachSuspension) {
  for (int i = 0; i < kBusyTaskCount; ++i) scope_.Spawn(StayReady());
  EXPECT_GT(MeasureDuration(WaitForTimeout()), kBusyTaskCount * kTaskCost);
  EXPECT_LT(MeasureDuration(RunWithHighPriority(WaitForTimeout())), 10ms);
}

TEST_F(PriorityTest, CallerKeepsItsPriority) {
  const auto call_and_wait = []() -> Task<> {
    co_await RunWithHighPriority(WaitForTimeout());
    co_await WaitForTimeout();
  };
  for (int i = 0; i < kBusyTaskCount; ++i) scope_.Spawn(StayReady());
  EXPECT_GT(MeasureDuration(call_and_wait()), kBusyTaskCount * kTaskCost);
}

TEST_F(PriorityTest, HighPriorityTasksDoNotStarveOthers) {
  for (int i = 0; i < kBusyTaskCount; ++i) scope_.Spawn(RunWithHighPriority(StayReady()));
  EXPECT_LT(MeasureDuration(WaitForTimeout()), 10ms);
}

}  // namespace
}  // namespace wutong
