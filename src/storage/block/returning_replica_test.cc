// A disk with a large index returns after some or all of its blocks have changed. The blocks are
// tiny, so this measures the index and the listings, and not the transfer of file data.
#include <gtest/gtest.h>
#include <malloc.h>

#include "block_testing/block_scenario.h"

namespace wutong::block {
namespace {

// Files are written and deleted by the shot, and a shot's blocks have consecutive numbers.
constexpr uint64_t kRunLength = 100;
constexpr uint64_t kBatchSize = 2000;
constexpr size_t kBlockSize = 64;

struct Measurement {
  uint64_t stale_count = 0;
  int64_t listed_count = 0;
  int64_t copied_count = 0;
  double source_p99_ratio = 0;  // Of reads from the sources, to that before the return.
};

class ReturningReplica {
 public:
  explicit ReturningReplica(uint64_t block_count) {
    cluster_.disk_bytes = 3072 * kGiB;
    cluster_.store_options = {};
    cluster_.StartHealthy();
    for (size_t group = 0; group < cluster_.GetLatestMap().groups.size(); ++group) {
      const std::vector<size_t> indexes = cluster_.ListReplicaIndexes(group);
      if (std::ranges::count(indexes, 0) > 0) partners_[group] = indexes.front() + indexes.back();
    }
    group_block_count_ = block_count / partners_.size();
    const Version version = cluster_.IssueVersion();
    for (const auto& [group, partner] : partners_) {
      for (const size_t index : {size_t{0}, partner}) WriteRuns(index, group, version, 1);
    }
  }

  // One in `run_stride` runs changes while node 0 is down.
  Measurement MeasureReturn(uint64_t run_stride) {
    Measurement measurement;
    cluster_.KillAndFence(0);
    cluster_.GetSimulator().RunFor(10s);
    const Version version = cluster_.IssueVersion();
    for (const auto& [group, partner] : partners_) {
      measurement.stale_count += WriteRuns(partner, group, version, run_stride);
    }
    cluster_.GetMembership(cluster_.GetClientIndex()).GetScope().Spawn(RunReadLoad());
    cluster_.GetSimulator().RunFor(20s);
    const Duration client_p99 = TakeP99(client_latencies_);
    const Duration source_p99 = TakeP99(source_latencies_);

    sim_runtime::Simulator& simulator = cluster_.GetSimulator();
    const Duration start_time = simulator.GetTime();
    const size_t first_heap_bytes = mallinfo2().uordblks;
    size_t max_heap_bytes = first_heap_bytes;
    cluster_.Start(0);
    while (!cluster_.IsReady(0) || !cluster_.IsHealthy()) {
      CHECK(simulator.GetTime() < start_time + 10h);
      simulator.RunFor(50ms);
      max_heap_bytes = std::max(max_heap_bytes, mallinfo2().uordblks);
    }
    measurement.listed_count = cluster_.GetMetric(0, "resync_listed_entries_total");
    measurement.copied_count = cluster_.GetMetric(0, "resync_copied_bytes_total") / kBlockSize;
    measurement.source_p99_ratio = 1.0 * TakeP99(source_latencies_) / source_p99;
    fmt::print(
        "blocks={} stale={} listed={} copied={} seconds={:.1f} source_p99_ratio={:.2f} "
        "client_p99_ratio={:.2f} heap_growth_mib={}\n",
        group_block_count_ * partners_.size(), measurement.stale_count, measurement.listed_count,
        measurement.copied_count, (simulator.GetTime() - start_time) / 1.0s,
        measurement.source_p99_ratio, 1.0 * TakeP99(client_latencies_) / client_p99,
        (max_heap_bytes - first_heap_bytes) / kMiB);
    return measurement;
  }

 private:
  // Bypasses the network. Returns the number of blocks.
  uint64_t WriteRuns(size_t index, GroupId group, Version version, uint64_t run_stride) {
    const Buffer data = Buffer::CopyFrom(fmt::format("{:{}}", version, kBlockSize));
    uint64_t count = 0;
    std::vector<Block> blocks;
    for (uint64_t i = 0; i < group_block_count_; ++i) {
      if (i / kRunLength % run_stride == 0) {
        blocks.push_back(MakeBlock(MakeBlockNumber(group, i), version, data));
      }
      if (blocks.size() < kBatchSize && (blocks.empty() || i + 1 < group_block_count_)) continue;
      count += blocks.size();
      CHECK(cluster_.RunTask(index, cluster_.GetStore(index).Write(std::exchange(blocks, {}), {})));
    }
    return count;
  }

  Task<> MeasureRead(Task<Result<Block>> read, std::vector<Duration>& latencies) {
    const Duration start_time = cluster_.GetSimulator().GetTime();
    CHECK(co_await read);
    latencies.push_back(cluster_.GetSimulator().GetTime() - start_time);
  }

  // The client's reads also reach the returned disk, whose cache is cold.
  Task<> RunReadLoad() {
    const size_t client = cluster_.GetClientIndex();
    TaskScope scope(co_await GetCurrentLoop());
    for (Random random(1);; co_await Sleep(random.GenerateDuration(0ms, 2ms))) {
      const auto [group, partner] =
          *std::next(partners_.begin(), random.GenerateIndex(partners_.size()));
      const BlockSlice slice{MakeBlockNumber(group, random.GenerateIndex(group_block_count_))};
      if (random.GenerateBool()) {
        scope.Spawn(MeasureRead(cluster_.GetClient(client).Read(slice), client_latencies_));
      } else {
        const NodeId source = cluster_.GetMembership(partner).GetNodeId();
        scope.Spawn(
            MeasureRead(cluster_.GetMembership(client).Call(source, ReadBlockRequest{slice}),
                        source_latencies_));
      }
    }
  }

  static Duration TakeP99(std::vector<Duration>& samples) {
    std::vector<Duration> latencies = std::exchange(samples, {});
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }

  std::map<GroupId, size_t> partners_;  // The other node of each group of node 0.
  uint64_t group_block_count_ = 0;
  std::vector<Duration> client_latencies_;
  std::vector<Duration> source_latencies_;
  BlockScenario cluster_{3};
};

// An hour of 30 days.
constexpr uint64_t kHourStride = 720;
// 17 million inodes, and 3 TB in blocks of 1 MiB.
constexpr uint64_t kFullBlockCount = 20'000'000;

TEST(ReturningReplicaTest, ListsAndCopiesOnlyAroundTheChanges) {
  constexpr uint64_t kBlockCount = 400'000;
  ReturningReplica replica(kBlockCount);
  const Measurement measurement = replica.MeasureReturn(kHourStride);
  EXPECT_EQ(measurement.copied_count, measurement.stale_count);
  EXPECT_LT(measurement.listed_count, kBlockCount / 2);
}

TEST(ReturningReplicaTest, DISABLED_FullSizeAfterAnHour) {
  const Measurement measurement = ReturningReplica(kFullBlockCount).MeasureReturn(kHourStride);
  EXPECT_EQ(measurement.copied_count, measurement.stale_count);
  EXPECT_LE(measurement.source_p99_ratio, 1.25);
}

TEST(ReturningReplicaTest, DISABLED_FullSizeEntirelyStale) {
  const Measurement measurement = ReturningReplica(kFullBlockCount).MeasureReturn(1);
  EXPECT_EQ(measurement.copied_count, measurement.stale_count);
  EXPECT_LE(measurement.source_p99_ratio, 1.25);
}

}  // namespace
}  // namespace wutong::block
