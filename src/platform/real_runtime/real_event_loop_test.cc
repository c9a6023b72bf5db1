#include "real_runtime/real_event_loop.h"

#include <gtest/gtest.h>

#include <csignal>
#include <latch>
#include <thread>

#include "real_runtime/descriptor_watcher.h"

namespace wutong::real_runtime {
namespace {

TEST(RealEventLoopTest, EarlierTimerReplacesArmedTimer) {
  RealEventLoop loop;
  TaskScope scope(loop);
  scope.Spawn(SleepFor(1h));
  loop.RunTask(RunBlocking([] { return usleep(5000); }));
  const TimePoint start = loop.GetTime();
  loop.RunTask(SleepFor(20ms));
  EXPECT_GE(loop.GetTime() - start, 20ms);
  EXPECT_FALSE(scope.IsEmpty());
}

Task<> ScheduleOnAnotherThread(EventLoop& loop, bool suspends_first) {
  if (suspends_first) co_await Sleep(1ms);
  Waiter waiter;
  std::jthread([&] { loop.Schedule(waiter); }).join();
}

TEST(RealEventLoopDeathTest, AbortsIfAnotherThreadSchedulesATask) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  RealEventLoop loop;
  for (const bool suspends_first : {false, true}) {
    EXPECT_DEATH(loop.RunTask(ScheduleOnAnotherThread(loop, suspends_first)), "running_thread_id")
        << "suspends_first=" << suspends_first;
  }
}

TEST(RealEventLoopTest, RunsPostedFunctionsOnItsThreadUntilStopped) {
  RealEventLoop loop;
  const auto loop_thread = std::this_thread::get_id();
  int count = 0;
  const std::jthread poster([&] {
    for (int i = 0; i < 1000; ++i) {
      loop.Post([&] { count += std::this_thread::get_id() == loop_thread ? 1 : 0; });
    }
    loop.Stop();
  });
  loop.Run();
  EXPECT_EQ(count, 1000);
}

TEST(RealEventLoopTest, OffloadedWorkRunsConcurrently) {
  std::latch started(4);
  RealEventLoop loop;
  std::vector<Task<int>> tasks;
  tasks.reserve(4);
  for (int i = 0; i < 4; ++i) {
    tasks.push_back(RunBlocking([&started, i] {
      started.arrive_and_wait();
      return i;
    }));
  }
  EXPECT_EQ(loop.RunTask(WhenAll(std::move(tasks))), (std::vector{0, 1, 2, 3}));
}

TEST(RealEventLoopTest, ReportsSignal) {
  RealEventLoop loop;
  loop.Post([] { raise(SIGUSR2); });
  EXPECT_EQ(loop.RunTask(loop.WaitForSignal({SIGUSR1, SIGUSR2})), SIGUSR2);
}

Task<> WaitForInput(DescriptorWatcher& watcher) { co_await watcher.WaitUntilReadable(); }

Task<> YieldForever() {
  while (true) co_await Sleep(0ns);
}

TEST(DescriptorWatcherTest, IsLevelTriggeredAfterCancellationAndOnBusyLoop) {
  RealEventLoop loop;
  int descriptors[2];
  ASSERT_EQ(pipe(descriptors), 0);
  const OwnedDescriptor reader(descriptors[0]);
  const OwnedDescriptor writer(descriptors[1]);
  DescriptorWatcher watcher(loop, reader.Get());
  EXPECT_FALSE(loop.RunTask(RunWithTimeout(WaitForInput(watcher), 10ms)));
  ASSERT_EQ(write(writer.Get(), "x", 1), 1);
  loop.RunTask(SleepFor(1ms));
  TaskScope scope(loop);
  scope.Spawn(YieldForever());
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(loop.RunTask(RunWithTimeout(WaitForInput(watcher), 10s)));
}

TEST(PollPolicyTest, DoesNotPollAfterLongIdlePeriodsOrWhenDisabled) {
  PollPolicy policy(200us);
  PollPolicy disabled_policy(0us);
  for (int i = 0; i < 100; ++i) {
    policy.RecordIdlePeriod(i < 90 ? 10us : 1000us);
    disabled_policy.RecordIdlePeriod(10us);
  }
  EXPECT_EQ(policy.ChoosePollDuration(TimePoint(1s)), 0ns);
  EXPECT_EQ(disabled_policy.ChoosePollDuration(TimePoint(1s)), 0ns);
}

}  // namespace
}  // namespace wutong::real_runtime
