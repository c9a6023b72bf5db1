#include "cluster/edits/write_sets.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/safety_rules.h"
#include "cluster/controller/node_reports.h"
#include "cluster/edits/disk_edits.h"
#include "cluster/edits/map_edits.h"
#include "cluster/edits/placement.h"
#include "cluster/map/map_delta.h"

namespace wutong::cluster {
namespace {

constexpr DiskId GetDisk(NodeId node) { return static_cast<DiskId>(node); }

// A map with one step per epoch. Node ids and disk ids equal the indexes that the methods take.
class MapModel {
 public:
  explicit MapModel(NodeId node_count, uint32_t replica_count = 2)
      : map{.epoch = 1, .replica_count = replica_count}, node_count_(node_count) {
    for (NodeId node = 0; node < node_count; ++node) Join(node);
    CommitEpoch();
  }

  // The node's disk is sealed, unless it `has_crashed`.
  void Join(NodeId node, bool is_disk_old = false, bool has_crashed = false) {
    const std::string name = std::to_string(node);
    DiskDeclaration disk{.path = "disk", .status = {.uuid = node + 1, .capacity_bytes = kGiB}};
    disk.status.write_counter = write_counters_.try_emplace(node, 1000).first->second -=
        is_disk_old;
    if (map.nodes.contains(node) && !has_crashed) {
      disk.sealed_epoch = map.disks.at(GetDisk(node)).attach_epoch;
    }
    CHECK(AddIncarnation(map, {.identity = {name, name, name}, .disks = {disk}}, reports));
  }
  void Fence(NodeId node) { FenceIncarnation(map, map.nodes.at(node).incarnation, reports); }
  void CommitEpoch() {
    const PlacementInputs inputs{.reports = reports,
                                 .initial_storage_node_count = node_count_,
                                 .backfill_delay_ticks = 600,
                                 .now = now,
                                 .get_installed_epoch = [this](NodeId) { return installed_epoch; }};
    UpdateAssignments(map, inputs);
    UpdateWriteSets(map, inputs, merge_timers_);
    ++map.epoch;
  }
  GroupRecord& GetGroup() { return map.groups[0]; }
  std::vector<NodeId> ListMergeNodes() {
    std::vector<NodeId> nodes;
    for (const DiskId disk : GetGroup().merge_disks) nodes.push_back(map.disks.at(disk).node);
    return nodes;
  }
  void FinishResync(NodeId node) {
    CompleteResync(GetGroup(), GetDisk(node), GetGroup().FindReplica(GetDisk(node))->join_epoch,
                   map.epoch);
  }

  ClusterMap map;
  DiskReports reports;
  TimePoint now;
  Epoch installed_epoch = 0;

 private:
  NodeId node_count_;
  MergeTimers merge_timers_;
  std::map<NodeId, uint64_t> write_counters_;
};

// Group 0 is on nodes 0 and 1.
class WriteSetTest : public testing::Test, protected MapModel {
 protected:
  WriteSetTest() : MapModel(5) {
    CHECK(GetGroup().assigned_disks == DiskList{GetDisk(0), GetDisk(1)});
  }

