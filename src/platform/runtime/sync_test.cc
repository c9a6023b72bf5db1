#include "runtime/sync.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class SyncTest : public ::testing::Test {
 protected:
  Task<> RecordAfter(Task<> task, int id) {
    co_await task;
    ids_.push_back(id);
  }
  Task<> WaitOnCondition(TimePoint deadline = TimePoint::max()) {
    co_await condition_.WaitUntil(deadline);
  }
  Task<> HoldPermit(int64_t count, Duration duration, int id) {
    const Semaphore::Permit permit = co_await semaphore_.Acquire(count);
    ids_.push_back(id);
    co_await Sleep(duration);
  }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& loop_ = simulator_.AddMachine();
  std::vector<int> ids_;
  Condition condition_;
  Semaphore semaphore_{4};
  TaskScope scope_{loop_};
  TaskScope other_scope_{loop_};
};

TEST_F(SyncTest, TimersExpireInDeadlineOrderAndMaxDurationNeverExpires) {
  int id = 0;
  for (const Duration duration :
       {2ms + 0ns, Duration::max(), 0ns, Duration::max() - 1ns, 1ms + 0ns}) {
    scope_.Spawn(RecordAfter(SleepFor(duration), id++));
  }
  simulator_.RunFor(100h);
  EXPECT_THAT(ids_, ElementsAre(2, 4, 0));
}

TEST_F(SyncTest, LowPriorityStepFollowsReadyTasksButIsNotStarved) {
  const auto yield = []() -> Task<> { co_await YieldToOtherTasks(); };
  const auto stay_ready = [](Duration duration) -> Task<> {
    const EventLoop& loop = co_await GetCurrentLoop();
    for (const TimePoint end = loop.GetTime() + duration; loop.GetTime() < end;) {
      co_await Sleep(0ns);
    }
  };
  // The first step is due at once, and the second 100 µs later.
  scope_.Spawn(RecordAfter(yield(), 1));
  scope_.Spawn(RecordAfter(yield(), 2));
  scope_.Spawn(RecordAfter(stay_ready(50us), 3));
  scope_.Spawn(RecordAfter(stay_ready(1ms), 4));
  simulator_.RunFor(1s);
  EXPECT_THAT(ids_, ElementsAre(1, 3, 2, 4));
}

TEST_F(SyncTest, NotificationIsNotInlineAndSkipsCancelledWaiter) {
  scope_.Spawn(RecordAfter(WaitOnCondition(), 1));
  other_scope_.Spawn(RecordAfter(WaitOnCondition(), 2));
  scope_.Spawn(RecordAfter(WaitOnCondition(loop_.GetTime() + 1s), 3));
  condition_.NotifyAll();
  EXPECT_THAT(ids_, IsEmpty());
  other_scope_.Close();
  simulator_.RunFor(2s);
  EXPECT_THAT(ids_, ElementsAre(1, 3));
}

TEST_F(SyncTest, DeadlineRemovesWaiter) {
  simulator_.RunTask(loop_, WaitOnCondition(loop_.GetTime() + 1s));
  EXPECT_FALSE(condition_.HasWaiters());
}

TEST_F(SyncTest, EventReleasesEarlierAndLaterWaiters) {
  Event event;
  scope_.Spawn(RecordAfter(event.Wait(), 1));
  event.Set();
  scope_.Spawn(RecordAfter(event.Wait(), 2));
  simulator_.RunFor(1ms);
  EXPECT_THAT(ids_, ElementsAre(2, 1));
}

TEST_F(SyncTest, SemaphoreGrantsInOrderIncludingRequestAboveCapacity) {
  scope_.Spawn(HoldPermit(1, 10ms, 1));
  scope_.Spawn(HoldPermit(9, 10ms, 2));
  scope_.Spawn(HoldPermit(1, 10ms, 3));
  simulator_.RunFor(15ms);
  EXPECT_THAT(ids_, ElementsAre(1, 2));
  simulator_.RunFor(20ms);
  EXPECT_THAT(ids_, ElementsAre(1, 2, 3));
  EXPECT_TRUE(semaphore_.IsIdle());
}

TEST_F(SyncTest, CancelledSemaphoreRequestUnblocksLaterRequests) {
  scope_.Spawn(HoldPermit(1, 1h, 1));
  other_scope_.Spawn(HoldPermit(4, 1h, 2));
  scope_.Spawn(HoldPermit(1, 1h, 3));
  other_scope_.Close();
  simulator_.RunFor(1ms);
  EXPECT_THAT(ids_, ElementsAre(1, 3));
}

TEST_F(SyncTest, PermitReturnsIfTaskIsCancelledAfterGrant) {
  scope_.Spawn(HoldPermit(4, 1h, 1));
  other_scope_.Spawn(HoldPermit(4, 1h, 2));
  scope_.Close();
  other_scope_.Close();
  EXPECT_THAT(ids_, ElementsAre(1));
  EXPECT_TRUE(semaphore_.IsIdle());
}

TEST_F(SyncTest, ClosedScopeRunsNoTask) {
  scope_.Close();
  scope_.Spawn(HoldPermit(1, 0s, 1));
  EXPECT_THAT(ids_, IsEmpty());
}

}  // namespace
}  // namespace wutong
