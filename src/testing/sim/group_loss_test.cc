// Loses both replicas of some groups, and accepts the loss.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/safety_rules.h"
#include "fsck/accept_loss.h"
#include "node/node_check_source.h"
#include "sim/fault_test_fixture.h"
#include "wal/write_back_queue.h"

namespace wutong::sim {
namespace {

class LossScenario : public FaultTestFarm {
 public:
  explicit LossScenario(uint64_t seed, size_t diskless_node_count = 0)
      : FaultTestFarm({.seed = seed,
                       .node_count = 5 + diskless_node_count,
                       .diskless_node_count = diskless_node_count}) {}

  // Every node writes an inline directory and its part of a striped one.
  void WriteTree(const std::string& root) {
    Call(0, &PathClient::MakeDirectory, root);
    for (size_t node = 0; node < GetNodeCount(); ++node) {
      const std::string directory = fmt::format("{}/node{}", root, node);
      Call(node, &PathClient::MakeDirectory, directory);
      for (size_t i = 0; i < 20; ++i) {
        WriteFile((node + i) % GetNodeCount(), fmt::format("{}/{}", directory, i), 100);
        WriteFile(node, fmt::format("{}/{}.{}", root, node, i), i % 10 == 0 ? 3 * kMiB : 20 * kKiB);
      }
    }
  }

  // The time after which a closed file no longer depends on its writer's log.
  Duration GetHomeWriteTime() { return wal::GetWriteBackDelay(GetLatestMap()) + 20ms; }

  // Whether a node of `indexes`, whose log is stored on just those nodes, has logged a state of a
  // written file's inode that is not home.
  bool HasInodeOnlyInLog(const std::vector<size_t>& indexes) {
    return std::ranges::any_of(indexes, [&](size_t index) {
      const wal::WriteAheadLog& log = *GetNode(index)->GetIncarnation()->log;
      return std::ranges::is_permutation(ListReplicaIndexes(*log.GetGroup()), indexes) &&
             std::ranges::any_of(inodes, [&log](fs::InodeNumber inode) {
               return log.HasPendingBlocks({inode, 1});
             });
    });
  }

  // Restarts the nodes with empty disks.
  void EraseDisks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) KillNode(index, /*is_power_loss=*/true);
    for (const size_t index : indexes) {
      RestoreDisk(index, {});
      StartNode(index);
    }
    GetSimulator().RunFor(1min);
  }

  // Returns the affected paths, and those that the repair has deleted.
  std::set<std::string> AcceptAssessedLoss(bool includes_unverified = false) {
    node::NodeCheckSource source(*GetNode(0));
    const fsck::LossReport loss = RunTask(0, fsck::AssessLoss(source, {})).value();
    EXPECT_FALSE(loss.groups.empty());
    std::set<std::string> paths = loss.paths;
    const auto record_path = [&paths](const fsck::Finding& finding) { paths.insert(finding.path); };
    const auto result = RunTask(0, fsck::AcceptLoss(source, loss, record_path), 30min);
    EXPECT_TRUE(result) << result.error().message << DescribeState();
    if (result && includes_unverified) std::ranges::for_each(result->findings, record_path);
    paths.erase("");
    return paths;
  }

  Tree written_files;
  std::multiset<fs::InodeNumber> inodes;

 private:
  void WriteFile(size_t node, const std::string& path, size_t size) {
    written_files[path] = GenerateBytes(inodes.size(), size);
    Call(node, &PathClient::WriteFile, path, written_files[path]);
    inodes.insert(Call(node, &PathClient::GetAttributes, path).inode);
  }
};

// Returns the number of files whose inode number another file has had.
size_t RunLossScenario(uint64_t seed, bool loses_root, bool is_written_home) {
  SCOPED_TRACE(
      fmt::format("seed={} loses_root={} is_written_home={}", seed, loses_root, is_written_home));
  LossScenario farm(seed);
  farm.WriteTree("/before");
  if (is_written_home) farm.GetSimulator().RunFor(farm.GetHomeWriteTime());
  const std::vector<size_t> erased_indexes =
      farm.ListReplicaIndexes(loses_root ? 0 : *farm.GetNode(3)->GetIncarnation()->log->GetGroup());
  EXPECT_EQ(farm.HasInodeOnlyInLog(erased_indexes), !is_written_home);
  farm.EraseDisks(erased_indexes);
  const std::set<std::string> reported_paths =
      farm.AcceptAssessedLoss(/*includes_unverified=*/!is_written_home);
  farm.ExpectClean();

  Tree remaining_files = farm.ReadTree(seed % farm.GetNodeCount());
  std::erase_if(remaining_files, [](const auto& entry) { return entry.first.ends_with('/'); });
  EXPECT_GT(remaining_files.size(), farm.written_files.size() / 2);
  std::set<std::string> written_contents;
  for (const auto& [path, contents] : farm.written_files) {
    written_contents.insert(contents);
    const auto is_reported = [&path](const std::string& reported) {
      return reported.ends_with('/') ? path.starts_with(reported) : path == reported;
    };
    EXPECT_TRUE(remaining_files.contains(path) ? remaining_files[path] == contents
                                               : std::ranges::any_of(reported_paths, is_reported))
        << path;
  }
  for (const auto& [path, contents] : remaining_files) {
    EXPECT_TRUE(written_contents.contains(contents)) << path;
  }

  farm.WriteTree("/after");
  farm.ExpectClean();
  return farm.inodes.size() - std::set(farm.inodes.begin(), farm.inodes.end()).size();
}

