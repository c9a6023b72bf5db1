// The space of fallocate(2), and overwrites on a full cluster.
#include <gtest/gtest-spi.h>

#include "sim/small_farm.h"

namespace wutong::sim {
namespace {

constexpr uint64_t kPreallocatedBytes = 140 * kMiB;  // Fits on three disks, but not on two.

fs::HandleId PreallocateFile(SmallFarm& farm, size_t index, uint64_t size = kPreallocatedBytes) {
  const fs::HandleId handle = farm.Call(index, &PathClient::Open, "/volume", O_WRONLY | O_CREAT);
  EXPECT_TRUE(farm.RunTask(index, farm.GetFileSystem(index).Allocate(handle, 0, 0, size)));
  return handle;
}

// Expects every write and the close to succeed, and a peer to read the data.
void ExpectOverwriteIsStored(SmallFarm& farm, size_t index, fs::HandleId handle,
                             uint64_t size = kPreallocatedBytes, char value = 'x') {
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    ASSERT_TRUE(farm.TryCall(index, &PathClient::Write, handle, offset, std::string(kMiB, value)))
        << "offset=" << offset;
  }
  ASSERT_TRUE(farm.TryCall(index, &PathClient::Close, handle));
  EXPECT_EQ(std::ranges::count(farm.Call(0, &PathClient::ReadFile, "/volume"), value), size);
}

TEST(PreallocationTest, SpaceOutlastsCloseAndWritesOfAnyNode) {
  constexpr uint64_t kSize = 60 * kMiB;
  SmallFarm farm;
  farm.Call(1, &PathClient::Close, PreallocateFile(farm, 1, kSize));
  // Each report of the controller could give the peer new credit.
  for (int round = 0; round < 40; ++round) {
    farm.FillFile(0, fmt::format("/{}", round), 256 * kKiB);
    farm.RunFor(4s);
  }
  EXPECT_LT(farm.GetUsage(2).available_bytes, 4 * kMiB);
  for (const size_t index : {1, 2}) {
    const fs::HandleId handle = farm.Call(index, &PathClient::Open, "/volume", O_WRONLY);
    ExpectOverwriteIsStored(farm, index, handle, kSize, static_cast<char>('a' + index));
  }
  EXPECT_LT(farm.FillFile(0, "/second"), 4 * kMiB);
  farm.Call(2, &PathClient::WriteFile, "/volume", "");
  EXPECT_NEAR(farm.FillFile(0, "/third"), kSize, 4 * kMiB);
  farm.ExpectClean();
}

TEST(PreallocationTest, PartialOverwritesOnFullClusterAddNoDiskUsage) {
  constexpr uint64_t kSize = 20 * kMiB;
  SmallFarm farm;
  const fs::HandleId handle = PreallocateFile(farm, 1, kSize);
  farm.FillFile(0, "/fill", 64 * kKiB);
  std::string expected(kSize, '\0');
  for (uint64_t offset = 700 * kKiB; offset + kMiB < kSize; offset += kMiB) {
    const std::string data = GenerateBytes(offset, 400 * kKiB);
    ASSERT_TRUE(farm.TryCall(1, &PathClient::Write, handle, offset, data));
    expected.replace(offset, data.size(), data);
  }
  EXPECT_EQ(
      GetErrno(farm.TryCall(1, &PathClient::Write, handle, kSize - 1, std::string(kMiB, 'x'))),
      ENOSPC);
  farm.Call(1, &PathClient::Close, handle);
  EXPECT_LE(farm.Call(0, &PathClient::GetAttributes, "/volume").status.allocated_bytes,
            kSize + kMiB);
  EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/volume") == expected);
}

TEST(PreallocationTest, KeepsInlineStoredAndConcurrentWrites) {
  constexpr uint64_t kSize = 70 * kMiB;
  SmallFarm farm;
  farm.Call(0, &PathClient::WriteFile, "/volume", "inline");
  const fs::HandleId handle = farm.Call(1, &PathClient::Open, "/volume", O_WRONLY);
  const fs::HandleId peer_handle = farm.Call(2, &PathClient::Open, "/volume", O_WRONLY);
  ASSERT_TRUE(farm.RunTask(1, farm.GetFileSystem(1).Allocate(handle, 0, kSize - 5, 5)));
  std::string expected = "inline";
  expected.resize(kSize);
  const auto call =
      farm.StartTask(1, farm.GetFileSystem(1).Allocate(handle, FALLOC_FL_KEEP_SIZE, 0, 2 * kSize));
  for (uint64_t offset = 100; offset < kSize; offset += 3 * kMiB) {
    farm.Call(2, &PathClient::Write, peer_handle, offset, "peer");
    farm.Call(1, &PathClient::Write, handle, offset + 4, "local");
    expected.replace(offset, 9, "peerlocal");
  }
  ASSERT_TRUE(farm.WaitForCall(call));
  EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/volume") == expected);
  EXPECT_EQ(farm.RunTask(1, farm.GetFileSystem(1).Seek(handle, 0, SEEK_HOLE)).value(), kSize);
  farm.ExpectClean();
}

TEST(PreallocationTest, ExcessiveSizeChangesNothing) {
  SmallFarm farm;
  const fs::HandleId handle = PreallocateFile(farm, 1, 100 * kMiB);
  EXPECT_EQ(
      GetErrno(farm.RunTask(1, farm.GetFileSystem(1).Allocate(handle, 0, 100 * kMiB, 80 * kMiB))),
      ENOSPC);
  EXPECT_EQ(farm.Call(0, &PathClient::GetAttributes, "/volume").status.size, 100 * kMiB);
}

TEST(PreallocationTest, ContinuesAfterAFence) {
  SmallFarm farm({.node_count = 4, .diskless_node_count = 1, .disk_size = kSmallDiskSize});
  const fs::HandleId handle = farm.Call(3, &PathClient::Open, "/volume", O_WRONLY | O_CREAT);
  const auto call = farm.StartTask(3, farm.GetFileSystem(3).Allocate(handle, 0, 0, 100 * kMiB));
  ASSERT_TRUE(farm.GetSimulator().RunUntil(
      [&] {
        return farm.GetStore(0).GetUsage().used_bytes + farm.GetStore(1).GetUsage().used_bytes >
               20 * kMiB;
      },
      10s));
  ASSERT_FALSE(call->has_value());
  farm.GetMachine(3).Pause();
  farm.RunFor(20s);
  farm.GetMachine(3).Resume();
  ASSERT_TRUE(farm.WaitForCall(call));
  EXPECT_EQ(farm.Call(0, &PathClient::GetAttributes, "/volume").status.allocated_bytes, 100 * kMiB);
  farm.ExpectClean();
}

TEST(PreallocationTest, SpaceOutlastsAFence) {
  SmallFarm farm({.node_count = 4, .diskless_node_count = 1, .disk_size = kSmallDiskSize});
  const fs::HandleId handle = PreallocateFile(farm, 3);
  farm.GetMachine(3).Pause();
  farm.RunFor(20s);
  farm.FillFile(0, "/first");
  farm.GetMachine(3).Resume();
  farm.RunFor(20s);
  farm.FillFile(0, "/second");
  ExpectOverwriteIsStored(farm, 3, handle);
}

TEST(PreallocationTest, SpaceOutlastsADrain) {
  SmallFarm farm;
  const fs::HandleId handle = PreallocateFile(farm, 1);
  ASSERT_TRUE(farm.RequestDrain(0, 2));
  farm.RunFor(1min);
  EXPECT_TRUE(farm.RunTask(1, farm.GetFileSystem(1).Allocate(handle, 0, 0, kPreallocatedBytes)));
  ExpectOverwriteIsStored(farm, 1, handle);
}

TEST(PreallocationTest, SpaceBesideAnOfflineDiskIsUsable) {
  SmallFarm farm({.node_count = 4, .disk_size = kSmallDiskSize});
  ASSERT_TRUE(farm.RequestDrain(0, 3));
  farm.RunFor(1min);
  farm.GetMachine(3).Pause();
  farm.RunFor(20s);
  const fs::HandleId handle = PreallocateFile(farm, 1);
  farm.FillFile(0, "/fill");
  ExpectOverwriteIsStored(farm, 1, handle);
}

TEST(PreallocationTest, SpaceOutlastsARepairThatFillsTheDisks) {
  constexpr uint64_t kSize = 24 * kMiB;
  SmallFarm farm;
  for (size_t i = 0; i < 96; ++i) farm.FillFile(i % 3, fmt::format("/{}", i), kMiB, kMiB);
  farm.RunFor(10s);
  farm.KillAndRecover(2, 0);
  const fs::HandleId handle = PreallocateFile(farm, 1, kSize);
  farm.FillFile(0, "/fill");
  farm.RunFor(20min);
  ExpectOverwriteIsStored(farm, 1, handle, kSize);
}

// An expected failure: each overwrite needs a second block until the first is freed.
TEST(PreallocationTest, SpaceOutlastsSubstitutesThatFillUp) {
  constexpr uint64_t kSize = 60 * kMiB;
  SmallFarm farm;
  const fs::HandleId handle = PreallocateFile(farm, 1, kSize);
  farm.FillFile(0, "/fill");
  farm.RunFor(10s);
  farm.KillAndRecover(2, 0);
  Result<> result;
  for (uint64_t offset = 0; result && offset < kSize; offset += kMiB) {
    result = farm.TryCall(1, &PathClient::Write, handle, offset, std::string(kMiB, 'x'));
  }
  ASSERT_TRUE(result || GetErrno(result) == ENOSPC);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result), "result");
}

