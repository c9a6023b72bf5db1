// A backfill beside a Zipf read load, on simulated disks with a bandwidth cap.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "block/background_throttle.h"
#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

constexpr uint64_t kBlockCount = 256;
constexpr uint64_t kDiskBytesPerSecond = 50 * kMiB;

struct ReadLoad {
  uint32_t chunk_count = 0;   // Per read.
  double disk_share = 0;      // 0 for no load.
  bool is_on_target = false;  // Otherwise the load is on the source.
  // If not 0, the load is this many synchronous readers instead of `disk_share`.
  int reader_count = 0;
  Duration read_interval{};  // Each of them pauses this long between reads.
  bool starts_during_copy = false;
};

struct Measurement {
  Duration baseline_p99{};
  Duration resync_p99{};
  double resync_bytes_per_second = 0;

  double GetLatencyRatio() const { return 1.0 * resync_p99 / baseline_p99; }
};

Task<> MeasureRead(BlockClient& client, BlockSlice slice, std::vector<Duration>& latencies) {
  EventLoop& loop = co_await GetCurrentLoop();
  const TimePoint start_time = loop.GetTime();
  CHECK(co_await client.Read(slice));
  latencies.push_back(loop.GetTime() - start_time);
}

// Poisson arrivals that do not wait for earlier reads.
Task<> RunReadLoad(BlockClient& client, GroupId group, ReadLoad load,
                   std::vector<Duration>& latencies) {
  Random random(1);
  const auto generate_fraction = [&random] { return (random.GenerateIndex(1'000'000) + 1) / 1e6; };
  const double mean_interval_ns =
      1e9 * load.chunk_count * kChecksumChunkSize / kDiskBytesPerSecond / load.disk_share;
  TaskScope scope(co_await GetCurrentLoop());
  while (true) {
    co_await Sleep(Duration(std::llround(-std::log(generate_fraction()) * mean_interval_ns)));
    const uint64_t index = std::llround(std::pow(kBlockCount, generate_fraction())) - 1;
    scope.Spawn(
        MeasureRead(client, {MakeBlockNumber(group, index), 0, load.chunk_count}, latencies));
  }
}

Task<> RunSynchronousReader(BlockClient& client, GroupId group, ReadLoad load,
                            std::vector<Duration>& latencies) {
  for (uint64_t index = 0;; index = (index + 1) % kBlockCount) {
    co_await MeasureRead(client, {MakeBlockNumber(group, index), 0, load.chunk_count}, latencies);
    co_await Sleep(load.read_interval);
  }
}

Duration ComputeP99(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  return latencies.empty() ? 0ns : latencies[latencies.size() * 99 / 100];
}

