// Nodes whose saved maps or disks belong to another history than the consensus store.
#include <gtest/gtest.h>

#include "cluster/map/map_delta.h"
#include "cluster/map/map_persister.h"
#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

class MapHistoryTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 6;
  static constexpr size_t kWorkstation = kNodeCount - 1;
  static constexpr GroupId kLogGroup = 7;

  void SetUp() override {
    SimulatedNode& workstation = cluster_.GetNode(kWorkstation);
    workstation.join_options.map_storage = &workstation.map_storage;
    ASSERT_TRUE(cluster_.StartAll());
    RunFor(3s);
    old_state_ = cluster_.GetConsensusState();
    old_storage_ = cluster_.GetNode(0).map_storage;
  }

  void RunFor(Duration duration) { cluster_.GetSimulator().RunFor(duration); }

  // Returns a new incarnation of node `index`, which has a log.
  Incarnation RestartWithLog(size_t index) {
    cluster_.Kill(index);
    cluster_.Start(index);
    CHECK(cluster_.WaitUntil([&] { return cluster_.IsReady(index); }));
    Membership& membership = cluster_.GetMembership(index);
    CHECK(cluster_.RunTask(index, membership.ChangeMap(SetLogGroups{kLogGroup})));
    RunFor(3s);
    return membership.GetIncarnation();
  }

  // After a power loss, starts the controllers with `state`, and `indexes` with their old maps.
  void RollBackCluster(const MemoryConsensusState& state, const std::vector<size_t>& indexes) {
    for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) cluster_.LosePower(index);
    cluster_.GetConsensusState() = state;
    for (size_t index = kNodeCount; index < cluster_.GetNodeCount(); ++index) cluster_.Start(index);
    for (const size_t index : indexes) {
      cluster_.GetNode(index).map_storage = old_storage_;
      cluster_.Start(index);
    }
    RunFor(80s);
  }

  void EnableMapsOnDisks() {
    for (size_t index = 0; index < kWorkstation; ++index) {
      cluster_.GetNode(index).disk->can_save_map = true;
    }
  }

  bool HasLog(Incarnation incarnation) {
    const auto& records = cluster_.GetLatestMap().incarnations;
    return records.contains(incarnation) && records.at(incarnation).log_group == kLogGroup;
  }
  bool HasLease(size_t index) {
    return cluster_.IsReady(index) && cluster_.GetMembership(index).HasLease();
  }

  SimulatedCluster cluster_{{.seed = GetParam(),
                             .node_count = kNodeCount,
                             .has_separate_controllers = true,
                             .diskless_node_count = 1,
                             .completes_replicas = true}};
  MemoryConsensusState old_state_;
  MemoryMapStorage old_storage_;
};

TEST_P(MapHistoryTest, EmptyStoreFormsNoClusterOnDisksWithData) {
  const uint64_t cluster_id = cluster_.GetLatestMap().cluster_id;
  for (size_t index = 0; index < kWorkstation; ++index) {
    cluster_.GetNode(index).disk->status.groups = {{cluster_.FindHomeGroup(index), kMiB}};
  }
  old_storage_.files.clear();
  RollBackCluster({}, {0, 1, 2, 3, 4});
  EXPECT_FALSE(cluster_.IsReady(0));
  ASSERT_TRUE(cluster_.StartAll());
  EXPECT_EQ(cluster_.GetLatestMap().cluster_id, cluster_id);
}

TEST_P(MapHistoryTest, LateMapReplacesRestoredMapThatHasNotWritten) {
  const Incarnation writer = RestartWithLog(4);
  RollBackCluster({}, {0});
  ASSERT_TRUE(cluster_.IsReady(0));
  ASSERT_TRUE(cluster_.StartAll());
  RunFor(10s);
  EXPECT_TRUE(HasLog(writer));
  EXPECT_TRUE(HasLease(0) && HasLease(4));
}

TEST_P(MapHistoryTest, StallsWhileStorageNodeHasWritesOfAnotherHistory) {
  RestartWithLog(4);
  RollBackCluster({}, {0, 1, 2});
  ASSERT_TRUE(std::ranges::any_of(cluster_.GetLatestMap().groups, &GroupRecord::IsWritable));
  cluster_.Start(4);
  RunFor(2min);
  EXPECT_FALSE(cluster_.IsReady(4));
  EXPECT_FALSE(HasLease(0));

  const Incarnation incarnation = cluster_.GetMembership(0).GetIncarnation();
  cluster_.Kill(4);
  ASSERT_TRUE(cluster_.WaitUntil([&] { return HasLease(0); }, 20s));
  EXPECT_EQ(cluster_.GetMembership(0).GetIncarnation(), incarnation);
}

TEST_P(MapHistoryTest, MapOnDataDisksReplacesOldSystemDisks) {
  EnableMapsOnDisks();
  const Incarnation writer = RestartWithLog(kWorkstation);
  RollBackCluster(old_state_, {0, 1, 2, 3, 4, kWorkstation});
  EXPECT_TRUE(HasLog(writer));
  EXPECT_TRUE(HasLease(0));
}

