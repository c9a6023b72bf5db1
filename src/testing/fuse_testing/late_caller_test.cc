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
  sim::PendingCall<std::string> StartRequest(uint32_t opcode, std::string arguments) {
    return StartTask(kMountedNode, GetKernel().SendRequest(GetThread(), opcode, inode_->node,
                                                           std::move(arguments)));
  }
  // Returns the handle.
  uint64_t MapFirstPage() {
    const auto opened = WaitForCall(StartRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_RDWR})));
    const uint64_t handle = DecodeReply<fuse_open_out>(opened.value()).fh;
    EXPECT_TRUE(WaitForCall(
        StartRequest(FUSE_READ, EncodeArguments(fuse_read_in{handle, 0, Buffer::kPageSize}))));
    return handle;
  }
  void QueueWriteBack(uint64_t handle, const std::string& data) {
    const fuse_write_in write{
        .fh = handle, .size = static_cast<uint32_t>(data.size()), .write_flags = FUSE_WRITE_CACHE};
    GetKernel().QueueRequest(FUSE_WRITE, inode_->node, EncodeArguments(write), data);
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

TEST_F(LateCallerTest, ReleaseOfWriteBackDescriptorOfLargeFileIsAnsweredByWorker) {
  const FuseNodeId node = GetInode().node;
  ASSERT_TRUE(RunTask(
      kPeer, GetFileSystem(kPeer).SetAttributes(std::to_underlying(node), {.size = 8 * kMiB})));
  ASSERT_TRUE(WaitForCall(StartStat()));
  MapFirstPage();
  constexpr uint64_t kWriteBackHandle = UINT64_MAX - 1;
  ASSERT_TRUE(SendRequest(FUSE_RELEASE, EncodeArguments(fuse_release_in{kWriteBackHandle}), node));
  EXPECT_TRUE(GetMount().GetState().policy.large_files.ContainsFile(node));
}

TEST(StarvedCallerTest, UnappliedLookupDoesNotBlockItsDirectory) {
  for (const bool supports_entry_expiry : {true, false}) {
    ScriptedFarm farm(SystemCall::kPathWalk, {supports_entry_expiry});
    farm.RunFor(2s);
    ASSERT_TRUE(farm.LookUpName("a"));
    ASSERT_GT(farm.LookUpName("a").value().entry_valid, 0);
    farm.GetThread().state = {.is_runnable = true};
    farm.GetThread().has_idle_priority = true;
    farm.Call(kPeer, &PathClient::RemoveDirectory, "/a");
    ModelKernel& kernel = farm.GetKernel();
    EXPECT_TRUE(farm.RunTask(
        kMountedNode, kernel.SendRequest(kernel.AddThread(0), FUSE_GETATTR, FuseNodeId::kRoot,
                                         EncodeArguments(fuse_getattr_in{}))));
  }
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

// The requests of a rename of "link", whose caller owns the sticky root or the file at each moment.
TEST_F(LateCallerTest, StickyCheckGetsOwnerThatIsAsNewAsParent) {
  constexpr uint32_t kUser = 1000;
  const auto change_on_peer = [this](FuseNodeId node, fs::AttributeChanges changes) {
    BlockThread();
    EXPECT_TRUE(
        RunTask(kPeer, GetFileSystem(kPeer).SetAttributes(std::to_underlying(node), changes)));
  };
  ModelKernel& kernel = GetKernel();
  SetUser(kUser);
  GetThread().system_call = SystemCall::kRename;
  change_on_peer(FuseNodeId::kRoot, {.mode = S_ISVTX | ACCESSPERMS, .uid = kUser});
  ASSERT_TRUE(RequestAttributes());
  ASSERT_EQ(LookUpName("link").value().attr.uid, 0);
  change_on_peer(GetInode().node, {.uid = kUser});
  change_on_peer(FuseNodeId::kRoot, {.uid = 0});
  for (int count = 0; count < 2; ++count) {  // A reply that follows a refresh has no timeout.
    ASSERT_TRUE(
        RunTask(kMountedNode, kernel.RequestAttributes(kernel.AddThread(0), *kernel.GetRoot())));
  }
  ASSERT_GT(kernel.GetRoot()->expiry, kernel.GetLoop().GetTime());

  ASSERT_EQ(LookUpName("target").value().nodeid, 0);
  EXPECT_LT(kernel.GetRoot()->expiry, kernel.GetLoop().GetTime());
  ASSERT_TRUE(RequestAttributes());
  EXPECT_EQ(GetInode().attributes.uid, kUser);
}

// Another thread has begun a truncate(2), but has not sent its SETATTR yet.
TEST_F(LateCallerTest, OpenWaitsForSizeThatKernelDiscardsDuringTruncation) {
  const std::string contents = "a longer frame";
  Call(kPeer, &PathClient::WriteFile, "/kept", contents);
  GetInode().is_truncating = true;
  const auto lookup = StartTask(
      kMountedNode, GetKernel().SendRequest(GetKernel().AddThread(0), FUSE_LOOKUP,
                                            FuseNodeId::kRoot, std::string("link") + '\0'));
  RunFor(4s);  // Exceeds the longest preemption of the thread.
  const auto open = StartRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_RDONLY}));
  RunFor(100ms);
  GetInode().is_truncating = false;
  ASSERT_TRUE(WaitForCall(open));
  EXPECT_EQ(GetInode().attributes.size, contents.size());
  EXPECT_EQ(DecodeReply<fuse_entry_out>(WaitForCall(lookup).value()).attr.size, contents.size());
}

