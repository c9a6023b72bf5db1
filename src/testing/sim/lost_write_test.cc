// A file whose accepted writes were dropped gets no new name, fails an fsync, and is listed.
#include <fcntl.h>

#include "cluster/controller/exit_reports.h"
#include "sim/fault_test_fixture.h"
#include "sim/restart_steps.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kOtherPeer = 1;
constexpr size_t kWriter = 3;
const std::string kPath = "/partial";
const std::string kNestedPath = "/staging/layer/partial";

class LostWriteTest : public testing::Test {
 protected:
  // Leaves the handle open, and the data in the write buffer.
  fs::HandleId BufferWrite(int flags = O_WRONLY | O_CREAT) {
    const fs::HandleId handle = farm_.Call(kWriter, &PathClient::Open, kPath, flags);
    farm_.Call(kWriter, &PathClient::Write, handle, 0, "new");
    return handle;
  }

  fs::HandleId BufferOverwrite(int flags = O_WRONLY) {
    farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
    return BufferWrite(flags);
  }

  void LoseOverwrite() {
    BufferOverwrite();
    farm_.KillAndRecover(kWriter, kPeer);
  }

  void PauseWriterUntilRecovered() {
    const Incarnation incarnation = farm_.GetMembership(kWriter).GetIncarnation();
    farm_.GetMachine(kWriter).Pause();
    farm_.WaitForRecovery(incarnation, kPeer);
  }

  // Returns the errno of an fsync through a new descriptor.
  int SyncFile(size_t index, int flags = O_RDONLY) {
    const fs::HandleId handle = farm_.Call(index, &PathClient::Open, kPath, flags);
    const int posix_errno =
        GetErrno(farm_.RunTask(index, farm_.GetFileSystem(index).SyncFile(handle)));
    farm_.Call(index, &PathClient::Close, handle);
    return posix_errno;
  }

  // Counts the entries of the list that have lost writes.
  size_t CountListedLosses(bool clears_list = false) {
    farm_.RunFor(5s);
    const fs::InterruptedWritesQuery query{.removes_records = clears_list};
    return farm_.RunTask(kPeer, farm_.GetFileSystem(kPeer).ListInterruptedWrites(query))
        .value()
        .lost_inodes.size();
  }

  void ExpectNoNewName(size_t index) {
    farm_.Call(kPeer, &PathClient::WriteFile, "/frame", "good");
    EXPECT_EQ(GetErrno(farm_.TryCall(index, &PathClient::Link, kPath, "/link")), EIO);
    EXPECT_EQ(GetErrno(farm_.TryCall(index, &PathClient::Rename, kPath, "/frame",
                                     fs::RenameMode::kReplace)),
              EIO);
    EXPECT_EQ(GetErrno(farm_.TryCall(index, &PathClient::Rename, "/frame", kPath,
                                     fs::RenameMode::kExchange)),
              EIO);
    EXPECT_EQ(farm_.Call(kPeer, &PathClient::ReadFile, "/frame"), "good");
  }

  void ExpectNoLoss(const std::string& contents) {
    EXPECT_EQ(SyncFile(kPeer), 0);
    EXPECT_TRUE(
        farm_.TryCall(kPeer, &PathClient::Rename, kPath, "/frame", fs::RenameMode::kReplace));
    EXPECT_EQ(farm_.Call(kPeer, &PathClient::ReadFile, "/frame"), contents);
    EXPECT_EQ(CountListedLosses(), 0);
  }

  fs::InodeNumber GetInode() {
    return farm_.Call(kWriter, &PathClient::GetAttributes, kPath).inode;
  }

  void CrashWriter(const cluster::ReportedFiles& files) {
    const Incarnation incarnation = farm_.GetMembership(kWriter).GetIncarnation();
    farm_.CrashNode(kWriter, 0s, files);
    farm_.WaitForRecovery(incarnation, kPeer);
  }

