// The write buffers hold only what the disks can store within the 5 s after a write.
#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;
constexpr size_t kFileCount = 128;

FarmOptions MakeOptionsWithLargeBuffers() {
  return {
      .diskless_node_count = 1, .disk_size = 32 * kGiB, .node = {.memory_budget_bytes = 2 * kGiB}};
}

void SetDiskRate(FaultTestFarm& farm, uint64_t bytes_per_second) {
  for (size_t index = 0; index < kWriter; ++index) {
    farm.GetMachine(index).GetDisk().GetOptions().bytes_per_second = bytes_per_second;
  }
}

// Writes `contents` to each of kFileCount new files, and leaves them open.
void WriteOpenFiles(FaultTestFarm& farm, const std::string& contents) {
  std::vector<fs::HandleId> handles;
  handles.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    handles.push_back(
        farm.Call(kWriter, &PathClient::Open, fmt::format("/{}", index), O_RDWR | O_CREAT));
  }
  for (const fs::HandleId handle : handles)
    farm.Call(kWriter, &PathClient::Write, handle, 0, contents);
}

TEST(WriteBacklogTest, WritesAreDurableWithinFiveSecondsOnSlowDisks) {
  FaultTestFarm farm(MakeOptionsWithLargeBuffers());
  const std::string contents = GenerateBytes(1, kMiB);
  SetDiskRate(farm, 8 * kMiB);
  WriteOpenFiles(farm, contents);
  farm.RunFor(5s);
  farm.KillNode(kWriter, /*is_power_loss=*/true);
  SetDiskRate(farm, 0);
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_TRUE(farm.Call(0, &PathClient::ReadFile, fmt::format("/{}", index)) == contents)
        << "index=" << index;
  }
}

// Kills the writer 5 s after its last write, and returns how many files lack their contents.
size_t CountLostFiles(FaultTestFarm& farm, const std::string& contents) {
  farm.RunFor(5s);
  farm.KillNode(kWriter, /*is_power_loss=*/true);
  SetDiskRate(farm, 0);
  size_t lost_count = 0;
  for (size_t index = 0; index < kFileCount; ++index) {
    lost_count += farm.TryCall(0, &PathClient::ReadFile, fmt::format("/{}", index)) != contents;
  }
  return lost_count;
}

TEST(WriteBacklogTest, LimitFollowsVerySlowDisks) {
  FaultTestFarm farm(MakeOptionsWithLargeBuffers());
  const std::string contents = GenerateBytes(1, 768 * kKiB);
  SetDiskRate(farm, 2 * kMiB);
  WriteOpenFiles(farm, contents);
  EXPECT_EQ(CountLostFiles(farm, contents), 0);
}

// An expected failure: the node has accepted all writes before any commit has shown the rate.
TEST(WriteBacklogTest, FirstBurstOnVerySlowDisksIsDurableWithinFiveSeconds) {
  FaultTestFarm farm(MakeOptionsWithLargeBuffers());
  const std::string contents = GenerateBytes(1, 160 * kKiB);
  SetDiskRate(farm, 2 * kMiB);
  WriteOpenFiles(farm, contents);
  const size_t lost_count = CountLostFiles(farm, contents);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// An expected failure: each repetition of the commits takes the disks offline again.
TEST(WriteBacklogTest, BurstEndsOnDisksOfOneMebibytePerSecond) {
  SetLogLevel(LogLevel::kOff);
  FaultTestFarm farm(MakeOptionsWithLargeBuffers());
  SetDiskRate(farm, kMiB);
  std::vector<PendingCall<void>> calls;
  calls.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    calls.push_back(farm.StartCall(kWriter, &PathClient::WriteFile, fmt::format("/{}", index),
                                   GenerateBytes(1, 512 * kKiB)));
  }
  farm.RunFor(10min);
  SetLogLevel(LogLevel::kWarning);
  const auto pending_count = std::ranges::count_if(calls, [](const auto& call) { return !*call; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(pending_count, 0), "pending_count");
}

TEST(WriteBacklogTest, WritersGetTheBandwidthOfFastDisks) {
  constexpr uint64_t kDiskBytesPerSecond = 200 * kMiB;
  FaultTestFarm farm(MakeOptionsWithLargeBuffers());
  SetDiskRate(farm, kDiskBytesPerSecond);
  const Duration start_time = farm.GetSimulator().GetTime();
  WriteOpenFiles(farm, GenerateBytes(1, kMiB));
  // Three disks store two replicas.
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time,
            Duration(1s) * kFileCount * kMiB * 2 / (3 * kDiskBytesPerSecond));
}

}  // namespace
}  // namespace wutong::sim
