// Logs whose records are in other groups than their checkpoint.
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "runtime/random.h"
#include "wal/log_format.h"
#include "wal_testing/log_workload.h"

namespace wutong::wal {
namespace {

constexpr size_t kWriter = 4;

// Switches groups during commits, and then fails the writer, at times after one of its peers.
std::string RunSwitchesAndFailures(uint64_t seed) {
  Random random(seed);
  LogCluster cluster({.seed = seed, .node_count = kWriter + 1});
  LogWorkload workload(cluster, kWriter);
  const auto run_commits = [&](Duration max_duration) {
    workload.StartCommits(8);
    cluster.GetSimulator().RunFor(random.GenerateDuration(0ns, max_duration));
  };
  for (uint64_t count = 1 + random.GenerateIndex(4); count > 0; --count) {
    workload.StartSwitch(random.GenerateIndex(4) == 0 ? GetGroupId(workload.GetAttachmentBlock(4))
                                                      : random.GenerateIndex(80));
    run_commits(6ms);
  }
  if (seed % 2 == 0) {
    const std::vector<size_t> replicas = cluster.GetReplicas(*cluster.GetLog(kWriter).GetGroup());
    const size_t peer = replicas.back() == kWriter ? replicas.front() : replicas.back();
    const cluster::ClusterMap& map = cluster.GetCluster().GetMembership(kWriter).GetMap();
    const Incarnation failed = cluster.GetCluster().GetMembership(peer).GetIncarnation();
    cluster.GetCluster().LosePower(peer);
    CHECK(cluster.GetSimulator().RunUntil([&] { return !map.IsLive(failed); }, 1min));
    run_commits(6ms);
  }
  cluster.GetCluster().LosePower(kWriter);
  return workload.FindViolation();
}

TEST(RecordGroupsTest, RecoveryFindsEveryAcknowledgedRecord) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    ASSERT_EQ(RunSwitchesAndFailures(seed), "") << "seed " << seed;
  }
}

std::string CommitWhileCheckpointStalls() {
  LogCluster cluster({.node_count = kWriter + 1});
  LogWorkload workload(cluster, kWriter);
  const LogLocation location{cluster.GetCluster().GetMembership(kWriter).GetIncarnation(),
                             *cluster.GetLog(kWriter).GetGroup()};
  cluster.is_write_stalled = [location](const Block& block) {
    return block.IsPresent() && location.GetCheckpointSlot(0).Contains(block.range.first);
  };
  workload.StartSwitch(GetGroupId(workload.GetAttachmentBlock(4)));
  cluster.GetSimulator().RunFor(100ms);
  CHECK(workload.Commit(5));
  cluster.GetCluster().LosePower(kWriter);
  return workload.FindViolation();
}

TEST(RecordGroupsTest, GroupTakesNoRecordBeforeACheckpointNamesIt) {
  EXPECT_EQ(CommitWhileCheckpointStalls(), "");
  const ScopedRuleRemoval removal("record_group_is_named_first");
  EXPECT_TRUE(CommitWhileCheckpointStalls().starts_with("lost commit"));
}

}  // namespace
}  // namespace wutong::wal