  cluster::ProcessToken GetWriterProcess() {
    const cluster::Membership& membership = farm_.GetMembership(kWriter);
    return membership.GetMap().incarnations.at(membership.GetIncarnation()).process;
  }

  // Does not end the lease of `process`.
  Task<> ReportFile(cluster::ProcessToken process, fs::InodeNumber inode) {
    return cluster::ReportCrashedFiles(farm_.GetNode(kPeer)->GetRpcEndpoint(),
                                       farm_.GetControllerAddresses(), process,
                                       {.lost_inodes = {inode}});
  }

  // Returns a handle of a file below "/staging". The peer has renamed a directory before.
  fs::HandleId OpenNestedFile() {
    farm_.Call(kPeer, &PathClient::MakeDirectory, "/new");
    EXPECT_EQ(RenameOnPeer("/new", "/staging"), 0);
    farm_.Call(kPeer, &PathClient::MakeDirectory, "/staging/layer");
    farm_.Call(kPeer, &PathClient::WriteFile, kNestedPath, "old");
    return farm_.Call(kWriter, &PathClient::Open, kNestedPath, O_RDWR);
  }

  int RenameOnPeer(const std::string& source, const std::string& target, size_t index = kPeer) {
    return GetErrno(
        farm_.TryCall(index, &PathClient::Rename, source, target, fs::RenameMode::kReplace));
  }

  void ExpectDirectoryIsRefusedUntilRerun() {
    for (const size_t index : {kPeer, kOtherPeer}) {
      EXPECT_EQ(RenameOnPeer("/staging", "/shot", index), EIO);
      EXPECT_EQ(RenameOnPeer("/staging/layer", "/layer", index), EIO);
    }
    farm_.Call(kPeer, &PathClient::MakeDirectory, "/staging/other");
    EXPECT_EQ(RenameOnPeer("/staging/other", "/other"), 0);
    farm_.Call(kOtherPeer, &PathClient::WriteFile, kNestedPath, "rerun");
    EXPECT_EQ(RenameOnPeer("/staging", "/shot"), 0);
  }

  void RefuseWriteBack(fs::HandleId handle) {
    const fs::WriteRequest request{
        .handle = handle,
        .offset = 0,
        .data = Buffer::CopyFrom("new"),
        .writeback_check = fs::WritebackCheck{
            [] { return true; }, [](std::string_view) { return std::optional<Buffer>(); }}};
    EXPECT_FALSE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Write(request)));
  }

  FaultTestFarm farm_;
};

TEST_F(LostWriteTest, PeersKnowOfTheFirstWriteOfANodeThatNeverReturns) {
  LoseOverwrite();
  ExpectNoNewName(kPeer);
  EXPECT_EQ(SyncFile(kPeer, O_WRONLY), EIO);
  EXPECT_EQ(SyncFile(kOtherPeer), 0);
  ExpectNoNewName(kOtherPeer);
  EXPECT_EQ(CountListedLosses(), 1);
  farm_.ExpectClean();
}

TEST_F(LostWriteTest, DirectoriesAboveAnOlderLinkAreRefused) {
  const fs::HandleId handle = OpenNestedFile();
  farm_.Call(kPeer, &PathClient::Link, kNestedPath, "/preview");
  farm_.Call(kWriter, &PathClient::Write, handle, 0, "new");
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectDirectoryIsRefusedUntilRerun();
}

TEST_F(LostWriteTest, DirectoriesAreRefusedAfterTheRemovalOfTheNewestLink) {
  const fs::HandleId handle = OpenNestedFile();
  for (int index = 0; index < 1200; ++index) {  // A listing of several pages.
    farm_.Call(kPeer, &PathClient::WriteFile, fmt::format("/staging/layer/tile{}", index), "");
  }
  farm_.Call(kPeer, &PathClient::Link, kNestedPath, "/preview");
  farm_.Call(kPeer, &PathClient::Unlink, "/preview");
  farm_.Call(kWriter, &PathClient::Write, handle, 0, "new");
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectDirectoryIsRefusedUntilRerun();
}

