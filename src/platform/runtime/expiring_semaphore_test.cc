#include "runtime/expiring_semaphore.h"

#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

// Returns when each of the requests, given as (count, hold duration), was granted.
std::vector<Duration> MeasureGrantTimes(size_t capacity,
                                        const std::vector<std::pair<size_t, Duration>>& requests) {
  sim_runtime::Simulator simulator;
  EventLoop& loop = simulator.AddMachine();
  ExpiringSemaphore semaphore(loop, capacity);
  std::vector<Duration> grant_times(requests.size());
  const TimePoint start_time = loop.GetTime();
  const auto hold_permit = [&](size_t index) -> Task<> {
    const ExpiringSemaphore::Permit permit = co_await semaphore.Acquire(requests[index].first);
    grant_times[index] = std::chrono::round<std::chrono::seconds>(loop.GetTime() - start_time);
    co_await Sleep(requests[index].second);
  };
  TaskScope scope(loop);
  for (size_t index = 0; index < requests.size(); ++index) scope.Spawn(hold_permit(index));
  simulator.RunFor(1min);
  EXPECT_TRUE(semaphore.IsAvailable());
  return grant_times;
}

TEST(ExpiringSemaphoreTest, GrantsInOrderWhileBelowCapacity) {
  EXPECT_EQ(MeasureGrantTimes(4, {{3, 1s}, {9, 1s}, {4, 1s}, {1, 1s}, {1, 1s}}),
            (std::vector<Duration>{0s, 0s, 1s, 2s, 2s}));
}

TEST(ExpiringSemaphoreTest, StalledPermitExpiresAndIsReleasedOnlyOnce) {
  EXPECT_EQ(MeasureGrantTimes(1, {{1, 3s}, {1, 10s}, {1, 1s}, {1, 1s}}),
            (std::vector<Duration>{0s, 2s, 4s, 5s}));
}

}  // namespace
}  // namespace wutong
