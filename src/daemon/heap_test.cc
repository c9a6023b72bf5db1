#include "daemon/heap.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/buffer.h"
#include "sim_runtime/simulator.h"

namespace wutong {
namespace {

size_t GetResidentBytes() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * Buffer::kPageSize;
}

bool AreHugePagesDisabled() { return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1; }

TEST(HeapTest, ReturnsPagesBetweenSurvivingObjectsOnlyWhileIdle) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizer replaces malloc";
#endif
  const size_t initial_bytes = GetResidentBytes();
  std::vector<std::string> buffers(2048, std::string(64 * kKiB, 'x'));
  for (size_t i = 0; i < buffers.size(); ++i) {
    if (i % 32 != 31) std::string().swap(buffers[i]);
  }

  Simulator simulator;
  SimulatedMachine::ProcessScope scope(simulator.AddMachine());
  scope.Spawn(TrimHeapWhenIdle());
  simulator.RunFor(5s);
  EXPECT_GT(GetResidentBytes(), initial_bytes + (120 * kMiB));
  simulator.RunFor(10s + 500ms);
  EXPECT_LT(GetResidentBytes(), initial_bytes + (24 * kMiB));
  EXPECT_TRUE(AreHugePagesDisabled());

  for (const std::clock_t start = std::clock(); std::clock() < start + (CLOCKS_PER_SEC / 10);) {
  }
  simulator.RunFor(2s);
  EXPECT_FALSE(AreHugePagesDisabled());
}

}  // namespace
}  // namespace wutong
