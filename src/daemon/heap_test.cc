#include "daemon/heap.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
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

// Calls jemalloc by name, because the sanitizers replace malloc.
void* AllocateResidentBytes(size_t size) { return std::memset(mallocx(size, 0), 1, size); }

TEST(HeapTest, ReturnsPagesBetweenSurvivingObjectsOnlyWhileIdle) {
  constexpr size_t kObjectCount = 32768;
  const size_t initial_bytes = GetResidentBytes();
  std::vector<void*> records;
  std::vector<void*> buffers;
  for (size_t i = 0; i < kObjectCount; ++i) {
    records.push_back(AllocateResidentBytes(100));
    buffers.push_back(AllocateResidentBytes(4 * kKiB));
  }
  for (void* buffer : buffers) dallocx(buffer, 0);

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
  for (void* record : records) dallocx(record, 0);
}

}  // namespace
}  // namespace wutong