TEST(GroupLossTest, RepairKeepsEveryUnreportedFileAndReusesNoInodeNumber) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (const bool is_written_home : {false, true}) {
      EXPECT_EQ(RunLossScenario(seed, seed % 2 == 0, is_written_home), 0);
    }
  }
}

TEST(GroupLossTest, AssessmentOmitsFilesWhoseOnlyCopySurvivedAPowerLoss) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    LossScenario farm(seed);
    farm.WriteTree("/before");
    farm.ExpectClean();  // Writes every log home.
    for (size_t i = 0; i < farm.GetNodeCount(); ++i) farm.KillNode(i, /*is_power_loss=*/true);
    for (const size_t index : {0, 1, 2}) farm.StartNode(index);
    farm.RunFor(2min);

    node::NodeCheckSource source(*farm.GetNode(0));
    const fsck::LossReport loss = farm.RunTask(0, fsck::AssessLoss(source, {})).value();
    EXPECT_FALSE(loss.trusted_groups.empty());
    std::set<std::string> deleted_files;
    const auto record_deletion = [&deleted_files](const fsck::Finding& finding) {
      if (finding.DeletesPath()) deleted_files.insert(finding.path);
    };
    ASSERT_TRUE(farm.RunTask(0, fsck::AcceptLoss(source, loss, record_deletion), 30min));
    std::set<std::string> listed_files = loss.paths;
    for (std::set<std::string>* paths : {&listed_files, &deleted_files}) {
      std::erase_if(*paths, [](const std::string& path) { return path.ends_with('/'); });
    }
    EXPECT_FALSE(listed_files.empty());
    EXPECT_EQ(listed_files, deleted_files);
  }
}

TEST(GroupLossTest, AssessmentAndRepairListEveryHardLinkOfFileWithLostData) {
  LossScenario farm(1);
  // Node 0 creates the inode in one of its groups, and the writer allocates the data in its own.
  farm.Call(0, &PathClient::WriteFile, "/frame", "");
  farm.Call(0, &PathClient::Link, "/frame", "/published");
  const auto get_disks = [&farm](GroupId group) {
    const std::vector<size_t> indexes = farm.ListReplicaIndexes(group);
    return std::set(indexes.begin(), indexes.end());
  };
  const auto get_log_group = [&farm](size_t node) {
    return *farm.GetNode(node)->GetIncarnation()->log->GetGroup();
  };
  const std::set kept_disks = {
      get_disks(0),
      get_disks(GetGroupId(farm.Call(0, &PathClient::GetAttributes, "/frame").inode))};
  size_t writer = 1;
  while (kept_disks.contains(get_disks(get_log_group(writer)))) ++writer;
  farm.Call(writer, &PathClient::WriteFile, "/frame", GenerateBytes(1, 400 * kKiB));
  farm.ExpectClean();
  farm.EraseDisks(farm.ListReplicaIndexes(get_log_group(writer)));

  const std::set<std::string> expected_paths = {"/frame", "/published"};
  node::NodeCheckSource source(*farm.GetNode(0));
  const fsck::LossReport loss = farm.RunTask(0, fsck::AssessLoss(source, {})).value();
  EXPECT_EQ(loss.paths, expected_paths);
  std::set<std::string> deleted_paths;
  const auto record_deletion = [&deleted_paths](const fsck::Finding& finding) {
    if (!finding.DeletesPath()) return;
    deleted_paths.insert(finding.path);
    deleted_paths.insert(finding.other_paths.begin(), finding.other_paths.end());
  };
  ASSERT_TRUE(farm.RunTask(0, fsck::AcceptLoss(source, loss, record_deletion), 30min));
  EXPECT_EQ(deleted_paths, expected_paths);
}

