// Nodes whose run queue is long, because they are offered more than their CPU can do.
#include <gtest/gtest.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr Duration kTaskCost = 300us;
// Each resumption of an ordinary task waits for this long.
constexpr Duration kQueueDelay = 900ms;

Task<> StayReady(const bool& is_overloaded) {
  while (is_overloaded) co_await Sleep(0ns);
}

// Returns whether every node has kept its lease.
bool KeepsLeases(bool overloads_controller) {
  bool is_overloaded = true;
  FaultTestFarm farm({.node_count = 5});
  farm.Call(3, &PathClient::WriteFile, "/before", "contents");
  farm.RunFor(2s);
  const size_t index = overloads_controller ? farm.FindActiveController().value() : 4;
  const Incarnation last_incarnation = farm.GetLatestMap().last_incarnation;
  farm.GetMachine(index).SetTaskCost(kTaskCost);
  for (int64_t count = kQueueDelay / kTaskCost; count > 0; --count) {
    farm.GetMachine(index).GetScope().Spawn(StayReady(is_overloaded));
  }
  const auto has_failure = [&] {
    for (size_t node = 0; node < farm.GetNodeCount(); ++node) {
      if (!farm.IsReady(node) || !farm.GetMembership(node).HasLease()) return true;
    }
    return false;
  };
  // A controller installs an epoch, such as that of its demotion, only after a write to its disk.
  if (farm.WaitUntil(has_failure, overloads_controller ? 4s : 30s)) return false;

  is_overloaded = false;
  farm.RunFor(2 * kQueueDelay);
  const Duration start_time = farm.GetSimulator().GetTime();
  EXPECT_EQ(farm.Call(index, &PathClient::ReadFile, "/before"), "contents");
  farm.Call(index, &PathClient::WriteFile, "/after", "contents");
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 500ms);
  return farm.GetLatestMap().last_incarnation == last_incarnation;
}

TEST(OverloadTest, NodeKeepsItsLease) {
  ExpectRuleIsNeeded("liveness_is_not_queued",
                     [] { return KeepsLeases(/*overloads_controller=*/false); });
}

TEST(OverloadTest, ControllerRenewsLeases) {
  ExpectRuleIsNeeded("liveness_is_not_queued",
                     [] { return KeepsLeases(/*overloads_controller=*/true); });
}

}  // namespace
}  // namespace wutong::sim
