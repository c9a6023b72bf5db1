// What keeping the time of a shared directory costs its master and its writers.
#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

// The calls of the lock service and those for directory times.
constexpr std::array kMethods = {40, 41, 42, 43, 85, 97, 98, 99};

// The parameter is the number of nodes.
class DirectoryTimeBurstTest : public testing::TestWithParam<size_t>, public FaultTestFarm {
 protected:
  static constexpr int kFileCountPerNode = 4;
  // The directory counts as idle between two markers.
  static constexpr Duration kMarkerInterval = 150ms;

  DirectoryTimeBurstTest() : FaultTestFarm({.node_count = GetParam()}) {}

  // Publishes files, and writes a marker into the parent. It keeps walking through the parent until
  // then, and afterwards polls for the next node's marker and then the parent's time.
  Task<Result<>> RunJob(size_t index) {
    const PathClient client(GetFileSystem(index));
    for (int count = 0; count < kFileCountPerNode; ++count) {
      CO_TRY(co_await client.WriteFile(fmt::format("/job/frames/{}.{}", index, count), "pixels"));
    }
    for (size_t count = 0; count < 3 * index; ++count) {
      CO_TRY(co_await client.GetAttributes("/job/frames"));
      co_await Sleep(kMarkerInterval / 3);
    }
    CO_TRY(co_await client.WriteFile(fmt::format("/job/done.{}", index), ""));
    const std::string marker = fmt::format("/job/done.{}", (index + 1) % GetParam());
    while (!co_await client.GetAttributes(marker)) co_await Sleep(kMarkerInterval / 3);
    for (++finished_count_; finished_count_ < GetParam(); co_await Sleep(kMarkerInterval / 3)) {
      CO_TRY(co_await client.GetAttributes("/job"));
    }
    co_return {};
  }

  int64_t CountServedCalls(size_t index) {
    int64_t count = 0;
    for (const int method : kMethods) {
      count += GetMetric(index, fmt::format("rpc_method_{}_requests_total", method));
    }
    return count;
  }

 private:
  size_t finished_count_ = 0;
};

TEST_P(DirectoryTimeBurstTest, MarkersAndPollingCostMessagesInProportionToNodes) {
  constexpr int64_t kMaxRevokeCountPerNode = 8;
  constexpr int64_t kMaxCallCountPerNode = 32;
  const auto node_count = static_cast<int64_t>(GetParam());
  Call(0, &PathClient::MakeDirectory, "/job");
  Call(0, &PathClient::MakeDirectory, "/job/frames");
  ShareDirectory("/job", 0, 1);  // Until it is striped, each change needs X and stores the time.
  std::vector<PendingCall<void>> jobs;
  jobs.reserve(GetParam());
  for (size_t index = 0; index < GetParam(); ++index) {
    jobs.push_back(StartTask(index, RunJob(index)));
  }
  for (const PendingCall<void>& job : jobs) ASSERT_TRUE(WaitForCall(job));

  int64_t max_call_count = 0;
  for (size_t index = 0; index < GetParam(); ++index) {
    max_call_count = std::max(max_call_count, CountServedCalls(index));
  }
  EXPECT_LE(SumMetric("lock_revokes_total"), kMaxRevokeCountPerNode * node_count);
  EXPECT_LE(max_call_count, kMaxCallCountPerNode * node_count);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, DirectoryTimeBurstTest, testing::Values(24, 96));

// Nodes 0 and 1 write, node 2 lists, and the diskless node 4 only calls stat.
class SlowReaderTimeTest : public testing::Test, public FaultTestFarm {
 protected:
  SlowReaderTimeTest() : FaultTestFarm({.node_count = 5, .diskless_node_count = 1}) {
    Call(0, &PathClient::MakeDirectory, "/shot");
    ShareDirectory("/shot", 0, 1);
    for (const size_t index : {2, 3, 4}) Call(index, &PathClient::GetAttributes, "/shot");
  }

  void ExpectNoWaitDuringSettling() {
    RunFor(150ms);
    const auto listing = StartCall(2, &PathClient::ListDirectory, "/shot");
    RunFor(20ms);
    const auto path_walk = StartCall(3, &PathClient::GetAttributes, "/shot/absent");
    const auto write = StartCall(1, &PathClient::WriteFile, "/shot/frame", "pixels");
    RunFor(100ms);
    EXPECT_TRUE(path_walk->has_value());
    EXPECT_TRUE(write->has_value());
    EXPECT_TRUE(WaitForCall(listing));
  }
};

TEST_F(SlowReaderTimeTest, DelayedReaderBlocksNoWriterOrPathWalk) {
  GetMachine(4).GetNetwork().SetExtraLatency(200ms);
  ExpectNoWaitDuringSettling();
}

TEST_F(SlowReaderTimeTest, IsolatedReaderBlocksNoWriterOrPathWalk) {
  SetIsolated(4, true);
  ExpectNoWaitDuringSettling();
}

}  // namespace
}  // namespace wutong::sim