TEST(GroupLossTest, AnUnavailableGroupCausesNoRepair) {
  LossScenario farm(1);
  farm.WriteTree("/before");
  farm.ExpectClean();
  farm.EraseDisks(farm.ListReplicaIndexes(*farm.GetNode(3)->GetIncarnation()->log->GetGroup()));
  size_t unavailable_data_count = 0;
  const fsck::CheckReport report = farm.RunFileSystemCheck(0, {.writes_logs_home = false}).value();
  for (const fsck::Finding& finding : report.findings) {
    EXPECT_TRUE(finding.repairs.empty()) << finding.description;
    unavailable_data_count +=
        finding.kind == fsck::FindingKind::kUnavailablePath &&
        finding.block >= MakeBlockNumber(GetGroupId(finding.block), fs::kFirstDataIndex);
  }
  EXPECT_GT(unavailable_data_count, 0);
}

TEST(GroupLossTest, LogWithRecordsInALostGroupIsGivenUp) {
  LossScenario farm(1);
  const auto get_log_group = [&] { return *farm.GetNode(3)->GetIncarnation()->log->GetGroup(); };
  farm.WriteTree("/before");
  const std::vector<size_t> checkpoint_replicas = farm.ListReplicaIndexes(
      *farm.GetLatestMap().incarnations.at(farm.GetMembership(3).GetIncarnation()).log_group);
  const std::string contents = GenerateBytes(1, 200 * kKiB);
  auto write_file = [&, index = 0] mutable {
    farm.Call(3, &PathClient::WriteFile, fmt::format("/before/node3/frame{}", index++), contents);
  };
  while (farm.ListReplicaIndexes(get_log_group()) == checkpoint_replicas) {
    write_file();
    farm.RunFor(100ms);
  }
  write_file();
  farm.EraseDisks(farm.ListReplicaIndexes(get_log_group()));
  node::NodeCheckSource source(*farm.GetNode(0));
  EXPECT_EQ(farm.RunTask(0, fsck::AssessLoss(source, {})).value().waiting_logs.size(), 1);
  farm.AcceptAssessedLoss();
  EXPECT_EQ(farm.SumMetric("wal_lost_logs_total"), 1);
  farm.ExpectClean();
}

// The writer has no disk, and is isolated while node 0 accepts a loss.
class OpenFileLossTest : public testing::Test, public LossScenario {
 protected:
  static constexpr size_t kWriter = 5;

  OpenFileLossTest() : LossScenario(1, /*diskless_node_count=*/1) {}

  GroupId GetLogGroup() { return *GetNode(kWriter)->GetIncarnation()->log->GetGroup(); }

  GroupId GetInodeGroup() {
    return GetGroupId(Call(kWriter, &PathClient::GetAttributes, "/frame").inode);
  }

  bool HaveSameReplicas(GroupId first, GroupId second) {
    return std::ranges::is_permutation(ListReplicaIndexes(first), ListReplicaIndexes(second));
  }

  // Creates /frame so that its inode, the writer's log and the root have different replica sets.
  fs::HandleId CreateFrame() {
    for (int attempt_count = 0;; ++attempt_count) {
      CHECK(attempt_count < 1000);
      const fs::HandleId handle = Call(kWriter, &PathClient::Open, "/frame", O_WRONLY | O_CREAT);
      const GroupId group = GetInodeGroup();
      if (!HaveSameReplicas(group, 0) && !HaveSameReplicas(group, GetLogGroup()) &&
          !HaveSameReplicas(GetLogGroup(), 0)) {
        return handle;
      }
      // Data makes the allocator select other groups for inodes and log records.
      Call(kWriter, &PathClient::Write, handle, 0, GenerateBytes(1, 200 * kKiB));
      Call(kWriter, &PathClient::Close, handle);
      Call(kWriter, &PathClient::Unlink, "/frame");
      RunFor(100ms);
    }
  }

  void LoseGroup(GroupId group) {
    SetIsolated(kWriter, true);
    EraseDisks(ListReplicaIndexes(group));
    AcceptAssessedLoss();
  }

  // Declares the group of /frame lost while a log has its inode. Like 0.2.0, moves no file.
  void CreateLossSurvivor() {
    const fs::HandleId handle = CreateFrame();
    const GroupId group = GetInodeGroup();
    Call(kWriter, &PathClient::Link, "/frame", "/published");
    RunFor(10s);
    Call(kWriter, &PathClient::Write, handle, 0, "closed");
    Call(kWriter, &PathClient::Close, handle);
    SetIsolated(kWriter, true);
    EraseDisks(ListReplicaIndexes(group));
    node::NodeCheckSource source(*GetNode(0));
    const fsck::LossReport loss = RunTask(0, fsck::AssessLoss(source, {})).value();
    ASSERT_TRUE(RunTask(0, source.ChangeMap(cluster::DeclareGroupsLost{loss.groups})));
    RunFor(2min);
  }

