// Bounds what an operation costs when all nodes use one name, on a simulated cluster with a
// ModelKernel on each node. Every frame takes kRoundTrip / 2, so the duration of all operations
// gives the serial round trips of one.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRoundTrip = 4ms;
constexpr int kFirstMethod = 20;  // The earlier ones are the controller's.
constexpr int kMethodLimit = 128;

struct OperationCost {
  double round_trip_count = 0;
  double call_count = 0;
};

// The parameter is the number of nodes.
class HotNameCostTest : public testing::TestWithParam<size_t>, public sim::FaultTestFarm {
 protected:
  using Program = std::function<Task<Result<>>(ModelProcess&, size_t index)>;

  HotNameCostTest()
      : FaultTestFarm({.node_count = GetParam(),
                       .disk_size = 128 * kMiB,
                       .node = {.connects_in_advance = true}}) {
    for (size_t index = 0; index < GetParam(); ++index) {
      auto& mount = GetMachine(index).Adopt(std::make_unique<ScriptedMount>(
          GetMachine(index), GetFileSystem(index), KernelFeatures{true, true}));
      kernels_.push_back(&mount.GetKernel());
      mount.GetKernel().DisableDelaysAndEvictions();
    }
    RunFor(10s);  // Opens the connections.
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = kRoundTrip * 9 / 20;
    network.max_latency = kRoundTrip * 11 / 20;
    Call(0, &PathClient::MakeDirectory, "/job");
    Call(0, &PathClient::WriteFile, "/job/file", "");
  }

  int64_t CountCalls() {
    int64_t count = 0;
    for (int method = kFirstMethod; method < kMethodLimit; ++method) {
      count += SumMetric(fmt::format("rpc_method_{}_requests_total", method));
    }
    return count;
  }

  // Runs `program`, which makes `operations_per_node` operations, on all nodes at once.
  OperationCost MeasureProgram(int operations_per_node, const Program& program) {
    const auto run_process = [&](size_t index) -> Task<Result<>> {
      co_await Sleep(GetSimulator().GetRandom().GenerateDuration(0ms, 10 * kRoundTrip));
      ModelProcess process(*kernels_[index], /*uid=*/0);
      co_return co_await program(process, index);
    };
    const Duration start_time = GetSimulator().GetTime();
    const int64_t call_count = CountCalls();
    std::vector<sim::PendingCall<void>> calls;
    calls.reserve(GetParam());
    for (size_t index = 0; index < GetParam(); ++index) {
      calls.push_back(StartTask(index, run_process(index)));
    }
    for (const auto& call : calls) EXPECT_EQ(GetErrno(WaitForCall(call)), 0);
    const auto operation_count = static_cast<double>(operations_per_node * GetParam());
    const OperationCost cost{
        (1.0 * (GetSimulator().GetTime() - start_time) / kRoundTrip) / operation_count,
        static_cast<double>(CountCalls() - call_count) / operation_count};
    return cost;
  }

  // Node 0 writes `contents` at the start of the file, and closes it.
  int64_t CountRefreshesOfOverwrite(const std::string& contents) {
    const std::string metric = "rpc_method_87_requests_total";
    const int64_t refresh_count = SumMetric(metric);
    const fs::HandleId handle = Call(0, &PathClient::Open, "/job/file", O_WRONLY);
    Call(0, &PathClient::Write, handle, 0, contents);
    Call(0, &PathClient::Close, handle);
    return SumMetric(metric) - refresh_count;
  }

  std::vector<ModelKernel*> kernels_;
};

std::string FormatLine(size_t index, int line_number) {
  return fmt::format("{:03} {}\n", index, line_number);
}

// Like Python's open(), which also calls fstat(2) and lseek(2).
Task<Result<ModelProcess::Descriptor>> OpenAndGetStatus(ModelProcess& process, uint32_t flags) {
  const auto file = CO_TRY(co_await process.OpenFile("job/file", flags));
  for (int count = 0; count < 2; ++count) CO_TRY(co_await process.GetStatus(file.inode));
  co_return file;
}

TEST_P(HotNameCostTest, OpenAppendAndClose) {
  constexpr int kLineCount = 5;
  const OperationCost cost =
      MeasureProgram(kLineCount, [](ModelProcess& process, size_t index) -> Task<Result<>> {
        for (int line_number = 0; line_number < kLineCount; ++line_number) {
          const auto file = CO_TRY(co_await OpenAndGetStatus(process, O_WRONLY | O_APPEND));
          CO_TRY(co_await process.AppendBytes(file, FormatLine(index, line_number)));
          co_await process.CloseFile(file);
        }
        co_return {};
      });
  EXPECT_LE(cost.round_trip_count, 2.75);
  EXPECT_LE(cost.call_count, 18);
  const std::string contents = Call(0, &PathClient::ReadFile, "/job/file");
  EXPECT_EQ(contents.size(), GetParam() * kLineCount * FormatLine(0, 0).size());
  for (size_t index = 0; index < GetParam(); ++index) {
    EXPECT_TRUE(contents.contains(FormatLine(index, kLineCount - 1))) << index;
  }
}

TEST_P(HotNameCostTest, AppendToOpenFile) {
  constexpr int kLineCount = 5;
  const OperationCost cost =
      MeasureProgram(kLineCount, [](ModelProcess& process, size_t index) -> Task<Result<>> {
        const auto file = CO_TRY(co_await OpenAndGetStatus(process, O_WRONLY | O_APPEND));
        for (int line_number = 0; line_number < kLineCount; ++line_number) {
          CO_TRY(co_await process.AppendBytes(file, FormatLine(index, line_number)));
          co_await Sleep(kRoundTrip);
        }
        co_await process.CloseFile(file);
        co_return {};
      });
  EXPECT_LE(cost.round_trip_count, 2.75);
  EXPECT_LE(cost.call_count, 18);
}

