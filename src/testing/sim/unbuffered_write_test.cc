// The writes whose buffer mark needs no log record of its own.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kPeer = 0;
constexpr size_t kWriter = 3;
constexpr int kTrainingCount = 8;
constexpr Duration kRoundTrip = 10ms;
const std::string kPath = "/log";

class WriterFarm : public FaultTestFarm {
 public:
  WriterFarm() {
    Call(kWriter, &PathClient::WriteFile, kPath, GenerateBytes(1, 16 * kKiB));
    RunFor(5s);
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
  }

  fs::HandleId OpenFile() { return Call(kWriter, &PathClient::Open, kPath, O_WRONLY); }

  void AppendAndSync(fs::HandleId handle, int write_count = 1) {
    for (int count = 0; count < write_count; ++count) {
      Call(kWriter, &PathClient::Write, handle, std::nullopt, "line\n");
    }
    EXPECT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).SyncFile(handle)));
  }

  // Returns a handle whose next write is unbuffered.
  fs::HandleId OpenTrainedFile() {
    const fs::HandleId handle = OpenFile();
    for (int count = 0; count < kTrainingCount; ++count) AppendAndSync(handle);
    return handle;
  }

  void LockFile(fs::HandleId handle) {
    const file_lock::LockedRange range{file_lock::FileLockType::kExclusive};
    EXPECT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).SetFileLock({range, 1, handle}, nullptr)));
  }

  // Makes the calls of the kernel for an open with O_TRUNC.
  fs::HandleId OpenAndTruncateFile() {
    const fs::HandleId handle = OpenFile();
    const fs::InodeNumber inode = Call(kWriter, &PathClient::GetAttributes, kPath).inode;
    EXPECT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).SetAttributes(inode, {.size = 0})));
    return handle;
  }

  void RewriteFile(bool closes_duplicate = false) {
    const fs::HandleId handle = OpenAndTruncateFile();
    if (closes_duplicate) EXPECT_TRUE(RunTask(kWriter, GetFileSystem(kWriter).Flush(handle)));
    for (const uint64_t offset : {0, 3}) Call(kWriter, &PathClient::Write, handle, offset, "new");
    Call(kWriter, &PathClient::Close, handle);
  }

  // Returns the number of log records of one call of `operation`, after a training.
  int64_t CountRecords(const std::function<void()>& operation) {
    for (int count = 0; count < kTrainingCount; ++count) operation();
    const int64_t initial_count = GetMetric(kWriter, "wal_records_total");
    operation();
    return GetMetric(kWriter, "wal_records_total") - initial_count;
  }

  std::string ReadFile() { return Call(kPeer, &PathClient::ReadFile, kPath); }
  bool HasLostWrites() { return GetErrno(TryCall(kPeer, &PathClient::Link, kPath, "/new")) == EIO; }
};

TEST(UnbufferedWriteTest, WriteAndSyncTakeOneRecord) {
  WriterFarm farm;
  const fs::HandleId handle = farm.OpenFile();
  EXPECT_EQ(farm.CountRecords([&] { farm.AppendAndSync(handle); }), 1);
  EXPECT_EQ(farm.CountRecords([&] { farm.AppendAndSync(handle, /*write_count=*/5); }), 2);
}

TEST(UnbufferedWriteTest, OpenWriteAndCloseTakeOneRecord) {
  WriterFarm farm;
  const auto append_line = [&farm] {
    const fs::HandleId handle = farm.OpenFile();
    farm.Call(kWriter, &PathClient::Write, handle, std::nullopt, "line\n");
    farm.Call(kWriter, &PathClient::Close, handle);
  };
  EXPECT_EQ(farm.CountRecords(append_line), 1);
}

