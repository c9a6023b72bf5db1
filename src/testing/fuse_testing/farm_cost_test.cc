// Bounds what the work of a render farm costs, in counts, on a simulated cluster with a ModelKernel
// on each node. Every frame takes kRoundTrip / 2 and all else under a tenth of that, so a call's
// duration gives its number of serial round trips.
#include <fcntl.h>

#include "fuse_testing/model_process.h"
#include "fuse_testing/scripted_farm.h"
#include "runtime/combinators.h"

namespace wutong::fuse {
namespace {

constexpr Duration kRoundTrip = 10ms;
constexpr size_t kFrameSize = 64 * kKiB;

int64_t GetMedian(std::vector<int64_t> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

// The parameter is the number of nodes.
class FarmCostTest : public testing::TestWithParam<size_t>, public sim::FaultTestFarm {
 protected:
  using Program = std::function<Task<Result<>>(ModelProcess&, size_t index)>;

  FarmCostTest()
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
    network.min_latency = network.max_latency = kRoundTrip / 2;
    Call(0, &PathClient::MakeDirectory, "/job");
  }

  // Runs `program` on all running nodes at once.
  void RunOnNodes(const Program& program) {
    const auto run_process = [&](size_t index) -> Task<Result<>> {
      ModelProcess process(*kernels_[index], /*uid=*/0);
      co_return co_await program(process, index);
    };
    std::vector<sim::PendingCall<void>> calls;
    for (size_t index = 0; index < GetParam(); ++index) {
      if (IsReady(index)) calls.push_back(StartTask(index, run_process(index)));
    }
    for (const auto& call : calls) EXPECT_EQ(GetErrno(WaitForCall(call)), 0);
  }

  int64_t CountRoundTripsSince(Duration start_time) {
    return (GetSimulator().GetTime() - start_time + (kRoundTrip / 4)) / kRoundTrip;
  }

  // Returns the number of round trips.
  Task<Result<int64_t>> PublishFile(ModelProcess& process, std::string path, size_t size,
                                    std::string suffix = ".part") {
    const Duration start_time = GetSimulator().GetTime();
    const auto file = CO_TRY(co_await process.CreateFile(path + suffix));
    CO_TRY(co_await process.AppendBytes(file, std::string(size, 'x')));
    co_await process.CloseFile(file);
    if (!suffix.empty()) CO_TRY(co_await process.RenamePath(path + suffix, path));
    co_return CountRoundTripsSince(start_time);
  }

  // Returns the number of round trips of the open and the first read.
  Task<Result<int64_t>> ReadFirstPage(ModelProcess& process, std::string path) {
    const Duration start_time = GetSimulator().GetTime();
    const auto file = CO_TRY(co_await process.OpenFile(path, O_RDONLY));
    EXPECT_EQ(CO_TRY(co_await process.ReadPage(file, 0)), std::string(Buffer::kPageSize, 'x'));
    const int64_t round_trip_count = CountRoundTripsSince(start_time);
    co_await process.CloseFile(file);
    co_return round_trip_count;
  }

  // By node: the calls that it has served, without those of the controller.
  std::vector<int64_t> CountServedCalls() {
    constexpr int kFirstMethod = 20;
    constexpr int kMethodLimit = 128;
    std::vector<int64_t> counts(GetParam());
    for (size_t index = 0; index < counts.size(); ++index) {
      for (int method = kFirstMethod; method < kMethodLimit; ++method) {
        counts[index] += GetMetric(index, fmt::format("rpc_method_{}_requests_total", method));
      }
    }
    return counts;
  }
  int64_t CountCallsAtBusiestNode(const std::vector<int64_t>& initial_counts) {
    std::vector<int64_t> counts = CountServedCalls();
    std::ranges::transform(counts, initial_counts, counts.begin(), std::minus());
    return std::ranges::max(counts);
  }

  const int64_t node_count_ = static_cast<int64_t>(GetParam());
  std::vector<ModelKernel*> kernels_;
};

// Each node publishes frames, and the next node opens each one at once.
TEST_P(FarmCostTest, PublishAndRemoteOpen) {
  constexpr int kFrameCount = 8;
  constexpr Duration kPhaseDuration = 10 * kRoundTrip;
  // The processes of a node share the directory's kernel lock, so writes and reads take turns.
  const auto wait_for_phase = [&](Duration period) {
    return SleepFor(period - (GetSimulator().GetTime() % period));
  };
  for (const std::string suffix : {"", ".part"}) {
    SCOPED_TRACE(suffix);
    std::vector<int64_t> publish_counts;
    std::vector<int64_t> open_counts;
    const int64_t flush_count = SumMetric("store_flushes_total");
    const std::vector<int64_t> call_counts = CountServedCalls();
    RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
      const size_t reader_index = (index + 1) % GetParam();
      ModelProcess reader(*kernels_[reader_index], /*uid=*/0);
      for (int frame = 0; frame < kFrameCount; ++frame) {
        const std::string path = fmt::format("job/{}.{}.{}.exr", suffix.size(), index, frame);
        co_await wait_for_phase(2 * kPhaseDuration);
        publish_counts.push_back(CO_TRY(co_await PublishFile(process, path, kFrameSize, suffix)));
        co_await wait_for_phase(kPhaseDuration);
        const auto read = StartTask(reader_index, ReadFirstPage(reader, path));
        while (!read->has_value()) co_await Sleep(1ms);
        open_counts.push_back(CO_TRY(**read));
      }
      co_return {};
    });
    EXPECT_LE(GetMedian(publish_counts), suffix.empty() ? 2 : 3);
    EXPECT_LE(GetMedian(open_counts), 2);
    // At this low rate, no two publishes share the flush of a log record or of a home write.
    EXPECT_LE(SumMetric("store_flushes_total") - flush_count, 15 * kFrameCount * node_count_);
    EXPECT_LE(CountCallsAtBusiestNode(call_counts), 64 * kFrameCount);
  }
}