// As when all nodes wait for a file lock on a counter.
TEST_P(HotNameCostTest, CloseCallsOnlyReadersThatHavePagesOrTooSmallSize) {
  Call(0, &PathClient::WriteFile, "/job/file", "10");
  std::vector<ModelProcess::Descriptor> files(GetParam());
  // The first open of each node is write-only, and a change follows it.
  for (const uint32_t flags : {O_WRONLY, O_RDONLY}) {
    MeasureProgram(1, [&](ModelProcess& process, size_t index) -> Task<Result<>> {
      files[index] = CO_TRY(co_await OpenAndGetStatus(process, flags));
      co_return {};
    });
    RunFor(1s);
    EXPECT_EQ(CountRefreshesOfOverwrite("11"), 0);
  }

  ModelProcess reader(*kernels_[1], /*uid=*/0);
  EXPECT_EQ(RunTask(1, reader.ReadPage(files[1], 0)).value(), "11");
  EXPECT_EQ(CountRefreshesOfOverwrite("12"), 1);
  EXPECT_TRUE(files[1].inode->pages.empty());

  EXPECT_GE(CountRefreshesOfOverwrite("100"), GetParam() - 1);
  for (size_t index = 1; index < GetParam(); ++index) {
    EXPECT_EQ(files[index].inode->attributes.size, 3) << index;
  }
}

// The next master has no sizes from earlier releases.
TEST_P(HotNameCostTest, ReaderGetsSizeAfterFailureOfLockMaster) {
  const size_t master = GetParam() - 1;
  Call(master, &PathClient::Unlink, "/job/file");
  Call(master, &PathClient::WriteFile, "/job/file", "10");
  ModelProcess reader(*kernels_[1], /*uid=*/0);
  const auto file = RunTask(1, OpenAndGetStatus(reader, O_RDONLY)).value();
  ASSERT_EQ(GetLatestMap().groups[GetGroupId(std::to_underlying(file.inode->node))].GetPrimary(),
            GetMembership(master).GetNodeId());
  RunFor(1s);
  EXPECT_EQ(CountRefreshesOfOverwrite("11"), 0);
  KillAndRecover(master, /*observer=*/0);
  CountRefreshesOfOverwrite("100");
  EXPECT_EQ(file.inode->attributes.size, 3);
}

TEST_P(HotNameCostTest, IncrementUnderFileLock) {
  Call(0, &PathClient::WriteFile, "/job/file", "1000");
  const OperationCost cost = MeasureProgram(1, [&](ModelProcess&, size_t index) -> Task<Result<>> {
    const PathClient client(GetFileSystem(index));
    const fs::HandleId handle = CO_TRY(co_await client.Open("/job/file", O_RDWR));
    const file_lock::FileLock lock{
        .range = {.type = file_lock::FileLockType::kExclusive, .is_flock = true},
        .owner = handle,
        .handle = handle};
    Event interrupt;
    CO_TRY(co_await client.GetFileSystem().SetFileLock(lock, &interrupt));
    const int value = std::stoi(CO_TRY(co_await client.Read(handle, 0, 4)));
    CO_TRY(co_await client.Write(handle, 0, std::to_string(value + 1)));
    CO_TRY(co_await client.GetFileSystem().Flush(handle));
    co_await client.GetFileSystem().ReleaseFileLocks(handle, std::nullopt);
    co_return co_await client.Close(handle);
  });
  EXPECT_EQ(Call(0, &PathClient::ReadFile, "/job/file"), std::to_string(1000 + GetParam()));
  EXPECT_LE(cost.round_trip_count, 9);
  EXPECT_LE(cost.call_count, 28);
}

// The sources are older than the time for which a node keeps an idle bucket's lock.
TEST_P(HotNameCostTest, RenameOfEarlierFile) {
  ShareDirectory("/job", 0, 1);
  const auto format_path = [](size_t index) { return fmt::format("/job/file.{}", index); };
  for (size_t index = 0; index < GetParam(); ++index) {
    Call(index, &PathClient::WriteFile, format_path(index), "");
  }
  RunFor(600ms);
  const OperationCost cost = MeasureProgram(1, [&](ModelProcess&, size_t index) -> Task<Result<>> {
    co_return co_await PathClient(GetFileSystem(index)).Rename(format_path(index), "/job/file");
  });
  EXPECT_LE(cost.round_trip_count, 3.25);
}

TEST_P(HotNameCostTest, RenameAndRead) {
  Duration longest_read{};
  const OperationCost cost =
      MeasureProgram(1, [&](ModelProcess& process, size_t index) -> Task<Result<>> {
        const std::string path = fmt::format("job/file.{}", index);
        const auto source = CO_TRY(co_await process.CreateFile(path));
        CO_TRY(co_await process.AppendBytes(source, FormatLine(index, 0)));
        co_await process.CloseFile(source);
        CO_TRY(co_await process.RenamePath(path, "job/file"));
        const Duration start_time = GetSimulator().GetTime();
        const auto file = CO_TRY(co_await OpenAndGetStatus(process, O_RDONLY));
        EXPECT_EQ(CO_TRY(co_await process.ReadPage(file, 0)).size(), FormatLine(index, 0).size());
        longest_read = std::max(longest_read, GetSimulator().GetTime() - start_time);
        co_await process.CloseFile(file);
        co_return {};
      });
  EXPECT_LE(cost.round_trip_count, 6);
  EXPECT_LE(cost.call_count, 80);
  EXPECT_LE(longest_read / kRoundTrip, 120);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, HotNameCostTest, testing::Values(16, 64));

}  // namespace
}  // namespace wutong::fuse