  // Returns the substitute.
  NodeId FenceHome() {
    Fence(0);
    CommitEpoch();
    return GetGroup().write_set.at(1).node;
  }
};

TEST_F(WriteSetTest, EachOfTwoReturningDisksJoinsBeforeItIsDisplaced) {
  std::vector<NodeId> absent_nodes;
  for (int round = 0; round < 2; ++round) {
    absent_nodes.push_back(GetGroup().write_set.back().node);
    Fence(absent_nodes.back());
    map.tick += 601;
    CommitEpoch();
    FinishResync(GetGroup().write_set.back().node);
    CommitEpoch();
  }
  ASSERT_EQ(GetGroup().absent_disks.size(), 2);
  for (const NodeId node : absent_nodes) Join(node);
  std::set<NodeId> joined_nodes;
  for (int round = 0; round < 2; ++round) {
    CommitEpoch();
    for (const Replica& replica : GetGroup().write_set) joined_nodes.insert(replica.node);
  }
  for (const NodeId node : absent_nodes) EXPECT_TRUE(joined_nodes.contains(node)) << node;
}

TEST_F(WriteSetTest, DeclinedMergeGoesToDiskWithMostRoomForGroup) {
  for (const NodeId node : {0, 1}) Fence(node);
  CommitEpoch();
  for (const NodeId node : {0, 1}) Join(node);
  CommitEpoch();
  ASSERT_EQ(ListMergeNodes(), (std::vector<NodeId>{0, 1}));
  // Node 1 has the least free space, but it has most of the group already.
  for (NodeId node = 0; node < 5; ++node) {
    DiskStatus status{node + 1, kGiB, (node <= 1 ? 1020 : 1000) * kMiB, /*write_counter=*/1000};
    if (node == 1) status.groups = {{0, 100 * kMiB}};
    reports.RecordStatus(map, node, {status}, {});
  }
  ReplaceMergeTarget(GetGroup(), GetDisk(0), GetGroup().merge_epoch);
  CommitEpoch();
  EXPECT_EQ(ListMergeNodes(), (std::vector<NodeId>{1, 0}));
}

TEST_F(WriteSetTest, AddsSubstituteInEpochOfFence) {
  const Epoch epoch = map.epoch;
  const NodeId substitute = FenceHome();
  EXPECT_EQ(GetGroup().GetPrimary(), 1);
  EXPECT_EQ(GetGroup().primary_epoch, epoch);
  EXPECT_EQ(GetGroup().write_set_epoch, epoch);
  EXPECT_EQ(
      *GetGroup().FindReplica(GetDisk(substitute)),
      (Replica{substitute, GetDisk(substitute), epoch, false, ReplicaRole::kSubstitute, 0, true}));
}

TEST_F(WriteSetTest, ReturnsHomeAfterResync) {
  const NodeId substitute = FenceHome();
  Join(0);
  CommitEpoch();
  EXPECT_TRUE(GetGroup().FindReplica(GetDisk(0))->NeedsResync());
  EXPECT_EQ(GetGroup().GetPrimary(), 1);
  EXPECT_FALSE(map.MayDropGroup(GetDisk(substitute), 0));

  FinishResync(0);
  CommitEpoch();
  EXPECT_EQ(GetGroup().GetPrimary(), 0);
  EXPECT_TRUE(map.MayDropGroup(GetDisk(substitute), 0));
}

TEST_F(WriteSetTest, IgnoresResyncOfEarlierJoinEpoch) {
  FenceHome();
  Join(0);
  CommitEpoch();
  CompleteResync(GetGroup(), GetDisk(0), GetGroup().creation_epoch, map.epoch);
  EXPECT_FALSE(GetGroup().FindReplica(GetDisk(0))->is_complete);
}

TEST_F(WriteSetTest, BackfillsAfterDelayAndRetiresInTwoEpochs) {
  const NodeId substitute = FenceHome();
  map.tick += 599;
  CommitEpoch();
  EXPECT_FALSE(GetGroup().FindReplica(GetDisk(substitute))->NeedsResync());
  ++map.tick;
  CommitEpoch();
  FinishResync(substitute);
  CommitEpoch();
  EXPECT_TRUE(map.IsHealthy(0));

  Join(0);
  CommitEpoch();
  FinishResync(0);
  const Epoch retire_epoch = map.epoch;
  installed_epoch = retire_epoch - 1;
  CommitEpoch();
  CommitEpoch();
  ASSERT_NE(GetGroup().FindReplica(GetDisk(substitute)), nullptr);
  EXPECT_FALSE(GetGroup().FindReplica(GetDisk(substitute))->is_complete);
  installed_epoch = retire_epoch;
  CommitEpoch();
  EXPECT_EQ(GetGroup().FindReplica(GetDisk(substitute)), nullptr);
}

TEST_F(WriteSetTest, MergesOldReplicaAndSubstituteAfterWaitingForLastWriteSet) {
  const NodeId substitute = FenceHome();
  Fence(1);
  CommitEpoch();
  now += 1h;
  CommitEpoch();
  EXPECT_TRUE(GetGroup().write_set.empty());
  EXPECT_TRUE(ListMergeNodes().empty());

  Join(0);
  CommitEpoch();
  EXPECT_TRUE(ListMergeNodes().empty());
  now += kMergeDelay;
  CommitEpoch();
  ASSERT_EQ(ListMergeNodes(), (std::vector<NodeId>{0, substitute}));
  CompleteMerge(GetGroup(), 0, GetDisk(0), GetGroup().merge_epoch, map.epoch);
  CommitEpoch();
  EXPECT_EQ(GetGroup().GetPrimary(), 0);
  EXPECT_TRUE(map.IsWritable(0));
}

// Node 0 has an old disk that its write counter does not reveal, and boots first.
TEST_F(WriteSetTest, MergesFromFirstNodeAloneOnlyIfMergeDoesNotWait) {
  Fence(0);
  Fence(1);
  CommitEpoch();
  Join(0);
  CommitEpoch();
  EXPECT_TRUE(ListMergeNodes().empty());
  const ScopedRuleRemoval removal("merge_waits");
  CommitEpoch();
  EXPECT_EQ(ListMergeNodes(), std::vector<NodeId>{0});
}

// Node 1 may have an old disk, and then only the substitute has the writes of their write set.
TEST_F(WriteSetTest, MergeWaitsForRecentMemberOfEarlierWriteSet) {
  const NodeId substitute = FenceHome();
  Join(0);
  CommitEpoch();
  for (const NodeId node : {NodeId{0}, NodeId{1}, substitute}) Fence(node);
  CommitEpoch();
  Join(0);
  Join(1);
  CommitEpoch();
  EXPECT_TRUE(ListMergeNodes().empty());
  map.tick += kMergeDelay / kTickInterval;
  CommitEpoch();
  // The target is node 1, because node 0 was still resyncing.
  EXPECT_EQ(ListMergeNodes(), (std::vector<NodeId>{1, 0}));
}

TEST_F(WriteSetTest, MapNamesEverySpareLogGroupUntilMoveCompletes) {
  const Incarnation sender = map.nodes.at(0).incarnation;
  ASSERT_TRUE(ApplyMapChange(map, sender, {1, SetLogGroups{0, 1}}, reports));
  ASSERT_TRUE(ApplyMapChange(map, sender, {2, SetLogGroups{0, 2}}, reports));
  EXPECT_EQ(map.incarnations.at(sender).spare_log_groups, (std::vector<GroupId>{1, 2}));
  ASSERT_TRUE(ApplyMapChange(map, sender, {3, SetLogGroups{2}}, reports));
  EXPECT_TRUE(map.incarnations.at(sender).spare_log_groups.empty());
}

TEST_F(WriteSetTest, NeverMergesFromOldDiskUnlessDeclaredLost) {
  Fence(0);
  Fence(1);
  CommitEpoch();
  Join(0, /*is_disk_old=*/true);
  CommitEpoch();
  now += 1h;
  CommitEpoch();
  EXPECT_TRUE(ListMergeNodes().empty());
  EXPECT_EQ(ApplyOperatorChange(map, RemoveNode{"1"}, {reports}).error().code,
            ErrorCode::kConflict);

  ASSERT_TRUE(ApplyOperatorChange(map, DeclareGroupsLost{{0}}, {reports}));
  CommitEpoch();
  EXPECT_EQ(ListMergeNodes(), std::vector<NodeId>{0});
}

TEST_F(WriteSetTest, MergesFromOneCrashedNodeOnlyIfOperatorTrustsIt) {
  Fence(0);
  Fence(1);
  CommitEpoch();
  Join(0, /*is_disk_old=*/false, /*has_crashed=*/true);
  for (int hour = 0; hour < 2; ++hour, now += 1h) CommitEpoch();
  EXPECT_TRUE(map.IsUnverified(0));
  EXPECT_FALSE(map.IsLost(0));

  // An orderly restart proves nothing about the earlier incarnation.
  Fence(0);
  CommitEpoch();
  Join(0);
  for (int hour = 0; hour < 2; ++hour, now += 1h) CommitEpoch();
  EXPECT_TRUE(map.IsUnverified(0));

  ASSERT_TRUE(ApplyOperatorChange(map, TrustLiveDisks{}, {reports}));
  for (int hour = 0; hour < 2; ++hour, now += 1h) CommitEpoch();
  EXPECT_EQ(ListMergeNodes(), std::vector<NodeId>{0});
}

// Group 0 has written to a substitute while its home, node 0, is off in maintenance.
class PastCopyTest : public testing::TestWithParam<uint32_t>, protected MapModel {
 protected:
  PastCopyTest() : MapModel(7, /*replica_count=*/GetParam()) {
    installed_epoch = std::numeric_limits<Epoch>::max();
    map.nodes.at(0).maintenance_end_tick = 1000;
    CommitEpoch();
    substitute = GetGroup().write_set.back().node;
    CHECK(GetGroup().write_set.back().role == ReplicaRole::kSubstitute);
    CommitEpoch();
  }

