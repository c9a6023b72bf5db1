// The writes that a lock name may have guarded share the log record of its removal.
#include <fcntl.h>

#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRoundTrip = 10ms;

// The mounted node holds the name "lock", and has a buffered write to the new file "guarded".
class LockNameFarm : public ScriptedFarm {
 public:
  explicit LockNameFarm(uint32_t opcode) : ScriptedFarm(SystemCall::kNameChange), opcode_(opcode) {
    Call(kMountedNode, &PathClient::WriteFile, "/first", data_);  // Reserves block numbers.
    const std::string arguments = EncodeArguments(fuse_mknod_in{.mode = S_IFREG | 0644});
    EXPECT_TRUE(SendRequest(FUSE_MKNOD, arguments + "lock" + '\0'));
    handle_ = Call(kMountedNode, &PathClient::Open, "/guarded", O_WRONLY | O_CREAT | O_EXCL);
    AppendData();
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
  }

  void AppendData() { Call(kMountedNode, &PathClient::Write, handle_, std::nullopt, data_); }
  void AppendBytes(size_t size) {
    Call(kMountedNode, &PathClient::Write, handle_, std::nullopt, std::string(size, 'x'));
  }
  // Maps a page of "first", whose write-back then stalls while the node keeps its lease.
  void StallWriteBack() {
    const FuseNodeId node{LookUpName("first").value().nodeid};
    const auto file = DecodeReply<fuse_open_out>(
        SendRequest(FUSE_OPEN, EncodeArguments(fuse_open_in{O_RDWR}), node).value());
    const fuse_read_in read{.fh = file.fh, .size = Buffer::kPageSize};
    EXPECT_TRUE(SendRequest(FUSE_READ, EncodeArguments(read), node));
    GetKernel().SetWriteBacksStalled(true);
  }
  bool HasUncommittedWrites() {
    return !GetFileSystem(kMountedNode).ListChangedFiles(TimePoint()).empty();
  }
  void CloseFile() { Call(kMountedNode, &PathClient::Close, handle_); }

  sim::PendingCall<std::string> StartRemoval() {
    std::string arguments = std::string("lock") + '\0';
    if (opcode_ == FUSE_RENAME) {
      arguments = EncodeArguments(fuse_rename_in{fs::kRootInode}) + arguments + "released" + '\0';
    }
    return StartTask(kMountedNode,
                     GetKernel().SendRequest(GetThread(), opcode_, FuseNodeId::kRoot, arguments));
  }

  bool IsLockReleased() { return !TryCall(kPeer, &PathClient::GetAttributes, "/lock"); }
  bool HasGuardedWrite() { return Call(kPeer, &PathClient::ReadFile, "/guarded") == data_; }
  int64_t CountRecords() { return GetMetric(kMountedNode, "wal_records_total"); }

 private:
  const uint32_t opcode_;
  const std::string data_ = sim::GenerateBytes(1, 32 * kKiB);
  fs::HandleId handle_ = 0;
};

template <uint32_t kOpcode>
bool IsWriteDurableAfterRepeatedRemoval() {
  LockNameFarm farm(kOpcode);
  const Incarnation incarnation = farm.GetMembership(kMountedNode).GetIncarnation();
  farm.SetIsolated(kMountedNode, true);
  const auto removal = farm.StartRemoval();
  farm.WaitForRecovery(incarnation, kPeer);
  EXPECT_FALSE(farm.IsLockReleased());
  farm.SetIsolated(kMountedNode, false);
  EXPECT_TRUE(farm.WaitForCall(removal));
  farm.KillAndRecover(kMountedNode, kPeer);
  EXPECT_TRUE(farm.IsLockReleased());
  return farm.HasGuardedWrite();
}

TEST(RemovalAdmissionTest, RemovalThatAFenceRepeatsAppendsTheWritesAgain) {
  sim::ExpectRuleIsNeeded("removal_follows_guarded_writes",
                          IsWriteDurableAfterRepeatedRemoval<FUSE_RENAME>);
  sim::ExpectRuleIsNeeded("removal_follows_guarded_writes",
                          IsWriteDurableAfterRepeatedRemoval<FUSE_UNLINK>);
}