TEST(UnbufferedWriteTest, CrashKeepsEachAcknowledgedWriteAndReportsNoLoss) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay <= 3 * kRoundTrip / 2; delay += kRoundTrip / 4) {
    SCOPED_TRACE(delay.count());
    WriterFarm farm;
    const auto write =
        farm.StartCall(kWriter, &PathClient::Write, farm.OpenTrainedFile(), std::nullopt, "last");
    farm.RunFor(delay);
    outcomes.insert(write->has_value());
    farm.KillAndRecover(kWriter, kPeer);
    EXPECT_TRUE(!write->has_value() || farm.ReadFile().ends_with("line\nlast"));
    EXPECT_FALSE(farm.HasLostWrites());
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(UnbufferedWriteTest, AppendAcrossAFenceTakesEffectOnce) {
  std::set<bool> outcomes;
  for (const Duration delay : {0ms, 7ms}) {
    WriterFarm farm;
    const fs::HandleId handle = farm.OpenTrainedFile();
    const Incarnation incarnation = farm.GetMembership(kWriter).GetIncarnation();
    const auto write = farm.StartCall(kWriter, &PathClient::Write, handle, std::nullopt, "own");
    farm.RunFor(delay);
    farm.SetIsolated(kWriter, true);
    farm.WaitForRecovery(incarnation, kPeer);
    const bool is_replayed = farm.ReadFile().ends_with("own");
    outcomes.insert(is_replayed);
    const fs::HandleId peer_handle = farm.Call(kPeer, &PathClient::Open, kPath, O_WRONLY);
    farm.Call(kPeer, &PathClient::Write, peer_handle, std::nullopt, "peer");
    farm.Call(kPeer, &PathClient::Close, peer_handle);
    farm.SetIsolated(kWriter, false);
    EXPECT_TRUE(farm.WaitForCall(write));
    farm.Call(kWriter, &PathClient::Close, handle);
    EXPECT_TRUE(farm.ReadFile().ends_with(is_replayed ? "line\nownpeer" : "line\npeerown"));
    EXPECT_FALSE(farm.HasLostWrites());
    farm.ExpectClean();
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// The fence fails the handle, because it ends the handle's file lock.
TEST(UnbufferedWriteTest, AppendOfLockHolderFailsAtFenceOnlyIfItIsNotStored) {
  std::set<bool> outcomes;
  for (const Duration delay : {0ms, 7ms}) {
    WriterFarm farm;
    const fs::HandleId handle = farm.OpenTrainedFile();
    farm.LockFile(handle);
    const Incarnation incarnation = farm.GetMembership(kWriter).GetIncarnation();
    const auto write = farm.StartCall(kWriter, &PathClient::Write, handle, std::nullopt, "own");
    farm.RunFor(delay);
    farm.SetIsolated(kWriter, true);
    farm.WaitForRecovery(incarnation, kPeer);
    ASSERT_FALSE(write->has_value());
    farm.SetIsolated(kWriter, false);
    const int write_errno = GetErrno(farm.WaitForCall(write));
    EXPECT_EQ(GetErrno(farm.TryCall(kWriter, &PathClient::Close, handle)), EIO);
    const bool is_stored = farm.ReadFile().ends_with("own");
    outcomes.insert(is_stored);
    EXPECT_EQ(write_errno, is_stored ? 0 : EIO);
    EXPECT_EQ(farm.HasLostWrites(), !is_stored);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// This append is buffered and flushed, because a peer is waiting for the inode's lock.
TEST(UnbufferedWriteTest, FlushedAppendFailsAtFenceOnlyIfItIsNotStored) {
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay <= 4 * kRoundTrip; delay += kRoundTrip / 4) {
    SCOPED_TRACE(delay.count());
    WriterFarm farm;
    const fs::HandleId handle = farm.OpenFile();
    farm.LockFile(handle);
    const fs::HandleId peer_handle = farm.Call(kPeer, &PathClient::Open, kPath, O_WRONLY);
    const Incarnation incarnation = farm.GetMembership(kWriter).GetIncarnation();
    const auto write = farm.StartCall(kWriter, &PathClient::Write, handle, std::nullopt, "own");
    farm.StartCall(kPeer, &PathClient::Write, peer_handle, 0, "peer");
    farm.RunFor(delay);
    if (write->has_value()) break;
    farm.SetIsolated(kWriter, true);
    farm.WaitForRecovery(incarnation, kPeer);
    farm.SetIsolated(kWriter, false);
    const int write_errno = GetErrno(farm.WaitForCall(write));
    EXPECT_EQ(GetErrno(farm.TryCall(kWriter, &PathClient::Close, handle)), EIO);
    const bool is_stored = farm.ReadFile().ends_with("own");
    outcomes.insert(is_stored);
    EXPECT_EQ(write_errno, is_stored ? 0 : EIO);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(UnbufferedWriteTest, SecondWriteHasAMark) {
  WriterFarm farm;
  const fs::HandleId handle = farm.OpenTrainedFile();
  for (const char* data : {"first", "second"}) {
    farm.Call(kWriter, &PathClient::Write, handle, std::nullopt, data);
  }
  farm.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(farm.ReadFile().ends_with("first"));
  EXPECT_TRUE(farm.HasLostWrites());
}

// The first append is too large for a log record, so it suspends for the write of its block.
TEST(UnbufferedWriteTest, ConcurrentAppendIsNotOverwritten) {
  ExpectRuleIsNeeded("unbuffered_write_is_validated", [] {
    WriterFarm farm;
    const fs::HandleId handle = farm.OpenTrainedFile();
    const std::string data = GenerateBytes(2, 768 * kKiB);
    const auto append = farm.StartCall(kWriter, &PathClient::Write, handle, std::nullopt, data);
    farm.Call(kWriter, &PathClient::Write, handle, std::nullopt, "concurrent");
    EXPECT_TRUE(farm.WaitForCall(append));
    farm.Call(kWriter, &PathClient::Close, handle);
    const std::string contents = farm.ReadFile();
    farm.ExpectClean();
    return contents.contains(data) && contents.contains("concurrent");
  });
}

TEST(UnbufferedWriteTest, TruncationCarriesTheMarkOnlyIfWritesFollow) {
  WriterFarm farm;
  EXPECT_EQ(farm.CountRecords([&] { farm.RewriteFile(); }), 2);
  EXPECT_EQ(farm.CountRecords([&] { farm.RewriteFile(/*closes_duplicate=*/true); }), 3);
}

TEST(UnbufferedWriteTest, MarkOfATruncationLastsUntilTheClose) {
  for (const bool is_closed : {false, true}) {
    WriterFarm farm;
    farm.CountRecords([&] { farm.RewriteFile(); });
    const fs::HandleId handle = farm.OpenAndTruncateFile();
    if (is_closed) {
      farm.Call(kWriter, &PathClient::Close, handle);
    } else {
      farm.Call(kWriter, &PathClient::Write, handle, 0, "lost");
    }
    farm.KillAndRecover(kWriter, kPeer);
    EXPECT_EQ(farm.HasLostWrites(), !is_closed);
  }
}

TEST(UnbufferedWriteTest, MarkOfATruncationEndsAfterAFence) {
  WriterFarm farm;
  farm.CountRecords([&] { farm.RewriteFile(); });
  const fs::HandleId handle = farm.OpenAndTruncateFile();
  const Incarnation incarnation = farm.GetMembership(kWriter).GetIncarnation();
  farm.SetIsolated(kWriter, true);
  farm.WaitForRecovery(incarnation, kPeer);
  farm.SetIsolated(kWriter, false);
  farm.Call(kWriter, &PathClient::Write, handle, 0, "new");
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(farm.ReadFile(), "new");
  EXPECT_FALSE(farm.HasLostWrites());
}

}  // namespace
}  // namespace wutong::sim
