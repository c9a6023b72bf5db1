// An append that takes several transactions is visible whole or not at all.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;
constexpr size_t kPeer = 4;
constexpr size_t kPartSize = kMiB - 100;

// The parameter is the file's size before the append.
class StagedAppendTest : public testing::TestWithParam<uint64_t> {
 protected:
  StagedAppendTest() {
    farm_.Call(kWriter, &PathClient::Write, handle_, GetParam() - 3, "old");
    AppendParts(5);
    farm_.RunFor(5s);
  }

  void AppendParts(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const std::string part = GenerateBytes(record_.size(), kPartSize);
      const fs::WriteRequest write{.handle = handle_,
                                   .data = Buffer::CopyFrom(part),
                                   .may_be_continued = true,
                                   .expected_append_offset = GetParam() + record_.size()};
      EXPECT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Write(write)));
      record_ += part;
    }
  }
  // Returns the contents from "old" on.
  std::string ReadTail(size_t index) {
    const fs::HandleId handle = farm_.Call(index, &PathClient::Open, "/log", O_RDONLY);
    std::string data = farm_.Call(index, &PathClient::Read, handle, GetParam() - 3, 48 * kMiB);
    farm_.Call(index, &PathClient::Close, handle);
    return data;
  }
  void WriteOnPeer(std::optional<uint64_t> offset) {
    const fs::HandleId handle = farm_.Call(kPeer, &PathClient::Open, "/log", O_WRONLY);
    farm_.Call(kPeer, &PathClient::Write, handle, offset, "peer");
    farm_.Call(kPeer, &PathClient::Close, handle);
  }
  void TearDown() override {
    farm_.RunFor(10s);
    farm_.ExpectClean();
  }

  FaultTestFarm farm_{{.node_count = 5, .diskless_node_count = 2}};
  const fs::HandleId handle_ = farm_.Call(kWriter, &PathClient::Open, "/log", O_WRONLY | O_CREAT);
  const fs::InodeNumber inode_ = farm_.Call(kWriter, &PathClient::GetAttributes, "/log").inode;
  std::string record_;
};

TEST_P(StagedAppendTest, IsReadableLocallyAndDurableSoonAfterItsCallEnds) {
  EXPECT_TRUE(ReadTail(kWriter) == "old" + record_);
  farm_.GetFileSystem(kWriter).EndAppend(inode_);
  farm_.RunFor(3s);
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(ReadTail(kPeer) == "old" + record_);
}

TEST_P(StagedAppendTest, CrashDuringAnotherCallersFlushLeavesNoneOfIt) {
  farm_.StartTask(kWriter, farm_.GetFileSystem(kWriter).SyncAllFiles());
  for (int count = 0; count < 4; ++count) {
    AppendParts(1);
    farm_.RunFor(4s);
  }
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(ReadTail(kPeer) == "old");
}

TEST_P(StagedAppendTest, CrashLeavesNoneOfItInAPreallocationBeyondTheSize) {
  constexpr uint64_t kPreallocatedBytes = 12 * kMiB;
  ASSERT_TRUE(
      farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Allocate(
                                 handle_, FALLOC_FL_KEEP_SIZE, GetParam(), kPreallocatedBytes)));
  const std::string committed = "old" + record_;
  AppendParts(4);
  farm_.RunFor(5s);
  farm_.KillAndRecover(kWriter, kPeer);
  WriteOnPeer(GetParam() + kPreallocatedBytes - 4);
  std::string expected = committed;
  expected.resize(3 + kPreallocatedBytes - 4);
  EXPECT_TRUE(ReadTail(kPeer) == expected + "peer");
}

TEST_P(StagedAppendTest, CrashAfterALongStallDuringAFlushLeavesNoneOfIt) {
  // A mount reports no end of an append while one of its requests is stalled.
  struct StalledMount final : fs::KernelCache {
    void InvalidateInode(fs::InodeNumber /*inode*/) override {}
    void InvalidateAbsences(fs::InodeNumber /*directory*/) override {}
    void InvalidateName(fs::InodeNumber /*inode*/) override {}
  } mount;
  farm_.GetFileSystem(kWriter).SetKernelCache(&mount);
  farm_.StartTask(kWriter, farm_.GetFileSystem(kWriter).SyncAllFiles());
  farm_.RunFor(1min);
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(ReadTail(kPeer) == "old");
}

