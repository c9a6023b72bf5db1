// Many nodes use one name while one of them fails.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kNodeCount = 8;
constexpr size_t kFaultyNode = kNodeCount - 1;
constexpr int kOperationCount = 4;

class HotNameFarm : public FaultTestFarm {
 public:
  using Program = std::function<Task<Result<>>(PathClient client, size_t index)>;

  explicit HotNameFarm(uint64_t seed, Duration round_trip = 2ms)
      : FaultTestFarm({.seed = seed, .node_count = kNodeCount}) {
    Call(0, &PathClient::MakeDirectory, "/job");
    ShareDirectory("/job", 0, 1);
    Call(0, &PathClient::WriteFile, "/job/file", "");
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = round_trip / 2;
  }

  // `program` must outlive the calls.
  void StartProgram(const Program& program) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      calls_.push_back(StartTask(index, program(PathClient(GetFileSystem(index)), index)));
    }
  }

  // Crashes the faulty node, or isolates it until it has been fenced.
  void InjectFault(bool is_crash) {
    if (is_crash) return KillAndRecover(kFaultyNode, /*observer=*/0);
    const Incarnation incarnation = GetMembership(kFaultyNode).GetIncarnation();
    SetIsolated(kFaultyNode, true);
    WaitForRecovery(incarnation, /*observer=*/0);
    SetIsolated(kFaultyNode, false);
  }

  // The calls of the faulty node may fail, unless `is_fault_free`.
  void WaitForProgram(bool is_fault_free = false) {
    for (size_t index = 0; index < kNodeCount; ++index) {
      if (GetNode(index) == nullptr) continue;
      const int posix_errno = GetErrno(WaitForCall(calls_[index]));
      if (index != kFaultyNode || is_fault_free) EXPECT_EQ(posix_errno, 0) << "node " << index;
    }
    if (GetNode(kFaultyNode) == nullptr) StartNode(kFaultyNode);
    ASSERT_TRUE(WaitUntilHealthy());
    EXPECT_TRUE(IsClean());
  }

 private:
  std::vector<PendingCall<void>> calls_;
};

// The parameter is whether the fault is a crash. The delays cover each step of a node's turn.
class HotNameFaultTest : public testing::TestWithParam<bool> {};

Task<Result<>> AppendLine(PathClient client, std::string line) {
  const fs::HandleId handle = CO_TRY(co_await client.Open("/job/file", O_WRONLY));
  const Result<> written = co_await client.Write(handle, std::nullopt, std::move(line));
  const Result<> closed = co_await client.Close(handle);
  co_return written ? closed : written;
}

Task<Result<>> ReplaceFile(PathClient client, size_t index) {
  const std::string path = fmt::format("/job/file.{}", index);
  for (int count = 0; count < kOperationCount; ++count) {
    CO_TRY(co_await client.WriteFile(path, path));
    CO_TRY(co_await client.Rename(path, "/job/file"));
  }
  co_return {};
}

TEST_P(HotNameFaultTest, ClosedAppendsAreStoredOnce) {
  for (Duration delay = 40ms; delay < 80ms; delay += 1ms) {
    SCOPED_TRACE(delay / 1ms);
    HotNameFarm farm(/*seed=*/1);
    std::map<std::string, bool> is_closed_by_line;
    const HotNameFarm::Program program = [&](PathClient client, size_t index) -> Task<Result<>> {
      for (int count = 0; count < kOperationCount; ++count) {
        const std::string line = fmt::format("<{} {}>", index, count);
        is_closed_by_line[line] = false;
        CO_TRY(co_await AppendLine(client, line));
        is_closed_by_line[line] = true;
      }
      co_return {};
    };
    farm.StartProgram(program);
    farm.RunFor(delay);
    farm.InjectFault(GetParam());
    farm.WaitForProgram();
    std::string contents = farm.Call(0, &PathClient::ReadFile, "/job/file");
    for (const auto& [line, is_closed] : is_closed_by_line) {
      const size_t offset = contents.find(line);
      EXPECT_TRUE(offset != std::string::npos || !is_closed) << line;
      if (offset != std::string::npos) contents.erase(offset, line.size());
    }
    EXPECT_EQ(contents, "");
  }
}

TEST_P(HotNameFaultTest, RenamesOutlastFailedHolderOfTarget) {
  for (Duration delay = 40ms; delay < 104ms; delay += 2ms) {
    SCOPED_TRACE(delay / 1ms);
    HotNameFarm farm(/*seed=*/1);
    const HotNameFarm::Program program = ReplaceFile;
    farm.StartProgram(program);
    farm.RunFor(delay);
    farm.InjectFault(GetParam());
    farm.WaitForProgram();
    EXPECT_TRUE(farm.Call(0, &PathClient::ReadFile, "/job/file").starts_with("/job/file."));
  }
}

