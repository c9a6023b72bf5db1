// Callers that are delayed in the kernel while another thread refreshes the inode.
#include <fcntl.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

class LateCallerTest : public testing::Test, public ScriptedFarm {
 protected:
  LateCallerTest() : ScriptedFarm(SystemCall::kOpen) {
    Call(kPeer, &PathClient::WriteFile, "/kept", "frame");
    Call(kPeer, &PathClient::Link, "/kept", "/link");
    const fuse_entry_out entry = LookUpName("link").value();
    inode_ = GetKernel().AcquireInode(FuseNodeId{entry.nodeid}, entry.attr);
    BlockThread();
  }

  ModelInode& GetInode() { return *inode_; }
  sim::PendingCall<fuse_attr> StartStat() {
    return StartTask(kMountedNode,
                     GetKernel().RequestAttributes(GetKernel().AddThread(0), *inode_));
  }

 private:
  ModelKernel::InodePointer inode_;
};

// The reply to an UNLINK, in a thread that is charged for 20 ms of interrupts first.
Task<Result<>> ApplyUnlinkLate(ModelKernel::Thread& thread, ModelInode& inode) {
  const Semaphore::Permit lock = co_await inode.lock.Acquire(ModelInode::kExclusive);
  for (; thread.state.cpu_time < 20ms; thread.state.cpu_time += 1ms) co_await Sleep(5ms);
  --inode.attributes.nlink;
  co_return {};
}

TEST_F(LateCallerTest, RefreshFollowsDecrementOfLinkCount) {
  ASSERT_TRUE(SendRequest(FUSE_UNLINK, std::string("link") + '\0'));
  const auto unlink = StartTask(kMountedNode, ApplyUnlinkLate(GetThread(), GetInode()));
  EXPECT_EQ(WaitForCall(StartStat()).value().nlink, 1);
  ASSERT_TRUE(WaitForCall(unlink));
  EXPECT_EQ(GetInode().attributes.nlink, 1);
}

TEST_F(LateCallerTest, OpenIsCheckedIfModeWasRefreshedAfterKernelCheck) {
  SetUser(1000);
  const FuseNodeId node = GetInode().node;
  ASSERT_TRUE(
      RunTask(kPeer, GetFileSystem(kPeer).SetAttributes(std::to_underlying(node), {.mode = 0600})));
  ASSERT_TRUE(WaitForCall(StartStat()));
  EXPECT_EQ(GetErrno(SendRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_RDONLY}), node)),
            EACCES);
}

}  // namespace
}  // namespace wutong::fuse
