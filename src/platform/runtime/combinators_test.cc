#include "runtime/combinators.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

using ::testing::ElementsAre;

class CombinatorsTest : public ::testing::Test {
 protected:
  // Fails if `value` is negative.
  Task<Result<int>> ReturnAfter(Duration delay, int value) {
    const std::shared_ptr<int> reference = running_marker_;
    if (delay > 0ns) co_await Sleep(delay);
    if (value < 0) co_return MakePosixError(-value);
    co_return value;
  }
  auto RunAll(std::initializer_list<std::pair<Duration, int>> steps) {
    std::vector<Task<Result<int>>> tasks;
    for (const auto& [delay, value] : steps) tasks.push_back(ReturnAfter(delay, value));
    return WhenAllSucceed(std::move(tasks));
  }
  int64_t CountRunningTasks() const { return running_marker_.use_count() - 1; }

  sim_runtime::Simulator simulator_;
  sim_runtime::SimulatedMachine& loop_ = simulator_.AddMachine();
  std::shared_ptr<int> running_marker_ = std::make_shared<int>();
};

TEST_F(CombinatorsTest, WhenAllRunsConcurrentlyAndKeepsOrder) {
  EXPECT_THAT(simulator_.RunTask(loop_, RunAll({{3s, 1}, {0s, 2}, {2s, 3}})).value(),
              ElementsAre(1, 2, 3));
  EXPECT_LT(simulator_.GetTime(), 4s);
  EXPECT_THAT(simulator_.RunTask(loop_, RunAll({{1s, 7}})).value(), ElementsAre(7));
  EXPECT_THAT(simulator_.RunTask(loop_, RunAll({})).value(), ElementsAre());
}

TEST_F(CombinatorsTest, WhenAllSucceedWaitsForAllAndReturnsFirstErrorByIndex) {
  const auto result = simulator_.RunTask(loop_, RunAll({{5s, 1}, {2s, -EIO}, {1s, -ENOENT}}));
  EXPECT_EQ(result.error().posix_errno, EIO);
  EXPECT_GT(simulator_.GetTime(), 4s);
}

TEST_F(CombinatorsTest, TimeoutCancelsNestedTasks) {
  EXPECT_FALSE(simulator_.RunTask(loop_, RunWithTimeout(RunAll({{1s, 1}, {9s, 2}, {9s, 3}}), 2s)));
  EXPECT_EQ(CountRunningTasks(), 0);
}

TEST_F(CombinatorsTest, RunWithTimeoutReturnsValueInTime) {
  EXPECT_EQ(simulator_.RunTask(loop_, RunWithTimeout(ReturnAfter(0s, 1), 0s))->value(), 1);
  EXPECT_EQ(simulator_.RunTask(loop_, RunWithTimeout(ReturnAfter(1s, 2), Duration::max()))->value(),
            2);
}

TEST_F(CombinatorsTest, RunUntilStopsIfCancellationIsAlreadyComplete) {
  Event event;
  event.Set();
  EXPECT_FALSE(simulator_.RunTask(loop_, RunUntil(ReturnAfter(1s, 1), event.Wait())));
  EXPECT_EQ(CountRunningTasks(), 0);
}

TEST_F(CombinatorsTest, RunBlockingReturnsValueAndSurvivesCancellation) {
  EXPECT_EQ(*simulator_.RunTask(loop_, RunBlocking([] { return std::make_unique<int>(5); })), 5);
  auto task = RunBlocking([marker = running_marker_] { return ++*marker; });
  EXPECT_FALSE(simulator_.RunTask(loop_, RunWithTimeout(std::move(task), 0s)));
  simulator_.RunFor(1s);
  EXPECT_EQ(*running_marker_, 1);
  EXPECT_EQ(CountRunningTasks(), 0);
}

}  // namespace
}  // namespace wutong
