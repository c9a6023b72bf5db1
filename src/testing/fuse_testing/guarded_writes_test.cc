// What the release of a lock waits for.
#include "fuse/file_locks/guarded_writes.h"

#include <fcntl.h>

#include "fuse/file_locks/lock_names.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr ThreadId kCreatorId{10};
constexpr ThreadId kRemoverId{11};
constexpr ThreadId kOtherId{12};

struct MountParts {
  MountParts(EventLoop& loop, fs::FileSystem& file_system)
      : kernel(loop), context{loop, file_system, kernel, kernel, state} {}

  ModelKernel kernel;
  ConnectionState state;
  HandlerContext context;
  HandleTable handles{context};
  GuardedWrites writes{context, handles.GetWriters()};
  LockNames names{context, writes};
};

class GuardedWritesTest : public testing::Test, public sim::FaultTestFarm {
 protected:
  GuardedWritesTest()
      : FaultTestFarm({.seed = 1, .node_count = 3}),
        parts_(GetMachine(kMountedNode)
                   .Adopt(std::make_unique<MountParts>(GetMachine(kMountedNode),
                                                       GetFileSystem(kMountedNode)))) {}

  // Returns the inode of a new file that has an uncommitted write.
  fs::InodeNumber WriteOpenFile(const std::string& name, ThreadId writer_id = kOtherId,
                                size_t size = 1) {
    fs::FileSystem& file_system = GetFileSystem(kMountedNode);
    const fs::OpenedFile file =
        RunTask(kMountedNode, file_system.Create(fs::kRootInode, name, {S_IFREG | 0644})).value();
    EXPECT_TRUE(RunTask(kMountedNode, file_system.Flush(file.handle)));
    const Buffer data = Buffer::CopyFrom(std::string(size, 'x'));
    EXPECT_TRUE(RunTask(kMountedNode, file_system.Write({file.handle, 0, data})));
    const fs::InodeNumber inode = file.entry.attributes.inode;
    FileWriters& writers = parts_.handles.GetWriters();
    writers.EndChange(inode, writers.BeginChange(inode, file.handle, writer_id),
                      /*has_written=*/true);
    return inode;
  }
  void CreateName(const std::string& name) {
    const CallPointer call =
        parts_.context.policy.calls.BeginCall(kCreatorId, /*is_synchronous=*/true, GetTime());
    const Request request(parts_.kernel, {}, fs::kRootInode, call, GetTime());
    parts_.names.RecordExclusiveName(request, fs::kRootInode, name, /*inode=*/2);
  }
  // Returns how long the removal was delayed. The close of another file stands for its record.
  Duration RemoveName(const std::string& name) {
    const TimePoint start_time = GetTime();
    RunTask(kMountedNode,
            parts_.names.AppendBeforeRemoval({.directory = fs::kRootInode, .names = {name}}));
    const Duration delay = GetTime() - start_time;
    Call(kMountedNode, &PathClient::WriteFile, "/removal", "");
    return delay;
  }
  std::vector<fs::InodeNumber> ListUncommittedFiles() {
    return GetFileSystem(kMountedNode).ListChangedFiles(TimePoint());
  }
  void TryCommitWrites(TimePoint grant_time) {
    RunTask(kMountedNode, GetWrites().TryCommitFiles(GetWrites().ListChangedFiles(grant_time)));
  }
  Task<> EndIsolationAfter(Duration delay) {
    co_await Sleep(delay);
    SetIsolated(kMountedNode, false);
  }
  GuardedWrites& GetWrites() { return parts_.writes; }
  TimePoint GetTime() { return GetMachine(kMountedNode).GetTime(); }

 private:
  MountParts& parts_;
};

TEST_F(GuardedWritesTest, CommitsOnlyFilesWrittenSinceGrant) {
  const fs::InodeNumber earlier_inode = WriteOpenFile("earlier");
  RunFor(1ms);
  const TimePoint grant_time = GetTime();
  WriteOpenFile("guarded");
  TryCommitWrites(grant_time);
  EXPECT_EQ(GetFileSystem(kMountedNode).ListChangedFiles(TimePoint()), std::vector{earlier_inode});
}

TEST_F(GuardedWritesTest, AttemptsShareTimeoutOfStalledCommit) {
  const TimePoint grant_time = GetTime();
  const fs::InodeNumber inode = WriteOpenFile("guarded");
  SetIsolated(kMountedNode, true);
  const TimePoint start_time = GetTime();
  TryCommitWrites(grant_time);
  TryCommitWrites(grant_time);
  EXPECT_LT(GetTime() - start_time, 1100ms);
  EXPECT_EQ(ListUncommittedFiles(), std::vector{inode});
  SetIsolated(kMountedNode, false);
  EXPECT_TRUE(WaitUntil([&] { return ListUncommittedFiles().empty(); }));
}

TEST_F(GuardedWritesTest, RemovalCommitsFilesOfEveryProcess) {
  CreateName("temporary");
  WriteOpenFile("creator", kCreatorId);
  WriteOpenFile("renamer", kRemoverId);
  WriteOpenFile("other");
  RemoveName("temporary");
  EXPECT_TRUE(ListUncommittedFiles().empty());
}

TEST_F(GuardedWritesTest, RemovalWaitsForOtherProcessWhileNodeIsCutOff) {
  CreateName("lock");
  WriteOpenFile("other", kOtherId, kMiB);  // Too large to travel in a log record.
  SetIsolated(kMountedNode, true);
  GetMachine(kMountedNode).GetScope().Spawn(EndIsolationAfter(2s));
  EXPECT_GE(RemoveName("lock"), 2s);
  EXPECT_TRUE(ListUncommittedFiles().empty());
}

TEST_F(GuardedWritesTest, EvictedNameStillCommitsWrites) {
  CreateName("lock");
  for (int index = 0; index < 40'000; ++index) CreateName(std::to_string(index));
  WriteOpenFile("creator", kCreatorId);
  WriteOpenFile("other");
  RemoveName("unknown");
  EXPECT_EQ(ListUncommittedFiles().size(), 2);
  RemoveName("lock");
  EXPECT_TRUE(ListUncommittedFiles().empty());
}

}  // namespace
}  // namespace wutong::fuse