TEST_F(LostWriteTest, WriteThatALostFileLockRefusesIsALoss) {
  const fs::HandleId handle = BufferWrite();
  fs::FileSystem& file_system = farm_.GetFileSystem(kWriter);
  const file_lock::LockedRange range{file_lock::FileLockType::kExclusive};
  ASSERT_TRUE(farm_.RunTask(kWriter, file_system.SetFileLock({range, 1, handle}, nullptr)));
  ASSERT_TRUE(farm_.RunTask(kWriter, file_system.SyncFile(handle)));
  PauseWriterUntilRecovered();
  farm_.GetMachine(kWriter).Resume();
  farm_.RunFor(5s);
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Write, handle, 3, "tail")), EIO);
  ExpectNoNewName(kPeer);
  EXPECT_EQ(CountListedLosses(), 1);
}

TEST_F(LostWriteTest, RenameThatStartsBeforeTheRecoveryFails) {
  BufferOverwrite(O_WRONLY | O_TRUNC);
  farm_.KillNode(kWriter, /*is_power_loss=*/true);
  EXPECT_EQ(GetErrno(farm_.TryCall(kPeer, &PathClient::Rename, kPath, "/frame",
                                   fs::RenameMode::kReplace)),
            EIO);
}

TEST_F(LostWriteTest, LossOfANewFileOutlastsAStartOfItsNode) {
  BufferWrite(O_WRONLY | O_CREAT | O_EXCL);
  farm_.KillAndRecover(kWriter, kPeer);
  farm_.StartNode(kWriter);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  ExpectNoNewName(kWriter);
  EXPECT_EQ(SyncFile(kWriter), EIO);
}

TEST_F(LostWriteTest, LaterWriterDoesNotHideTheLoss) {
  LoseOverwrite();
  const fs::HandleId handle = farm_.Call(kPeer, &PathClient::Open, kPath, O_WRONLY);
  farm_.Call(kPeer, &PathClient::Write, handle, std::nullopt, "more");
  farm_.Call(kPeer, &PathClient::Close, handle);
  ExpectNoNewName(kOtherPeer);
  EXPECT_EQ(SyncFile(kOtherPeer), EIO);
}

TEST_F(LostWriteTest, EachLossIsReported) {
  LoseOverwrite();
  EXPECT_EQ(SyncFile(kPeer), EIO);
  farm_.StartNode(kWriter);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  BufferWrite();
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_EQ(SyncFile(kPeer), EIO);
}

TEST_F(LostWriteTest, TruncationToSizeZeroEndsTheLoss) {
  LoseOverwrite();
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "rerun");
  ExpectNoLoss("rerun");
}

TEST_F(LostWriteTest, ReleaseEndsTheLossAndClearingTheListDoesNot) {
  LoseOverwrite();
  EXPECT_EQ(CountListedLosses(/*clears_list=*/true), 1);
  EXPECT_EQ(CountListedLosses(), 1);
  ExpectNoNewName(kPeer);
  const fs::InodeNumber inode = farm_.Call(kPeer, &PathClient::GetAttributes, kPath).inode;
  fs::NodeFileSystem& file_system = farm_.GetFileSystem(kOtherPeer);
  EXPECT_TRUE(farm_.RunTask(kOtherPeer, file_system.ReleaseLostWrites(inode)).value());
  EXPECT_FALSE(farm_.RunTask(kOtherPeer, file_system.ReleaseLostWrites(inode)).value());
  ExpectNoLoss("old");
  EXPECT_TRUE(farm_.RunTask(kOtherPeer, file_system.ListInterruptedWrites({}))->records.empty());
}

TEST_F(LostWriteTest, FlushedFileHasNoLoss) {
  const fs::HandleId handle = BufferOverwrite();
  ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Flush(handle)));
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectNoLoss("new");
}

