#include "runtime/backoff.h"

#include <gtest/gtest.h>

#include <set>

#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

TEST(BackoffTest, DelaysDoubleUpToMaximumAndDifferBetweenCallers) {
  constexpr size_t kCallerCount = 100;
  sim_runtime::Simulator simulator;
  EventLoop& loop = simulator.AddMachine();
  std::vector<Backoff> backoffs(kCallerCount, Backoff(/*first_delay=*/100ms));
  for (const Duration limit : {100ms, 200ms, 400ms, 500ms, 500ms}) {
    std::set<Duration> delays;
    for (Backoff& backoff : backoffs) delays.insert(backoff.TakeDelay(loop));
    EXPECT_EQ(delays.size(), kCallerCount);
    EXPECT_GE(*delays.begin(), limit / 2);
    EXPECT_GT(*delays.rbegin(), limit * 9 / 10);
    EXPECT_LE(*delays.rbegin(), limit);
  }
}

}  // namespace
}  // namespace wutong
