#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "block/block_disk.h"
#include "cluster/protocol.h"
#include "fsck/accept_loss.h"
#include "node/node_check_source.h"
#include "sim/snapshot_farm.h"

namespace wutong::sim {
namespace {

using cluster::SnapshotPhase;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::string MakeData(uint64_t seed) { return GenerateBytes(seed, 100 * kKiB); }

TEST(SnapshotTest, KeepsARemovedTreeUntilItIsDeleted) {
  ExpectRuleIsNeeded("snapshot_keeps_occupied_ranges", [] {
    SnapshotFarm farm;
    farm.Call(1, &PathClient::MakeDirectory, "/assets");
    farm.MakeFiles("/assets", 0, 100);
    farm.WriteAt(1, "/assets/large", 3 * fs::kPageSpan, MakeData(1));
    const fs::SnapshotId id = farm.Create();
    farm.RemoveDirectory("/assets");
    farm.RunFor(20s);
    if (farm.Read(id, "/assets/large", 3 * fs::kPageSpan) != MakeData(1)) return false;
    EXPECT_EQ(farm.CountEntries(id, "/assets"), 101);
    EXPECT_EQ(farm.Read(id, "/assets/57"), "57");
    farm.ExpectClean();
    farm.Delete(id);
    EXPECT_EQ(farm.Resolve(id, "/").error().code, ErrorCode::kNotFound);
    farm.ExpectOnlyRootAfterFrees();
    return true;
  });
}

TEST(SnapshotTest, KeepsOverwrittenData) {
  ExpectRuleIsNeeded("snapshot_keeps_shared_data", [] {
    SnapshotFarm farm;
    farm.WriteAt(1, "/file", 0, MakeData(1));
    const fs::SnapshotId id = farm.Create();
    farm.WriteAt(2, "/file", 0, MakeData(2));
    farm.RunFor(10s);
    return farm.Read(id, "/file") == MakeData(1) && farm.IsClean();
  });
}

TEST(SnapshotTest, DeletionOfTheMiddleOneKeepsWhatItSharesWithAnOlderOne) {
  ExpectRuleIsNeeded("snapshot_cleaner_compares_older_states", [] {
    SnapshotFarm farm;
    farm.WriteAt(1, "/file", 0, MakeData(1));
    const fs::SnapshotId first = farm.Create();
    farm.WriteAt(1, "/file", kMiB, MakeData(2));
    const fs::SnapshotId second = farm.Create();
    farm.Call(1, &PathClient::WriteFile, "/file", MakeData(3));
    const fs::SnapshotId third = farm.Create();
    farm.Delete(second);
    EXPECT_TRUE(farm.Read(third, "/file") == MakeData(3));
    return farm.IsClean() && farm.Read(first, "/file") == MakeData(1) &&
           farm.CountDataBlocks() == 3;
  });
}

TEST(SnapshotTest, FilesThatLiveBetweenTwoSnapshotsHoldNoSpace) {
  SnapshotFarm farm;
  farm.WriteAt(1, "/kept", 0, MakeData(0));
  farm.Create();
  for (int round = 1; round < 5; ++round) {
    farm.WriteAt(1, "/temporary", fs::kPageSpan, MakeData(round));
    farm.Call(1, &PathClient::Unlink, "/temporary");
    farm.WriteAt(1, "/kept", 0, MakeData(round));
  }
  farm.Create();
  // Two states of the file's data, and a pre-image each of the file and the root.
  EXPECT_EQ(farm.CountDataBlocks(), 4);
  EXPECT_EQ(ListBlocksWithHistory(farm).size(), 2);
}

TEST(SnapshotTest, UsageSeparatesExclusiveFromSharedBytes) {
  SnapshotFarm farm;
  for (const char* path : {"/first", "/both", "/live"}) farm.WriteAt(1, path, 0, MakeData(1));
  const fs::SnapshotId first = farm.Create();
  farm.Call(1, &PathClient::Unlink, "/first");
  const fs::SnapshotId second = farm.Create();
  farm.Call(1, &PathClient::Unlink, "/both");
  farm.WriteAt(1, "/live", kMiB, "x");
  farm.RunFor(10s);
  const fs::SnapshotClient client = MakeSnapshotClient(farm.GetFileSystem(0));
  fs::SnapshotUsage usage = farm.RunTask(0, client.MeasureUsage()).value();
  EXPECT_EQ(usage.total_bytes / MakeData(1).size(), 2);
  EXPECT_EQ(usage.exclusive_bytes[first] / MakeData(1).size(), 1);
  EXPECT_LT(usage.exclusive_bytes[second], kKiB);
}

TEST(SnapshotTest, EachHasItsOwnBytesAcrossStalePages) {
  constexpr uint64_t kOffset = 5 * fs::kPageSpan;
  SnapshotFarm farm;
  farm.WriteAt(1, "/file", kOffset, MakeData(1));
  const fs::SnapshotId first = farm.Create();
  farm.Call(1, &PathClient::WriteFile, "/file", "");
  farm.WriteAt(1, "/file", kOffset + fs::kPageSpan, "end");
  const fs::SnapshotId second = farm.Create();
  farm.WriteAt(1, "/file", kOffset, MakeData(3));
  const fs::SnapshotId third = farm.Create();
  farm.Call(2, &PathClient::Unlink, "/file");
  farm.RunFor(10s);
  EXPECT_TRUE(farm.Read(second, "/file", kOffset) == std::string(kMiB, '\0'));
  farm.Delete(second);
  EXPECT_TRUE(farm.Read(first, "/file", kOffset) == MakeData(1));
  farm.Delete(first);
  EXPECT_TRUE(farm.Read(third, "/file", kOffset).starts_with(MakeData(3)));
  farm.ExpectClean();
  farm.Delete(third);
  farm.ExpectOnlyRootAfterFrees();
}

TEST(SnapshotTest, DiffNamesEachChange) {
  SnapshotFarm farm;
  for (const char* path : {"/growing", "/moved", "/removed", "/same"}) {
    farm.Call(1, &PathClient::MakeDirectory, path);
    farm.MakeFiles(path, 0, 2);
  }
  farm.MakeFiles("/growing", 2, fs::kMaxInlineEntryCount);
  // The file then records no name.
  farm.Call(1, &PathClient::Link, "/same/1", "/link");
  farm.Call(1, &PathClient::Unlink, "/link");
  const fs::SnapshotId first = farm.Create();
  EXPECT_THAT(farm.Compare(first, farm.Create()), IsEmpty());
  farm.MakeFiles("/growing", 100, 101);
  farm.Call(1, &PathClient::Rename, "/moved", "/renamed", fs::RenameMode::kReplace);
  farm.RemoveDirectory("/removed");
  farm.WriteAt(2, "/same/0", 0, "x");
  farm.WriteAt(2, "/same/1", 0, "x");
  EXPECT_THAT(farm.Compare(first, farm.Create()),
              ElementsAre("M ./", "M growing/", "A growing/100", "D moved/", "D removed/",
                          "A renamed/", "A renamed/0", "A renamed/1", "M same/0", "M same/1"));
}

TEST(SnapshotTest, FileThatLeavesAnExcludedDirectoryIsCovered) {
  ExpectRuleIsNeeded("snapshot_covers_linked_file", [] {
    SnapshotFarm farm;
    farm.Call(1, &PathClient::MakeDirectory, "/cache");
    EXPECT_TRUE(farm.Exclude("/cache"));
    farm.WriteAt(1, "/cache/file", 0, MakeData(1));
    farm.Call(1, &PathClient::Rename, "/cache/file", "/file", fs::RenameMode::kReplace);
    const fs::SnapshotId id = farm.Create();
    farm.WriteAt(2, "/file", 0, MakeData(2));
    farm.RunFor(10s);
    return farm.Read(id, "/file") == MakeData(1);
  });
}

TEST(SnapshotTest, ExcludedDirectoryHoldsNoSpace) {
  SnapshotFarm farm;
  farm.Call(1, &PathClient::MakeDirectory, "/cache");
  EXPECT_EQ(GetErrno(farm.Exclude("/")), ENOTEMPTY);
  ASSERT_TRUE(farm.Exclude("/cache"));
  farm.Call(1, &PathClient::MakeDirectory, "/cache/job");
  farm.MakeFiles("/cache/job", 0, 100);
  farm.WriteAt(1, "/cache/job/large", fs::kPageSpan, MakeData(1));
  EXPECT_EQ(GetErrno(farm.TryCall(1, &PathClient::Rename, "/cache/job", "/job",
                                  fs::RenameMode::kReplace)),
            EXDEV);
  const fs::SnapshotId id = farm.Create();
  EXPECT_EQ(farm.CountEntries(id, "/cache"), 0);
  farm.RemoveDirectory("/cache/job");
  EXPECT_EQ(farm.CountDataBlocks(), 1);  // The pre-image of "/cache".
}

TEST(SnapshotTest, FileThatEntersAnExcludedDirectoryIsHeldOnlyByEarlierSnapshots) {
  SnapshotFarm farm;
  farm.Call(1, &PathClient::MakeDirectory, "/cache");
  ASSERT_TRUE(farm.Exclude("/cache"));
  const std::vector<uint64_t> offsets{0, fs::kPageSpan, 2 * fs::kPageSpan};
  for (const uint64_t offset : offsets) farm.WriteAt(1, "/file", offset, MakeData(offset));
  const fs::SnapshotId earlier = farm.Create();
  farm.Call(1, &PathClient::Rename, "/file", "/cache/file", fs::RenameMode::kReplace);
  const fs::SnapshotId later = farm.Create();
  for (const uint64_t offset : {offsets[0], offsets[1]})
    farm.WriteAt(2, "/cache/file", offset, MakeData(1));
  farm.Call(2, &PathClient::Unlink, "/cache/file");
  farm.RunFor(20s);
  for (const uint64_t offset : offsets) {
    EXPECT_TRUE(farm.Read(earlier, "/file", offset).starts_with(MakeData(offset))) << offset;
  }
  EXPECT_THAT(farm.Compare(earlier, later), ElementsAre("M ./", "M cache/", "D file"));
  farm.ExpectClean();
  farm.Delete(earlier);
  EXPECT_EQ(farm.CountDataBlocks(), 1);  // The pre-image of "/cache".
}

// An expected failure: an unlink does not know the directories of the file's other links.
TEST(SnapshotTest, FileWhoseLastLinkIsInAnExcludedDirectoryHoldsNoSpace) {
  SnapshotFarm farm;
  farm.Call(1, &PathClient::MakeDirectory, "/cache");
  ASSERT_TRUE(farm.Exclude("/cache"));
  farm.WriteAt(1, "/file", fs::kPageSpan, MakeData(1));
  farm.Call(1, &PathClient::Link, "/file", "/cache/file");
  farm.Call(1, &PathClient::Unlink, "/file");
  farm.Create();
  farm.Call(1, &PathClient::Unlink, "/cache/file");
  const uint64_t block_count = farm.CountDataBlocks();  // Expected: the pre-image of "/cache".
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(block_count, 1), "block_count");
}

TEST(SnapshotTest, FileThatLeavesAnExcludedDirectoryIsNotHeldByEarlierSnapshots) {
  SnapshotFarm farm;
  farm.Call(1, &PathClient::MakeDirectory, "/cache");
  ASSERT_TRUE(farm.Exclude("/cache"));
  farm.WriteAt(1, "/cache/file", fs::kPageSpan, MakeData(1));
  farm.Create();
  farm.Call(1, &PathClient::Rename, "/cache/file", "/file", fs::RenameMode::kReplace);
  farm.WriteAt(2, "/file", fs::kPageSpan, MakeData(2));
  farm.Call(1, &PathClient::Unlink, "/file");
  EXPECT_EQ(farm.CountDataBlocks(), 2);  // The pre-images of both directories.
}

TEST(SnapshotTest, EveryNodeListsOneAsReadyOnceItsCreationHasReturned) {
  SnapshotFarm farm({.node_count = 5});
  for (size_t round = 0; round < 20; ++round) {
    const size_t reader = 1 + (round % 4);
    const fs::SnapshotId id = farm.Create();
    const fs::SnapshotList list = farm.TryRequest(fs::ListSnapshotsRequest{}, reader).value();
    ASSERT_EQ(list.table.FindById(id)->phase, SnapshotPhase::kReady) << round;
  }
}

TEST(SnapshotTest, ScheduleKeepsItsShareOfTheTable) {
  SnapshotFarm farm({.node_count = 3});
  const auto change = [&](cluster::SnapshotChange request) {
    return farm.WaitForCall(farm.StartChange(1, std::move(request))).has_value();
  };
  for (size_t i = 0; i < 31; ++i) farm.Create();
  EXPECT_FALSE(change(cluster::SnapshotSchedule{200, 24}));
  EXPECT_TRUE(change(cluster::SnapshotSchedule{224, 0}));
  EXPECT_FALSE(change(cluster::CreateSnapshot{1000, "last"}));
  farm.Delete(1);
  EXPECT_TRUE(change(cluster::CreateSnapshot{1000, "last"}));
}

TEST(SnapshotTest, BadRequestsFail) {
  SnapshotFarm farm;
  farm.Create();
  const auto get_code = [&](cluster::SnapshotChange change) {
    return farm.WaitForCall(farm.StartChange(1, std::move(change))).error().code;
  };
  EXPECT_EQ(get_code(cluster::CreateSnapshot{7, "1"}), ErrorCode::kConflict);
  for (const char* name : {"", "..", "a/b", "-a", "a+damaged", "hourly-1"}) {
    EXPECT_EQ(get_code(cluster::CreateSnapshot{7, name}), ErrorCode::kInvalidArgument) << name;
  }
  EXPECT_EQ(get_code(cluster::SnapshotSchedule{UINT32_MAX, 1}), ErrorCode::kInvalidArgument);
  while (farm.GetTable().records.size() < cluster::kMaxSnapshotCount) farm.Create();
  EXPECT_EQ(get_code(cluster::CreateSnapshot{1000, "last"}), ErrorCode::kConflict);
}

TEST(SnapshotTest, InterruptedRequestDoesNotCreateADeletedOneAgain) {
  SnapshotFarm farm;
  const auto call = farm.StartChange(3, cluster::CreateSnapshot{1, "1"});
  ASSERT_TRUE(farm.GetSimulator().RunUntil([&] { return !farm.GetTable().records.empty(); }, 10s));
  farm.GetMachine(3).Pause();
  farm.RunFor(20s);
  farm.Delete(1);
  farm.GetMachine(3).Resume();
  EXPECT_FALSE(farm.WaitForCall(call));
  EXPECT_THAT(farm.GetTable().records, IsEmpty());
}

// The link to the controller may deliver a request several times, and late.
TEST(SnapshotTest, LateDuplicateOfARequestChangesNothing) {
  SnapshotFarm farm;
  const auto deliver = [&](uint64_t sequence, cluster::SnapshotChange change) {
    const NodeId controller = farm.GetMembership(farm.FindActiveController().value()).GetNodeId();
    EXPECT_TRUE(farm.RunTask(
        3, farm.GetMembership(3).Call(controller,
                                      cluster::ChangeMapRequest{sequence, std::move(change), {}})));
    farm.RunFor(5s);
  };
  deliver(1000, cluster::CreateSnapshot{1, "1"});
  ASSERT_EQ(farm.GetTable().records.size(), 1);
  farm.Delete(1);
  deliver(1000, cluster::CreateSnapshot{1, "1"});
  EXPECT_THAT(farm.GetTable().records, IsEmpty());

  deliver(1001, cluster::SnapshotSchedule{1, 0});
  deliver(1002, cluster::SnapshotSchedule{24, 0});
  deliver(1001, cluster::SnapshotSchedule{1, 0});
  EXPECT_EQ(farm.GetTable().schedule.hourly_count, 24);
}

TEST(SnapshotTest, ConcurrentRequestsOfOneNodeAllSucceed) {
  SnapshotFarm farm;
  std::vector<PendingCall<void>> calls;
  for (fs::SnapshotId id = 1; id <= 8; ++id) {
    calls.push_back(farm.StartChange(3, cluster::CreateSnapshot{id, std::to_string(id)}));
  }
  for (const PendingCall<void>& call : calls) EXPECT_TRUE(farm.WaitForCall(call));
}

// Every copy of the cluster map: in the consensus store, on the system disks and on the data disks.
class MapBackup {
 public:
  explicit MapBackup(SnapshotFarm& farm) : farm_(farm), consensus_(farm.GetConsensusState()) {
    for (size_t index = 0; index < farm.GetNodeCount(); ++index) {
      block::BlockDisk disk = OpenDisk(index);
      copies_.push_back({farm.CopyDisk(index).map_storage,
                         farm.RunTask(index, disk.LoadMap()).value(),
                         farm.RunTask(index, disk.LoadMapDeltas()).value()});
    }
  }

