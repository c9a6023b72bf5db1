// Write calls that the kernel splits into several requests.
#include <fcntl.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

class SplitWriteTest : public testing::Test, public ScriptedFarm {
 protected:
  SplitWriteTest() : ScriptedFarm(SystemCall::kOpen) {
    Call(kPeer, &PathClient::WriteFile, "/file", "");
    const fuse_entry_out entry = LookUpName("file").value();
    inode_ = GetKernel().AcquireInode(FuseNodeId{entry.nodeid}, entry.attr);
    const auto opened =
        SendRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_WRONLY}), inode_->node);
    handle_ = DecodeReply<fuse_open_out>(opened.value()).fh;
  }

  void EndCall() { inode_lock_.reset(); }
  // Ends the previous call.
  void BeginCall(WriteSize size) {
    GetThread().write_size = size;
    EndCall();
    EXPECT_TRUE(RunTask(kMountedNode, LockInode()));
  }
  // Sends the next WRITE of the call, and returns its errno.
  int SendPart(size_t size, uint32_t open_flags = O_WRONLY) {
    const fuse_write_in write{
        .fh = handle_, .offset = offset_, .size = static_cast<uint32_t>(size), .flags = open_flags};
    const auto reply = RunTask(
        kMountedNode, GetKernel().SendRequest(GetThread(), FUSE_WRITE, inode_->node,
                                              EncodeArguments(write), std::string(size, 'a')));
    if (reply) offset_ += size;
    BlockThread();
    return GetErrno(reply);
  }
  // Keeps the file's size.
  void OverwriteOnPeer() {
    const fs::HandleId handle = Call(kPeer, &PathClient::Open, "/file", O_WRONLY);
    Call(kPeer, &PathClient::Write, handle, 0, "b");
    Call(kPeer, &PathClient::Close, handle);
  }

 private:
  Task<Result<>> LockInode() {
    inode_lock_ = co_await inode_->lock.Acquire(ModelInode::kExclusive);
    co_return {};
  }

  ModelKernel::InodePointer inode_;
  Semaphore::Permit inode_lock_;
  uint64_t handle_ = 0;
  uint64_t offset_ = 0;
};

TEST_F(SplitWriteTest, StalledCallContinuesAfterReadButNotAfterWriteOfPeer) {
  BeginCall({3 * kMiB, 1});
  ASSERT_EQ(SendPart(kMiB), 0);
  Call(kPeer, &PathClient::ReadFile, "/file");
  ASSERT_EQ(SendPart(kMiB), 0);
  OverwriteOnPeer();
  EXPECT_EQ(SendPart(kMiB), EINTR);
  BeginCall({kMiB, 1});
  EXPECT_EQ(SendPart(kMiB), 0);
}

TEST_F(SplitWriteTest, WriteOfPeerDuringFenceFailsOnlyContinuation) {
  for (const size_t call_size : {kMiB, 2 * kMiB}) {
    BeginCall({call_size, 1});
    ASSERT_EQ(SendPart(kMiB), 0);
    RunFor(10s);
    GetMachine(kMountedNode).Pause();
    OverwriteOnPeer();
    GetMachine(kMountedNode).Resume();
    if (call_size == kMiB) BeginCall({call_size, 1});
    EXPECT_EQ(SendPart(kMiB), call_size == kMiB ? 0 : EINTR);
    ASSERT_TRUE(WaitUntilHealthy());
  }
}

TEST_F(SplitWriteTest, PeerWaitsForCallThatMakesProgress) {
  constexpr size_t kPartCount = 8;
  BeginCall({kPartCount * kMiB, 1});
  ASSERT_EQ(SendPart(kMiB), 0);
  const auto rewrite = StartCall(kPeer, &PathClient::WriteFile, "/file", "b");
  for (size_t index = 1; index < kPartCount; ++index) {
    RunFor(500ms);
    ASSERT_EQ(SendPart(kMiB), 0);
  }
  ASSERT_TRUE(WaitForCall(rewrite));
  EXPECT_TRUE(Call(kPeer, &PathClient::ReadFile, "/file") == "b");
}

TEST_F(SplitWriteTest, FenceAfterFlushShowsNoPrefixOfAppendOfSmallSegments) {
  BeginCall({1024, 1024});
  ASSERT_EQ(SendPart(256, O_WRONLY | O_APPEND), 0);
  StartTask(kMountedNode, GetFileSystem(kMountedNode).SyncAllFiles());
  RunFor(500ms);
  GetMachine(kMountedNode).Pause();
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/file"), "");
}

TEST_F(SplitWriteTest, FenceAfterLongStallShowsNoPrefixOfAppend) {
  BeginCall({2 * kMiB, 1});
  ASSERT_EQ(SendPart(kMiB, O_WRONLY | O_APPEND), 0);
  StartTask(kMountedNode, GetFileSystem(kMountedNode).SyncAllFiles());
  RunFor(60s);
  GetMachine(kMountedNode).Pause();
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/file").size(), 0);
}

TEST_F(SplitWriteTest, FenceShowsNoPrefixOfAppendOfUnknownSize) {
  BeginCall({});
  for (int count = 0; count < 8; ++count) ASSERT_EQ(SendPart(kMiB, O_WRONLY | O_APPEND), 0);
  RunFor(500ms);
  GetMachine(kMountedNode).Pause();
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/file").size(), 0);
}

TEST_F(SplitWriteTest, FlushFollowsAppendOfUnknownSizePromptly) {
  BeginCall({});
  ASSERT_EQ(SendPart(kMiB, O_WRONLY | O_APPEND), 0);
  EndCall();
  const TimePoint start_time = GetMachine(kMountedNode).GetTime();
  ASSERT_TRUE(RunTask(kMountedNode, GetFileSystem(kMountedNode).SyncAllFiles()));
  EXPECT_LT(GetMachine(kMountedNode).GetTime() - start_time, 500ms);
  GetMachine(kMountedNode).Pause();
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/file").size(), kMiB);
}

// The call has ended early, and the rename has taken the inode's lock before the probe.
TEST_F(SplitWriteTest, RenameThatBlocksProbeEndsAppend) {
  BeginCall({2 * kMiB, 1});
  ASSERT_EQ(SendPart(kMiB, O_WRONLY | O_APPEND), 0);
  const std::string names = std::string("file") + '\0' + "renamed" + '\0';
  ASSERT_TRUE(RunTask(kMountedNode, GetKernel().SendRequest(
                                        GetKernel().AddThread(0), FUSE_RENAME, FuseNodeId::kRoot,
                                        EncodeArguments(fuse_rename_in{fs::kRootInode}) + names)));
  GetMachine(kMountedNode).Pause();
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/renamed").size(), kMiB);
}

}  // namespace
}  // namespace wutong::fuse
