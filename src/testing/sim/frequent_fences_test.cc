// Each fence advances the tick, which must shorten no delay.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "cluster/member/operator_client.h"
#include "sim/restart_steps.h"

namespace wutong::sim {
namespace {

constexpr size_t kSubject = 4;
constexpr size_t kDiskless = 5;
constexpr Duration kDelay = 30s;

class FrequentFencesTest : public testing::Test {
 protected:
  // Restarts the diskless node several times a second until `predicate` holds, and expects that
  // after kDelay.
  void ExpectDelayBesideFences(const std::function<bool(const cluster::ClusterMap&)>& predicate) {
    const Duration start_time = farm_.GetSimulator().GetTime();
    const uint64_t start_tick = farm_.GetLatestMap().tick;
    while (!predicate(farm_.GetLatestMap()) &&
           farm_.GetSimulator().GetTime() < start_time + (2 * kDelay)) {
      farm_.RunTask(kDiskless, farm_.GetNode(kDiskless)->Leave(/*waits_for_replicas=*/false));
      farm_.KillNode(kDiskless);
      farm_.StartNode(kDiskless);
      ASSERT_TRUE(farm_.WaitUntil([this] { return farm_.IsReady(kDiskless); }));
      farm_.GetSimulator().RunFor(200ms);
    }
    EXPECT_NEAR((farm_.GetSimulator().GetTime() - start_time) / 1.0s, kDelay / 1.0s, 3);
    EXPECT_GT(farm_.GetLatestMap().tick - start_tick, 2 * kDelay / 1s);
  }

  TestFarm farm_{{.node_count = 6,
                  .diskless_node_count = 1,
                  .node = {.controller = {.backfill_delay = kDelay}}}};
  const NodeId subject_id_ = farm_.GetMembership(kSubject).GetNodeId();
};

TEST_F(FrequentFencesTest, BackfillKeepsItsDelay) {
  const cluster::DiskId disk = farm_.GetDiskId(kSubject);
  StopForRestart(farm_, kSubject);
  ExpectDelayBesideFences([disk](const cluster::ClusterMap& map) {
    return std::ranges::any_of(map.groups, [disk](const cluster::GroupRecord& group) {
      return std::ranges::count(group.absent_disks, disk) > 0;
    });
  });
}

TEST_F(FrequentFencesTest, MaintenanceKeepsItsDuration) {
  farm_.GetSimulator().RunFor(2s);
  node::Node& node = *farm_.GetNode(0);
  const cluster::SetMaintenance change{{farm_.GetMachine(kSubject).GetName()}, kDelay / 1s};
  ASSERT_TRUE(farm_.RunTask(
      0, cluster::RequestOperatorChange(node.GetRpcEndpoint(), node.GetControllers(), change)));
  farm_.GetSimulator().RunFor(100ms);
  ExpectDelayBesideFences([this](const cluster::ClusterMap& map) {
    return !map.nodes.at(subject_id_).IsInMaintenance();
  });
}

TEST_F(FrequentFencesTest, RestartReservationKeepsItsLifetime) {
  farm_.Call(kSubject, &PathClient::WriteFile, "/file", "contents");
  farm_.Call(kSubject, &PathClient::Open, "/file", O_RDONLY);
  StopForRestart(farm_, kSubject);
  ExpectDelayBesideFences([this](const cluster::ClusterMap& map) {
    return map.nodes.at(subject_id_).restart.state != cluster::RestartReservation::State::kActive;
  });
}

}  // namespace
}  // namespace wutong::sim
