#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace wutong::sim {

struct SeedResult {
  std::vector<std::string> violations;  // Empty if every promise held.
  size_t operation_count = 0;
  Duration simulated_time{};
  uint64_t trace_hash = 0;  // Equal for equal executions.
  bool has_snapshots = false;
  size_t demotion_count = 0;
  // The metrics of all nodes, summed, and the counters of the FaultInjector.
  std::map<std::string, int64_t> counters;
};

// Runs a random workload under random faults on a cluster with a random configuration. Once the
// faults have ended, every call must complete and the cluster must become healthy. Then checks the
// history and runs fsck. A `node_count` of 0 lets the seed select a small one. With
// `takes_snapshots`, a SnapshotWorkload runs too, unless the seed fills the disks.
SeedResult RunSeed(uint64_t seed, size_t node_count = 0, bool takes_snapshots = false);

// Lists the violations and the command that replays the seed.
std::string DescribeFailure(uint64_t seed, const SeedResult& result, size_t node_count = 0);

}  // namespace wutong::sim