  // Restarts the cluster with these maps, and with its current blocks.
  void Restore() {
    for (size_t index = 0; index < copies_.size(); ++index) {
      block::BlockDisk disk = OpenDisk(index);
      ASSERT_TRUE(farm_.RunTask(index, disk.LoadMap()));
      ASSERT_TRUE(farm_.RunTask(index, disk.SaveMap(copies_[index].map)));
      if (copies_[index].deltas.empty()) continue;
      ASSERT_TRUE(farm_.RunTask(index, disk.SaveMapDeltas(copies_[index].deltas)));
    }
    for (size_t index = 0; index < copies_.size(); ++index) farm_.KillNode(index);
    farm_.GetConsensusState() = consensus_;
    for (size_t index = 0; index < copies_.size(); ++index) {
      farm_.RestoreDisk(index, {farm_.CopyDisk(index).image, copies_[index].system_disk});
      farm_.StartNode(index);
    }
    ASSERT_TRUE(farm_.WaitUntil([&] { return farm_.IsReady(0); }));
  }

 private:
  struct NodeCopy {
    cluster::MemoryMapStorage system_disk;
    Buffer map;
    Buffer deltas;
  };

  block::BlockDisk OpenDisk(size_t index) {
    return block::BlockDisk(farm_.GetNode(index)->GetDiskManager().ListStores().at(0));
  }

