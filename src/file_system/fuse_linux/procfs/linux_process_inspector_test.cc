#include "fuse_linux/procfs/linux_process_inspector.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "fuse_linux/procfs/process_files.h"
#include "runtime/combinators.h"
#include "sim_runtime/simulator.h"

namespace wutong::fuse {
namespace {

using StepCount = std::shared_ptr<std::atomic<uint64_t>>;

Task<> MakeSlowSteps(StepCount step_count, uint64_t final_count) {
  while (*step_count < final_count) {
    co_await Sleep(1s);
    ++*step_count;
  }
  co_await Sleep(1h);
}

TEST(DescriptorScanTest, TimeoutCountsFromLastStep) {
  for (const int final_count : {0, 10}) {
    sim_runtime::Simulator simulator;
    const auto step_count = std::make_shared<std::atomic<uint64_t>>();
    std::ignore = simulator.RunTask(
        simulator.AddMachine(),
        RunUntil(MakeSlowSteps(step_count, final_count), WaitForStall(step_count)));
    const Duration expected_time = (final_count * 1s) + kDescriptorScanTimeout;
    EXPECT_LT(abs(simulator.GetTime() - expected_time), 300ms);
  }
}

TEST(DescriptorScanTest, EachDescriptorIsAStep) {
  const auto count_steps = [] {
    const auto step_count = std::make_shared<std::atomic<uint64_t>>();
    DescriptorScan(step_count).SelectUsers({.process_ids = {static_cast<ThreadId>(getpid())}}, {});
    return step_count->load();
  };
  const uint64_t initial_count = count_steps();
  const real_runtime::OwnedDescriptor duplicate(dup(STDERR_FILENO));
  EXPECT_EQ(count_steps(), initial_count + 1);
}

}  // namespace
}  // namespace wutong::fuse