  void ReconnectWriter() {
    SetIsolated(kWriter, false);
    RunFor(30s);
  }
};

TEST_F(OpenFileLossTest, CreateInLostLogDoesNotEraseFileThatPeerClosed) {
  CreateFrame();
  RunFor(10s);
  LoseGroup(GetLogGroup());
  Call(0, &PathClient::Rename, "/frame", "/final", fs::RenameMode::kReplace);
  Call(0, &PathClient::WriteFile, "/final", "closed");
  ReconnectWriter();
  EXPECT_EQ(ReadTree(1), (Tree{{"/final", "closed"}}));
  ExpectClean();
}

TEST_F(OpenFileLossTest, CreateInLostLogDoesNotRestoreFileThatPeerRemoved) {
  CreateFrame();
  RunFor(10s);
  LoseGroup(GetLogGroup());
  Call(0, &PathClient::Unlink, "/frame");
  ReconnectWriter();
  EXPECT_EQ(ReadTree(1), Tree());
  ExpectClean();
}

TEST_F(OpenFileLossTest, UnchangedFileStaysWritableAfterLostLog) {
  const fs::HandleId handle = CreateFrame();
  RunFor(10s);
  LoseGroup(GetLogGroup());
  ReconnectWriter();
  ASSERT_TRUE(WaitForCall(StartCall(kWriter, &PathClient::Write, handle, 0, "closed")));
  Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(ReadTree(1), (Tree{{"/frame", "closed"}}));
}

TEST_F(OpenFileLossTest, CloseFailsIfLostLogHadSyncedWrite) {
  const fs::HandleId handle = CreateFrame();
  RunFor(10s);
  Call(kWriter, &PathClient::Write, handle, 0, "synced");
  ASSERT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).SyncFile(handle)));
  LoseGroup(GetLogGroup());
  ASSERT_EQ(Call(0, &PathClient::ReadFile, "/frame"), "");
  ReconnectWriter();
  EXPECT_EQ(GetErrno(WaitForCall(StartCall(kWriter, &PathClient::Close, handle))), EIO);
}

TEST_F(OpenFileLossTest, CloseFailsAfterLostLogIfAnotherWriterWasKilled) {
  const fs::HandleId handle = CreateFrame();
  const fs::HandleId killed_handle = Call(kWriter, &PathClient::Open, "/frame", O_WRONLY);
  RunFor(10s);
  Call(kWriter, &PathClient::Write, handle, 0, "synced");
  ASSERT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).SyncFile(handle)));
  RunTask(kWriter, GetFileSystem(kWriter).Close(killed_handle, fs::CloseKind::kInterrupted));
  LoseGroup(GetLogGroup());
  ASSERT_EQ(Call(0, &PathClient::ReadFile, "/frame"), "");
  ReconnectWriter();
  EXPECT_EQ(GetErrno(WaitForCall(StartCall(kWriter, &PathClient::Close, handle))), EIO);
}

TEST_F(OpenFileLossTest, RepeatedCreateInLostGroupIsReadable) {
  const fs::HandleId handle = CreateFrame();
  const GroupId group = GetInodeGroup();
  SetIsolated(kWriter, true);
  RunFor(30s);
  LoseGroup(group);
  ReconnectWriter();
  Call(kWriter, &PathClient::Write, handle, 0, "closed");
  Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(WaitForCall(StartCall(1, &PathClient::ReadFile, "/frame")).value_or(""), "closed");
}

TEST_F(OpenFileLossTest, AssessmentListsSurvivorOfEarlierLossAsAffected) {
  CreateLossSurvivor();
  EXPECT_EQ(GetErrno(WaitForCall(StartCall(1, &PathClient::ReadFile, "/frame"))), EIO);
  node::NodeCheckSource source(*GetNode(0));
  const fsck::LossReport loss = RunTask(0, fsck::AssessLoss(source, {})).value();
  EXPECT_EQ(loss.paths, (std::set<std::string>{"/frame", "/published"}));
  EXPECT_TRUE(loss.unverified.findings.empty());
}

// A survivor has no `reattachment_epoch`, like a moved file that a node of 0.2.0 has rewritten.
TEST_F(OpenFileLossTest, SurvivorOfLossAtFeatureLevel1IsReadable) {
  const ScopedRuleRemoval removal("loss_hides_survivors");  // Gives the map that 0.2.0 has stored.
  CreateLossSurvivor();
  EXPECT_EQ(WaitForCall(StartCall(1, &PathClient::ReadFile, "/frame")).value_or(""), "closed");
}

}  // namespace
}  // namespace wutong::sim
