// Machines that return to a snapshot of the running cluster, together with the consensus store.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/fault_test_fixture.h"
#include "sim/scoped_old_feature_level.h"

namespace wutong::sim {
namespace {

constexpr size_t kServerCount = 3;
constexpr size_t kWorkstation = kServerCount;
constexpr size_t kFileCount = 24;

class BackupFarm : public FaultTestFarm {
 public:
  explicit BackupFarm(uint64_t seed)
      : FaultTestFarm({.seed = seed, .node_count = kServerCount + 1, .diskless_node_count = 1}) {}

  void TakeSnapshots() {
    RunFor(10s);
    consensus_state_ = GetConsensusState();
    for (size_t index = 0; index < kServerCount; ++index) snapshots_.push_back(CopyDisk(index));
  }

  // The restored store then lacks epochs that the restored disks have.
  void TakeDiskSnapshotsAfterRestart() {
    KillAndRecover(kWorkstation, 0);
    StartNode(kWorkstation);
    RunFor(10s);
    for (size_t index = 0; index < kServerCount; ++index) snapshots_[index] = CopyDisk(index);
  }

  void KillServers() {
    for (size_t index = 0; index < kServerCount; ++index) KillNode(index, /*is_power_loss=*/true);
  }
  void StartServers() {
    for (size_t index = 0; index < kServerCount; ++index) {
      if (GetNode(index) == nullptr) StartNode(index);
    }
  }
  // Leaves all servers stopped, and the first `count` restored.
  void RestoreServers(size_t count) {
    KillServers();
    RestoreOnlyFirstServers(count);
  }
  // The other servers keep running.
  void RestoreOnlyFirstServers(size_t count) {
    GetConsensusState() = consensus_state_;
    for (size_t index = 0; index < count; ++index) {
      if (GetNode(index) != nullptr) KillNode(index, /*is_power_loss=*/true);
      RestoreDisk(index, snapshots_[index]);
    }
  }

  // Returns the inodes of the new files.
  std::set<fs::InodeNumber> WriteFiles(std::string_view prefix, size_t node_count) {
    std::set<fs::InodeNumber> inodes;
    for (size_t i = 0; i < kFileCount; ++i) {
      const std::string path = fmt::format("/{}{}", prefix, i);
      Call(i % node_count, &PathClient::WriteFile, path, path);
      inodes.insert(Call(0, &PathClient::GetAttributes, path).inode);
    }
    return inodes;
  }

  size_t CountLostGroups() {
    size_t count = 0;
    for (size_t id = 0; id < GetLatestMap().groups.size(); ++id) count += GetLatestMap().IsLost(id);
    return count;
  }

 private:
  cluster::MemoryConsensusState consensus_state_;
  std::vector<block::DiskSnapshot> snapshots_;
};

class RestoredBackupTest : public testing::TestWithParam<uint64_t> {
 protected:
  // No fault or command causes an epoch in this time.
  void WriteAfterSnapshots(Duration idle_time = 10min) {
    farm_.TakeSnapshots();
    farm_.WriteFiles("frame", kServerCount);
    farm_.RunFor(idle_time);
  }

  // The third server stays down for longer than the controller waits for absent nodes.
  void StartTwoRestoredServers(size_t restored_count) {
    farm_.RestoreServers(restored_count);
    farm_.StartNode(0);
    farm_.StartNode(1);
    farm_.RunFor(1min);
  }

  void RestoreServersWithTakeover(size_t restored_count) {
    farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
    WriteAfterSnapshots();
    farm_.RestoreServers(restored_count);
    farm_.GetConsensusState() = {};
  }

  void StartServersWithLateDisks() {
    for (size_t index = 0; index < kServerCount; ++index) {
      farm_.GetMachine(index).GetDisk().SetHung(true);
    }
    farm_.StartServers();
    farm_.RunFor(1min);
    for (size_t index = 0; index < kServerCount; ++index) {
      farm_.GetMachine(index).GetDisk().SetHung(false);
    }
  }

  void ExpectBackupIsServed() {
    farm_.StartServers();
    farm_.RunFor(1min);
    ASSERT_EQ(farm_.CountLostGroups(), 0);
    EXPECT_EQ(farm_.ReadTree(0), (Tree{{"/kept", "old"}}));
  }