TEST_P(MapHistoryTest, DataDiskHasEachEpochAsSnapshotOrDelta) {
  EnableMapsOnDisks();
  const FakeDisk& disk = *cluster_.GetNode(4).disk;
  for (const bool is_first : {true, false, false}) {
    ASSERT_TRUE(cluster_.RunTask(4, cluster_.GetMembership(4).ChangeMap(SetLogGroups{})));
    RestartWithLog(3);
    const ClusterMap saved = cluster_.RunTask(4, cluster_.GetNode(4).disks->LoadLatestMap());
    EXPECT_EQ(saved.epoch, cluster_.GetMembership(4).GetMap().epoch);
    EXPECT_FALSE(ComputeDelta(saved, cluster_.GetMembership(4).GetMap()).HasRecords());
    EXPECT_TRUE(is_first || !disk.saved_map_deltas.empty());
  }
}

TEST_P(MapHistoryTest, StallsWhileDataDiskHasWritesOfAnotherHistory) {
  cluster_.GetNode(4).disk->can_save_map = true;
  RestartWithLog(4);
  RollBackCluster({}, {0, 1, 2});
  cluster_.GetNode(4).map_storage = old_storage_;
  cluster_.Start(4);
  RunFor(20s);
  EXPECT_FALSE(cluster_.IsReady(4));
  EXPECT_FALSE(HasLease(0));
}

TEST_P(MapHistoryTest, RefusesLateDiskWithWritesOfAnotherHistory) {
  const std::shared_ptr<FakeDisk> disk = cluster_.GetNode(4).disk;
  disk->can_save_map = true;
  RestartWithLog(4);
  RollBackCluster({}, {0, 1, 2});
  ASSERT_TRUE(cluster_.GetNode(0).disks->SetDisk("moved", disk));
  RunFor(10s);
  const ClusterMap& map = cluster_.GetLatestMap();
  EXPECT_EQ(map.disks.at(map.FindDisk(disk->status.uuid).value()).state, DiskState::kFailed);
}

TEST_P(MapHistoryTest, RefusesUnknownDiskWithDataAndWithoutMapUntilItIsErased) {
  constexpr uint64_t kUuid = 100;
  cluster_.Kill(4);
  FakeDisk& disk = *cluster_.GetNode(4).disk;
  disk.can_save_map = true;
  disk.status.uuid = kUuid;
  disk.status.groups = {{0, kMiB}};
  const auto get_state = [&] {
    const ClusterMap& map = cluster_.GetLatestMap();
    return map.disks.at(map.FindDisk(kUuid).value()).state;
  };
  for (int start_index = 0; start_index < 2; ++start_index) {
    cluster_.Kill(4);
    cluster_.Start(4);
    RunFor(30s);
    EXPECT_EQ(get_state(), DiskState::kFailed) << "start_index=" << start_index;
  }
  const auto add_again = [&] {
    cluster_.GetNode(4).disks->RemoveDisk("disk");
    ASSERT_TRUE(cluster_.GetNode(4).disks->SetDisk("disk", cluster_.GetNode(4).disk));
    RunFor(5s);
  };
  add_again();
  EXPECT_EQ(get_state(), DiskState::kFailed);
  disk.status.groups.clear();
  add_again();
  EXPECT_EQ(get_state(), DiskState::kOnline);
}

TEST_P(MapHistoryTest, IgnoresWorkstationMapOfAbandonedHistory) {
  for (int i = 0; i < 50; ++i) {
    ASSERT_TRUE(cluster_.RunTask(0, cluster_.GetMembership(0).ChangeMap(SetLogGroups{})));
  }
  RunFor(3s);
  RollBackCluster(old_state_, {0, 1, 2, 3, 4});
  const Incarnation writer = RestartWithLog(4);
  ASSERT_TRUE(cluster_.StartAll());
  RunFor(10s);
  EXPECT_TRUE(HasLog(writer));
  const std::optional<ClusterMap> saved_map =
      cluster_.RunTask(kWorkstation, LoadPersistedMap(cluster_.GetNode(kWorkstation).map_storage));
  EXPECT_EQ(saved_map.value().epoch, cluster_.GetLatestMap().epoch);
}

TEST_P(MapHistoryTest, IgnoresWorkstationThatStartsBeforeRestoredCluster) {
  const Incarnation writer = RestartWithLog(4);
  old_state_ = cluster_.GetConsensusState();
  for (size_t index = 0; index < kWorkstation; ++index) cluster_.Kill(index);
  ASSERT_TRUE(cluster_.StartAll());
  const Incarnation abandoned = RestartWithLog(kWorkstation);

  RollBackCluster(old_state_, {});
  cluster_.Start(kWorkstation);
  RunFor(10s);
  for (size_t index = 0; index < kWorkstation; ++index)
    cluster_.GetNode(index).map_storage = old_storage_;
  ASSERT_TRUE(cluster_.StartAll());
  EXPECT_TRUE(HasLog(writer));
  EXPECT_FALSE(HasLog(abandoned));
}

INSTANTIATE_TEST_SUITE_P(Seeds, MapHistoryTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace wutong::cluster
