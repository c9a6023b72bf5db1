#include "lock/table_handover.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "lock_testing/lock_cluster.h"

namespace wutong::lock {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr BlockNumber kHeldName = MakeBlockNumber(0, 1);
constexpr BlockNumber kReleasedName = MakeBlockNumber(0, 2);
constexpr NodeId kHolder = 3;
constexpr NodeId kWriter = 4;

// Node 0 is the master. The holder has logged both blocks, and released one of them.
class HandoverCluster : public LockCluster {
 public:
  HandoverCluster() : LockCluster({.node_count = 5, .group_count = 1}) {
    EXPECT_TRUE(TryWrite(kHolder, kHeldName) && TryWrite(kHolder, kReleasedName));
    GetOwner(kHolder).GetClient().Release(kReleasedName, kModeX);
    GetSimulator().RunFor(100ms);
  }

  bool TryWrite(NodeId node, BlockNumber name) {
    return Run(node, GetOwner(node).LockAndWrite(name, "contents"), 300ms).has_value();
  }
  void MoveMaster(NodeId node) {
    SetMaster(0, node);
    GetSimulator().RunFor(50ms);
  }
  sim_runtime::SimulatedMachine& GetMachine(NodeId node) { return GetSimulator().GetMachine(node); }
};

std::vector<std::string> MoveBesidePausedHolder(const std::vector<NodeId>& masters) {
  HandoverCluster cluster;
  cluster.GetMachine(kHolder).Pause();
  for (const NodeId master : masters) cluster.MoveMaster(master);
  EXPECT_TRUE(cluster.TryWrite(kWriter, kReleasedName));
  EXPECT_FALSE(cluster.TryWrite(kWriter, kHeldName));
  cluster.GetMachine(kHolder).Resume();
  EXPECT_TRUE(cluster.TryWrite(kWriter, kHeldName));
  return cluster.GetViolations();
}

TEST(TableHandoverTest, OnlyLocksOfPausedHolderWait) {
  EXPECT_THAT(MoveBesidePausedHolder({1}), IsEmpty());
  EXPECT_THAT(MoveBesidePausedHolder({1, 0}), IsEmpty());
  EXPECT_THAT(MoveBesidePausedHolder({1, 2}), IsEmpty());
  const ScopedRuleRemoval removal("handover_has_staged_blocks");
  EXPECT_THAT(MoveBesidePausedHolder({1}), Contains(HasSubstr("stale block")));
}

TEST(TableHandoverTest, ReportReplacesLockWhoseReleaseWasLost) {
  HandoverCluster cluster;
  cluster.GetSimulator().PartitionOneWay(cluster.GetMachine(kHolder), cluster.GetMachine(0));
  cluster.GetOwner(kHolder).GetClient().Release(kHeldName, kModeX);
  cluster.GetSimulator().RunFor(100ms);
  cluster.GetOwner(kHolder).extra_delay = 200ms;
  cluster.MoveMaster(1);
  ASSERT_EQ(cluster.GetMetric(1, "lock_inherited_tables_total"), 1);
  EXPECT_TRUE(cluster.Run(kWriter, cluster.GetOwner(kWriter).LockAndWrite(kHeldName, "later"), 2s));
  EXPECT_THAT(cluster.GetViolations(), IsEmpty());
}

TEST(TableHandoverTest, InheritedLocksOfFencedHolderLastUntilItsRecovery) {
  HandoverCluster cluster;
  cluster.GetMachine(kHolder).Pause();
  cluster.MoveMaster(1);
  cluster.KillNode(kHolder);
  cluster.FenceNode(kHolder);
  EXPECT_FALSE(cluster.TryWrite(kWriter, kHeldName));
  cluster.RecoverNode(kHolder);
  EXPECT_TRUE(cluster.TryWrite(kWriter, kHeldName) && cluster.TryWrite(kWriter, kReleasedName));
  EXPECT_THAT(cluster.GetViolations(), IsEmpty());
}

// Nodes 0 and 2 skip the epoch of master 1, so they cannot know what it has granted.
int64_t CountTablesAfterSkippedMastership() {
  HandoverCluster cluster;
  cluster.GetMachine(0).Pause();
  cluster.GetMachine(2).Pause();
  cluster.SetMaster(0, 1);
  cluster.SetMaster(0, 2);
  cluster.GetMachine(1).Pause();
  cluster.GetMachine(kHolder).Pause();
  cluster.GetMachine(0).Resume();
  cluster.GetMachine(2).Resume();
  cluster.GetSimulator().RunFor(100ms);
  return cluster.GetMetric(2, "lock_inherited_tables_total");
}

TEST(TableHandoverTest, IgnoresTableOfEarlierMastership) {
  EXPECT_EQ(CountTablesAfterSkippedMastership(), 0);
  const ScopedRuleRemoval removal("handover_is_direct");
  EXPECT_EQ(CountTablesAfterSkippedMastership(), 1);
}

}  // namespace
}  // namespace wutong::lock
