#pragma once

#include <deque>
#include <set>

#include "sim/simulated_farm.h"

namespace wutong::sim {

struct LinkFailureOptions {
  uint64_t seed = 1;
  size_t storage_node_count = 32;
  size_t faulty_node_count = 4;  // Storage nodes, each in another rack while there is one.
  double blocked_share = 0.25;   // Of the links of each faulty node.
  bool is_one_way = false;       // Each link is blocked in one random direction.
  bool blocks_controller_links = false;
  Duration change_interval = 10s;  // Each faulty node then replaces half of its blocked links.
  Duration duration = 40s;
  size_t directory_count = 4;
  size_t task_count = 1;              // That publish, on each storage node.
  Duration publish_interval = 200ms;  // The shortest time between two starts in one task.
  size_t file_size = 16 * kKiB;
  Duration task_cost{};  // See SimulatedMachine::SetTaskCost.
};

// Of the time with blocked links.
struct LinkFailureResult {
  Duration max_latency{};  // Of a publish on a healthy node, including unfinished ones.
  Duration p99_latency{};
  double rate_ratio = 0;  // The publish rate of the healthy nodes, relative to that before.
  double cpu_share = 0;   // The mean of all machines.
  size_t healthy_error_count = 0;
  size_t healthy_fence_count = 0;
  size_t faulty_fence_count = 0;
  size_t max_unavailable_group_count = 0;
  size_t healthy_demotion_count = 0;  // At the end, for their links.
  size_t faulty_demotion_count = 0;
};

// Three controllers without disks, and storage nodes that publish files by rename
// into shared directories, while a few of them lose a changing share of their links.
class LinkFailureScenario {
 public:
  explicit LinkFailureScenario(const LinkFailureOptions& options);

  SimulatedFarm& GetFarm() { return farm_; }
  bool IsFaulty(size_t index) const { return blocked_peers_.contains(index); }

  // Blocks links for `options.duration`, and then restores them.
  LinkFailureResult RunFault();
  // Returns the number of acknowledged files that lack their contents once the cluster is healthy.
  size_t CountDamagedFiles();

 private:
  struct Publish {
    size_t node_index = 0;
    Duration start_time{};
    std::optional<Duration> end_time;
    bool is_acknowledged = false;
  };

  Duration GetTime() { return farm_.GetSimulator().GetTime(); }
  std::string GetPath(size_t number) const;
  Task<> PublishFiles(size_t index, Duration start_delay);
  Duration SumCpuTime();
  Task<> VerifyFile(size_t number, size_t& damaged_count);
  void ChangeBlockedLinks();
  void SummarizePublishes(Duration start_time, LinkFailureResult& result);

  LinkFailureOptions options_;
  Random random_;  // Not the simulator's, so that the links do not depend on the nodes' behavior.
  std::deque<Publish> publishes_;
  // For each faulty node, its blocked peers, and whether a one-way block drops what it sends.
  std::map<size_t, std::map<size_t, bool>> blocked_peers_;
  std::set<std::pair<size_t, size_t>> blocked_links_;  // Source and destination.
  bool is_publishing_ = true;
  SimulatedFarm farm_;  // Its tasks refer to the other members.
};

}  // namespace wutong::sim