// Each node runs `mkdir -p` for the same new directory, and then publishes a frame there.
TEST_P(FarmCostTest, JobStart) {
  for (const std::string shot : {"job/first", "job/second"}) {
    SCOPED_TRACE(shot);
    std::vector<int64_t> mkdir_counts;
    std::vector<int64_t> publish_counts;
    const std::vector<int64_t> call_counts = CountServedCalls();
    RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
      const Duration start_time = GetSimulator().GetTime();
      const int posix_errno = GetErrno(co_await process.MakeInode(shot, S_IFDIR | 0755));
      EXPECT_TRUE(posix_errno == 0 || posix_errno == EEXIST);
      mkdir_counts.push_back(CountRoundTripsSince(start_time));
      const std::string path = fmt::format("{}/{}", shot, index);
      publish_counts.push_back(CO_TRY(co_await PublishFile(process, path, kFrameSize, "")));
      co_return {};
    });
    EXPECT_LE(std::ranges::max(mkdir_counts), 16);
    EXPECT_LE(std::ranges::max(publish_counts), 20);
    EXPECT_LE(CountCallsAtBusiestNode(call_counts), 10 * node_count_);
    RunFor(10s);
  }
}

// Each node publishes files into one directory, which one node lists. It then writes a marker into
// the parent, at its own time, and polls for the last one.
TEST_P(FarmCostTest, BurstWithMarkersAndPolling) {
  constexpr int kFileCount = 8;
  constexpr Duration kMarkerInterval = 150ms;
  Call(0, &PathClient::MakeDirectory, "/job/frames");
  const std::vector<int64_t> call_counts = CountServedCalls();
  RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
    for (int count = 0; count < kFileCount; ++count) {
      const std::string path = fmt::format("job/frames/{}.{}", index, count);
      std::ignore = CO_TRY(co_await PublishFile(process, path, Buffer::kPageSize, ""));
      if (index == 1) EXPECT_GT(CO_TRY(co_await process.ListDirectory("job/frames")), count);
    }
    for (size_t count = 0; count < index; ++count) {
      CO_TRY(co_await process.GetPathStatus("job/frames"));
      co_await Sleep(kMarkerInterval);
    }
    std::ignore = CO_TRY(co_await PublishFile(process, fmt::format("job/done.{}", index), 1));
    const std::string last_marker = fmt::format("job/done.{}", GetParam() - 1);
    while (!co_await process.GetPathStatus(last_marker)) co_await Sleep(kMarkerInterval);
    co_return {};
  });
  EXPECT_LE(SumMetric("lock_revokes_total"), 8 * node_count_);
  EXPECT_LE(CountCallsAtBusiestNode(call_counts), 48 * node_count_);
}