TEST_P(StagedAppendTest, FlushCommitsItButNoneOfTheNextAppend) {
  const auto flush = farm_.StartTask(kWriter, farm_.GetFileSystem(kWriter).Flush(handle_));
  farm_.RunFor(1s);
  farm_.GetFileSystem(kWriter).EndAppend(inode_);
  const std::string first_record = record_;
  AppendParts(3);
  EXPECT_TRUE(farm_.WaitForCall(flush));
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(ReadTail(kPeer) == "old" + first_record);
}

// An expected failure: each request of a synchronous call may be its last one.
TEST_P(StagedAppendTest, CrashLeavesNoneOfItIfItIsSynchronous) {
  const fs::WriteRequest write{.handle = handle_,
                               .data = Buffer::CopyFrom(GenerateBytes(0, kPartSize)),
                               .is_synchronous = true,
                               .may_be_continued = true,
                               .expected_append_offset = GetParam() + record_.size()};
  ASSERT_TRUE(farm_.RunTask(kWriter, farm_.GetFileSystem(kWriter).Write(write)));
  farm_.KillAndRecover(kWriter, kPeer);
  const size_t tail_size = ReadTail(kPeer).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(tail_size, 3), "tail_size");
}

TEST_P(StagedAppendTest, CrashLeavesNoneOfItBelowALaterWrite) {
  farm_.KillAndRecover(kWriter, kPeer);
  EXPECT_TRUE(ReadTail(kPeer) == "old");
  WriteOnPeer(GetParam() + (3 * kMiB));
  EXPECT_TRUE(ReadTail(0) == "old" + std::string(3 * kMiB, '\0') + "peer");
}

TEST_P(StagedAppendTest, CrashLeavesNoneOfItBelowALaterSize) {
  farm_.KillAndRecover(kWriter, kPeer);
  const fs::AttributeChanges changes{.size = GetParam() + (3 * kMiB)};
  EXPECT_TRUE(farm_.RunTask(kPeer, farm_.GetFileSystem(kPeer).SetAttributes(inode_, changes)));
  EXPECT_TRUE(ReadTail(0) == "old" + std::string(3 * kMiB, '\0'));
}

TEST_P(StagedAppendTest, RemovalAfterACrashFreesIt) {
  farm_.KillAndRecover(kWriter, kPeer);
  farm_.ExpectClean();
  farm_.Call(kPeer, &PathClient::Unlink, "/log");
  farm_.ExpectOnlyRootAfterFrees();
}

TEST_P(StagedAppendTest, ContinuesAfterAFence) {
  farm_.GetMachine(kWriter).Pause();
  EXPECT_TRUE(ReadTail(kPeer) == "old");
  farm_.GetMachine(kWriter).Resume();
  AppendParts(3);
  farm_.Call(kWriter, &PathClient::Close, handle_);
  EXPECT_TRUE(ReadTail(kPeer) == "old" + record_);
}

TEST_P(StagedAppendTest, FailsIfAPeerAppendsDuringAFence) {
  farm_.GetMachine(kWriter).Pause();
  WriteOnPeer(std::nullopt);
  farm_.GetMachine(kWriter).Resume();
  EXPECT_EQ(GetErrno(farm_.TryCall(kWriter, &PathClient::Close, handle_)), EIO);
  EXPECT_TRUE(ReadTail(kWriter) == "oldpeer");
}

TEST_P(StagedAppendTest, RandomFencesShowAPeerOnlyWholeCalls) {
  Random random(farm_.GetSimulator().GetSeed());
  std::set<size_t> call_ends{0};
  for (int step = 0; step < 12; ++step) {
    AppendParts(1 + random.GenerateIndex(3));
    if (random.GenerateBool()) {
      farm_.GetFileSystem(kWriter).EndAppend(inode_);
      call_ends.insert(record_.size());
    }
    farm_.RunFor(Duration(1us) * (1 << random.GenerateIndex(23)));
    farm_.GetMachine(kWriter).Pause();
    const std::string visible = ReadTail(kPeer).substr(3);
    EXPECT_TRUE(call_ends.contains(visible.size()) && record_.starts_with(visible));
    farm_.GetMachine(kWriter).Resume();
    ASSERT_TRUE(farm_.WaitUntilHealthy());
    farm_.RunFor(2min);
  }
  farm_.Call(kWriter, &PathClient::Close, handle_);
  EXPECT_TRUE(ReadTail(kPeer) == "old" + record_);
}

INSTANTIATE_TEST_SUITE_P(InlineAndMapped, StagedAppendTest,
                         testing::Values(3, fs::kPageSpan - kMiB - 7));

}  // namespace
}  // namespace wutong::sim