  void FinishAllResyncs() {
    for (int round = 0; round < 4; ++round) {
      CommitEpoch();
      for (GroupRecord& group : map.groups) {
        for (const Replica& replica : std::vector(group.write_set)) {
          CompleteResync(group, replica.disk, replica.join_epoch, map.epoch);
        }
      }
    }
    CommitEpoch();
  }
  uint32_t GetReportedReplicaCount(NodeId node) const {
    const ClusterStatus status = NodeReports().MakeStatus(map, {reports}, /*voter_count=*/0);
    return status.nodes.at(node).disks.at(0).replica_count;
  }

  NodeId substitute = 0;
};

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, PastCopyTest, testing::Values(2, 3));

TEST_P(PastCopyTest, MaintenanceAloneStartsNoRepair) {
  Fence(0);
  Fence(substitute);
  FinishAllResyncs();
  EXPECT_EQ(GetGroup().CountCompleteReplicas(), map.replica_count - 1);
}

TEST_P(PastCopyTest, DrainOfSubstituteEndsOnlyAfterRepair) {
  Fence(0);
  map.nodes.at(substitute).is_draining = true;
  CommitEpoch();
  ASSERT_EQ(GetGroup().FindReplica(GetDisk(substitute)), nullptr);
  // The groups of which it is a complete replica do not count.
  map.groups.resize(1);
  EXPECT_EQ(GetReportedReplicaCount(substitute), 1);
  EXPECT_FALSE(CheckDiskIsExpendable(map, GetDisk(substitute)));
  FinishAllResyncs();
  EXPECT_TRUE(map.IsHealthy(0));
  EXPECT_EQ(GetReportedReplicaCount(substitute), 0);
  EXPECT_TRUE(CheckDiskIsExpendable(map, GetDisk(substitute)));
}

TEST_P(PastCopyTest, DrainOfCompleteReplicaEndsDuringTheMaintenance) {
  Fence(0);
  const NodeId node = GetGroup().GetPrimary().value();
  map.nodes.at(node).is_draining = true;
  FinishAllResyncs();
  EXPECT_EQ(GetReportedReplicaCount(node), 0);
}

TEST_P(PastCopyTest, FailureOfSubstituteStartsRepair) {
  SetNodeDisks(map, substitute, {}, reports);
  FinishAllResyncs();
  EXPECT_TRUE(map.IsHealthy(0));
}

TEST_P(PastCopyTest, RemovalOfSubstituteStartsRepair) {
  Fence(substitute);
  CommitEpoch();
  DeleteDisk(map, GetDisk(substitute), reports);
  FinishAllResyncs();
  EXPECT_TRUE(map.IsHealthy(0));
}

TEST_P(PastCopyTest, AbsentSubstituteIsRepairedAfterBackfillDelay) {
  Fence(substitute);
  map.tick += 600;
  FinishAllResyncs();
  EXPECT_TRUE(map.IsHealthy(0));
}

TEST_P(PastCopyTest, DiskInMaintenanceIsExpendableOnlyAfterItsDrain) {
  EXPECT_FALSE(CheckDiskIsExpendable(map, GetDisk(0)));
  map.nodes.at(0).is_draining = true;
  CommitEpoch();
  EXPECT_GT(GetReportedReplicaCount(0), 0);
  EXPECT_FALSE(CheckDiskIsExpendable(map, GetDisk(0)));
  FinishAllResyncs();
  EXPECT_EQ(GetReportedReplicaCount(0), 0);
  EXPECT_TRUE(CheckDiskIsExpendable(map, GetDisk(0)));
}

// Applies random faults to a model in which each node stores a set of writes per group. Returns
// whether every complete replica had every acknowledged write, and every group healed at the end.
class RandomHistory : MapModel {
 public:
  static constexpr NodeId kNodeCount = 5;

