#include "sim/fault_campaign.h"

#include <fmt/ranges.h>

#include "cluster/cluster_scale.h"
#include "sim/fault_injector.h"
#include "sim/history_checker.h"
#include "sim/snapshot_workload.h"
#include "sim/unreadable_logs.h"

namespace wutong::sim {
namespace {

// Exceeds the longest wait of any protocol: the merge without a member, and a dead connection.
constexpr Duration kRecoveryTimeout = 120s;

FarmOptions SelectFarmOptions(uint64_t seed, size_t node_count) {
  Random random(~seed);
  FarmOptions options{.seed = seed,
                      .node_count = random.SelectValue<size_t>({3, 3, 4, 4, 5, 6, 7})};
  // Demotion needs five storage nodes.
  const size_t extra_count = seed >= kFirstSlowNodeSeed && node_count == 0 ? 2 : 0;
  options.node_count = node_count != 0 ? node_count : options.node_count + extra_count;
  if (random.GenerateBool()) {
    options.diskless_node_count = random.GenerateIndex(options.node_count - extra_count - 2);
  }
  const std::optional<SustainedFault> fault = SelectSustainedFault(seed);
  if (fault ? fault == SustainedFault::kOutageOfFullCluster : random.GenerateBool(0.04)) {
    options.disk_size = kSmallDiskSize;
  }
  node::NodeOptions& node = options.node;
  node.controller.replica_count = random.SelectValue({2, 2, 2, 3});
  node.controller.backfill_delay = random.SelectValue<Duration>({2s, 10min, 10min});
  node.memory_division = {
      .index_bytes = 256 * kKiB,
      .store_bytes = random.SelectValue({kMiB, 8 * kMiB}),
      .metadata_cache_bytes = random.SelectValue({4 * kKiB, kMiB}),
      // These hold 2, 16 and 24,576 locks, and 1, 1 and 16 pages of scans.
      .lock_master_bytes = random.SelectValue({kKiB / 2, 4 * kKiB, 8 * kMiB, 8 * kMiB}),
      .log_bytes = random.SelectValue({16 * kKiB, 8 * kMiB}),
      // These hold 1, 4, 16, 64 and 16,384 unpinned locks.
      .file_system_bytes =
          random.SelectValue({2 * kKiB, 8 * kKiB, 32 * kKiB, 128 * kKiB, 32 * kMiB, 32 * kMiB})};
  node.file_system.uses_name_locks = random.GenerateBool(0.85);
  node.file_system.stripe_count = random.SelectValue({1, 2, 4, 16});
  node.connects_in_advance = random.GenerateBool();
  if (seed >= kFirstDiskChangeSeed && random.GenerateBool()) {
    for (size_t index = 0; index < options.node_count - options.diskless_node_count; ++index) {
      std::vector<uint64_t>& sizes = options.disk_sizes[index];
      sizes.resize(random.SelectValue({1, 2, 3}));
      for (uint64_t& size : sizes) size = options.disk_size * random.SelectValue({1, 1, 2, 4});
    }
  }
  if (seed >= kFirstDegradedSeed && random.GenerateBool()) node.journal_bytes = 256 * kKiB;
  if (seed / 10'000'000 % 10 == 9) options.footprint_min_disk_count = 0;
  if (seed >= kFirstLargeFarmSeed) {
    if (random.GenerateBool(0.75)) options.footprint_min_disk_count = 0;
    options.are_diskless_nodes_ephemeral = random.GenerateBool(0.8);
    node.controller.ephemeral_retention = random.SelectValue<Duration>({5s, 10min});
    if (random.GenerateBool(0.3)) node.block_server.request_bytes = 16 * kKiB;
  }
  Log(LogLevel::kInfo,
      "node_count={} diskless_node_count={} replica_count={} backfill_delay_s={} "
      "lock_master_bytes={} log_bytes={} file_system_bytes={} uses_name_locks={} stripe_count={} "
      "connects_in_advance={} disk_sizes={}",
      options.node_count, options.diskless_node_count, node.controller.replica_count,
      node.controller.backfill_delay / 1s, node.memory_division->lock_master_bytes,
      node.memory_division->log_bytes, node.memory_division->file_system_bytes,
      node.file_system.uses_name_locks, node.file_system.stripe_count, node.connects_in_advance,
      options.disk_sizes);
  return options;
}

// The node count whose modes and delays the seed uses, or 0 for those of its own.
size_t SelectClusterScale(uint64_t seed) {
  if (seed < kFirstLargeFarmSeed) return 0;
  const auto node_count = Random(seed).SelectValue<size_t>({40, 64, 128, 600});
  Log(LogLevel::kInfo, "scaled_node_count={}", node_count);
  return node_count;
}

std::map<std::string, int64_t> SumCounters(SimulatedFarm& farm, const FaultInjector& injector) {
  std::map<std::string, int64_t> counters = injector.GetCounters();
  for (size_t node = 0; node < farm.GetNodeCount(); ++node) {
    for (const auto& [name, value] : farm.GetMachine(node).GetMetrics().GetValues()) {
      if (name.ends_with("_total")) counters[name] += value;
    }
  }
  return counters;
}

std::string DescribeStall(std::string text, SimulatedFarm& farm, const History& history) {
  std::map<size_t, std::string> pending_calls;  // By node.
  for (const Operation& operation : history.operations) {
    if (operation.type == OperationType::kCrash) pending_calls.erase(operation.node);
    if (!operation.end) pending_calls[operation.node] += "\n    " + DescribeOperation(operation);
  }
  for (const auto& [node, calls] : pending_calls) text += calls;
  return text + farm.DescribeState();
}

// Frees run in the background, so this repeats fsck while any is pending. No run may have a
// finding.
std::vector<std::string> CheckStoredState(SimulatedFarm& farm, size_t node,
                                          const History& history) {
  sim_runtime::Simulator& simulator = farm.GetSimulator();
  for (const Duration deadline = simulator.GetTime() + kRecoveryTimeout;; simulator.RunFor(10s)) {
    const Result<fsck::CheckReport> report = farm.RunFileSystemCheck(node);
    if (!report) return {DescribeStall("fsck failed: " + report.error().message, farm, history)};
    std::vector<std::string> violations;
    for (const fsck::Finding& finding : report->findings) {
      violations.push_back(
          fmt::format("fsck: {}: {}", fsck::GetFindingName(finding.kind), finding.description));
    }
    if (!violations.empty() || report->pending_free_count == 0) return violations;
    if (simulator.GetTime() >= deadline) {
      return {
          fmt::format("{} inodes are not freed, but no file is open", report->pending_free_count)};
    }
  }
}

std::vector<std::string> WaitForRecovery(SimulatedFarm& farm, RandomWorkload& workload) {
  const History& history = workload.GetHistory();
  if (!workload.StopClients(kRecoveryTimeout)) {
    return {DescribeStall("calls do not complete after the faults:", farm, history)};
  }
  if (!farm.WaitUntilHealthy(kRecoveryTimeout)) {
    return {DescribeStall("the cluster does not become healthy:", farm, history)};
  }
  return {};
}

std::vector<std::string> CheckFarm(SimulatedFarm& farm, RandomWorkload& workload,
                                   bool has_damaged_pages) {
  const History& history = workload.GetHistory();
  if (std::vector<std::string> stall = WaitForRecovery(farm, workload); !stall.empty()) {
    const std::vector<Incarnation> logs = ListUnreadableLogs(farm);
    if (logs.empty() || !has_damaged_pages) return stall;
    Log(LogLevel::kInfo, "accepting the loss of the unreadable logs {}", logs);
    if (const Result<> result = AcceptLossOfLogs(farm, logs); !result) {
      return {DescribeStall("accept-loss failed: " + result.error().message, farm, history)};
    }
    stall = WaitForRecovery(farm, workload);
    if (!stall.empty()) return stall;
  }
  workload.EndUnreadablePeriod();
  sim_runtime::Simulator& simulator = farm.GetSimulator();
  const size_t node = simulator.GetRandom().GenerateIndex(farm.GetNodeCount());
  const std::optional<std::set<fs::InodeNumber>> final_inodes =
      simulator.TryRunTask(farm.GetMachine(node), workload.ReadTree(node), kRecoveryTimeout);
  if (!final_inodes) return {DescribeStall("the final read does not complete:", farm, history)};

  std::vector<std::string> violations = CheckHistory(history, *final_inodes);
  std::ranges::move(CheckStoredState(farm, node, history), std::back_inserter(violations));
  return violations;
}

}  // namespace

SeedResult RunSeed(uint64_t seed, size_t node_count, bool takes_snapshots) {
  const cluster::ScopedClusterScale scale(SelectClusterScale(seed));
  SimulatedFarm farm(SelectFarmOptions(seed, node_count));
  std::optional<SnapshotWorkload> snapshots;
  RandomWorkload workload(farm, /*publishes_frames=*/seed >= kFirstLargeFarmSeed);
  takes_snapshots |= seed >= kFirstLargeFarmSeed && seed % 4 == 0;
  if (takes_snapshots && farm.GetDiskSize() > kSmallDiskSize) {
    snapshots.emplace(farm, workload.GetFillerDirectory());
    workload.AddProcessTasks(std::bind_front(&SnapshotWorkload::StartTasks, &*snapshots));
  }
  FaultInjector injector(farm, workload);
  injector.Run();
  std::vector<std::string> violations = injector.GetViolations();
  if (snapshots) snapshots->StopTasks();
  std::ranges::move(CheckFarm(farm, workload, injector.HasDamagedPages()),
                    std::back_inserter(violations));
  if (snapshots && violations.empty()) {
    snapshots->CheckAndDeleteAll();
    violations = CheckStoredState(farm, 0, workload.GetHistory());
  }
  if (snapshots) {
    std::ranges::move(snapshots->ListViolations(injector.HasDamagedPages()),
                      std::back_inserter(violations));
  }
  std::ranges::copy(farm.GetLastCopyViolations(), std::inserter(violations, violations.begin()));
  size_t demotion_count = 0;
  if (violations.empty()) {
    for (const auto& [id, node] : farm.GetLatestMap().nodes) {
      demotion_count += node.slowness.demotion_count;
    }
  }
  return {std::move(violations),         workload.GetHistory().operations.size(),
          farm.GetSimulator().GetTime(), farm.GetSimulator().GetTraceHash(),
          snapshots.has_value(),         demotion_count,
          SumCounters(farm, injector)};
}

std::string DescribeFailure(uint64_t seed, const SeedResult& result, size_t node_count) {
  std::string text;
  for (const std::string& violation : result.violations) {
    text += fmt::format("seed {}: {}\n", seed, violation);
  }
  return fmt::format("{}replay: build/wutong_simulate --first-seed {} --count 1 --verbose{}{}\n",
                     text, seed, node_count == 0 ? "" : fmt::format(" --nodes {}", node_count),
                     result.has_snapshots ? " --snapshots" : "");
}

}  // namespace wutong::sim