Measurement MeasureBackfill(ReadLoad load, bool is_throttled, Duration quota_period = {},
                            bool is_repair = false,
                            std::optional<sim_runtime::SimulatedDiskOptions> disk_options = {}) {
  std::vector<Duration> latencies;
  BlockScenario cluster(3);
  cluster.server_options.is_background_throttled = is_throttled;
  cluster.StartHealthy();
  // Draining the second node copies the default group from node 0 to the third node.
  const size_t drained = cluster.GetSecondIndex();
  const size_t target = 3 - drained;
  GroupId load_group = cluster.GetGroup();
  if (load.is_on_target) {
    load_group = cluster.FindHomeGroup(target);
    while (cluster.ListReplicaIndexes(load_group).back() == drained) ++load_group;
  }
  const Buffer data = Buffer::CopyFrom(std::string(kMaxBlockSize, 'x'));
  for (const GroupId group : std::set{cluster.GetGroup(), load_group}) {
    for (uint64_t index = 0; index < kBlockCount; ++index) {
      cluster.WriteBlocks({MakeBlock(MakeBlockNumber(group, index), cluster.IssueVersion(), data)});
    }
  }
  for (const size_t index : {size_t{0}, target}) {
    cluster.GetMachine(index).GetDisk().GetOptions().bytes_per_second = kDiskBytesPerSecond;
    cluster.GetMachine(index).GetDisk().GetOptions().quota_period = quota_period;
    if (disk_options) cluster.GetMachine(index).GetDisk().GetOptions() = *disk_options;
  }

  sim_runtime::Simulator& simulator = cluster.GetSimulator();
  const size_t reader = load.is_on_target ? target : 0;
  std::optional<TaskScope> synchronous_readers;
  const auto start_synchronous_readers = [&] {
    synchronous_readers.emplace(cluster.GetMachine(reader));
    for (int index = 0; index < load.reader_count; ++index) {
      synchronous_readers->Spawn(
          RunSynchronousReader(cluster.GetClient(reader), load_group, load, latencies));
    }
  };
  start_synchronous_readers();
  if (load.disk_share > 0) {
    cluster.GetMembership(reader).GetScope().Spawn(
        RunReadLoad(cluster.GetClient(reader), load_group, load, latencies));
  }
  simulator.RunFor(60s);
  Measurement measurement{ComputeP99(latencies)};
  if (load.starts_during_copy) {
    synchronous_readers.reset();
    simulator.RunFor(5s);
  }
  const auto get_copied_bytes = [&] {
    return cluster.GetMetric(target, "resync_copied_bytes_total");
  };
  if (is_repair) cluster.KillAndFence(drained);
  CHECK(is_repair
            ? cluster.RequestChange(cluster::RemoveNode{cluster.GetMachine(drained).GetName()})
            : cluster.RequestDrain(drained));
  CHECK(cluster.WaitUntil([&] { return get_copied_bytes() > 0; }));
  if (is_repair && quota_period > 0ns) simulator.RunFor(1s);  // It recognizes the quota.
  if (load.starts_during_copy) {
    start_synchronous_readers();
    simulator.RunFor(1s);  // The requests that were already queued have their full size.
  }
  latencies.clear();
  const Duration start_time = simulator.GetTime();
  CHECK(
      cluster.WaitUntil([&] { return get_copied_bytes() == kBlockCount * kMaxBlockSize; }, 10min));
  measurement.resync_p99 = ComputeP99(latencies);
  measurement.resync_bytes_per_second =
      1e9 * get_copied_bytes() / (simulator.GetTime() - start_time).count();
  fmt::print(
      "read_kib={} load={} on_target={} throttled={}: p99 {} -> {} us, resync {:.1f} MiB/s\n",
      load.chunk_count * kChecksumChunkSize / kKiB, load.disk_share, load.is_on_target,
      is_throttled, measurement.baseline_p99 / 1us, measurement.resync_p99 / 1us,
      measurement.resync_bytes_per_second / kMiB);
  return measurement;
}

// The times are simulated, so the results depend only on the seed.
TEST(BackgroundThrottleTest, BoundsForegroundLatencyAndKeepsMinimumRate) {
  const double idle_rate = MeasureBackfill({}, true).resync_bytes_per_second;
  EXPECT_GT(idle_rate, 0.9 * kDiskBytesPerSecond);
  for (const bool is_on_target : {false, true}) {
    for (ReadLoad load : {ReadLoad{1, 0.3}, ReadLoad{4, 0.1}, ReadLoad{4, 0.3}, ReadLoad{4, 0.6}}) {
      load.is_on_target = is_on_target;
      const Measurement throttled = MeasureBackfill(load, true);
      EXPECT_LE(throttled.GetLatencyRatio(), 1.25);
      EXPECT_GE(throttled.resync_bytes_per_second, 0.2 * idle_rate);
    }
    EXPECT_GT(MeasureBackfill({4, 0.3, is_on_target}, false).GetLatencyRatio(), 4);
  }
}

TEST(BackgroundThrottleTest, StaysWithinBandwidthQuota) {
  constexpr Duration kPeriod = 100ms;
  const double idle_rate = MeasureBackfill({}, true, kPeriod).resync_bytes_per_second;
  for (const ReadLoad load : {ReadLoad{1, 0.3}, ReadLoad{4, 0.3}, ReadLoad{4, 0.3, true}}) {
    const Measurement throttled = MeasureBackfill(load, true, kPeriod);
    EXPECT_LE(throttled.GetLatencyRatio(), 1.25);
    EXPECT_GE(throttled.resync_bytes_per_second, 0.2 * idle_rate);
  }
  EXPECT_GT(MeasureBackfill({4, 0.3}, false, kPeriod).GetLatencyRatio(), 4);
}

Task<> RunWriteLoad(BlockScenario& cluster) {
  for (;; co_await Sleep(10ms)) {
    std::vector<Block> blocks{cluster.MakeTextBlock(kBlockCount, "record")};
    CHECK(co_await cluster.GetClient(cluster.GetClientIndex()).Write(std::move(blocks)));
  }
}

