// Redundancy returns by itself on unequal, nearly full and partly unreadable disks.
#include <gtest/gtest-spi.h>

#include "cluster/member/operator_client.h"
#include "sim/farm_test_fixture.h"
#include "sim_runtime/test_settings.h"

namespace wutong::sim {
namespace {

constexpr Duration kBackfillDelay = 5s;
constexpr Duration kRepairTimeout = 2min;
// Up to this share of the usable space, the copies must fit.
constexpr double kMaxRepairableShare = 0.95;

FarmOptions SelectFarmOptions(uint64_t seed, uint64_t timing_seed) {
  Random random(~seed);
  FarmOptions options{.seed = timing_seed, .node_count = 5 + random.GenerateIndex(3)};
  for (size_t node = 0; node < options.node_count; ++node) {
    std::vector<uint64_t>& sizes = options.disk_sizes[node];
    sizes.resize(random.SelectValue({1, 1, 2}));
    for (uint64_t& size : sizes) size = random.SelectValue({16, 24, 32, 64}) * kMiB;
  }
  options.node.controller.replica_count = random.SelectValue({2, 2, 3});
  options.node.controller.backfill_delay = kBackfillDelay;
  options.node.block_server.scrub_pause = 30s;
  return options;
}

class StorageRun {
 public:
  explicit StorageRun(uint64_t seed) : StorageRun(seed, seed) {}
  // `seed` selects the disks, the files and the faults, and `timing_seed` all else.
  StorageRun(uint64_t seed, uint64_t timing_seed)
      : farm_(SelectFarmOptions(seed, timing_seed)), random_(seed) {}

  // Returns whether the disks lacked space for a repair.
  bool Run() {
    FillDisks(random_.SelectValue({0.5, 0.7, 0.8, 0.85}));
    // Not a controller, so that the cluster keeps its majority.
    const size_t victim = 3 + random_.GenerateIndex(farm_.GetNodeCount() - 3);
    DamageSectors(random_.GenerateIndex(farm_.GetNodeCount()));
    LoseDisks(victim);
    const bool lacks_space = !WaitForRepair();
    VerifyFiles(0);
    if (lacks_space) {
      for (size_t node = 0; node < 3; ++node) AddDisk(node);
      EXPECT_TRUE(WaitForRepair()) << farm_.DescribeState();
    }
    // The new copies are all that remains of some files after this.
    farm_.KillNode(2);
    VerifyFiles(1);
    return lacks_space;
  }

 private:
  cluster::ClusterStatus QueryStatus() {
    node::Node& node = *farm_.GetNode(0);
    return farm_
        .RunTask(0, cluster::QueryClusterStatus(node.GetRpcEndpoint(), node.GetControllers()))
        .value();
  }

  void FillDisks(double share) {
    farm_.GetSimulator().RunFor(2s);
    const double byte_count = share * QueryStatus().space.capacity_bytes;
    const size_t writer_count = random_.SelectValue({size_t{1}, farm_.GetNodeCount()});
    file_size_ = random_.SelectValue({64 * kKiB, 256 * kKiB, 640 * kKiB});
    for (; (file_count_ + 1) * file_size_ < byte_count; ++file_count_) {
      const Result<> result =
          farm_.TryCall(file_count_ % writer_count, &PathClient::WriteFile,
                        fmt::format("/{}", file_count_), GenerateBytes(file_count_, file_size_));
      if (GetErrno(result) == ENOSPC) break;
      ASSERT_TRUE(result) << DescribeError(result.error());
      farm_.GetSimulator().RunFor(Duration(1s) * file_size_ / (8 * kMiB));
    }
    farm_.GetSimulator().RunFor(10s);
  }

  // Returns when scrub has visited them, because the loss of their other copy is a second fault.
  void DamageSectors(size_t node) {
    sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk();
    const std::vector<uint64_t> offsets = disk.ListPageOffsets();
    for (int i = 0; i < 20; ++i) disk.SetUnreadable(offsets[random_.GenerateIndex(offsets.size())]);
    farm_.GetSimulator().RunFor(2min);
  }

  void LoseDisks(size_t node) {
    if (random_.GenerateBool()) {
      farm_.KillNode(node, /*is_power_loss=*/true);
      return farm_.GetSimulator().RunFor(10s + kBackfillDelay);
    }
    const Incarnation incarnation = farm_.GetMembership(node).GetIncarnation();
    sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk();
    random_.GenerateBool() ? disk.SetFailing(true) : disk.SetHung(true);
    const cluster::DiskId id = farm_.GetDiskId(node);
    // Nothing is written meanwhile, so scrub must notice.
    EXPECT_TRUE(
        farm_.WaitUntil([&] { return !farm_.GetLatestMap().IsOnline(id); }, kRepairTimeout));
    farm_.GetSimulator().RunFor(2s + kBackfillDelay);
    VerifyFiles(node);
    EXPECT_EQ(farm_.GetMembership(node).GetIncarnation(), incarnation);
  }

  // Returns false if the status explains why health is not ok.
  bool WaitForRepair() {
    if (farm_.WaitUntilHealthy(kRepairTimeout)) return true;
    const cluster::ClusterStatus status = QueryStatus();
    EXPECT_GT(1.0 * status.space.used_bytes / status.space.capacity_bytes, kMaxRepairableShare)
        << farm_.DescribeState();
    EXPECT_GT(status.missing_bytes, 0);
    return false;
  }

  void AddDisk(size_t node) {
    const std::string path = farm_.AddDisk(node, 64 * kMiB);
    EXPECT_TRUE(farm_.RunTask(node, farm_.GetNode(node)->GetDiskManager().AddDisk(path, 0)));
  }

  void VerifyFiles(size_t node) {
    for (size_t index = 0; index < file_count_; ++index) {
      ASSERT_TRUE(farm_.Call(node, &PathClient::ReadFile, fmt::format("/{}", index)) ==
                  GenerateBytes(index, file_size_))
          << "file " << index;
    }
  }

  TestFarm farm_;
  Random random_;
  size_t file_size_ = 0;
  size_t file_count_ = 0;
};

TEST(StorageCampaignTest, RedundancyReturnsWheneverDisksHaveRoom) {
  SetLogLevel(LogLevel::kOff);
  const uint64_t first_seed = sim_runtime::GetEnvironmentNumber("WUTONG_FIRST_SEED", 1);
  const uint64_t seed_count = sim_runtime::GetEnvironmentNumber("WUTONG_SEED_COUNT", 16);
  int shortage_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("WUTONG_FIRST_SEED={}", seed));
    shortage_count += StorageRun(seed).Run();
  }
  RecordProperty("shortage_count", shortage_count);
  SetLogLevel(LogLevel::kWarning);
}

// An expected failure: at 93% of the capacity, two groups fit on no disk.
TEST(StorageCampaignTest, RepairFitsOnUnequalDisksBelowTheLimit) {
  SetLogLevel(LogLevel::kOff);
  // About 60% of the timings show it.
  const auto run_until_shortage = [] {
    for (uint64_t timing_seed = 42; timing_seed < 62; ++timing_seed) {
      if (StorageRun(42, timing_seed).Run()) return;
    }
  };
  EXPECT_NONFATAL_FAILURE(run_until_shortage(), "kMaxRepairableShare");
  SetLogLevel(LogLevel::kWarning);
}

}  // namespace
}  // namespace wutong::sim