TEST_F(LateCallerTest, StatOfTruncatedFileZeroesNoPageOfLaterOpen) {
  Call(kPeer, &PathClient::WriteFile, "/kept", std::string(2 * Buffer::kPageSize, 'x'));
  ASSERT_TRUE(WaitForCall(StartStat()));
  const uint64_t handle = MapFirstPage();
  ASSERT_TRUE(WaitForCall(StartRequest(FUSE_RELEASE, EncodeArguments(fuse_release_in{handle}))));
  BlockThread();
  Call(kPeer, &PathClient::WriteFile, "/kept", "x");

  // The truncating thread stops at this page, which no other thread waits for.
  const auto old_page = GetInode().pages[Buffer::kPageSize] = std::make_shared<ModelPage>();
  const auto stat = StartStat();
  RunFor(10s);
  ASSERT_EQ(GetInode().attributes.size, 1);
  GetInode().pages.clear();

  const std::string contents(Buffer::kPageSize, 'x');
  Call(kPeer, &PathClient::WriteFile, "/kept", contents);
  const auto open = StartRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_RDONLY}));
  RunFor(10s);
  const auto new_page = std::make_shared<ModelPage>(contents);
  new_page->filled.Set();
  if (open->has_value()) GetInode().pages[0] = new_page;
  old_page->filled.Set();
  ASSERT_TRUE(WaitForCall(stat));
  ASSERT_TRUE(WaitForCall(open));
  EXPECT_TRUE(new_page->bytes == contents);
}

// Some kernels end a drop of the pages while the write-back of a page's copy is still queued.
TEST_F(LateCallerTest, ChangeOfModifyTimeFollowsQueuedWriteBack) {
  constexpr int64_t kModifySeconds = 1000;
  const uint64_t handle = MapFirstPage();
  GetKernel().SetDeliveryLimit(0);
  const fuse_setattr_in change{.valid = FATTR_MTIME, .mtime = kModifySeconds};
  const auto time_change = StartRequest(FUSE_SETATTR, EncodeArguments(change));
  RunFor(4s);  // Exceeds the longest preemption of the thread.
  QueueWriteBack(handle, "store");
  GetKernel().SetDeliveryLimit(1);
  RunFor(100ms);
  GetKernel().SetDeliveryLimit(UINT64_MAX);
  ASSERT_TRUE(WaitForCall(time_change));
  RunFor(100ms);

  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/kept"), "store");
  EXPECT_EQ(WaitForCall(StartStat()).value().mtime, kModifySeconds);
}

TEST_F(LateCallerTest, WriteBackInProgressAtDisconnectionUndoesNoWriteOfPeer) {
  const uint64_t handle = MapFirstPage();
  SetIsolated(kMountedNode, true);
  QueueWriteBack(handle, "Frame");
  RunFor(100ms);
  GetMount().Disconnect();
  RunFor(20s);
  const fs::HandleId peer_handle = Call(kPeer, &PathClient::Open, "/kept", O_WRONLY);
  ASSERT_TRUE(
      RunTask(kPeer, GetFileSystem(kPeer).Write({peer_handle, 0, Buffer::CopyFrom("newer")})));
  Call(kPeer, &PathClient::Close, peer_handle);
  SetIsolated(kMountedNode, false);
  RunFor(30s);
  EXPECT_EQ(Call(kPeer, &PathClient::ReadFile, "/kept"), "newer");
}

TEST_F(LateCallerTest, ForgetOfEvictedDirectoryDoesNotCountForItsNextLookup) {
  const auto look_up = [this] {
    return DecodeReply<fuse_entry_out>(SendRequest(FUSE_LOOKUP, {'a', '\0'}).value());
  };
  const FuseNodeId node{look_up().nodeid};
  // The node has evicted its record, and the kernel its inode, whose FORGET is still queued.
  CachePolicy& policy = const_cast<CachePolicy&>(GetMount().GetState().policy);
  InodePointer record = policy.inodes.FindRecord(node);
  record->RecordLastForget();
  BlockThread();
  RunFor(3s);
  policy.inodes.RemoveRecord(std::move(record));
  ASSERT_FALSE(policy.inodes.FindRecord(node));

  const fuse_entry_out entry = look_up();
  ASSERT_GT(entry.attr_valid + entry.attr_valid_nsec, 0);
  GetKernel().QueueForget(node, 1);
  const auto removal = StartCall(kPeer, &PathClient::RemoveDirectory, "/a");
  // The caller reclaims memory, and then creates the inode.
  for (int count = 0; count < 20; ++count) {
    GetThread().state = {.is_runnable = true, .cpu_time = count * 1ms};
    RunFor(20ms);
  }
  EXPECT_FALSE(removal->has_value());
  const ModelKernel::InodePointer inode = GetKernel().AcquireInode(node, entry.attr);
  EXPECT_TRUE(WaitForCall(removal));
}

}  // namespace
}  // namespace wutong::fuse