TEST(PreallocationTest, SpaceOutlastsLockEvictionAndTheRemovalOfOtherFiles) {
  SmallFarm farm(
      {.node_count = 3, .disk_size = kSmallDiskSize, .node = {.memory_budget_bytes = 8 * kMiB}});
  const fs::HandleId handle = PreallocateFile(farm, 1);
  for (int index = 0; index < 4000; ++index) {
    farm.Call(1, &PathClient::WriteFile, fmt::format("/{}", index), "");
  }
  for (const std::string& name : farm.Call(0, &PathClient::ListDirectory, "/")) {
    if (name != "volume") farm.Call(0, &PathClient::Unlink, "/" + name);
  }
  farm.FillFile(0, "/fill");
  ExpectOverwriteIsStored(farm, 1, handle);
}

TEST(PreallocationTest, SpaceBeyondTheSizeServesAppendsOfAnyNode) {
  constexpr uint64_t kSize = 70 * kMiB;
  SmallFarm farm;
  farm.Call(1, &PathClient::WriteFile, "/log", "inline");
  const fs::HandleId handle = farm.Call(1, &PathClient::Open, "/log", O_WRONLY);
  ASSERT_TRUE(
      farm.RunTask(1, farm.GetFileSystem(1).Allocate(handle, FALLOC_FL_KEEP_SIZE, 0, kSize)));
  farm.Call(1, &PathClient::Close, handle);
  EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/log"), "inline");
  farm.FillFile(0, "/fill");

  std::string expected = "inline";
  for (size_t index = 0; expected.size() + kMiB < kSize; index = (index + 1) % 3) {
    const fs::HandleId appender = farm.Call(index, &PathClient::Open, "/log", O_WRONLY);
    const std::string data = GenerateBytes(expected.size(), kMiB);
    ASSERT_TRUE(farm.TryCall(index, &PathClient::Write, appender, std::nullopt, data))
        << "size=" << expected.size();
    farm.Call(index, &PathClient::Close, appender);
    expected += data;
  }
  EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/log") == expected);
  farm.ExpectClean();
}

