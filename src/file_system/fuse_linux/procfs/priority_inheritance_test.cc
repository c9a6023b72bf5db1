#include "fuse_linux/procfs/priority_inheritance.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <thread>
#include <vector>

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

TEST(PriorityInheritanceTest, SpinningThreadLosesPriorityOnTheCallersOnlyCpu) {
  if (!BoostThreads({})) GTEST_SKIP() << "real-time priority is refused";
  std::jthread([] {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    std::atomic<pid_t> thread_id = 0;
    std::atomic<bool> has_timed_out = false;
    const std::jthread spinning_thread([&](const std::stop_token& stop) {
      const auto deadline = std::chrono::steady_clock::now() + 60s;
      thread_id = gettid();
      while (!stop.stop_requested() && !has_timed_out) {
        has_timed_out = std::chrono::steady_clock::now() > deadline;
      }
    });
    while (thread_id == 0) std::this_thread::sleep_for(1ms);
    const std::vector thread_ids(10, static_cast<ThreadId>(thread_id.load()));
    BoostThreads(thread_ids);
    ASSERT_FALSE(has_timed_out);
    EXPECT_GE(ReadEffectivePriority(thread_id), 0);
  }).join();
}

// Kills a process that is boosting the calling thread on its only CPU, and then spins for 20 ms.
bool KeepsPriorityAfterKillOfBooster() {
  const pid_t thread_id = gettid();
  const pid_t booster_id = fork();
  if (booster_id == 0) {
    alarm(60);
    while (BoostThreads({{static_cast<ThreadId>(thread_id)}})) std::this_thread::sleep_for(1ms);
    _exit(1);
  }
  const auto spin_until = [](Duration timeout, const auto& predicate) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (!predicate() && std::chrono::steady_clock::now() < deadline) {
    }
    return predicate();
  };
  EXPECT_TRUE(spin_until(30s, [&] { return ReadEffectivePriority(thread_id) < 0; }));
  kill(booster_id, SIGKILL);
  const bool is_restored = spin_until(20ms, [&] { return ReadEffectivePriority(thread_id) >= 0; });
  waitpid(booster_id, nullptr, 0);
  return !is_restored;
}

TEST(PriorityInheritanceTest, SpinningThreadLosesPriorityAfterKillOfCaller) {
  if (!BoostThreads({})) GTEST_SKIP() << "real-time priority is refused";
  bool keeps_priority = false;
  std::jthread([&keeps_priority] {
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    // A kill can miss the 2 ms of a boost.
    for (int count = 0; count < 100 && !keeps_priority; ++count) {
      keeps_priority = KeepsPriorityAfterKillOfBooster();
    }
  }).join();
  // An open bug; see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(keeps_priority), "keeps_priority");
}

}  // namespace
}  // namespace wutong::fuse
