// Counts the serial round trips and the calls with which a peer reads a frame that was just closed.
#include <fcntl.h>

#include "sim/fault_test_fixture.h"

namespace wutong::sim {
namespace {

constexpr size_t kNodeCount = 48;
constexpr size_t kWriter = 10;
constexpr size_t kReader = 11;
constexpr Duration kRoundTrip = 100ms;  // Far more than any transfer or flush takes.

class RemoteOpenCostTest : public testing::Test, public FaultTestFarm {
 protected:
  RemoteOpenCostTest()
      : FaultTestFarm({.node_count = kNodeCount,
                       .disk_size = 128 * kMiB,
                       .node = {.connects_in_advance = true}}) {
    // The reader caches the serial numbers of the writer's group.
    Call(kWriter, &PathClient::WriteFile, "/first", GenerateBytes(0, 64 * kKiB));
    Call(kReader, &PathClient::ReadFile, "/first");
    RunFor(10s);
  }

  // Each of the `commit_count` equal parts of `data` becomes one extent. The reader caches the
  // directory.
  std::string PublishFrame(const std::string& data, size_t commit_count) {
    std::string path = fmt::format("/{}.{}", data.size(), commit_count);
    const fs::HandleId handle = Call(kWriter, &PathClient::Open, path, O_WRONLY | O_CREAT);
    const size_t part_size = data.size() / commit_count;
    for (size_t offset = 0; offset < data.size(); offset += part_size) {
      Call(kWriter, &PathClient::Write, handle, offset, data.substr(offset, part_size));
      RunTask(kWriter, GetFileSystem(kWriter).CommitAllFiles());
    }
    Call(kWriter, &PathClient::Close, handle);
    Call(kReader, &PathClient::ListDirectory, "/");
    return path;
  }

  PendingCall<std::string> StartRead(const std::string& path) {
    auto& network = GetSimulator().GetNetwork().GetOptions();
    network.min_latency = network.max_latency = kRoundTrip / 2;
    return StartCall(kReader, &PathClient::ReadFile, path);
  }

  int64_t CountLockCalls() { return GetMetric(kWriter, "rpc_method_40_requests_total"); }
  int64_t CountFetchedBytes() { return GetMetric(kReader, "cache_replica_received_bytes_total"); }
};

// The count includes the calls that follow in the background.
TEST_F(RemoteOpenCostTest, InodeAndDataTakeOneRoundTripAndOneCall) {
  const auto initial_network = GetSimulator().GetNetwork().GetOptions();
  for (const auto& [size, commit_count] : std::vector<std::pair<size_t, size_t>>{
           {4 * kKiB, 1}, {8 * kKiB, 1}, {64 * kKiB, 1}, {64 * kKiB, 4}, {128 * kKiB, 2}}) {
    SCOPED_TRACE(fmt::format("size={} commit_count={}", size, commit_count));
    const std::string data = GenerateBytes(commit_count, size);
    const std::string path = PublishFrame(data, commit_count);
    const int64_t call_count = CountLockCalls();
    const Duration start_time = GetSimulator().GetTime();
    EXPECT_TRUE(WaitForCall(StartRead(path)).value() == data);
    EXPECT_LT(GetSimulator().GetTime() - start_time, 2 * kRoundTrip);
    GetSimulator().GetNetwork().GetOptions() = initial_network;
    RunFor(3s);
    EXPECT_EQ(CountLockCalls() - call_count, 1);
  }
}

// The grant is lost, or is repeated without its attachment.
TEST_F(RemoteOpenCostTest, ReaderFetchesTheDataAfterAFault) {
  const auto initial_network = GetSimulator().GetNetwork().GetOptions();
  for (const bool is_crash : {false, true}) {
    const std::string data = GenerateBytes(1, (is_crash ? 32 : 64) * kKiB);
    const std::string path = PublishFrame(data, /*commit_count=*/4);
    const int64_t fetched_bytes = CountFetchedBytes();
    const auto read = StartRead(path);
    RunFor(3 * kRoundTrip / 4);
    GetSimulator().GetNetwork().GetOptions() = initial_network;
    GetMachine(kWriter).GetNetwork().ResetConnections();
    if (is_crash) KillNode(kWriter, /*is_power_loss=*/true);
    EXPECT_TRUE(WaitForCall(read).value() == data);
    EXPECT_EQ(CountFetchedBytes() - fetched_bytes, std::ssize(data));
  }
}

}  // namespace
}  // namespace wutong::sim