  SnapshotFarm& farm_;
  cluster::MemoryConsensusState consensus_;
  std::vector<NodeCopy> copies_;
};

TEST(SnapshotTest, MapFromBeforeADeletionDoesNotServeTheDeletedOne) {
  ExpectRuleIsNeeded("snapshot_deletion_is_stored", [] {
    SnapshotFarm farm;
    farm.WriteAt(1, "/kept", 0, MakeData(1));
    const fs::SnapshotId kept = farm.Create();
    farm.WriteAt(1, "/file", 0, MakeData(2));
    const fs::SnapshotId deleted = farm.Create();
    for (const char* path : {"/kept", "/file"}) farm.Call(1, &PathClient::Unlink, path);
    farm.RunFor(10s);
    MapBackup backup(farm);
    farm.Delete(deleted);
    backup.Restore();
    EXPECT_NE(farm.GetTable().FindById(deleted), nullptr);
    const Result<fs::SnapshotInode> file = farm.Resolve(deleted, "/file");
    if (GetErrno(file) == ENOENT) return false;
    EXPECT_EQ(file.error().message, "the snapshot has been deleted");
    const fs::SnapshotList list = farm.TryRequest(fs::ListSnapshotsRequest{}).value();
    EXPECT_EQ(list.table.FindInPhase(SnapshotPhase::kReady), list.table.FindById(kept));
    EXPECT_TRUE(farm.WaitUntil([&] { return farm.GetTable().FindById(deleted) == nullptr; }));
    EXPECT_TRUE(farm.Read(kept, "/kept") == MakeData(1));
    farm.WriteAt(1, "/file", 0, MakeData(3));
    EXPECT_TRUE(farm.Read(farm.Create(), "/file") == MakeData(3));
    farm.ExpectClean();
    return true;
  });
}

class SnapshotPhaseTest : public testing::TestWithParam<SnapshotPhase> {};

TEST_P(SnapshotPhaseTest, CompletesAfterAPowerLoss) {
  SnapshotFarm farm;
  farm.WriteAt(1, "/file", 0, MakeData(1));
  if (GetParam() < SnapshotPhase::kReady) {
    farm.StartChange(1, cluster::CreateSnapshot{1, "1"});
  } else {
    farm.Create();
    farm.Call(1, &PathClient::Unlink, "/file");
    farm.StartChange(1, cluster::DeleteSnapshot{1});
  }
  ASSERT_TRUE(farm.GetSimulator().RunUntil(
      [&] { return farm.GetTable().FindInPhase(GetParam()) != nullptr; }, 10s));
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.KillNode(i, /*is_power_loss=*/true);
  for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.StartNode(i);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.RunFor(10s);
  if (GetParam() < SnapshotPhase::kReady) {
    farm.Call(2, &PathClient::Unlink, "/file");
    EXPECT_TRUE(farm.Read(1, "/file") == MakeData(1));
    farm.Delete(1);
  }
  farm.ExpectOnlyRootAfterFrees();
}

INSTANTIATE_TEST_SUITE_P(Phases, SnapshotPhaseTest,
                         testing::Values(SnapshotPhase::kPreparing, SnapshotPhase::kStarting,
                                         SnapshotPhase::kSettling, SnapshotPhase::kDeleting,
                                         SnapshotPhase::kCleaning));

TEST(SnapshotTest, CleanerFindsAHistoryThatWasOnlyInALog) {
  ExpectRuleIsNeeded("snapshot_cleaner_waits_for_home_writes", [] {
    SnapshotFarm farm({.node_count = 5, .diskless_node_count = 2});
    // One writer can be the driver, which writes its log home when it records the deletion.
    const auto write_files = [&farm](const std::string& data) {
      for (const size_t writer : {3, 4}) farm.WriteAt(writer, fmt::format("/{}", writer), 0, data);
    };
    write_files(MakeData(1));
    const fs::SnapshotId id = farm.Create();
    write_files(MakeData(2));
    farm.Delete(id);
    return ListBlocksWithHistory(farm).empty();
  });
}

TEST(SnapshotTest, DeletionReturnsSpaceOnAFullClusterWithANodeDown) {
  SnapshotFarm farm({.node_count = 4, .disk_size = kSmallDiskSize});
  farm.MakeFiles("", 0, 20);
  farm.FillFile(1, "/fill");
  const fs::SnapshotId id = farm.Create();
  farm.KillAndRecover(3, 0);
  farm.Call(1, &PathClient::Unlink, "/0");
  farm.RunFor(20min);
  const Result<> result = farm.TryCall(1, &PathClient::Unlink, "/fill");
  EXPECT_TRUE(result || GetErrno(result) == ENOSPC);
  EXPECT_LT(farm.FillFile(0, "/second"), 8 * kMiB);
  farm.Delete(id);
  if (!result) farm.Call(1, &PathClient::Unlink, "/fill");
  EXPECT_GT(farm.FillFile(0, "/third"), 100 * kMiB);
}

TEST(SnapshotTest, ScheduleKeepsTheLatestOnes) {
  SnapshotFarm farm({.node_count = 3});
  ASSERT_TRUE(farm.WaitForCall(farm.StartChange(1, cluster::SnapshotSchedule{1, 1})));
  farm.RunFor(10s);
  ASSERT_EQ(farm.GetTable().records.size(), 2);
  const cluster::SnapshotRecord first = farm.GetTable().records.front();
  EXPECT_THAT(first.name, testing::StartsWith("hourly-"));
  farm.RunFor(Duration(1h) - (first.time_seconds % 3600 * 1s) + 10s);
  EXPECT_EQ(farm.GetTable().FindById(first.id), nullptr);
  EXPECT_EQ(farm.GetTable().records.size(), 2);
}

TEST(SnapshotTest, AcceptedLossMarksThemAsDamagedAndTheyCanBeDeleted) {
  SnapshotFarm farm({.node_count = 6});
  for (size_t i = 0; i < 12; ++i) farm.WriteAt(i % 6, fmt::format("/{}", i), 0, MakeData(i));
  const fs::SnapshotId id = farm.Create();
  for (size_t i = 0; i < 12; ++i) farm.WriteAt(i / 2, fmt::format("/{}", i), 0, MakeData(i + 20));
  farm.RunFor(10s);
  for (const size_t node : {3, 4, 5}) farm.KillNode(node);
  farm.RunFor(2min);
  node::NodeCheckSource source(*farm.GetNode(0));
  const fsck::LossReport loss = farm.RunTask(0, fsck::AssessLoss(source, {})).value();
  ASSERT_THAT(loss.groups, testing::Not(IsEmpty()));
  const auto accepted = farm.RunTask(0, fsck::AcceptLoss(source, loss, [](const auto&) {}));
  ASSERT_TRUE(accepted) << accepted.error().message;
  EXPECT_THAT(farm.TryRequest(fs::ListSnapshotsRequest{}).value().damaged_ids, ElementsAre(id));
  farm.Delete(id);
  EXPECT_THAT(ListBlocksWithHistory(farm), IsEmpty());
  ASSERT_TRUE(farm.RunTask(0, fsck::AcceptLoss(source, {}, [](const auto&) {})));
  farm.ExpectClean();
}

}  // namespace
}  // namespace wutong::sim
