// A peer truncates a file during a truncate(2) of the mounted node, which has a reader.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t kLocalSize = 2 * Buffer::kPageSize;
constexpr uint64_t kPeerSize = 10;

class BlockingKernelCache final : public fs::KernelCache {
 public:
  void InvalidateInode(fs::InodeNumber /*inode*/) override {}
  void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
  void InvalidateName(fs::InodeNumber /*inode*/) override {}
  Task<> RefreshContents(fs::InodeNumber /*inode*/, uint64_t /*size*/) override {
    while (is_blocked) co_await Sleep(1ms);
  }

  bool is_blocked = false;
};

// The truncating thread keeps the kernel's inode lock after its reply, as if it waited for a page.
class ConcurrentTruncationTest : public testing::Test {
 protected:
  ConcurrentTruncationTest() {
    farm_.GetKernel().DisableDelaysAndEvictions();
    farm_.Call(kPeer, &PathClient::WriteFile, "/file", std::string(2 * kLocalSize, 'a'));
    farm_.Call(kPeer, &PathClient::Open, "/file", O_RDONLY);
    farm_.GetFileSystem(kPeer).SetKernelCache(&peer_cache_);
    file_ = farm_.RunTask(kMountedNode, reader_.OpenFile("file", O_RDONLY)).value();
  }
  // No task may use the inode after this fixture.
  void TearDown() override {
    peer_cache_.is_blocked = file_.inode->is_truncating = false;
    farm_.RunFor(30s);
  }

  sim::PendingCall<std::string> StartLocalTruncation() {
    file_.inode->is_truncating = true;
    farm_.StartTask(kMountedNode, HoldInodeLock());
    return StartRequest(farm_.GetThread(), FUSE_SETATTR, file_.inode->node,
                        EncodeArguments(fuse_setattr_in{.valid = FATTR_SIZE, .size = kLocalSize}));
  }
  // Returns the size in the reply.
  uint64_t ApplyReply(const sim::PendingCall<std::string>& truncation) {
    const std::string reply = farm_.WaitForCall(truncation).value();
    farm_.BlockThread();
    return file_.inode->attributes.size = DecodeReply<fuse_attr_out>(reply).attr.size;
  }
  void StartTruncationOnPeer(uint64_t size) {
    farm_.StartTask(kPeer, farm_.GetFileSystem(kPeer).SetAttributes(
                               std::to_underlying(file_.inode->node), {.size = size}));
  }
  sim::PendingCall<std::string> StartFill() {
    return StartRequest(farm_.GetKernel().AddThread(0), FUSE_READ, file_.inode->node,
                        EncodeArguments(fuse_read_in{file_.handle, 0, Buffer::kPageSize}));
  }
  sim::PendingCall<std::string> StartRequest(ModelKernel::Thread& thread, uint32_t opcode,
                                             FuseNodeId node, std::string arguments) {
    return farm_.StartTask(
        kMountedNode, farm_.GetKernel().SendRequest(thread, opcode, node, std::move(arguments)));
  }
  void StartUnrelatedUnlink() {
    StartRequest(farm_.GetKernel().AddThread(0), FUSE_UNLINK, FuseNodeId::kRoot,
                 std::string("absent") + '\0');
  }
  void ExpectFillFailsPromptly() {
    const auto fill = StartFill();
    farm_.RunFor(1s);
    ASSERT_TRUE(fill->has_value());
    EXPECT_EQ(GetErrno(**fill), EINTR);
  }
  Task<Result<>> HoldInodeLock() {
    const Semaphore::Permit lock = co_await file_.inode->lock.Acquire(ModelInode::kExclusive);
    while (file_.inode->is_truncating) co_await Sleep(1ms);
    co_return {};
  }

  BlockingKernelCache peer_cache_;
  ScriptedFarm farm_{SystemCall::kUnknown, {.supports_direct_mappings = true}};
  ModelProcess reader_{farm_.GetKernel(), /*uid=*/0};
  ModelProcess::Descriptor file_;
};

TEST_F(ConcurrentTruncationTest, ReplyHasSmallerSizeOfPeerAndLocksFileAgain) {
  peer_cache_.is_blocked = true;
  const auto truncation = StartLocalTruncation();
  farm_.RunFor(100ms);
  StartTruncationOnPeer(kPeerSize);
  farm_.RunFor(3s);
  ASSERT_FALSE(truncation->has_value());
  peer_cache_.is_blocked = false;
  EXPECT_EQ(ApplyReply(truncation), kPeerSize);

  StartTruncationOnPeer(1);
  farm_.RunFor(500ms);
  const auto fill = StartFill();
  farm_.RunFor(100ms);
  ASSERT_TRUE(fill->has_value());
  EXPECT_EQ(**fill, std::string(kPeerSize, 'a'));
}

TEST_F(ConcurrentTruncationTest, LockIsKeptForFullTimeoutAfterLateReply) {
  peer_cache_.is_blocked = true;
  const auto truncation = StartLocalTruncation();
  farm_.RunFor(100ms);
  StartTruncationOnPeer(kPeerSize);
  farm_.RunFor(900ms);
  peer_cache_.is_blocked = false;
  ASSERT_EQ(ApplyReply(truncation), kLocalSize);
  farm_.RunFor(500ms);
  const auto fill = StartFill();
  farm_.RunFor(100ms);
  ASSERT_TRUE(fill->has_value());
  EXPECT_EQ(**fill, std::string(Buffer::kPageSize, 'a'));
}

TEST_F(ConcurrentTruncationTest, FillDoesNotBlockTruncationThatHasTimedOut) {
  ASSERT_EQ(ApplyReply(StartLocalTruncation()), kLocalSize);
  StartTruncationOnPeer(kPeerSize);
  farm_.RunFor(2s);
  ExpectFillFailsPromptly();
}

TEST_F(ConcurrentTruncationTest, FillDoesNotBlockTruncationThatAnUnlinkHasUnlocked) {
  ASSERT_EQ(ApplyReply(StartLocalTruncation()), kLocalSize);
  StartUnrelatedUnlink();
  StartTruncationOnPeer(kPeerSize);
  farm_.RunFor(100ms);
  ExpectFillFailsPromptly();
}

}  // namespace
}  // namespace wutong::fuse
