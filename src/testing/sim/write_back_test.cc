// The bounds of write-back: age, memory and transaction size, and what a close rewrites.
#include <fcntl.h>

#include "base/concatenate_buffers.h"
#include "fs/files/byte_ranges.h"
#include "sim/fault_test_fixture.h"
#include "sim_runtime/test_settings.h"

namespace wutong::sim {
namespace {

constexpr size_t kWriter = 3;
constexpr size_t kTinySlotBytes = 64 * kKiB;
constexpr size_t kTinyFileSystemBytes = kMiB;

FarmOptions MakeTinyOptions(uint64_t seed = 1) {
  node::MemoryBudget budget = node::DivideMemoryBudget(64 * kMiB, true);
  budget.log_bytes = kTinySlotBytes;
  budget.file_system_bytes = kTinyFileSystemBytes;
  return {.seed = seed, .node = {.memory_division = budget}};
}

int64_t GetWriterMetric(FaultTestFarm& farm, const std::string& name) {
  return farm.GetMachine(kWriter).GetMetrics().GetValue(name);
}

fs::HandleId CreateFile(FaultTestFarm& farm, const std::string& path) {
  return farm.Call(kWriter, &PathClient::Open, path, O_RDWR | O_CREAT);
}

void FenceWriter(FaultTestFarm& farm) {
  const Incarnation incarnation = farm.GetMembership(kWriter).GetIncarnation();
  farm.GetMachine(kWriter).Pause();
  farm.WaitForRecovery(incarnation, 0);
  farm.GetMachine(kWriter).Resume();
}

std::set<std::string> ListInterruptedPaths(FaultTestFarm& farm,
                                           fs::InterruptedWritesQuery query = {}) {
  std::set<std::string> paths;
  for (;;) {
    const fs::InterruptedWritesPage page =
        farm.RunTask(0, farm.GetFileSystem(0).ListInterruptedWrites(query)).value();
    for (const fs::InterruptedWrites& record : page.records) {
      EXPECT_EQ(record.omitted_count, 0);
      for (const auto& [inode, path] : record.paths) paths.insert(path);
    }
    if (!page.next_position) return paths;
    query.position = *page.next_position;
  }
}

TEST(WriteBackTest, UnclosedWritesSurvivePowerLossAfterThreeSeconds) {
  FaultTestFarm farm;
  Tree expected;
  for (const size_t size : {size_t{1}, 100 * kKiB, (3 * kMiB) + 1}) {
    const std::string path = fmt::format("/{}", size);
    farm.Call(kWriter, &PathClient::Write, CreateFile(farm, path), 0,
              expected[path] = GenerateBytes(size, size));
  }
  farm.RunFor(3s);
  farm.KillAndRecover(kWriter, 0);
  EXPECT_TRUE(farm.ReadTree(0) == expected);
}

TEST(WriteBackTest, WritesThatAFenceRolledBackAreCommittedWithoutAClose) {
  FaultTestFarm farm;
  farm.Call(kWriter, &PathClient::Write, CreateFile(farm, "/log"), 0, "line");
  FenceWriter(farm);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.RunFor(3s);
  farm.KillAndRecover(kWriter, 0);
  EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/log"), "line");
}

TEST(WriteBackTest, MemoryPressureCommitsTheOldestFilesFirst) {
  constexpr size_t kFileCount = 40;
  constexpr size_t kFileSize = 20 * kKiB;
  FaultTestFarm farm(MakeTinyOptions());
  for (size_t index = 0; index < kFileCount; ++index) {
    farm.Call(kWriter, &PathClient::Write, CreateFile(farm, fmt::format("/{:02}", index)), 0,
              GenerateBytes(index, kFileSize));
  }
  farm.RunFor(200ms);
  farm.KillAndRecover(kWriter, 0);
  std::vector<size_t> sizes;
  for (const auto& [path, contents] : farm.ReadTree(0)) sizes.push_back(contents.size());
  ASSERT_EQ(sizes.size(), kFileCount);
  EXPECT_TRUE(std::ranges::is_sorted(sizes, std::greater()));
  EXPECT_EQ(sizes[kFileCount - 8], kFileSize);
  EXPECT_EQ(sizes.back(), 0);
}

TEST(WriteBackTest, SynchronousAppendThatAFenceInterruptsIsStoredOnce) {
  for (const Duration delay : {0us, 100us, 300us, 1000us}) {
    FaultTestFarm farm;
    const fs::HandleId handle = CreateFile(farm, "/log");
    const auto write = farm.StartTask(
        kWriter, farm.GetFileSystem(kWriter).Write(
                     {.handle = handle, .data = Buffer::CopyFrom("line"), .is_synchronous = true}));
    farm.RunFor(delay);
    FenceWriter(farm);
    EXPECT_EQ(farm.WaitForCall(write).value(), 0);
    farm.KillAndRecover(kWriter, 0);
    EXPECT_EQ(farm.Call(0, &PathClient::ReadFile, "/log"), "line");
  }
}

TEST(WriteBackTest, RefusesWritableHandlesBeyondTheLimit) {
  FaultTestFarm farm({.node = {.memory_budget_bytes = kGiB}});
  fs::HandleId handle = 0;
  for (int count = 0; count < 32768; ++count) handle = CreateFile(farm, "/file");
  EXPECT_EQ(GetErrno(farm.TryCall(kWriter, &PathClient::WriteFile, "/refused", "")), ENFILE);
  EXPECT_TRUE(farm.ReadTree(kWriter) == (Tree{{"/file", ""}}));
  farm.Call(kWriter, &PathClient::Close, handle);
  farm.Call(kWriter, &PathClient::WriteFile, "/accepted", "");
  farm.ExpectClean();
}

// Writes several passes of strided pieces. Each stride puts a different limit under pressure.
void WriteHostileShapes(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  FaultTestFarm farm(MakeTinyOptions(seed));
  Random random(seed);
  const fs::HandleId handle = CreateFile(farm, "/file");
  fs::ByteRanges expected;
  for (int pass = 0; pass < 6; ++pass) {
    const auto stride = random.SelectValue<uint64_t>(
        {1, 3, 5000, 200 * kKiB, kMiB - 1, 7 * kMiB, fs::kPageSpan, kGiB * kKiB});
    const auto size = random.SelectValue<size_t>({1, 2, 4096, 20000});
    uint64_t offset = random.GenerateIndex(4 * kKiB);
    for (int count = 0; count < 300; ++count, offset += stride) {
      const std::string data = random.GenerateBytes(size);
      farm.Call(kWriter, &PathClient::Write, handle, offset, data);
      expected.Insert(offset, Buffer::CopyFrom(data));
      ASSERT_LE(GetWriterMetric(farm, "fs_buffered_bytes"), kTinyFileSystemBytes / 3);
    }
    if (random.GenerateBool(0.2)) FenceWriter(farm);
  }
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_LE(GetWriterMetric(farm, "wal_max_transaction_bytes"), kTinySlotBytes);
  EXPECT_EQ(GetWriterMetric(farm, "fs_buffered_bytes"), 0);
  ASSERT_TRUE(farm.WaitUntilHealthy());
  farm.KillAndRecover(kWriter, 0);

  const fs::HandleId reader = farm.Call(0, &PathClient::Open, "/file", O_RDONLY);
  for (const auto [begin, end] : expected.GetRuns()) {
    const uint64_t padded_end = std::min(end + 100, expected.GetEnd());
    ASSERT_TRUE(farm.Call(0, &PathClient::Read, reader, begin, end + 100 - begin) ==
                ConcatenateBuffers(expected.GetBytes(begin, padded_end)).GetView())
        << "offset=" << begin;
  }
  farm.Call(0, &PathClient::Close, reader);
  farm.Call(0, &PathClient::Unlink, "/file");
  farm.ExpectOnlyRootAfterFrees();
}

TEST(WriteBackTest, HostileShapesFitTinySlotsAndBudgets) {
  for (uint64_t seed = 1; seed <= sim_runtime::GetEnvironmentNumber("WUTONG_SEED_COUNT", 20);
       ++seed) {
    WriteHostileShapes(seed);
  }
}

TEST(WriteBackTest, PowerLossDuringLargeCommitLeavesAPrefixOfItsBatches) {
  constexpr uint64_t kWriteCount = 200;
  size_t partial_count = 0;
  for (Duration delay = 1ms; delay < 1s; delay *= 2) {
    FaultTestFarm farm(MakeTinyOptions());
    const fs::HandleId handle = CreateFile(farm, "/file");
    farm.RunFor(100ms);
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      farm.Call(kWriter, &PathClient::Write, handle, index * fs::kPageSpan, "x");
    }
    farm.StartCall(kWriter, &PathClient::Close, handle);
    farm.RunFor(delay);
    farm.Call(kWriter, &PathClient::MakeDirectory, "/sends-the-open-record");
    farm.KillAndRecover(kWriter, 0);

    const uint64_t size = farm.Call(0, &PathClient::GetAttributes, "/file").status.size;
    const fs::HandleId reader = farm.Call(0, &PathClient::Open, "/file", O_RDONLY);
    for (uint64_t offset = 0; offset < size; offset += fs::kPageSpan) {
      ASSERT_EQ(farm.Call(0, &PathClient::Read, reader, offset, 1), "x");
    }
    if (size > 0 && size < (kWriteCount - 1) * fs::kPageSpan) {
      ++partial_count;
      EXPECT_TRUE(ListInterruptedPaths(farm).contains("/file"));
    }
    farm.ExpectClean();
  }
  EXPECT_GT(partial_count, 0);
}

TEST(WriteBackTest, CloseAfterRollingRestartRewritesNothing) {
  FaultTestFarm farm({.node_count = 5});
  const fs::HandleId handle = CreateFile(farm, "/file");
  const std::string contents = GenerateBytes(1, 32 * kMiB);
  farm.Call(kWriter, &PathClient::Write, handle, 0, contents);
  for (const size_t index : {0, 1, 2, 4}) {
    farm.KillAndRecover(index, kWriter);
    farm.StartNode(index);
    ASSERT_TRUE(farm.WaitUntilHealthy());
  }
  farm.Call(kWriter, &PathClient::Close, handle);
  EXPECT_EQ(GetWriterMetric(farm, "fs_rewritten_bytes_total"), 0);
  farm.KillAndRecover(kWriter, 0);
  EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/file") == contents);
}

TEST(WriteMarksTest, MarkOutlivesFlushAndFollowsRename) {
  FaultTestFarm farm;
  farm.Call(0, &PathClient::WriteFile, "/unchanged", "old");
  farm.Call(0, &PathClient::WriteFile, "/temporary", "old");
  const fs::HandleId handle = CreateFile(farm, "/temporary");
  farm.Call(kWriter, &PathClient::Write, handle, 0, "first half");
  ASSERT_TRUE(farm.RunTask(kWriter, farm.GetFileSystem(kWriter).Flush(handle)));
  CreateFile(farm, "/unchanged");
  farm.Call(0, &PathClient::WriteFile, "/buffered", "old");
  farm.Call(kWriter, &PathClient::Write, CreateFile(farm, "/buffered"), 0, "only buffered");
  farm.Call(kWriter, &PathClient::Rename, "/temporary", "/frame", fs::RenameMode::kReplace);
  farm.KillAndRecover(kWriter, 0);
  EXPECT_EQ(ListInterruptedPaths(farm), (std::set<std::string>{"/buffered", "/frame"}));
  EXPECT_TRUE(ListInterruptedPaths(farm, {.owner = 1000}).empty());
  for (const char* path : {"/buffered", "/frame"}) farm.Call(0, &PathClient::Unlink, path);
  EXPECT_TRUE(ListInterruptedPaths(farm).empty());
}

// One record has the truncation and both marks, and the other the data.
TEST(WriteMarksTest, MarksOfConsecutiveWritersNeedNoFurtherRecord) {
  constexpr int kWriteCount = 20;
  FaultTestFarm farm;
  farm.Call(kWriter, &PathClient::WriteFile, "/file", "old");
  const int64_t record_count = GetWriterMetric(farm, "wal_records_total");
  for (int i = 0; i < kWriteCount; ++i) farm.Call(kWriter, &PathClient::WriteFile, "/file", "new");
  EXPECT_EQ(GetWriterMetric(farm, "wal_records_total"), record_count + (int64_t{2} * kWriteCount));
}

TEST(WriteMarksTest, NodeThatOutlivesItsFenceKeepsOnlyTheFilesThatFailed) {
  FaultTestFarm farm;
  std::map<std::string, fs::HandleId> handles;
  for (const char* path : {"/completed", "/conflicting", "/still-open"}) {
    farm.Call(kWriter, &PathClient::Write, handles[path] = CreateFile(farm, path), 0, "first half");
  }
  farm.RunFor(100ms);
  farm.GetMachine(kWriter).Pause();
  farm.Call(0, &PathClient::WriteFile, "/conflicting", "of a peer");
  farm.GetMachine(kWriter).Resume();
  farm.Call(kWriter, &PathClient::Close, handles["/completed"]);
  farm.RunFor(5s);
  EXPECT_EQ(ListInterruptedPaths(farm), std::set<std::string>{"/conflicting"});
  farm.KillAndRecover(kWriter, 0);
  EXPECT_EQ(ListInterruptedPaths(farm), (std::set<std::string>{"/conflicting", "/still-open"}));
}

TEST(WriteMarksTest, ListsDroppedCreateUntilItsNameExists) {
  FaultTestFarm farm;
  farm.Call(kWriter, &PathClient::MakeDirectory, "/shot");
  const fs::HandleId handle = CreateFile(farm, "/shot/frame");
  const file_lock::FileLock lock{{file_lock::FileLockType::kExclusive}, /*owner=*/1, handle};
  ASSERT_TRUE(farm.RunTask(kWriter, farm.GetFileSystem(kWriter).SetFileLock(lock, nullptr)));
  FenceWriter(farm);
  EXPECT_EQ(GetErrno(farm.TryCall(kWriter, &PathClient::Close, handle)), EIO);
  farm.RunFor(5s);
  ASSERT_EQ(GetErrno(farm.TryCall(0, &PathClient::GetAttributes, "/shot/frame")), ENOENT);
  EXPECT_EQ(ListInterruptedPaths(farm), std::set<std::string>{"/shot/frame"});
  EXPECT_TRUE(ListInterruptedPaths(farm, {.owner = 1000}).empty());
  farm.Call(0, &PathClient::WriteFile, "/shot/frame", "of a rerun");
  EXPECT_TRUE(ListInterruptedPaths(farm).empty());
}

TEST(WriteMarksTest, ListsThousandsOfLongPathsInPages) {
  FaultTestFarm farm;
  std::string directory;
  for (int depth = 0; depth < 15; ++depth) {
    farm.Call(kWriter, &PathClient::MakeDirectory, directory += "/" + std::string(255, 'd'));
  }
  std::set<std::string> expected;
  std::set<std::string> lost_paths;
  for (int index = 0; index < 3000; ++index) {
    const std::string path = fmt::format("{}/{}", directory, index);
    const fs::HandleId handle = CreateFile(farm, path);
    expected.insert(path);
    if (index % 10 != 0) {
      farm.Call(kWriter, &PathClient::Write, handle, 0, "x");
      lost_paths.insert(path);
      continue;
    }
    farm.RunTask(kWriter, farm.GetFileSystem(kWriter).Close(handle, fs::CloseKind::kInterrupted));
  }
  farm.RunFor(100ms);
  farm.KillAndRecover(kWriter, 0);
  EXPECT_TRUE(ListInterruptedPaths(farm, {.removes_records = true}) == expected);
  EXPECT_TRUE(ListInterruptedPaths(farm) == lost_paths);
}

}  // namespace
}  // namespace wutong::sim