  BackupFarm farm_{GetParam()};
};

TEST_P(RestoredBackupTest, GroupWithTwoOldReplicasIsLost) {
  WriteAfterSnapshots();
  farm_.RestoreServers(2);
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, AttachmentUnderOldMapDoesNotHideOldDisk) {
  WriteAfterSnapshots();
  farm_.KillNode(kWorkstation);
  farm_.RestoreServers(2);
  // Node 1 votes, but cannot open its disk.
  farm_.GetMachine(1).GetDisk().SetHung(true);
  farm_.StartNode(0);
  farm_.StartNode(1);
  ASSERT_TRUE(farm_.WaitUntil([&] { return farm_.IsReady(0); }));
  farm_.StartNode(2);
  farm_.RunFor(1min);
  farm_.GetMachine(1).GetDisk().SetHung(false);
  farm_.RunFor(1min);
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, WorkstationMapDoesNotOutrankRestoredCluster) {
  farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
  WriteAfterSnapshots();
  farm_.RestoreServers(kServerCount);
  farm_.StartServers();
  farm_.RunFor(1min);
  ASSERT_EQ(farm_.CountLostGroups(), 0);
  EXPECT_EQ(farm_.ReadTree(0), (Tree{{"/kept", "old"}}));
  EXPECT_FALSE(farm_.IsReady(kWorkstation));
}

TEST_P(RestoredBackupTest, WorkstationMapWaitsForLateRestoredServer) {
  farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
  WriteAfterSnapshots();
  StartTwoRestoredServers(kServerCount);
  farm_.StartServers();
  farm_.RunFor(1min);
  ASSERT_EQ(farm_.CountLostGroups(), 0);
  EXPECT_EQ(farm_.ReadTree(0), (Tree{{"/kept", "old"}}));
}

TEST_P(RestoredBackupTest, WorkstationMapWaitsForLateCurrentServer) {
  WriteAfterSnapshots();
  StartTwoRestoredServers(2);
  EXPECT_FALSE(farm_.IsReady(0));
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_TRUE(farm_.IsReady(2));
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, RestoredServersContinueOnceWorkstationStops) {
  WriteAfterSnapshots();
  StartTwoRestoredServers(kServerCount);
  farm_.KillNode(kWorkstation);
  farm_.RunFor(20s);
  EXPECT_TRUE(farm_.IsReady(0));
  EXPECT_EQ(farm_.CountLostGroups(), 0);
}

TEST_P(RestoredBackupTest, WorkstationMapDoesNotOutrankTakeoverOfRestoredCluster) {
  RestoreServersWithTakeover(kServerCount);
  ExpectBackupIsServed();
}

TEST_P(RestoredBackupTest, TakeoverWaitsForLateRestoredServer) {
  RestoreServersWithTakeover(kServerCount);
  farm_.StartNode(0);
  farm_.StartNode(1);
  farm_.RunFor(1min);
  EXPECT_FALSE(farm_.IsReady(0));
  ExpectBackupIsServed();
}

TEST_P(RestoredBackupTest, TakeoverWaitsForLateCurrentServer) {
  RestoreServersWithTakeover(2);
  farm_.StartNode(0);
  farm_.StartNode(1);
  farm_.RunFor(1min);
  EXPECT_FALSE(farm_.IsReady(0));
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_TRUE(farm_.IsReady(2));
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, WorkstationMapDoesNotOutrankDisksThatAreLaterThanStore) {
  farm_.TakeSnapshots();
  farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
  farm_.TakeDiskSnapshotsAfterRestart();
  farm_.WriteFiles("frame", kServerCount);
  farm_.RunFor(10min);
  farm_.RestoreServers(kServerCount);
  ExpectBackupIsServed();
}

TEST_P(RestoredBackupTest, MapOfNodeWithErasedDiskDoesNotOutrankRestoredCluster) {
  farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
  farm_.TakeSnapshots();
  farm_.KillNode(kWorkstation);
  farm_.AddDisk(kWorkstation);
  farm_.StartNode(kWorkstation);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.WriteFiles("frame", kServerCount);
  farm_.RunFor(10min);
  farm_.KillNode(kWorkstation, /*is_power_loss=*/true);
  farm_.RestoreServers(kServerCount);
  farm_.RestoreDisk(kWorkstation, {.map_storage = farm_.CopyDisk(kWorkstation).map_storage});
  farm_.StartNode(kWorkstation);
  ExpectBackupIsServed();
}

TEST_P(RestoredBackupTest, WorkstationMapWaitsForFirstRestoredDisk) {
  farm_.Call(0, &PathClient::WriteFile, "/kept", "old");
  WriteAfterSnapshots();
  farm_.RestoreServers(kServerCount);
  StartServersWithLateDisks();
  ExpectBackupIsServed();
}

TEST_P(RestoredBackupTest, TakeoverWaitsForFirstRestoredDisk) {
  RestoreServersWithTakeover(kServerCount);
  StartServersWithLateDisks();
  ExpectBackupIsServed();
}

// An open bug: servers that were re-imaged cannot join before the only map has been restored.
TEST_P(RestoredBackupTest, TakeoverWithOnlyWorkstationMapWaitsForFirstRestoredDisk) {
  RestoreServersWithTakeover(kServerCount);
  for (size_t index = 0; index < kServerCount; ++index) {
    block::DiskSnapshot snapshot = farm_.CopyDisk(index);
    std::erase_if(snapshot.map_storage.files,
                  [](const auto& file) { return file.first.starts_with("map"); });
    farm_.RestoreDisk(index, std::move(snapshot));
  }
  StartServersWithLateDisks();
  farm_.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(farm_.CountLostGroups(), 0), "CountLostGroups");
}

// No surviving map has a later write counter in the next three tests.
TEST_P(RestoredBackupTest, GroupWithTwoReplicasFromLastEpochIsLost) {
  WriteAfterSnapshots(1min);
  farm_.RestoreServers(2);
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_GT(farm_.CountLostGroups(), 0);
}

TEST_P(RestoredBackupTest, LateWitnessRevealsReplicasFromLastEpoch) {
  WriteAfterSnapshots(10s);
  StartTwoRestoredServers(2);
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, RunningWitnessRevealsReplicasFromLastEpoch) {
  WriteAfterSnapshots(1min);
  farm_.RestoreOnlyFirstServers(2);
  farm_.StartServers();
  farm_.RunFor(1min);
  EXPECT_GT(farm_.CountLostGroups(), 0) << farm_.DescribeState();
}

TEST_P(RestoredBackupTest, LateWitnessOfOneOldDiskLosesNothing) {
  WriteAfterSnapshots(1min);
  const Tree tree = farm_.ReadTree(0);
  StartTwoRestoredServers(1);
  farm_.StartServers();
  farm_.RunFor(1min);
  ASSERT_EQ(farm_.CountLostGroups(), 0) << farm_.DescribeState();
  EXPECT_EQ(farm_.ReadTree(0), tree);
}

bool DetectsReplicasFromLastEpoch() {
  BackupFarm farm(1);
  farm.TakeSnapshots();
  farm.WriteFiles("frame", kServerCount);
  farm.RunFor(10s);
  farm.RestoreServers(2);
  farm.StartServers();
  farm.RunFor(1min);
  return farm.CountLostGroups() > 0;
}

TEST(RestoredSnapshotTest, WitnessedWriteCountersAreNeeded) {
  ExpectRuleIsNeeded("nodes_witness_write_counters", DetectsReplicasFromLastEpoch);
}

// Node 0 and the diskless node 1 are a quorum of the controllers, and node 3 gets its first disk.
// Returns whether the restore of node 0 and the loss of node 1 hide no acknowledged write.
bool KeepsWriteWithNewStorageNode() {
  FaultTestFarm farm({.diskless_node_count = 1, .disk_sizes = {{1, {}}}});
  farm.Call(0, &PathClient::WriteFile, "/frame", "old");
  farm.RunFor(10s);
  const cluster::MemoryConsensusState consensus_state = farm.GetConsensusState();
  const block::DiskSnapshot snapshot = farm.CopyDisk(0);
  for (const size_t index : {2, 3}) farm.KillNode(index, /*is_power_loss=*/true);
  farm.AddDisk(3);
  farm.StartNode(3);
  const PendingCall<void> write = farm.StartCall(0, &PathClient::WriteFile, "/frame", "new");
  farm.RunFor(1min);
  const bool is_acknowledged = write->has_value();

  for (const size_t index : {0, 1, 3}) farm.KillNode(index, /*is_power_loss=*/true);
  farm.GetConsensusState() = consensus_state;
  farm.RestoreDisk(0, snapshot);
  for (const size_t index : {0, 2}) farm.StartNode(index);
  return farm.Call(2, &PathClient::ReadFile, "/frame") == (is_acknowledged ? "new" : "old");
}

// An open bug: the running nodes have the state of a power loss after which node 1 does not boot.
TEST(RestoredSnapshotTest, RestoredControllerHidesNoWriteWithNewStorageNode) {
  const bool keeps_write = KeepsWriteWithNewStorageNode();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_write), "keeps_write");
}

