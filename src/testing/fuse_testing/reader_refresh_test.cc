// A peer changes a file whose pages the mounted node's kernel serves without a request.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"
#include "lock/lock_messages.h"

namespace wutong::fuse {
namespace {

constexpr uint64_t kPageSize = Buffer::kPageSize;

// Lets a write keep the file's lock for any time.
class IdleKernelCache final : public fs::KernelCache {
 public:
  void InvalidateInode(fs::InodeNumber /*inode*/) override {}
  void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
  void InvalidateName(fs::InodeNumber /*inode*/) override {}
};

// The kernel has the second page of a file. The first is locked, which blocks every drop of both.
class ReaderRefreshTest : public testing::Test {
 protected:
  ReaderRefreshTest() {
    farm_.GetKernel().DisableDelaysAndEvictions();
    farm_.Call(kCreator, &PathClient::WriteFile, "/frame", std::string(2 * kPageSize, 'a'));
    file_ = farm_.RunTask(kMountedNode, reader_.OpenFile("frame", O_RDONLY)).value();
    CHECK(farm_.RunTask(kMountedNode, reader_.ReadPage(file_, kPageSize)).has_value());
    file_.inode->pages[0] = locked_page_;
    GetPeer().SetKernelCache(&peer_cache_);
    writer_ = farm_.Call(kPeer, &PathClient::Open, "/frame", O_WRONLY);
  }

  fs::FileSystem& GetPeer() { return farm_.GetFileSystem(kPeer); }
  fs::InodeNumber GetInode() const { return std::to_underlying(file_.inode->node); }
  void WriteOnPeer(uint64_t offset, bool keeps_lock = false) {
    fs::WriteRequest write{.handle = writer_, .offset = offset, .data = Buffer::CopyFrom("new")};
    write.may_be_continued = keeps_lock;
    ASSERT_TRUE(farm_.RunTask(kPeer, GetPeer().Write(std::move(write))));
  }
  template <typename T>
  void ExpectWaitForDrop(Task<Result<T>> task) {
    const auto call = farm_.StartTask(kPeer, std::move(task));
    farm_.RunFor(20s);
    EXPECT_FALSE(call->has_value());
    farm_.RunTask(kMountedNode, UnlockPage());
    EXPECT_TRUE(farm_.WaitForCall(call));
    EXPECT_TRUE(file_.inode->pages.empty());
  }
  Task<bool> StartDrop() {
    farm_.GetMount().GetDispatcher().InvalidateInode(GetInode());
    co_return true;
  }
  Task<bool> UnlockPage() {
    locked_page_->filled.Set();
    co_return true;
  }