TEST_F(LostWriteTest, FileThatAPeerHasReadHasNoLoss) {
  BufferOverwrite();
  EXPECT_EQ(farm_.Call(kPeer, &PathClient::ReadFile, kPath), "new");
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectNoLoss("new");
}

TEST_F(LostWriteTest, IdleStreamHasNoLoss) {
  const std::string data = GenerateBytes(1, 2 * kMiB);
  farm_.Call(kWriter, &PathClient::Write,
             farm_.Call(kWriter, &PathClient::Open, kPath, O_WRONLY | O_CREAT), 0, data);
  farm_.RunFor(3s);
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectNoLoss(data);
}

TEST_F(LostWriteTest, RestartLeavesNoLoss) {
  BufferOverwrite();
  StopForRestart(farm_, kWriter);
  ExpectNoLoss("new");
}

TEST_F(LostWriteTest, LossEndsWhenAFencedNodeStoresItsBuffer) {
  const fs::HandleId handle = BufferOverwrite();
  PauseWriterUntilRecovered();
  ExpectNoNewName(kPeer);
  EXPECT_EQ(SyncFile(kPeer), EIO);
  farm_.GetMachine(kWriter).Resume();
  farm_.Call(kWriter, &PathClient::Close, handle);
  ExpectNoLoss("new");
}

TEST_F(LostWriteTest, LossEndsWhenAFencedNodeHasBufferedNothing) {
  const fs::HandleId handle =
      farm_.Call(kWriter, &PathClient::Open, kPath, O_WRONLY | O_CREAT | O_EXCL);
  PauseWriterUntilRecovered();
  const fs::HandleId peer_handle = farm_.Call(kPeer, &PathClient::Open, kPath, O_WRONLY);
  farm_.Call(kPeer, &PathClient::Write, peer_handle, 0, "peer");
  farm_.Call(kPeer, &PathClient::Close, peer_handle);
  farm_.GetMachine(kWriter).Resume();
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  farm_.Call(kWriter, &PathClient::Close, handle);
  ExpectNoLoss("peer");
}

TEST_F(LostWriteTest, DropAfterTheAppendOfAPeerIsALoss) {
  const fs::HandleId handle = BufferOverwrite();
  PauseWriterUntilRecovered();
  const fs::HandleId peer_handle = farm_.Call(kPeer, &PathClient::Open, kPath, O_WRONLY);
  farm_.Call(kPeer, &PathClient::Write, peer_handle, std::nullopt, "peer");
  farm_.Call(kPeer, &PathClient::Close, peer_handle);
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle)), EIO);
  EXPECT_EQ(CountListedLosses(), 1);
  ExpectNoNewName(kPeer);
}

TEST_F(LostWriteTest, FailedCloseAfterAFenceIsNoReport) {
  const fs::HandleId handle = BufferOverwrite();
  PauseWriterUntilRecovered();
  const fs::InodeNumber inode = farm_.Call(kPeer, &PathClient::GetAttributes, kPath).inode;
  ASSERT_TRUE(farm_.RunTask(kPeer, farm_.GetFileSystem(kPeer).SetAttributes(inode, {.size = 2})));
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle)), EIO);
  ExpectNoNewName(kWriter);
  EXPECT_EQ(SyncFile(kWriter), EIO);
  EXPECT_EQ(CountListedLosses(), 1);
}

TEST_F(LostWriteTest, DropDoesNotAffectTheRerunOfAPeer) {
  const fs::HandleId handle = BufferOverwrite();
  PauseWriterUntilRecovered();
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "rerun");
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle)), EIO);
  ExpectNoLoss("rerun");
}

TEST_F(LostWriteTest, RefusedWriteBackIsALoss) {
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
  RefuseWriteBack(farm_.Call(kWriter, &PathClient::Open, kPath, O_RDWR));
  ExpectNoNewName(kPeer);
  EXPECT_EQ(SyncFile(kPeer), EIO);
  EXPECT_EQ(CountListedLosses(), 1);
}