class LaterDiskTest : public RestoredBackupTest {
 protected:
  // Adds a disk to node 0 after the snapshots, deletes the files, and restores the other disks.
  LaterDiskTest() {
    farm_.WriteFiles("frame", kServerCount);
    restored_tree_ = farm_.ReadTree(0);
    farm_.TakeSnapshots();
    farm_.KillNode(kWorkstation);
    farm_.AddDisk(0);
    RestartFirstServer();
    for (const auto& [path, contents] : restored_tree_) farm_.Call(0, &PathClient::Unlink, path);
    farm_.RunFor(10min);
    farm_.RestoreServers(kServerCount);
  }

  void RestartFirstServer() {
    farm_.KillNode(0);
    farm_.StartNode(0);
    farm_.RunFor(1min);
  }

  Tree restored_tree_;
};

TEST_P(LaterDiskTest, LeavesRunningClusterAvailable) {
  farm_.GetMachine(0).GetDisk(1).SetFailing(true);
  farm_.StartServers();
  farm_.RunFor(2min);
  farm_.GetMachine(0).GetDisk(1).SetFailing(false);
  SetLogLevel(LogLevel::kError);
  RestartFirstServer();
  SetLogLevel(LogLevel::kWarning);
  ASSERT_EQ(farm_.CountLostGroups(), 0) << farm_.DescribeState();
  if (farm_.IsReady(0)) EXPECT_EQ(farm_.ReadTree(0), restored_tree_);
  // An open bug: the map on that disk is of another history, so the cluster stops.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(farm_.IsReady(0)), "IsReady");
}

