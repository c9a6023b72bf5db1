// Lock calls that are in progress while their node has no lease.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr file_lock::LockedRange kExclusive{file_lock::FileLockType::kExclusive};
constexpr file_lock::LockedRange kUnlocked{file_lock::FileLockType::kUnlocked};
constexpr size_t kMaster = 3;  // Creates the file, and is not a controller.

class FileLockFenceTest : public testing::Test {
 protected:
  FileLockFenceTest() {
    farm_.Call(kMaster, &PathClient::WriteFile, "/file", "0");
    for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
      handles_.push_back(farm_.Call(index, &PathClient::Open, "/file", O_RDWR));
    }
  }

  PendingCall<void> StartLock(size_t index, file_lock::LockedRange range,
                              std::function<Task<>()> after_grant = {}) {
    return farm_.StartTask(
        index, farm_.GetFileSystem(index).SetFileLock({range, 1, handles_[index]}, &interrupt_,
                                                      std::move(after_grant)));
  }

  Event interrupt_;
  FaultTestFarm farm_{{.seed = 1, .node_count = 5}};
  std::vector<fs::HandleId> handles_;
};

TEST_F(FileLockFenceTest, GrantThatEndsBeforeItsReplyIsRequestedAgain) {
  Event may_reply;
  const auto call = StartLock(kMaster, kExclusive, [&]() -> Task<> { co_await may_reply.Wait(); });
  farm_.RunFor(100ms);
  farm_.SetIsolated(kMaster, true);
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, kExclusive)));
  farm_.SetIsolated(kMaster, false);
  may_reply.Set();
  farm_.RunFor(30s);
  EXPECT_FALSE(call->has_value());
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, kUnlocked)));
  EXPECT_TRUE(farm_.WaitForCall(call));
}

TEST_F(FileLockFenceTest, AbandonedCallNeitherTakesNorReleasesLocks) {
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, {file_lock::FileLockType::kExclusive, 0, 0})));
  fs::CallStatus status;
  const auto call = farm_.StartTask(
      0, farm_.GetFileSystem(0).SetFileLock({kExclusive, 1, handles_[0]}, nullptr, {}, &status));
  status.is_abandoned = true;
  EXPECT_EQ(GetErrno(farm_.WaitForCall(call)), EINTR);
  const auto conflict = farm_.RunTask(
      1, farm_.GetFileSystem(1).FindConflictingFileLock({kExclusive, 1, handles_[1]}));
  EXPECT_EQ(conflict.value(), (file_lock::FileLock{{file_lock::FileLockType::kExclusive, 0, 0}}));
}

// The unlock's commits can wait for a kernel lock that the other call's thread holds.
TEST_F(FileLockFenceTest, UnlockThatWaitsForCommitsKeepsItsLockAndBlocksNoOtherCall) {
  struct StalledKernelCache final : fs::KernelCache {
    void InvalidateInode(fs::InodeNumber /*inode*/) override {}
    void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
    void InvalidateName(fs::InodeNumber /*inode*/) override {}
    Task<> PrepareUnlock(fs::InodeNumber /*inode*/) override { co_await Sleep(30s); }
  } cache;
  fs::FileSystem& file_system = farm_.GetFileSystem(0);
  const file_lock::LockedRange range{file_lock::FileLockType::kExclusive, 0, 0};
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, range)));
  file_system.SetKernelCache(&cache);
  const auto unlock = StartLock(0, {file_lock::FileLockType::kUnlocked, 0, 0});
  const auto peer_lock = StartLock(1, range);
  const auto other_lock = StartLock(0, {file_lock::FileLockType::kExclusive, 5, 5});
  farm_.RunFor(20s);
  EXPECT_TRUE(other_lock->has_value());
  EXPECT_FALSE(unlock->has_value() || peer_lock->has_value());
  EXPECT_TRUE(farm_.WaitForCall(unlock) && farm_.WaitForCall(peer_lock));
  file_system.SetKernelCache(nullptr);
}

TEST_F(FileLockFenceTest, QueryAndSyncWaitForTheLease) {
  ASSERT_TRUE(farm_.WaitForCall(StartLock(kMaster, kExclusive)));
  ASSERT_TRUE(farm_.WaitForCall(StartLock(kMaster, kUnlocked)));
  farm_.SetIsolated(kMaster, true);
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, kExclusive)));
  fs::FileSystem& file_system = farm_.GetFileSystem(kMaster);
  const auto query = farm_.StartTask(
      kMaster, file_system.FindConflictingFileLock({kExclusive, 1, handles_[kMaster]}));
  const auto sync = farm_.StartTask(kMaster, file_system.SyncFile(handles_[kMaster]));
  farm_.RunFor(5s);
  EXPECT_FALSE(query->has_value());
  EXPECT_FALSE(sync->has_value());
  farm_.SetIsolated(kMaster, false);
  EXPECT_TRUE(farm_.WaitForCall(query).value().has_value());
  EXPECT_TRUE(farm_.WaitForCall(sync));
}

TEST_F(FileLockFenceTest, WaitersKeepTheirOrderAcrossRepeatedQueries) {
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, kExclusive)));
  const auto first = StartLock(1, kExclusive);
  farm_.RunFor(4s);
  const auto second = StartLock(2, kExclusive);
  farm_.RunFor(28s);
  ASSERT_TRUE(farm_.WaitForCall(StartLock(0, kUnlocked)));
  farm_.RunFor(1s);
  ASSERT_TRUE(first->has_value());
  EXPECT_FALSE(second->has_value());
  ASSERT_TRUE(farm_.WaitForCall(StartLock(1, kUnlocked)));
  EXPECT_TRUE(farm_.WaitForCall(second));
}

}  // namespace
}  // namespace wutong::sim