// One node deletes a sequence that another has written and a third has read, without a listing.
TEST_P(FarmCostTest, UnlinksOfSequence) {
  constexpr int kFrameCount = 48;
  ShareDirectory("/job", 0, 1);
  const auto format_path = [](int frame) { return fmt::format("job/beauty.{:04}.exr", 5 * frame); };
  for (int frame = 0; frame < kFrameCount; ++frame) {
    Call(0, &PathClient::WriteFile, "/" + format_path(frame), "frame");
    Call(1, &PathClient::ReadFile, "/" + format_path(frame));
  }
  RunFor(5s);
  std::vector<int64_t> round_trip_counts;
  RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
    for (int frame = 0; index == 2 && frame < kFrameCount; ++frame) {
      const Duration start_time = GetSimulator().GetTime();
      CO_TRY(co_await process.RemoveName(format_path(frame)));
      round_trip_counts.push_back(CountRoundTripsSince(start_time));
    }
    co_return {};
  });
  EXPECT_EQ(GetMedian(round_trip_counts), 1);
}

// The last node loses power and returns, while the others publish.
TEST_P(FarmCostTest, FailureAndReturn) {
  const size_t failed_index = GetParam() - 1;
  Call(0, &PathClient::MakeDirectory, "/job/frames");
  ShareDirectory("/job/frames", 0, 1);
  const std::string snapshot_metric = "cluster_map_snapshots_saved_total";
  const int64_t snapshot_count = GetMetric(failed_index - 1, snapshot_metric);
  const Epoch epoch = GetLatestMap().epoch;
  const std::vector<int64_t> call_counts = CountServedCalls();
  KillNode(failed_index, /*is_power_loss=*/true);
  RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
    const std::string path = fmt::format("job/frames/{}", index);
    EXPECT_LE(CO_TRY(co_await PublishFile(process, path, kFrameSize)) * kRoundTrip, 4s);
    co_return {};
  });
  RunFor(5s);
  StartNode(failed_index);
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_LE(GetLatestMap().epoch - epoch, 32U);
  EXPECT_LE(GetMetric(failed_index - 1, snapshot_metric) - snapshot_count, 1);
  EXPECT_LE(CountCallsAtBusiestNode(call_counts), 200 + (8 * node_count_));
}

class LargeFarmCostTest : public FarmCostTest {};

// Each node publishes into one directory. A node loses power with relayed blocks in its memory, and
// another after the logs have been trimmed.
TEST_P(LargeFarmCostTest, PrimariesWriteBucketsHome) {
  constexpr int kFileCount = 8;
  ShareDirectory("/job", 0, 1);
  const auto publish_files = [&](std::string_view prefix) {
    RunOnNodes([&](ModelProcess& process, size_t index) -> Task<Result<>> {
      for (int count = 0; count < kFileCount; ++count) {
        const std::string path = fmt::format("job/{}.{}.{}", prefix, index, count);
        std::ignore = CO_TRY(co_await PublishFile(process, path, 1, ""));
      }
      co_return {};
    });
  };
  const std::string write_metric = "rpc_method_20_requests_total";
  const int64_t write_count = SumMetric(write_metric);
  publish_files("first");
  RunFor(5s);
  EXPECT_GE(SumMetric("block_relayed_blocks_total"), kFileCount * node_count_ * 9 / 10);
  // One for each log record, and the rest for inodes, checkpoints and relayed batches.
  EXPECT_LE(SumMetric(write_metric) - write_count, 5 * kFileCount * node_count_ / 2);

  publish_files("second");
  size_t relay_index = GetParam() - 1;
  const auto count_requests = [&] {
    return GetMetric(relay_index, "rpc_method_44_requests_total");
  };
  while (count_requests() < kFileCount) --relay_index;
  const int64_t request_count = count_requests();
  ASSERT_TRUE(WaitUntil([&] { return count_requests() > request_count; }));
  // A group that loses both of its replicas is unavailable.
  std::set<size_t> partner_indexes;
  for (size_t group = 0; group < GetLatestMap().groups.size(); ++group) {
    const std::vector<size_t> indexes = ListReplicaIndexes(group);
    if (std::ranges::count(indexes, relay_index) > 0)
      partner_indexes.insert(indexes.begin(), indexes.end());
  }
  size_t other_index = relay_index;
  while (partner_indexes.contains(other_index)) --other_index;
  KillAndRecover(relay_index, /*observer=*/0);
  RunFor(10s);
  KillAndRecover(other_index, /*observer=*/0);
  EXPECT_EQ(std::ssize(Call(0, &PathClient::ListDirectory, "/job")), 2 * kFileCount * node_count_);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, LargeFarmCostTest, testing::Values(64));
INSTANTIATE_TEST_SUITE_P(NodeCounts, FarmCostTest, testing::Values(16, 64));

}  // namespace
}  // namespace wutong::fuse