  // If `has_crashes`, no node seals its disk before it stops.
  explicit RandomHistory(uint64_t seed, bool has_crashes = false)
      : MapModel(kNodeCount, 2 + seed % 2), random_(seed), has_crashes_(has_crashes) {}

  bool Run() {
    ClusterMap follower = map;
    for (int step = 0; step < 200; ++step) {
      if (step < 150) {
        for (uint64_t count = random_() % 3; count > 0; --count) InjectFault();
      } else if (const NodeId node = step % kNodeCount; map.nodes.at(node).incarnation == 0) {
        Join(node, /*is_disk_old=*/false, has_crashes_);
      }
      CommitEpoch();
      ApplyDelta(ComputeDelta(follower, map), follower);
      CHECK(follower == map);
      for (GroupId id = 0; id < kHomeGroupCount; ++id) {
        if (!AdvanceGroup(id, step)) return false;
      }
    }
    for (GroupId id = 0; id < kHomeGroupCount; ++id) {
      if (!map.IsHealthy(id) || map.groups[id].GetPrimary() != map.groups[id].home_node) {
        return false;
      }
    }
    return true;
  }

 private:
  using Writes = std::set<int>;

  void InjectFault() {
    const NodeId node = random_() % kNodeCount;
    now += 10s;
    map.tick += 100;
    installed_epoch = map.epoch - 1;
    if (random_() % 20 == 0) map.nodes.at(0).is_draining = true;
    if (map.nodes.at(node).incarnation != 0) {
      Fence(node);
    } else if (random_() % 4 == 0 && IsDiskExpendable(node)) {
      for (auto& copies : stored_) copies[node].clear();
      Join(node, /*is_disk_old=*/true, has_crashes_);
    } else {
      Join(node, /*is_disk_old=*/false, has_crashes_);
    }
  }

