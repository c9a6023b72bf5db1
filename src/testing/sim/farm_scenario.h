#pragma once

#include <deque>
#include <set>

#include "sim/simulated_farm.h"

namespace wutong::sim {

struct FarmScenarioOptions {
  uint64_t seed = 1;
  size_t storage_node_count = 60;
  size_t ephemeral_node_count = 140;
  size_t rack_count = 15;  // With 0, each node is its own failure domain.
  uint32_t replica_count = 2;
  size_t directory_count = 32;
  double publishes_per_second = 500;  // Of all nodes.
  size_t file_size = 100;
};

// Of the publishes of a period, on the nodes that have not been powered off during it.
struct PublishStatistics {
  size_t count = 0;
  Duration p99_latency{};
  Duration max_latency{};
  size_t slow_count = 0;     // Over 1 s, including the blocked ones.
  size_t blocked_count = 0;  // They have not returned.
};

// A simulated farm in which every running node publishes files by rename, at a fixed rate, and a
// random node reads each at once. The simulation charges no CPU time, so latencies are lower
// bounds.
class FarmScenario {
 public:
  explicit FarmScenario(const FarmScenarioOptions& options);

  SimulatedFarm& GetFarm() { return farm_; }
  void RunFor(Duration duration) { farm_.GetSimulator().RunFor(duration); }

  void CutPower(size_t index);
  void StartNode(size_t index);
  // Returns whether the cluster then becomes healthy.
  bool StartAllNodes();
  // Replaces a random ephemeral node by one with a new name, at this rate, for `duration`.
  void ReplaceEphemeralNodes(size_t count_per_minute, Duration duration);
  // Returns when `wutong node maintenance` would.
  Result<> BeginMaintenance(const std::vector<size_t>& indexes);

  // `count` different ones, other than the controllers.
  std::vector<size_t> SelectStorageNodes(size_t count);
  // Those of one rack without a controller.
  std::vector<size_t> ListNodesOfRack() const;

  // Ends the period, and begins the next. Publishes of the last second count in the next one.
  PublishStatistics EndPeriod();
  // Reads every acknowledged file again. No group may be unavailable.
  void VerifyAllFiles();
  // The calls that have failed, and the reads with wrong contents.
  const std::vector<std::string>& GetErrors() const { return errors_; }

 private:
  struct Publish {
    size_t node_index = 0;
    Duration start_time{};
    std::optional<Duration> end_time;
    bool is_acknowledged = false;
  };

  Duration GetTime() { return farm_.GetSimulator().GetTime(); }
  std::string GetPath(size_t number) const;
  Task<> PublishFiles(size_t index);
  Task<> PublishFile(size_t index);
  Task<> VerifyFile(size_t index, size_t number);

  FarmScenarioOptions options_;
  std::deque<Publish> publishes_;
  size_t period_start_number_ = 0;
  std::set<size_t> stopped_indexes_;  // In this period.
  size_t lifetime_count_ = 0;
  std::vector<std::string> errors_;
  SimulatedFarm farm_;  // Its tasks refer to the other members.
};

}  // namespace wutong::sim
