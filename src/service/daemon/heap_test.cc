#include "daemon/heap.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <fstream>

#include "base/buffer.h"
#include "sim_runtime/simulator.h"

namespace wutong::daemon {
namespace {

size_t GetResidentBytes() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * Buffer::kPageSize;
}

bool AreHugePagesDisabled() { return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1; }

// The parameter is the buffer size, which selects the heap.
class HeapTest : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(BothHeaps, HeapTest, testing::Values(64 * kKiB, 8000));

TEST_P(HeapTest, ReturnsPagesBetweenSurvivingObjectsOnlyWhileIdle) {
#if __has_feature(address_sanitizer)
  GTEST_SKIP() << "the sanitizer replaces malloc";
#endif
  const size_t initial_bytes = GetResidentBytes();
  const std::string bytes(GetParam(), 'x');
  std::vector<Buffer> buffers(128 * kMiB / bytes.size());
  for (Buffer& buffer : buffers) buffer = Buffer::CopyFrom(bytes);
  for (size_t i = 0; i < buffers.size(); ++i) {
    if (i % 32 != 31) buffers[i] = {};
  }

  sim_runtime::Simulator simulator;
  sim_runtime::SimulatedMachine::ProcessScope scope(simulator.AddMachine());
  scope.Spawn(TrimHeapWhenIdle());
  simulator.RunFor(5s);
  EXPECT_GT(GetResidentBytes(), initial_bytes + (120 * kMiB));
  simulator.RunFor(10s + 500ms);
  EXPECT_LT(GetResidentBytes(), initial_bytes + (24 * kMiB));
  EXPECT_EQ(AreHugePagesDisabled(), GetParam() == 64 * kKiB);

  for (const std::clock_t start = std::clock(); std::clock() < start + (CLOCKS_PER_SEC / 10);) {
  }
  simulator.RunFor(2s);
  EXPECT_FALSE(AreHugePagesDisabled());
}

}  // namespace
}  // namespace wutong::daemon
