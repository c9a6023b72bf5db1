// One node starts or runs a file that another node writes.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kWriter = 3;  // Has no disk.

// Returns the errno of execve. The writer's node has `query_count` lock queries of the file in
// progress, which take 100 ms each and precede the registration of its writable handle.
int StartProgramBesideLockQueries(size_t query_count) {
  FaultTestFarm farm({.node_count = 4, .diskless_node_count = 1});
  fs::FileSystem& peer = farm.GetFileSystem(kPeer);
  const fs::HandleId handle = farm.Call(kWriter, &PathClient::Open, "/tool", O_RDWR | O_CREAT);
  const fs::InodeNumber inode = farm.Call(kWriter, &PathClient::GetAttributes, "/tool").inode;
  farm.Call(kWriter, &PathClient::Write, handle, 0, "program");
  farm.GetMachine(kWriter).GetNetwork().SetExtraLatency(50ms);
  const file_lock::FileLock lock{{file_lock::FileLockType::kExclusive, 0, 0}, 1000, handle};
  for (size_t count = 0; count < query_count; ++count) {
    farm.StartTask(kWriter, farm.GetFileSystem(kWriter).FindConflictingFileLock(lock));
  }
  farm.RunFor(500ms);  // The first reply lets the other queries queue for their calls.
  EXPECT_TRUE(farm.RunTask(kPeer, peer.SetAttributes(inode, {.mode = 0755})));
  return GetErrno(farm.RunTask(kPeer, peer.Open(inode, {.access = X_OK})));
}

// An expected failure: the writer's node gives up the inode's lock after 1 s, unregistered.
TEST(RunningProgramTest, ProgramDoesNotStartWhileRegistrationOfWriterIsDelayed) {
  ASSERT_EQ(StartProgramBesideLockQueries(1), ETXTBSY);
  const int posix_errno = StartProgramBesideLockQueries(40);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(posix_errno, ETXTBSY), "posix_errno");
}

TEST(RunningProgramTest, NodeAnswersAfterFenceOnlyWhenItsProgramIsBusyAgain) {
  constexpr size_t kRunner = 3;
  FaultTestFarm farm({.node_count = 4, .diskless_node_count = 1});
  fs::FileSystem& peer = farm.GetFileSystem(kPeer);
  fs::FileSystem& runner = farm.GetFileSystem(kRunner);
  const fs::InodeNumber inode =
      farm.RunTask(kPeer, peer.MakeInode(fs::kRootInode, "tool", {S_IFREG | 0755}))
          .value()
          .attributes.inode;
  ASSERT_TRUE(farm.RunTask(kRunner, runner.Open(inode, {.access = X_OK})));
  const Incarnation incarnation = farm.GetMembership(kRunner).GetIncarnation();
  farm.SetIsolated(kRunner, true);
  farm.WaitForRecovery(incarnation, kPeer);
  farm.GetMachine(kRunner).GetNetwork().SetExtraLatency(50ms);
  farm.SetIsolated(kRunner, false);
  farm.Call(kRunner, &PathClient::GetAttributes, "/");
  EXPECT_EQ(GetErrno(farm.RunTask(kPeer, peer.SetAttributes(inode, {.size = 0}))), ETXTBSY);
}

}  // namespace
}  // namespace wutong::sim