TEST_F(LostWriteTest, ReportedLossCountsOnce) {
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
  CrashWriter({.lost_inodes = {GetInode()}});
  ExpectNoNewName(kOtherPeer);
  EXPECT_EQ(SyncFile(kOtherPeer), EIO);
  EXPECT_EQ(SyncFile(kPeer), 0);
  EXPECT_EQ(CountListedLosses(), 1);
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "rerun");
  ExpectNoLoss("rerun");
  farm_.ExpectClean();
}

TEST_F(LostWriteTest, CallThatWaitsForTheFenceSeesTheReportedLoss) {
  farm_.Call(kWriter, &PathClient::WriteFile, kPath, "old");
  farm_.CrashNode(kWriter, 100ms, {.lost_inodes = {GetInode()}});
  const auto link = farm_.StartCall(kOtherPeer, &PathClient::Link, kPath, "/link");
  EXPECT_EQ(SyncFile(kPeer), EIO);
  EXPECT_EQ(GetErrno(farm_.WaitForCall(link)), EIO);
}

TEST_F(LostWriteTest, ConfirmationOfReportWaitsForSlowPeer) {
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
  const fs::InodeNumber inode = GetInode();
  const cluster::ProcessToken process = GetWriterProcess();
  CrashWriter({});
  const auto await_loss = [&] {
    return farm_.RunTask(
        kPeer, cluster::AwaitReportedLosses(farm_.GetNode(kPeer)->GetRpcEndpoint(),
                                            farm_.GetControllerAddresses(), {process, {inode}}));
  };
  EXPECT_FALSE(await_loss());

  const size_t slow_peer = farm_.FindActiveController() == kOtherPeer ? kOtherPeer + 1 : kOtherPeer;
  farm_.GetMachine(slow_peer).GetNetwork().SetExtraLatency(400ms);
  farm_.GetMachine(kPeer).GetScope().Spawn(ReportFile(process, inode));
  ASSERT_TRUE(await_loss());
  const cluster::AwaitLossesRequest request{process, {inode}};
  EXPECT_TRUE(request.IsContainedIn(farm_.GetMembership(slow_peer).GetMap()));
}

TEST_F(LostWriteTest, FenceAfterLeaseHasFilesOfEarlierReport) {
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
  farm_.RunTask(kPeer, ReportFile(GetWriterProcess(), GetInode()));
  farm_.KillAndRecover(kWriter, kPeer);
  ExpectNoNewName(kPeer);
}

TEST_F(LostWriteTest, ReportedLossOutlastsItsReport) {
  farm_.Call(kPeer, &PathClient::WriteFile, kPath, "old");
  for (const cluster::ReportedFiles& files : {cluster::ReportedFiles{{GetInode()}}, {}}) {
    CrashWriter(files);
    farm_.StartNode(kWriter);
    ASSERT_TRUE(farm_.WaitUntilHealthy());
  }
  ExpectNoNewName(kPeer);
}

TEST_F(LostWriteTest, NextMasterStoresTheReportedLoss) {
  farm_.Call(kOtherPeer, &PathClient::WriteFile, kPath, "old");
  farm_.RunFor(1s);  // Until then, the log of the master lists the file too.
  const fs::InodeNumber inode = GetInode();
  ASSERT_EQ(farm_.GetMembership(kPeer).GetMap().groups[GetGroupId(inode)].GetPrimary(),
            farm_.GetMembership(kOtherPeer).GetNodeId());
  farm_.GetMachine(kOtherPeer).Pause();
  farm_.CrashNode(kWriter, 0s, {.lost_inodes = {inode}});
  farm_.RunFor(100ms);
  farm_.KillNode(kOtherPeer, /*is_power_loss=*/true);
  farm_.GetMachine(kOtherPeer).Resume();
  farm_.RunFor(5s);
  farm_.StartNode(kOtherPeer);
  farm_.StartNode(kWriter);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  EXPECT_EQ(CountListedLosses(), 1);
}