  static constexpr size_t kCreator = 3;
  IdleKernelCache peer_cache_;
  ScriptedFarm farm_{SystemCall::kUnknown, {true, true}, /*node_count=*/5};
  ModelProcess reader_{farm_.GetKernel(), /*uid=*/0};
  ModelProcess::Descriptor file_;
  std::shared_ptr<ModelPage> locked_page_ = std::make_shared<ModelPage>();
  fs::HandleId writer_ = 0;
};

TEST_F(ReaderRefreshTest, CloseWaitsForDrop) {
  WriteOnPeer(kPageSize);
  ExpectWaitForDrop(GetPeer().Flush(writer_));
}

TEST_F(ReaderRefreshTest, FsyncWaitsForDropAndSize) {
  WriteOnPeer(2 * kPageSize);
  ExpectWaitForDrop(GetPeer().SyncFile(writer_));
  EXPECT_EQ(file_.inode->attributes.size, (2 * kPageSize) + 3);
}

TEST_F(ReaderRefreshTest, TruncationByPathWaitsForDrop) {
  ExpectWaitForDrop(GetPeer().SetAttributes(GetInode(), {.size = 1}));
}

TEST_F(ReaderRefreshTest, ExtensionByPathNeedsNoEndOfItsDeferral) {
  farm_.RunTask(kMountedNode, UnlockPage());
  const fs::AttributeChanges changes{.size = 3 * kPageSize, .defers_release = true};
  const auto truncation = farm_.StartTask(kPeer, GetPeer().SetAttributes(GetInode(), changes));
  farm_.RunFor(100ms);
  ASSERT_TRUE(truncation->has_value());
  EXPECT_EQ(file_.inode->attributes.size, 3 * kPageSize);
}

// The truncating node can keep the file's lock until the open returns, and the drop can need it.
TEST_F(ReaderRefreshTest, TruncatingOpenLeavesWaitToClose) {
  const auto truncation = farm_.StartTask(kPeer, GetPeer().SetAttributes(GetInode(), {.size = 0}));
  farm_.RunFor(100ms);
  ASSERT_TRUE(truncation->has_value());
  ExpectWaitForDrop(GetPeer().Flush(writer_));
}

TEST_F(ReaderRefreshTest, CloseWithoutChangeDoesNotWait) {
  ASSERT_TRUE(farm_.RunTask(kPeer, GetPeer().SetAttributes(GetInode(), {.mode = 0600})));
  EXPECT_TRUE(farm_.WaitForCall(farm_.StartTask(kPeer, GetPeer().Flush(writer_))));
}

TEST_F(ReaderRefreshTest, CloseWaitsAcrossFailureOfLockMaster) {
  const std::optional<NodeId> master =
      farm_.GetLatestMap().groups[GetGroupId(GetInode())].GetPrimary();
  ASSERT_EQ(master, farm_.GetMembership(kCreator).GetNodeId());
  WriteOnPeer(2 * kPageSize);
  farm_.KillNode(kCreator, /*is_power_loss=*/true);
  ExpectWaitForDrop(GetPeer().Flush(writer_));
}

TEST_F(ReaderRefreshTest, FenceOfReaderEndsWait) {
  WriteOnPeer(kPageSize);
  const auto close = farm_.StartTask(kPeer, GetPeer().Flush(writer_));
  farm_.RunFor(5s);
  ASSERT_FALSE(close->has_value());
  farm_.SetIsolated(kMountedNode, true);
  EXPECT_TRUE(farm_.WaitForCall(close));
}

TEST_F(ReaderRefreshTest, DropSkipsStalledFill) {
  WriteOnPeer(kPageSize, /*keeps_lock=*/true);
  const std::string arguments = EncodeArguments(fuse_read_in{file_.handle, 0, kPageSize});
  const auto fill = farm_.StartTask(
      kMountedNode,
      farm_.GetKernel().SendRequest(farm_.GetThread(), FUSE_READ, file_.inode->node, arguments));
  farm_.RunFor(10ms);
  farm_.RunTask(kMountedNode, StartDrop());  // It follows the start of the fill.
  EXPECT_TRUE(farm_.WaitForCall(farm_.StartTask(kPeer, GetPeer().Flush(writer_))));
  EXPECT_FALSE(file_.inode->pages.contains(kPageSize));
  ASSERT_FALSE(fill->has_value());

  // The earlier drops have not reached the skipped page, so the next change needs its own.
  WriteOnPeer(kPageSize);
  ASSERT_TRUE(farm_.WaitForCall(fill));
  WriteOnPeer(0);
  ExpectWaitForDrop(GetPeer().Flush(writer_));
}

TEST_F(ReaderRefreshTest, FsyncQueriesMasterOnceIfNoPeerHasFileOpen) {
  farm_.Call(kCreator, &PathClient::WriteFile, "/database", "old");
  writer_ = farm_.Call(kPeer, &PathClient::Open, "/database", O_WRONLY);
  // The first refresh makes the creator give up OPEN.
  WriteOnPeer(0);
  ASSERT_TRUE(farm_.RunTask(kPeer, GetPeer().SyncFile(writer_)));
  farm_.RunFor(10s);
  const std::string metric =
      fmt::format("rpc_method_{}_requests_total", lock::LockStatusRequest::kMethod);
  const int64_t first_count = farm_.SumMetric(metric);
  for (int count = 0; count < 10; ++count) {
    WriteOnPeer(0);
    ASSERT_TRUE(farm_.RunTask(kPeer, GetPeer().SyncFile(writer_)));
  }
  EXPECT_EQ(farm_.SumMetric(metric) - first_count, 1);
}

// An expected failure; see docs/known-issues.md.
TEST(SharedLogTest, CloseDoesNotCallEveryReader) {
  constexpr size_t kNodeCount = 16;
  sim::FaultTestFarm farm({.seed = 1, .node_count = kNodeCount});
  farm.Call(0, &PathClient::WriteFile, "/log", "first");
  for (size_t node = 1; node < kNodeCount; ++node) {
    farm.Call(node, &PathClient::Open, "/log", O_RDONLY);
  }
  const fs::HandleId writer = farm.Call(0, &PathClient::Open, "/log", O_WRONLY);
  farm.Call(0, &PathClient::Write, writer, std::nullopt, "second");
  const int64_t first_count = farm.GetMetric(0, "rpc_remote_calls_total");
  farm.Call(0, &PathClient::Close, writer);
  const int64_t call_count = farm.GetMetric(0, "rpc_remote_calls_total") - first_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(call_count, kNodeCount - 1), "call_count");
}

}  // namespace
}  // namespace wutong::fuse
