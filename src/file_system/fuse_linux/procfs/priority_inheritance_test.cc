#include "fuse_linux/procfs/priority_inheritance.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

namespace wutong::fuse {
namespace {

// Returns the priority that the scheduler uses, which is negative for real time.
int ReadEffectivePriority(pid_t thread_id) {
  constexpr int kPriorityField = 18;
  std::ifstream file("/proc/self/task/" + std::to_string(thread_id) + "/stat");
  std::string field;
  for (int index = 0; index < kPriorityField; ++index) file >> field;
  return std::stoi(field);
}

TEST(PriorityInheritanceTest, IdleThreadHasRealTimePriorityOnlyDuringCall) {
  if (!BoostThreads({})) GTEST_SKIP() << "real-time priority is refused";
  std::atomic<pid_t> thread_id = 0;
  std::atomic<bool> was_boosted = false;
  const std::jthread idle_thread([&](const std::stop_token& stop) {
    const sched_param parameters{};
    EXPECT_EQ(sched_setscheduler(0, SCHED_IDLE, &parameters), 0);
    thread_id = gettid();
    while (!stop.stop_requested() && !was_boosted)
      was_boosted = ReadEffectivePriority(gettid()) < 0;
    while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
  });
  while (thread_id == 0) std::this_thread::sleep_for(1ms);
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!was_boosted && std::chrono::steady_clock::now() < deadline) {
    BoostThreads({{static_cast<ThreadId>(thread_id.load())}});
  }
  EXPECT_TRUE(was_boosted);
  EXPECT_GE(ReadEffectivePriority(thread_id), 0);
  EXPECT_EQ(sched_getscheduler(thread_id), SCHED_IDLE);
  EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
}

}  // namespace
}  // namespace wutong::fuse
