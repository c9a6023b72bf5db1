// What the release of a lock waits for, and what it leaves for a fence to drop.
#include "fuse/file_locks/guarded_writes.h"

#include <fcntl.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

struct MountParts {
  MountParts(EventLoop& loop, fs::FileSystem& file_system)
      : kernel(loop), context{loop, file_system, kernel, kernel, state} {}

  ModelKernel kernel;
  ConnectionState state;
  HandlerContext context;
  HandleTable handles{context};
  GuardedWrites writes{context, handles.GetWriters()};
};

class GuardedWritesTest : public testing::Test, public sim::FaultTestFarm {
 protected:
  GuardedWritesTest()
      : FaultTestFarm({.seed = 1, .node_count = 3}),
        parts_(GetMachine(kMountedNode)
                   .Adopt(std::make_unique<MountParts>(GetMachine(kMountedNode),
                                                       GetFileSystem(kMountedNode)))) {}

  // Returns the inode of a new file that has an uncommitted write.
  fs::InodeNumber WriteOpenFile(const std::string& name) {
    fs::FileSystem& file_system = GetFileSystem(kMountedNode);
    const fs::OpenedFile file =
        RunTask(kMountedNode, file_system.Create(fs::kRootInode, name, {S_IFREG | 0644})).value();
    EXPECT_TRUE(RunTask(kMountedNode, file_system.Flush(file.handle)));
    EXPECT_TRUE(RunTask(kMountedNode, file_system.Write({file.handle, 0, Buffer::CopyFrom("x")})));
    return file.entry.attributes.inode;
  }
  GuardedWrites::PendingCommits CommitWrites(TimePoint grant_time) {
    return RunTask(kMountedNode, GetWrites().CommitFiles(GetWrites().ListChangedFiles(grant_time)));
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
  EXPECT_TRUE(CommitWrites(grant_time).empty());
  EXPECT_EQ(GetFileSystem(kMountedNode).ListChangedFiles(TimePoint()), std::vector{earlier_inode});
}

TEST_F(GuardedWritesTest, ListsStalledCommitOnlyFromReleaseUntilItsEnd) {
  const TimePoint grant_time = GetTime();
  const fs::InodeNumber inode = WriteOpenFile("guarded");
  SetIsolated(kMountedNode, true);
  const TimePoint start_time = GetTime();
  const GuardedWrites::PendingCommits commits = CommitWrites(grant_time);
  EXPECT_TRUE(commits.contains(inode));
  EXPECT_EQ(CommitWrites(grant_time).size(), 1);
  EXPECT_LT(GetTime() - start_time, 1100ms);
  EXPECT_TRUE(GetWrites().ListReleasedFiles().empty());

  GetWrites().RecordRelease(commits);
  EXPECT_EQ(GetWrites().ListReleasedFiles(), std::set{inode});
  SetIsolated(kMountedNode, false);
  EXPECT_TRUE(WaitUntil([&] { return GetWrites().ListReleasedFiles().empty(); }));
}

}  // namespace
}  // namespace wutong::fuse