TEST(PreallocationTest, SpaceBeyondTheSizeEndsWithATruncationOrRemoval) {
  constexpr uint64_t kSize = 70 * kMiB;
  SmallFarm farm;
  fs::FileSystem& file_system = farm.GetFileSystem(1);
  const fs::HandleId handle = farm.Call(1, &PathClient::Open, "/log", O_WRONLY | O_CREAT);
  const auto preallocate = [&] {
    ASSERT_TRUE(farm.RunTask(1, file_system.Allocate(handle, FALLOC_FL_KEEP_SIZE, 0, kSize)));
  };
  // Returns the allocated bytes.
  const auto set_size = [&](uint64_t size) {
    const fs::InodeNumber inode = farm.Call(1, &PathClient::GetAttributes, "/log").inode;
    EXPECT_TRUE(farm.RunTask(1, file_system.SetAttributes(inode, {.size = size})));
    farm.RunFor(10s);
    return farm.Call(0, &PathClient::GetAttributes, "/log").status.allocated_bytes;
  };
  preallocate();
  EXPECT_EQ(set_size(kMiB), kSize);
  EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/log") == std::string(kMiB, '\0'));
  EXPECT_EQ(set_size(kMiB), kMiB);
  preallocate();
  farm.Call(1, &PathClient::Close, handle);
  farm.Call(0, &PathClient::Unlink, "/log");
  farm.ExpectOnlyRootAfterFrees();
}

TEST(PreallocationTest, LateFailureKeepsTheSize) {
  SmallFarm farm;
  std::array<fs::HandleId, 2> handles{};
  std::array<PendingCall<void>, 2> calls;
  // Each range fits by itself.
  for (size_t index = 0; index < 2; ++index) {
    handles[index] =
        farm.Call(index, &PathClient::Open, fmt::format("/{}", index), O_WRONLY | O_CREAT);
  }
  for (size_t index = 0; index < 2; ++index) {
    calls[index] = farm.StartTask(
        index, farm.GetFileSystem(index).Allocate(handles[index], 0, 0, kPreallocatedBytes));
  }
  size_t late_failure_count = 0;
  for (size_t index = 0; index < 2; ++index) {
    const Result<> result = farm.WaitForCall(calls[index]);
    const fs::InodeStatus status =
        farm.Call(2, &PathClient::GetAttributes, fmt::format("/{}", index)).status;
    EXPECT_EQ(status.size, result ? kPreallocatedBytes : 0);
    late_failure_count += !result && status.allocated_bytes > 0;
  }
  EXPECT_GT(late_failure_count, 0);
  farm.ExpectClean();
}

}  // namespace
}  // namespace wutong::sim
