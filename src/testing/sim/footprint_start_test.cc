#include <gtest/gtest.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

// A node without a footprint declares no entry.
TEST(FootprintStartTest, NodeThatWritesAtOnceAfterItsJoinHasFootprint) {
  constexpr size_t kIndex = 3;
  FaultTestFarm farm({.footprint_min_disk_count = 0});
  farm.KillAndRecover(kIndex, /*observer=*/0);
  farm.StartNode(kIndex);
  farm.Call(kIndex, &PathClient::WriteFile, "/first", "");
  farm.RunFor(2s);
  farm.Call(0, &PathClient::WriteFile, "/second", "");
  const int64_t declaration_count = farm.GetMetric(kIndex, "footprint_declarations_total");
  farm.Call(kIndex, &PathClient::Unlink, "/second");
  EXPECT_GT(farm.GetMetric(kIndex, "footprint_declarations_total"), declaration_count);
}

}  // namespace
}  // namespace wutong::sim
