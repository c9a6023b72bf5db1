#include <fcntl.h>
#include <gtest/gtest.h>

#include <ranges>

#include "base/safety_rules.h"
#include "sim/cold_read_scenario.h"
#include "sim/path_client.h"

namespace wutong::sim {
namespace {

constexpr ColdReadOptions kOptions{
    .reader_count = 24, .file_size = 24 * kMiB, .link_bytes_per_second = 100 * kMiB};

// How many times the replicas sent the file, or read it for their own node.
double CountReplicaCopies(const ColdReadOptions& options) {
  ColdReadScenario scenario(options);
  scenario.StartAllReaders();
  const Result<Duration> elapsed = scenario.WaitForReaders();
  EXPECT_TRUE(elapsed) << elapsed.error().message;
  return 1.0 * scenario.GetFarm().SumMetric("cache_replica_received_bytes_total") /
         options.file_size;
}

TEST(ColdReadTest, ReplicasSendFewCopiesOnlyWithCooperativeCache) {
  ColdReadOptions options = kOptions;
  EXPECT_LE(CountReplicaCopies(options), 4);
  options.uses_cooperative_cache = false;
  EXPECT_EQ(CountReplicaCopies(options), options.reader_count);
}

TEST(ColdReadTest, ReadersAskReplicasOncePerSegmentAndKeepTheirParents) {
  constexpr int64_t kReaderCount = 48;
  ColdReadScenario scenario(
      {.reader_count = kReaderCount, .file_size = 48 * kMiB, .link_bytes_per_second = 100 * kMiB});
  SimulatedFarm& farm = scenario.GetFarm();
  const int64_t connection_count = farm.SumMetric("rpc_connection_attempts_total");
  scenario.StartAllReaders();
  ASSERT_TRUE(scenario.WaitForReaders());
  EXPECT_LE(farm.SumMetric("rpc_method_30_requests_total") +
                farm.SumMetric("rpc_method_33_requests_total"),
            20 * kReaderCount);
  EXPECT_LE(farm.SumMetric("rpc_connection_attempts_total") - connection_count, 14 * kReaderCount);
  EXPECT_LE(farm.SumMetric("cache_replica_received_bytes_total"), 4 * 48 * kMiB);
}

// The simulated time counts the serial transfers of the block.
TEST(ColdReadTest, TreeOfSmallFileIsShallow) {
  ColdReadScenario scenario(
      {.reader_count = 100, .file_size = kMiB, .link_bytes_per_second = 100 * kMiB});
  scenario.StartAllReaders();
  EXPECT_LE(scenario.WaitForReaders().value() / 10ms, 15);
}

// Every second node reads only the start of the file, which exceeds half of a node's cache.
void ExpectParentsSupplyBlocks(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed={}", seed));
  ColdReadOptions options = kOptions;
  options.seed = seed;
  ColdReadScenario scenario(options);
  SimulatedFarm& farm = scenario.GetFarm();
  const auto read_start = [&farm](size_t index) -> Task<Result<>> {
    const PathClient client(farm.GetFileSystem(index));
    const fs::HandleId handle = CO_TRY(co_await client.Open("/scene", O_RDONLY));
    for (size_t offset = 0; offset < 3 * kMiB; offset += kMiB) {
      CO_TRY(co_await client.Read(handle, offset, kMiB));
    }
    co_return co_await client.Close(handle);
  };
  for (size_t index = 1; index <= kOptions.reader_count; ++index) {
    if (index % 2 == 0) {
      scenario.StartReader(index);
    } else {
      farm.GetMachine(index).GetScope().Spawn(
          [](Task<Result<>> read) -> Task<> { EXPECT_TRUE(co_await read); }(read_start(index)));
    }
  }
  ASSERT_TRUE(scenario.WaitForReaders());
  EXPECT_GT(farm.SumMetric("rpc_method_33_requests_total"), 0);
  EXPECT_EQ(farm.SumMetric("cache_peer_misses_total"), 0);
}

TEST(ColdReadTest, ParentsSupplyBlocksAfterTheirOwnReadsHaveEnded) {
  for (uint64_t seed = 1; seed <= 12; ++seed) ExpectParentsSupplyBlocks(seed);
}

TEST(ColdReadTest, LateReadersFallBackAfterPeersHaveEvicted) {
  ColdReadOptions options = kOptions;
  options.memory_budget_bytes = 16 * kMiB;
  ColdReadScenario scenario(options);
  scenario.StartAllReaders(5s);
  const Result<Duration> elapsed = scenario.WaitForReaders();
  EXPECT_TRUE(elapsed) << elapsed.error().message;
  EXPECT_GT(scenario.GetFarm().SumMetric("cache_peer_misses_total"), 0);
}

// Returns how many nodes were fenced while readers saturated links that have a single queue.
size_t CountFencedNodes(uint64_t seed, size_t reader_count, size_t file_size,
                        Duration idle_time = 0s) {
  ColdReadScenario scenario({.seed = seed,
                             .reader_count = reader_count,
                             .file_size = file_size,
                             .link_bytes_per_second = 16 * kMiB,
                             .uses_cooperative_cache = false});
  SimulatedFarm& farm = scenario.GetFarm();
  farm.GetSimulator().GetNetwork().GetOptions().has_single_send_queue = true;
  if (idle_time > 0s) farm.GetSimulator().RunFor(idle_time);
  const auto incarnations = farm.GetLatestMap().incarnations;
  scenario.StartAllReaders();
  const Result<Duration> elapsed = scenario.WaitForReaders();
  EXPECT_TRUE(elapsed) << elapsed.error().message;
  CHECK(farm.WaitUntilHealthy(10min));
  return std::ranges::count_if(
      incarnations, [&](const auto& entry) { return !farm.GetLatestMap().IsLive(entry.first); });
}

TEST(ColdReadTest, SaturatedLinksFenceNoNode) {
  for (const uint64_t seed : {1, 2, 3}) {
    EXPECT_EQ(CountFencedNodes(seed, 20, 64 * kMiB), 0) << "seed=" << seed;
    // Readers alternate between the two replicas, so each link carries the reads of 20.
    EXPECT_EQ(CountFencedNodes(seed, 40, 64 * kMiB), 0) << "seed=" << seed;
  }
}

// Without the rules, 40 readers fence a node on only half of the seeds.
TEST(ColdReadTest, SaturatedLinksFenceNodesOnlyWithoutWindows) {
  // The writer's send window then no longer reflects the uncapped link that it wrote through.
  constexpr Duration kIdleTime = 200ms;
  for (const uint64_t seed : {1, 2}) {
    EXPECT_EQ(CountFencedNodes(seed, 60, 64 * kMiB, kIdleTime), 0) << "seed=" << seed;
    const ScopedRuleRemoval send_window_removal("send_window");
    const ScopedRuleRemoval read_window_removal("bulk_read_window");
    EXPECT_GT(CountFencedNodes(seed, 60, 64 * kMiB, kIdleTime), 0) << "seed=" << seed;
  }
}

// The writer's send window still reflects the uncapped link that it wrote through.
TEST(ColdReadTest, AbruptDropOfLinkRateFencesNoNode) {
  for (const uint64_t seed : {2, 4}) {
    EXPECT_EQ(CountFencedNodes(seed, 60, 64 * kMiB), 0) << "seed=" << seed;
  }
}

// With these seeds, the writer is the active controller. Its send window still reflects the
// uncapped link that it wrote through.
TEST(ColdReadTest, AbruptDropOfActiveControllersLinkRateFencesNoNode) {
  for (const uint64_t seed : {4, 11, 13}) {
    EXPECT_EQ(CountFencedNodes(seed, 60, 64 * kMiB), 0) << "seed=" << seed;
  }
}

// From 10 Gbit/s to 100 Mbit/s, on a node that is sending to many readers.
TEST(ColdReadTest, DropOfLinkRateDuringReadsFencesNoNode) {
  for (const uint64_t seed : {1, 2}) {
    ColdReadScenario scenario({.seed = seed,
                               .reader_count = 100,
                               .file_size = 64 * kMiB,
                               .link_bytes_per_second = 1200 * kMiB,
                               .uses_cooperative_cache = false});
    SimulatedFarm& farm = scenario.GetFarm();
    farm.GetSimulator().GetNetwork().GetOptions().has_single_send_queue = true;
    const auto incarnations = farm.GetLatestMap().incarnations;
    scenario.StartAllReaders();
    farm.GetSimulator().RunFor(150ms);
    farm.GetMachine(0).GetNetwork().SetBandwidth(12 * kMiB, 12 * kMiB);
    farm.GetSimulator().RunFor(10s);
    for (const auto& [incarnation, record] : incarnations) {
      EXPECT_TRUE(farm.GetLatestMap().IsLive(incarnation)) << "seed=" << seed;
    }
  }
}

// One block for each reader is 6 s of a replica's link.
TEST(ColdReadTest, ManyReadersOfOneReplicaFenceNoNode) {
  EXPECT_EQ(CountFencedNodes(1, 100, 8 * kMiB), 0);
  const ScopedRuleRemoval removal("send_window");
  EXPECT_GT(CountFencedNodes(1, 100, 8 * kMiB), 0);
}

using Fault = void (*)(SimulatedFarm& farm, size_t index);

// Applies `fault` during the read to a node with replicas and to three without.
void ReadThroughFault(Fault fault) {
  // With some seeds, no reader asks one of those nodes after its fault.
  int exclusion_run_count = 0;
  for (uint64_t seed = 1; exclusion_run_count < 2; ++seed) {
    ASSERT_LE(seed, 10) << "too few runs have excluded a peer";
    ColdReadOptions options = kOptions;
    options.seed = seed;
    ColdReadScenario scenario(options);
    scenario.StartAllReaders();
    sim_runtime::Simulator& simulator = scenario.GetFarm().GetSimulator();
    for (const size_t index : {5, 18, 20, 22}) {
      simulator.RunFor(simulator.GetRandom().GenerateDuration(10ms, 60ms));
      fault(scenario.GetFarm(), index);
    }
    simulator.RunFor(8s);
    simulator.GetNetwork().Heal();
    for (size_t i = 0; i < simulator.GetMachineCount(); ++i) {
      if (simulator.GetMachine(i).IsPaused()) simulator.GetMachine(i).Resume();
    }
    const Result<Duration> elapsed = scenario.WaitForReaders();
    EXPECT_TRUE(elapsed) << elapsed.error().message << " seed=" << seed;
    exclusion_run_count += scenario.GetFarm().SumMetric("cache_peer_exclusions_total") > 0;
    EXPECT_GT(scenario.GetFarm().SumMetric("rpc_method_33_requests_total"), 0) << "seed=" << seed;
  }
}

// The writer has the first replica, and so keeps the trees of half of the readers.
TEST(ColdReadTest, ReadsSurviveFailureOfNodeThatKeepsTrees) {
  for (const bool is_killed : {true, false}) {
    ColdReadScenario scenario(kOptions);
    SimulatedFarm& farm = scenario.GetFarm();
    scenario.StartAllReaders();
    ASSERT_TRUE(farm.GetSimulator().RunUntil(
        [&] { return farm.GetMetric(0, "rpc_method_33_requests_total") > 1; }, 10s));
    if (is_killed) {
      farm.KillNode(0);
    } else {
      farm.GetSimulator().GetNetwork().SetIsolated(farm.GetMachine(0).GetNetwork(), true);
    }
    const Result<Duration> elapsed = scenario.WaitForReaders();
    EXPECT_TRUE(elapsed) << elapsed.error().message;
  }
}

TEST(ColdReadTest, ReadsSurviveKilledPeers) {
  ReadThroughFault([](SimulatedFarm& farm, size_t index) { farm.KillNode(index); });
}

TEST(ColdReadTest, ReadsSurvivePeersThatLosePower) {
  ReadThroughFault([](SimulatedFarm& farm, size_t index) { farm.KillNode(index, true); });
}

TEST(ColdReadTest, ReadsSurvivePausedPeers) {
  ReadThroughFault([](SimulatedFarm& farm, size_t index) { farm.GetMachine(index).Pause(); });
}

TEST(ColdReadTest, ReadsSurviveIsolatedPeers) {
  ReadThroughFault([](SimulatedFarm& farm, size_t index) {
    farm.GetSimulator().GetNetwork().SetIsolated(farm.GetMachine(index).GetNetwork(), true);
  });
}

TEST(ColdReadTest, ReadsSurviveSlowPeers) {
  ReadThroughFault([](SimulatedFarm& farm, size_t index) {
    farm.GetMachine(index).GetNetwork().SetBandwidth(kMiB, kOptions.link_bytes_per_second);
  });
}

}  // namespace
}  // namespace wutong::sim
