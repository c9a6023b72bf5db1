// Nodes with many disks, and so with many groups.
#include <gtest/gtest.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

uint64_t MeasureReportBytes(size_t disk_count) {
  constexpr size_t kServer = 3;  // No controller, so its reports cross the network.
  FaultTestFarm farm({.node_count = 4, .disk_sizes = {{kServer, std::vector(disk_count, kGiB)}}});
  farm.RunFor(1min);
  constexpr size_t kReportCount = 1000;
  cluster::Membership& membership = farm.GetMembership(kServer);
  const auto disk = std::ranges::find_if(membership.GetMap().disks, [&](const auto& entry) {
    return entry.second.node == membership.GetNodeId();
  });
  // The epoch matches no replica, so the map does not change.
  const cluster::MarkRecentWritesCopied report{{.disk = disk->first}};
  const sim_runtime::SimulatedNetwork& network = farm.GetSimulator().GetNetwork();
  const uint64_t initial_byte_count = network.GetByteCount();
  std::vector<PendingCall<void>> calls;
  while (calls.size() < kReportCount)
    calls.push_back(farm.StartTask(kServer, membership.ChangeMap(report)));
  for (const PendingCall<void>& call : calls) EXPECT_TRUE(farm.WaitForCall(call));
  return (network.GetByteCount() - initial_byte_count) / kReportCount;
}

// After a crash, each surviving node sends one for each group that it substitutes in.
TEST(LargeServerTest, ReportOfRecentWritesDoesNotGrowWithDiskCount) {
  EXPECT_LT(MeasureReportBytes(32), 2 * MeasureReportBytes(2));
}

}  // namespace
}  // namespace wutong::sim