// A node gets its first reads when one group has returned to it, while it still copies another.
TEST(BackgroundThrottleTest, ReadsOfReturnedGroupDoNotWaitForPacedWrites) {
  std::vector<Duration> latencies;
  BlockScenario cluster(2);
  cluster.StartHealthy();
  const Buffer data = Buffer::CopyFrom(std::string(kMaxBlockSize, 'x'));
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    cluster.WriteBlocks(
        {MakeBlock(MakeBlockNumber(cluster.GetGroup() + (index < 16 ? 0 : 1), index),
                   cluster.IssueVersion(), data)});
  }
  cluster.KillAndFence(0);
  cluster.RestoreDisk(0, {});
  cluster.GetMachine(0).GetDisk().GetOptions().bytes_per_second = kDiskBytesPerSecond;
  const size_t reader = cluster.GetClientIndex();
  // Writes make the node throttle itself before it serves a read.
  cluster.GetMembership(reader).GetScope().Spawn(RunWriteLoad(cluster));
  cluster.GetMembership(reader).GetScope().Spawn(
      RunReadLoad(cluster.GetClient(reader), cluster.GetGroup(), {4, 0.3}, latencies));
  cluster.GetSimulator().RunFor(2s);
  cluster.RestartAndSettle();
  EXPECT_GT(cluster.GetMetric(0, "block_read_bytes_total"), 0);
  EXPECT_LT(std::ranges::max(latencies), 30ms);
}

Task<> MeasureWrites(BlockScenario& cluster, GroupId group, std::vector<Duration>& latencies) {
  EventLoop& loop = co_await GetCurrentLoop();
  for (;; co_await Sleep(200ms)) {
    const TimePoint start_time = loop.GetTime();
    std::vector<Block> blocks{MakeBlock(MakeBlockNumber(group, kBlockCount), cluster.IssueVersion(),
                                        Buffer::CopyFrom("record"))};
    CHECK(co_await cluster.GetClient(cluster.GetClientIndex()).Write(std::move(blocks)));
    latencies.push_back(loop.GetTime() - start_time);
  }
}

// While the target copies one large group, it drops small ones, and soon gets them again.
TEST(BackgroundThrottleTest, WritesToDroppedGroupDoNotWaitForPacedWrites) {
  std::vector<Duration> latencies;
  BlockScenario cluster(3);
  cluster.StartHealthy();
  const size_t drained = cluster.GetSecondIndex();
  const Buffer data = Buffer::CopyFrom(std::string(kMaxBlockSize, 'x'));
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    cluster.WriteBlocks({MakeBlock(cluster.GetNumber(index), cluster.IssueVersion(), data)});
  }
  sim_runtime::SimulatedDiskOptions& target =
      cluster.GetMachine(3 - drained).GetDisk().GetOptions();
  target.min_latency = target.max_latency = 20ms;
  for (size_t group = 0; group < cluster.GetLatestMap().groups.size(); ++group) {
    cluster.GetMembership(cluster.GetClientIndex())
        .GetScope()
        .Spawn(MeasureWrites(cluster, group, latencies));
  }
  for (int step = 0; step < 40; ++step) {
    cluster.GetSimulator().RunFor(2s);
    ASSERT_TRUE(cluster.RequestDrain(drained, /*is_draining=*/step % 2 == 0));
  }
  cluster.GetSimulator().RunFor(20s);
  EXPECT_LT(std::ranges::max(latencies), 1s);
}

Task<> RunForegroundRequests(BackgroundThrottle& throttle) {
  for (;; co_await Sleep(10ms)) {
    const BackgroundThrottle::ForegroundTimer timer(throttle,
                                                    BackgroundThrottle::RequestKind::kRead);
  }
}

Task<Result<>> RunDiskRequest(Duration duration) {
  co_await Sleep(duration);
  co_return {};
}

TEST(BackgroundThrottleTest, SlowRequestDelaysNextOneByBoundedTime) {
  sim_runtime::Simulator simulator(1);
  sim_runtime::SimulatedMachine& machine = simulator.AddMachine();
  auto& throttle = machine.Adopt(std::make_unique<BackgroundThrottle>(machine, true));
  machine.GetScope().Spawn(RunForegroundRequests(throttle));
  simulator.RunFor(1s);
  ASSERT_TRUE(simulator.RunTask(machine, throttle.RunRequest(RunDiskRequest(20s), kKiB)));
  EXPECT_TRUE(simulator.TryRunTask(machine, throttle.RunRequest(RunDiskRequest(1ms), kKiB), 5s));
}