  bool IsDiskExpendable(NodeId node) const {
    for (GroupId id = 0; id < kHomeGroupCount; ++id) {
      for (const PastWriteSet& set : map.groups[id].past_write_sets) {
        if (set.members.size() < 2 && set.Contains(GetDisk(node))) return false;
      }
    }
    return true;
  }

  bool AdvanceGroup(GroupId id, int step) {
    GroupRecord& group = map.groups[id];
    auto& copies = stored_[id];
    for (const Replica& replica : group.write_set) {
      if (replica.is_complete && !std::ranges::includes(copies[replica.node], acknowledged_[id])) {
        return false;
      }
    }
    if (map.IsWritable(id)) {
      for (const Replica& replica : group.write_set) copies[replica.node].insert(step);
      acknowledged_[id].insert(step);
    }
    for (NodeId node = 0; node < kNodeCount; ++node) {
      if (map.nodes.at(node).incarnation != 0 && map.MayDropGroup(GetDisk(node), id))
        copies[node].clear();
    }
    if (random_() % 2 == 0) return true;
    if (!group.merge_disks.empty()) {
      const NodeId target = map.disks.at(group.merge_disks.front()).node;
      for (const DiskId source : group.merge_disks)
        copies[target].merge(Writes(copies[map.disks.at(source).node]));
      CompleteMerge(group, target, GetDisk(target), group.merge_epoch, map.epoch);
    }
    for (const Replica& replica : group.write_set) {
      if (!replica.NeedsResync()) continue;
      copies[replica.node] = copies[*group.GetPrimary()];
      CompleteResync(group, replica.disk, replica.join_epoch, map.epoch);
    }
    return true;
  }

  std::mt19937_64 random_;
  bool has_crashes_;
  std::array<std::array<Writes, kNodeCount>, kHomeGroupCount> stored_;
  std::array<Writes, kHomeGroupCount> acknowledged_;
};

TEST(RandomHistoryTest, LosesNoAcknowledgedWrite) {
  for (uint64_t seed = 0; seed < 200; ++seed) ASSERT_TRUE(RandomHistory(seed).Run()) << seed;
}

TEST(RandomHistoryTest, LosesNoAcknowledgedWriteAfterCrashes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    ASSERT_TRUE(RandomHistory(seed, /*has_crashes=*/true).Run()) << seed;
  }
}

TEST(RandomHistoryTest, LosesWritesIfMergeNeedNotCoverPastWriteSets) {
  const ScopedRuleRemoval removal("merge_covers_past_write_sets");
  int failure_count = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) failure_count += !RandomHistory(seed).Run();
  EXPECT_GT(failure_count, 0);
}