TEST(RemovalAdmissionTest, CrashNeverKeepsTheRemovalWithoutTheWrites) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay <= 3 * kRoundTrip / 2; delay += kRoundTrip / 4) {
    LockNameFarm farm(FUSE_RENAME);
    farm.StartRemoval();
    farm.RunFor(delay);
    farm.KillAndRecover(kMountedNode, kPeer);
    const bool is_released = farm.IsLockReleased();
    EXPECT_TRUE(!is_released || farm.HasGuardedWrite()) << "delay_ns=" << delay.count();
    outcomes.insert(is_released);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(RemovalAdmissionTest, OtherWriterAddsNoRecordAndNoRoundTrip) {
  for (const uint32_t opcode : {FUSE_RENAME, FUSE_UNLINK}) {
    LockNameFarm farm(opcode);
    const int64_t record_count = farm.CountRecords();
    const Duration start_time = farm.GetSimulator().GetTime();
    EXPECT_TRUE(farm.WaitForCall(farm.StartRemoval()));
    farm.AppendData();
    EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 2 * kRoundTrip);
    farm.CloseFile();
    EXPECT_EQ(farm.CountRecords() - record_count, 2);  // Of the removal, and of the close.
  }
}

TEST(RemovalAdmissionTest, RemovalWaitsForStalledCommitOfOtherProcess) {
  LockNameFarm farm(FUSE_UNLINK);
  farm.StallWriteBack();
  const auto removal = farm.StartRemoval();
  farm.RunFor(25s);
  EXPECT_FALSE(farm.IsLockReleased());
  farm.GetKernel().SetWriteBacksStalled(false);
  EXPECT_TRUE(farm.WaitForCall(removal));
  EXPECT_FALSE(farm.HasUncommittedWrites());
}

// An expected failure; see docs/known-issues.md.
TEST(RemovalAdmissionTest, RemovalByPeerWaitsForStalledCommit) {
  LockNameFarm farm(FUSE_UNLINK);
  farm.StallWriteBack();
  const auto removal = farm.StartCall(kPeer, &PathClient::Unlink, "/lock");
  farm.RunFor(5s);
  ASSERT_TRUE(removal->has_value() && **removal)
      << "the peer waits now: invert this check, and remove the known issue";
  GTEST_SKIP() << "the peer released the lock before the commit of a guarded write";
}

// An expected failure; see docs/known-issues.md.
TEST(RemovalAdmissionTest, RemovalOfUncachedNameByPeerCommitsWrites) {
  LockNameFarm farm(FUSE_UNLINK);
  const fs::InodeNumber inode = farm.Call(kPeer, &PathClient::GetAttributes, "/lock").inode;
  // Like an eviction or a restart, this ends the creator's lock of the inode.
  ASSERT_TRUE(farm.RunTask(kPeer, farm.GetFileSystem(kPeer).SetAttributes(inode, {.mode = 0600})));
  farm.AppendData();
  farm.Call(kPeer, &PathClient::Unlink, "/lock");
  ASSERT_TRUE(farm.HasUncommittedWrites())
      << "the write is committed now: invert this check, and remove the known issue";
  GTEST_SKIP() << "the peer released the lock before the commit of a guarded write";
}

// An expected failure; see docs/known-issues.md.
TEST(RemovalAdmissionTest, LargeWriteOfOtherProcessAddsNoRoundTrip) {
  LockNameFarm farm(FUSE_RENAME);
  farm.AppendBytes(kMiB);
  const Duration start_time = farm.GetSimulator().GetTime();
  EXPECT_TRUE(farm.WaitForCall(farm.StartRemoval()));
  ASSERT_GE(farm.GetSimulator().GetTime() - start_time, 2 * kRoundTrip)
      << "the rename takes one round trip now: invert this check, and remove the known issue";
  GTEST_SKIP() << "the rename waited for the upload of another file's blocks";
}

}  // namespace
}  // namespace wutong::fuse