TEST_P(LaterDiskTest, LeavesGroupsAvailableAtStart) {
  farm_.StartServers();
  farm_.RunFor(2min);
  // An open bug: the map on that disk is taken for evidence that the other disks are old copies.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(farm_.CountLostGroups(), 0), "CountLostGroups");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaterDiskTest, testing::Values(1));

bool IssuesNewInodesAfterRestore() {
  BackupFarm farm(1);
  // The snapshot follows a merge, for which no counter has skipped yet.
  farm.KillServers();
  farm.StartServers();
  CHECK(farm.WaitUntilHealthy());
  farm.TakeSnapshots();
  const std::set<fs::InodeNumber> lost_inodes = farm.WriteFiles("log", kServerCount + 1);
  farm.FreezeMachine(kWorkstation);
  farm.RestoreServers(kServerCount);
  farm.StartServers();
  farm.RunFor(1min);
  return std::ranges::none_of(farm.WriteFiles("frame", kServerCount),
                              [&](fs::InodeNumber inode) { return lost_inodes.contains(inode); });
}

// A suspended node may have those inodes open, and cannot always detect the restore.
TEST(RestoredSnapshotTest, InodeNumbersOfLastSecondsAreNotIssuedAgain) {
  ExpectRuleIsNeeded("skip_reverted_reservations", IssuesNewInodesAfterRestore);
}

// An NFS client may have kept file handles, which hold only the inode's number.
// Each start from one backup issues the same inode numbers.
TEST(RestoredSnapshotTest, EachStartFromOneBackupHasAnotherHandleGeneration) {
  BackupFarm farm(1);
  farm.TakeSnapshots();
  farm.KillNode(kWorkstation);
  std::set<uint32_t> generations{farm.GetNode(0)->GetHandleGeneration()};
  for (int i = 0; i < 4; ++i) {
    farm.RestoreServers(kServerCount);
    farm.StartServers();
    ASSERT_TRUE(farm.WaitUntil([&] { return farm.GetNode(i % kServerCount)->IsReady(); }));
    EXPECT_TRUE(generations.insert(farm.GetNode(i % kServerCount)->GetHandleGeneration()).second);
    farm.WriteFiles("frame", kServerCount);
  }
}

// The absent workstation delays the raise of the level until after the merges.
TEST(RestoredSnapshotTest, EachStartFromBackupOfEarlierLevelHasAnotherHandleGeneration) {
  std::optional<ScopedOldFeatureLevel> old_level(3);
  BackupFarm farm(1);
  farm.TakeSnapshots();
  farm.KillNode(kWorkstation);
  std::set<uint32_t> generations{farm.GetNode(0)->GetHandleGeneration()};
  old_level.reset();
  for (int i = 0; i < 3; ++i) {
    farm.RestoreServers(kServerCount);
    farm.StartServers();
    farm.WriteFiles("frame", kServerCount);
    ASSERT_EQ(farm.GetLatestMap().feature_level, 3);
    const uint32_t generation = farm.GetNode(0)->GetHandleGeneration();
    EXPECT_TRUE(generations.insert(generation).second);
    ASSERT_TRUE(farm.WaitUntil([&] { return farm.GetLatestMap().feature_level > 3; }, 15min));
    EXPECT_EQ(farm.GetLatestMap().groups.front().handle_generation, generation);
  }
}

TEST(RestoredSnapshotTest, FailureOfOneNodeKeepsHandleGeneration) {
  BackupFarm farm(1);
  for (size_t index = 0; index < kServerCount; ++index) {
    farm.KillNode(index, /*is_power_loss=*/true);
    farm.StartNode(index);
    ASSERT_TRUE(farm.WaitUntilHealthy(15min));
    EXPECT_EQ(farm.GetNode(index)->GetHandleGeneration(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoredBackupTest, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace wutong::sim