TEST(WriteSetDomainTest, MoveWithinAHostAcceptsNoWriteWithoutAnotherHost) {
  for (const bool is_copy_complete : {false, true}) {
    MapModel model(3);
    model.map.nodes.at(2).address = model.map.nodes.at(0).address + ":7001";
    model.map.nodes.at(0).is_draining = true;
    model.CommitEpoch();
    if (is_copy_complete) model.FinishResync(2);
    model.CommitEpoch();
    ASSERT_EQ(model.GetGroup().write_set.size(), 3);
    EXPECT_TRUE(model.map.IsWritable(0));
    model.Fence(1);
    model.CommitEpoch();
    EXPECT_FALSE(model.map.IsWritable(0));
    EXPECT_FALSE(model.map.MayDropGroup(GetDisk(1), 0));
    model.Join(1);
    model.CommitEpoch();
    EXPECT_TRUE(model.map.IsWritable(0));
  }
}

TEST(WriteSetDomainTest, MoveWithinARackAcceptsNoWriteWhileTheOtherRackIsDown) {
  MapModel model(3);
  model.map.nodes.at(2).failure_domain = model.map.nodes.at(0).failure_domain;
  model.map.nodes.at(0).is_draining = true;
  model.CommitEpoch();
  ASSERT_TRUE(model.map.IsWritable(0));
  model.Fence(1);
  model.CommitEpoch();
  ASSERT_TRUE(model.GetGroup().SpansTwoNodes());
  EXPECT_FALSE(model.map.IsWritable(0));
}

TEST(WriteSetDomainTest, DisksOfOneDomainAcceptWritesOnlyOnTwoHosts) {
  MapModel model(3);
  model.map.nodes.at(1).failure_domain = model.map.nodes.at(0).failure_domain;
  model.Fence(2);
  model.CommitEpoch();
  EXPECT_TRUE(model.map.IsWritable(0));
  EraseDisk(model.GetGroup().assigned_disks, GetDisk(1));
  model.CommitEpoch();
  EXPECT_TRUE(model.map.IsWritable(0));
  model.map.nodes.at(1).address = model.map.nodes.at(0).address + ":7001";
  model.CommitEpoch();
  EXPECT_FALSE(model.map.IsWritable(0));
}

TEST_F(WriteSetTest, FullSubstituteIsReplacedWhileAnotherDiskHasRoom) {
  const auto report_usage = [this](NodeId node, uint64_t used_bytes) {
    reports.RecordStatus(map, node, {{node + 1U, kGiB, used_bytes}}, {});
  };
  Fence(1);
  CommitEpoch();
  std::set<NodeId> substitutes;
  for (int i = 0; i < 4; ++i) {
    ASSERT_EQ(GetGroup().write_set.size(), 2);
    substitutes.insert(GetGroup().write_set.back().node);
    report_usage(GetGroup().write_set.back().node, kGiB);
    CommitEpoch();
  }
  EXPECT_EQ(substitutes, (std::set<NodeId>{2, 3, 4}));
  EXPECT_EQ(GetGroup().past_write_sets.size(), 3);
  const GroupRecord expected_group = GetGroup();
  CommitEpoch();
  EXPECT_EQ(GetGroup(), expected_group);
}

TEST_F(WriteSetTest, DiskThatKeepsGoingOfflineNeitherPostponesNorCancelsTheBackfill) {
  const auto set_disk_state = [this](DiskState state) {
    const DiskStatus status{.uuid = 2, .capacity_bytes = kGiB, .write_counter = 1000};
    reports.RecordStatus(map, 1, {status}, {GetFirstVersion(map.tick += 15), map.epoch});
    SetNodeDisks(map, 1, {{.path = "disk", .state = state, .status = status}}, reports);
    CommitEpoch();
  };
  while (map.tick < 700) {
    set_disk_state(DiskState::kOnline);
    set_disk_state(DiskState::kOffline);
  }
  const std::vector<Replica> expected_write_set = GetGroup().write_set;
  EXPECT_TRUE(expected_write_set.back().NeedsResync());
  for (const DiskState state : {DiskState::kOnline, DiskState::kOffline, DiskState::kOnline}) {
    set_disk_state(state);
    EXPECT_EQ(GetGroup().write_set, expected_write_set);
  }
}

}  // namespace
}  // namespace wutong::cluster