TEST(BackgroundThrottleTest, RepairGetsLargerShareWithinLargerLatencyBound) {
  for (const Duration quota_period : {0ms, 100ms}) {
    for (const ReadLoad load : {ReadLoad{1, 0.3}, ReadLoad{4, 0.5}, ReadLoad{4, 0.3, true}}) {
      const Measurement repair = MeasureBackfill(load, true, quota_period, /*is_repair=*/true);
      EXPECT_LE(repair.GetLatencyRatio(), 1.5);
      EXPECT_GE(repair.resync_bytes_per_second, 0.5 * (1 - load.disk_share) * kDiskBytesPerSecond);
    }
  }
}

TEST(BackgroundThrottleTest, KeepsMinimumShareOfDiskThatIsNeverIdle) {
  for (const bool is_on_target : {false, true}) {
    for (const int reader_count : {1, 8}) {
      const ReadLoad load{
          .chunk_count = 4, .is_on_target = is_on_target, .reader_count = reader_count};
      const Measurement resync = MeasureBackfill(load, true);
      // Requests of 32 KiB transfer data during 78% of their time, and baselines pause the copy.
      EXPECT_GE(resync.resync_bytes_per_second, 0.26 * 0.7 * kDiskBytesPerSecond);
      EXPECT_LE(resync.GetLatencyRatio(), 2);
      const Measurement repair = MeasureBackfill(load, true, {}, /*is_repair=*/true);
      EXPECT_GE(repair.resync_bytes_per_second, 0.45 * 0.7 * kDiskBytesPerSecond);
      EXPECT_LE(repair.GetLatencyRatio(), 2.5);
    }
  }
}

// This reader is a load only while its reads do not wait behind full-size background requests.
TEST(BackgroundThrottleTest, BoundsLatencyOfReaderThatStartsDuringCopy) {
  const Measurement resync = MeasureBackfill(
      {.chunk_count = 4, .reader_count = 1, .read_interval = 35ms, .starts_during_copy = true},
      true);
  EXPECT_LE(resync.GetLatencyRatio(), 1.25);
  EXPECT_GE(resync.resync_bytes_per_second, 0.2 * kDiskBytesPerSecond);
}

TEST(BackgroundThrottleTest, BoundsLatencyOfInfrequentReads) {
  for (const bool is_on_target : {false, true}) {
    const Measurement resync = MeasureBackfill(
        {.chunk_count = 4, .is_on_target = is_on_target, .reader_count = 1, .read_interval = 100ms},
        true);
    // The slowest of 70 reads counts, and the target's journal and checkpoints are not paced.
    EXPECT_LE(resync.GetLatencyRatio(), is_on_target ? 2 : 1.25);
    EXPECT_GE(resync.resync_bytes_per_second, 0.6 * kDiskBytesPerSecond);
  }
  const Measurement quota = MeasureBackfill(
      {.chunk_count = 4, .reader_count = 1, .read_interval = 70ms, .starts_during_copy = true},
      true, 100ms);
  EXPECT_LE(quota.GetLatencyRatio(), 1.25);
  EXPECT_GE(quota.resync_bytes_per_second, 0.2 * kDiskBytesPerSecond);
}

// Consecutive requests of 32 KiB transfer 15 MiB/s on these disks.
TEST(BackgroundThrottleTest, GrowsRequestsOnDisksWithHighLatency) {
  const sim_runtime::SimulatedDiskOptions disk{2ms, 2200us, 1000 * kMiB};
  const double idle_rate = MeasureBackfill({}, true, {}, false, disk).resync_bytes_per_second;
  for (const bool is_on_target : {false, true}) {
    const Measurement resync = MeasureBackfill(
        {.chunk_count = 4, .is_on_target = is_on_target, .reader_count = 1, .read_interval = 100ms},
        true, {}, /*is_repair=*/false, disk);
    EXPECT_LE(resync.GetLatencyRatio(), 1.25);
    EXPECT_GE(resync.resync_bytes_per_second, 0.2 * idle_rate);
  }
}

TEST(BackgroundThrottleTest, StaysWithinBandwidthQuotaOfDisksWithHighLatency) {
  const sim_runtime::SimulatedDiskOptions disk{2ms, 2200us, kDiskBytesPerSecond, 100ms};
  for (const ReadLoad load : {ReadLoad{4, 0.3}, ReadLoad{4, 0.3, true}}) {
    const Measurement resync = MeasureBackfill(load, true, {}, /*is_repair=*/false, disk);
    EXPECT_LE(resync.GetLatencyRatio(), 1.25);
    EXPECT_GE(resync.resync_bytes_per_second, 0.2 * kDiskBytesPerSecond);
  }
}

}  // namespace
}  // namespace wutong::block