TEST_F(LostWriteTest, ReportedUnusedMarkIsNoLoss) {
  farm_.Call(kWriter, &PathClient::Open, kPath, O_WRONLY | O_CREAT | O_EXCL);
  const fs::InodeNumber inode = GetInode();
  EXPECT_TRUE(farm_.GetFileSystem(kWriter).HasUnusedMark(inode));
  CrashWriter({.unused_mark_inodes = {inode}});
  EXPECT_EQ(SyncFile(kOtherPeer), 0);
  farm_.StartNode(kWriter);
  ASSERT_TRUE(farm_.WaitUntilHealthy());
  CrashWriter({});
  ExpectNoLoss("");
}

TEST_F(LostWriteTest, MarkOfABufferedWriteIsInUse) {
  BufferWrite();
  EXPECT_FALSE(farm_.GetFileSystem(kWriter).HasUnusedMark(GetInode()));
}

TEST_F(LostWriteTest, PeersRefuseTheDirectoriesAboveTheLossOfACrash) {
  farm_.Call(kWriter, &PathClient::Write, OpenNestedFile(), 0, "new");
  const Incarnation incarnation = farm_.GetMembership(kWriter).GetIncarnation();
  farm_.KillNode(kWriter, /*is_power_loss=*/true);
  ASSERT_TRUE(
      farm_.WaitUntil([&] { return !farm_.GetMembership(kPeer).GetMap().IsLive(incarnation); }));
  ExpectDirectoryIsRefusedUntilRerun();
}

TEST_F(LostWriteTest, PeersRefuseTheDirectoriesAboveAReportedLoss) {
  OpenNestedFile();
  CrashWriter(
      {.lost_inodes = {farm_.Call(kWriter, &PathClient::GetAttributes, kNestedPath).inode}});
  ExpectDirectoryIsRefusedUntilRerun();
}

TEST_F(LostWriteTest, PeersRefuseTheDirectoriesAboveTheLossOfARunningNode) {
  RefuseWriteBack(OpenNestedFile());
  EXPECT_EQ(RenameOnPeer("/staging", "/shot", kWriter), EIO);
  farm_.RunFor(100ms);
  ExpectDirectoryIsRefusedUntilRerun();
}

TEST_F(LostWriteTest, DirectoryIsUsableOnceAFencedNodeHasReturnedWithItsBuffer) {
  farm_.Call(kWriter, &PathClient::Write, OpenNestedFile(), 0, "new");
  PauseWriterUntilRecovered();
  EXPECT_EQ(RenameOnPeer("/staging", "/shot"), EIO);
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(farm_.Call(kWriter, &PathClient::ReadFile, kNestedPath), "new");
  EXPECT_EQ(RenameOnPeer("/staging", "/shot"), 0);
}

TEST_F(LostWriteTest, OnlyTheFirstRenameOfADirectoryReadsTheList) {
  OpenNestedFile();
  const int64_t& load_count =
      farm_.GetMachine(kPeer).GetMetrics().GetValue("fs_loss_index_loads_total");
  EXPECT_EQ(RenameOnPeer("/staging", "/shot"), 0);
  EXPECT_EQ(RenameOnPeer("/shot", "/staging", kOtherPeer), 0);
  farm_.RunFor(5s);
  EXPECT_EQ(RenameOnPeer("/staging", "/shot"), 0);
  EXPECT_EQ(load_count, 1);
}

TEST_F(LostWriteTest, MarkAddsNoRecordToAPublish) {
  farm_.Call(kWriter, &PathClient::WriteFile, "/first", "frame");
  farm_.RunFor(5s);
  const int64_t& record_count =
      farm_.GetMachine(kWriter).GetMetrics().GetValue("wal_records_total");
  const int64_t first_count = record_count;
  farm_.Call(kWriter, &PathClient::WriteFile, kPath, "frame");
  EXPECT_EQ(record_count, first_count + 1);
}

}  // namespace
}  // namespace wutong::sim
