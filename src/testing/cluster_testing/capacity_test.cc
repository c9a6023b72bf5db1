// Placement by free bytes, on a model of the disks.
#include <gmock/gmock.h>

#include <set>

#include "cluster_testing/storage_model.h"
#include "sim_runtime/test_settings.h"

namespace wutong::cluster {
namespace {

using Capacities = std::vector<std::vector<uint64_t>>;

constexpr uint64_t kTiB = 1024 * kGiB;

Capacities MakeEqualNodes(size_t node_count) { return {node_count, {kTiB}}; }

StorageModel DrawCluster(Random& random) {
  const uint32_t replica_count = random.SelectValue({2, 2, 3});
  const size_t nodes_per_domain = random.SelectValue({1, 1, 3});
  Capacities capacities(((replica_count + 1) * nodes_per_domain) + random.GenerateIndex(10));
  for (std::vector<uint64_t>& disks : capacities) {
    disks.resize(random.SelectValue({1, 1, 1, 2, 4}));
    for (uint64_t& capacity : disks) capacity = random.SelectValue({1, 2, 2, 4, 4, 8, 16}) * kTiB;
  }
  return StorageModel(capacities, replica_count, nodes_per_domain);
}

uint64_t GetSeedCount() { return sim_runtime::GetEnvironmentNumber("WUTONG_SEED_COUNT", 100); }

// The numbers of groups that each disk is copying from, and to.
std::pair<std::multiset<DiskId>, std::multiset<DiskId>> ListTransfers(const ClusterMap& map) {
  std::multiset<DiskId> sources;
  std::multiset<DiskId> targets;
  for (const GroupRecord& group : map.groups) {
    for (const Replica& replica : group.write_set) {
      if (!replica.NeedsResync()) continue;
      sources.insert(group.FindPrimaryReplica()->disk);
      targets.insert(replica.disk);
    }
  }
  return {sources, targets};
}

TEST(CapacityTest, UsableSpaceHasOneCopyInEachFailureDomain) {
  const auto get_usable_bytes = [](const Capacities& capacities, uint32_t replica_count) {
    return StorageModel(capacities, replica_count).MakeLedger().GetUsableBytes();
  };
  EXPECT_EQ(get_usable_bytes({{kTiB}, {kTiB}, {kTiB}, {kTiB}}, 2), 2 * kTiB);
  EXPECT_EQ(get_usable_bytes({{kTiB}, {kTiB}, {kTiB}, {4 * kTiB, 4 * kTiB}}, 2), 3 * kTiB);
  EXPECT_EQ(get_usable_bytes({{kTiB}, {kTiB}, {8 * kTiB}, {8 * kTiB}}, 3), 2 * kTiB);
}

TEST(CapacityTest, NineTenthsOfUsableSpaceCanBeFilled) {
  for (uint64_t seed = 1; seed <= GetSeedCount(); ++seed) {
    Random random(seed);
    StorageModel model = DrawCluster(random);
    EXPECT_GE(model.Fill(1, seed), 0.9) << "seed=" << seed;
    EXPECT_TRUE(model.IsHealthy()) << "seed=" << seed;
  }
}

TEST(CapacityTest, RedundancyReturnsOrMissingSpaceIsReported) {
  for (uint64_t seed = 1; seed <= GetSeedCount(); ++seed) {
    Random random(seed);
    StorageModel model = DrawCluster(random);
    model.Fill(random.SelectValue({0.5, 0.7, 0.8, 0.85, 0.9}), seed);
    const size_t node_index = random.GenerateIndex(model.map.nodes.size());
    if (random.GenerateBool()) {
      model.FailDisk(node_index, 0);
    } else {
      model.StopNode(node_index);
      model.Plan();
      model.map.tick += StorageModel::kBackfillDelayTicks;
    }
    ASSERT_TRUE(model.Settle()) << "seed=" << seed;
    const SpaceLedger ledger = model.MakeLedger();
    const double share = 1.0 * ledger.GetUsedBytes() / ledger.GetUsableBytes();
    EXPECT_TRUE(model.IsHealthy() || share > 0.95) << "seed=" << seed << " share=" << share;
    EXPECT_EQ(model.IsHealthy(), ledger.ComputeMissingBytes() == 0) << "seed=" << seed;
  }
}

TEST(CapacityTest, EqualDisksFillWithFewMoves) {
  StorageModel model(MakeEqualNodes(32));
  model.Fill(0.3);
  EXPECT_EQ(model.copied_bytes, 0);
  model.Fill(0.9);
  EXPECT_LT(model.copied_bytes, 0.1 * 32 * kTiB);
}

TEST(RepairPlanTest, SpreadsOverAllPartnersAndSurvivesSwap) {
  for (const size_t node_count : {32, 600}) {
    StorageModel model(MakeEqualNodes(node_count));
    model.Fill(0.1);
    model.FailDisk(7, 0);
    model.Plan();
    const auto [sources, targets] = ListTransfers(model.map);
    ASSERT_GE(targets.size(), 30);
    for (const auto& [id, disk] : model.map.disks) {
      EXPECT_LE(sources.count(id) + targets.count(id), node_count == 32 ? 3 : 1) << node_count;
    }
    model.InstallDisk(7, 0, kTiB);
    model.Plan();
    EXPECT_EQ(ListTransfers(model.map).second, targets);
    ASSERT_TRUE(model.Settle());
    EXPECT_GE(model.MakeLedger()[model.GetDiskId(7)].groups.size(), 28);
  }
}

TEST(RepairPlanTest, DiskThatReturnsAfterRepairCopiesOnlyChanges) {
  StorageModel model(MakeEqualNodes(10));
  model.Fill(0.5);
  const std::vector<GroupId> groups = model.MakeLedger()[model.GetDiskId(3)].groups;
  model.StopNode(3);
  model.map.tick += StorageModel::kBackfillDelayTicks;
  ASSERT_TRUE(model.Settle() && model.IsHealthy());
  model.copied_bytes = 0;
  model.StartNode(3);
  ASSERT_TRUE(model.Settle());
  EXPECT_LT(model.copied_bytes, kTiB / 20);
  EXPECT_NEAR(model.MakeLedger()[model.GetDiskId(3)].groups.size(), groups.size(), 1);
  EXPECT_GE(model.MakeLedger()[model.GetDiskId(3)].home_count, kHomeGroupCount - 2);
}

TEST(RepairPlanTest, LeavesSpaceForAcceptedWrites) {
  for (int percent = 70; percent <= 90; ++percent) {
    StorageModel model(MakeEqualNodes(4));
    model.Fill(percent / 100.0);
    model.FailDisk(0, 0);
    ASSERT_TRUE(model.Settle());
    const SpaceLedger ledger = model.MakeLedger();
    for (const DiskAccount& disk : ledger.GetAccounts()) {
      EXPECT_LE(disk.promised_bytes, 0.98 * kTiB) << "percent=" << percent;
    }
  }
}

TEST(RepairPlanTest, NewDiskEndsLackOfSpace) {
  StorageModel model(MakeEqualNodes(4));
  model.Fill(0.9);
  model.FailDisk(0, 0);
  ASSERT_TRUE(model.Settle());
  EXPECT_NEAR(model.MakeLedger().ComputeMissingBytes(), 0.65 * kTiB, 0.05 * kTiB);
  model.InstallDisk(1, 1, kTiB);
  model.InstallDisk(2, 1, kTiB / 4);
  EXPECT_TRUE(model.Settle() && model.IsHealthy());
}

TEST(GroupCountTest, ReimagedMachinesUseUpNoIds) {
  constexpr size_t kNodeCount = 20;
  StorageModel model(MakeEqualNodes(kNodeCount));
  model.Fill(0.6);
  // Each returns under a new name and with an erased disk, before the old name is removed.
  for (size_t index = 0; index < 600; ++index) {
    model.StopNode(index);
    model.AddNode({kTiB});
    model.Plan();
    ASSERT_TRUE(model.RequestChange(RemoveNode{std::to_string(index)}));
    ASSERT_TRUE(model.Settle() && model.IsHealthy());
  }
  EXPECT_EQ(model.map.groups.size(), kNodeCount * kHomeGroupCount);
  const SpaceLedger ledger = model.MakeLedger();
  EXPECT_LE(ledger.GetAccounts().size(), kNodeCount + 1);
  for (const auto& [id, disk] : model.map.disks)
    EXPECT_NEAR(ledger[id].home_count, kHomeGroupCount, 2);
}

TEST(OperatorChangeTest, DrainNeedsRoom) {
  StorageModel model(MakeEqualNodes(4));
  model.Fill(0.8);
  const ClusterMap expected_map = model.map;
  for (const OperatorChange& change :
       std::vector<OperatorChange>{DrainNode{"3"}, DrainDisk{"3", "0"}, SetReplicaCount{3}}) {
    const Result<> result = model.RequestChange(change);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
  }
  EXPECT_EQ(model.map, expected_map);
}

TEST(OperatorChangeTest, DrainsDiskToAnotherDiskOfItsNode) {
  StorageModel model(MakeEqualNodes(2));
  model.Fill(0.8);
  model.InstallDisk(0, 1, kTiB);
  ASSERT_TRUE(model.RequestChange(DrainDisk{"0", "0"}));
  EXPECT_THAT(model.RequestChange(RemoveDisk{"0", "0"}).error().message,
              testing::HasSubstr("drain"));
  ASSERT_TRUE(model.Settle() && model.IsHealthy());
  for (const GroupRecord& group : model.map.groups) {
    EXPECT_EQ(group.FindReplica(model.GetDiskId(0, 0)), nullptr);
  }
}

TEST(OperatorChangeTest, ChangesReplicaCountInBothDirections) {
  StorageModel model({{kTiB}, {kTiB, kTiB}, {2 * kTiB}, {kTiB}, {3 * kTiB}});
  model.Fill(0.55);
  EXPECT_FALSE(model.RequestChange(SetReplicaCount{1}));
  EXPECT_FALSE(model.RequestChange(SetReplicaCount{4}));
  for (const uint32_t count : {3, 2}) {
    ASSERT_TRUE(model.RequestChange(SetReplicaCount{count}));
    ASSERT_TRUE(model.Settle() && model.IsHealthy());
    for (const GroupRecord& group : model.map.groups) EXPECT_EQ(group.write_set.size(), count);
  }
  EXPECT_FALSE(StorageModel(MakeEqualNodes(2)).RequestChange(SetReplicaCount{3}));
}

TEST(OperatorChangeTest, KeepsRecordOfDiskWithLastCopy) {
  StorageModel model(MakeEqualNodes(3));
  const DiskId replaced_disk = model.GetDiskId(1);
  model.FailDisk(0, 0);
  model.InstallDisk(1, 0, kTiB);
  ASSERT_TRUE(model.Settle());
  EXPECT_THAT(model.RequestChange(RemoveDisk{"0", "0"}).error().message,
              testing::HasSubstr("may need"));
  EXPECT_EQ(model.map.disks.at(replaced_disk).state, DiskState::kRemoved);
}

}  // namespace
}  // namespace wutong::cluster