INSTANTIATE_TEST_SUITE_P(CrashOrFence, HotNameFaultTest, testing::Bool());

// A link can pin the file while it waits for the directory, behind a request for X. That waits for
// a rename, which waits for the file.
TEST(HotNameTest, LinksRenamesAndDirectoryChangesEnd) {
  HotNameFarm farm(/*seed=*/1);
  const HotNameFarm::Program program = [](PathClient client, size_t index) -> Task<Result<>> {
    if (index % 2 == 0) co_return co_await ReplaceFile(client, index);
    for (int count = 0; count < 4 * kOperationCount; ++count) {
      if (index == 1) {
        const fs::InodeNumber directory = CO_TRY(co_await client.GetAttributes("/job")).inode;
        CO_TRY(co_await client.GetFileSystem().SetAttributes(directory, {.mode = 0777}));
        co_await Sleep(10ms);
      } else {
        EXPECT_FALSE(co_await client.Link("/job/file", "/job/file"));
      }
    }
    co_return {};
  };
  farm.StartProgram(program);
  farm.WaitForProgram(/*is_fault_free=*/true);
}

// A call that releases the file to lock the buckets loses it to a peer that awaits the directory.
TEST(HotNameTest, ExchangesOfFileAndDirectoryEnd) {
  HotNameFarm farm(/*seed=*/1);
  farm.Call(kFaultyNode, &PathClient::MakeDirectory, "/job/directory");
  const HotNameFarm::Program program = [](PathClient client, size_t) -> Task<Result<>> {
    for (int count = 0; count < kOperationCount; ++count) {
      CO_TRY(co_await client.Rename("/job/file", "/job/directory", fs::RenameMode::kExchange));
    }
    co_return {};
  };
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.StartProgram(program);
  farm.WaitForProgram(/*is_fault_free=*/true);
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 30s);
}

// The source's directory is inline, so each call pins it in X.
TEST(HotNameTest, ExchangesWithInlineDirectoryEnd) {
  HotNameFarm farm(/*seed=*/1);
  farm.Call(kFaultyNode, &PathClient::MakeDirectory, "/job/directory");
  farm.Call(kFaultyNode, &PathClient::WriteFile, "/job/directory/file", "");
  const HotNameFarm::Program program = [](PathClient client, size_t) -> Task<Result<>> {
    for (int count = 0; count < kOperationCount; ++count) {
      CO_TRY(co_await client.Rename("/job/file", "/job/directory/file", fs::RenameMode::kExchange));
    }
    co_return {};
  };
  const Duration start_time = farm.GetSimulator().GetTime();
  farm.StartProgram(program);
  farm.WaitForProgram(/*is_fault_free=*/true);
  EXPECT_LT(farm.GetSimulator().GetTime() - start_time, 30s);
}

// A call that kept the file pinned after its timeout would cause one for each call ahead of it.
TEST(HotNameTest, RenamesResumeWhenSlowReaderAnswers) {
  constexpr Duration kDelay = 600ms;
  HotNameFarm farm(/*seed=*/1);
  farm.Call(kFaultyNode, &PathClient::ReadFile, "/job/file");
  const Duration start_time = farm.GetSimulator().GetTime();
  Duration end_time{};
  const HotNameFarm::Program program = [&](PathClient client, size_t index) -> Task<Result<>> {
    if (index == kFaultyNode) co_return {};
    CO_TRY(co_await ReplaceFile(client, index));
    end_time = farm.GetSimulator().GetTime();
    co_return {};
  };
  farm.StartProgram(program);
  farm.GetMachine(kFaultyNode).Pause();
  farm.RunFor(kDelay);
  farm.GetMachine(kFaultyNode).Resume();
  farm.WaitForProgram(/*is_fault_free=*/true);
  EXPECT_GT(end_time - start_time, kDelay);
  EXPECT_LT(end_time - start_time, kDelay + 500ms);
}

TEST(HotNameTest, UnlinkOutlastsLongQueueOfFile) {
  HotNameFarm farm(/*seed=*/1, /*round_trip=*/40ms);
  bool is_unlinked = false;
  const HotNameFarm::Program program = [&](PathClient client, size_t index) -> Task<Result<>> {
    if (index == 0) {
      co_await Sleep(1s);
      CO_TRY(co_await client.Unlink("/job/file"));
      is_unlinked = true;
      co_return {};
    }
    const fs::HandleId handle = CO_TRY(co_await client.Open("/job/file", O_WRONLY));
    CO_TRY(co_await client.WriteFile(fmt::format("/job/{}", index), ""));
    for (;;) {
      if (is_unlinked) co_return co_await client.Close(handle);
      CO_TRY(co_await client.Write(handle, std::nullopt, "line"));
      co_await Sleep(1ms);
    }
  };
  farm.StartProgram(program);
  farm.WaitForProgram(/*is_fault_free=*/true);
}

}  // namespace
}  // namespace wutong::sim
