#pragma once

#include <set>

#include "fs/snapshots/snapshot_client.h"
#include "sim/simulated_farm.h"

namespace wutong::sim {

fs::SnapshotClient MakeSnapshotClient(fs::NodeFileSystem& file_system);

// Lists the blocks that have a pre-image or are a stub. Every node must be running.
std::vector<BlockNumber> ListBlocksWithHistory(SimulatedFarm& farm);

// Creates, reads, compares and deletes snapshots beside another workload, and checks that each is a
// consistent cut that never changes. It must outlive the farm's processes.
class SnapshotWorkload {
 public:
  // Every node must be running. Creates its files in `directory`.
  SnapshotWorkload(SimulatedFarm& farm, fs::InodeNumber directory);

  // Call for each process.
  void StartTasks(size_t node);
  void StopTasks() { is_stopping_ = true; }
  // Reads and deletes all snapshots, and checks that nothing remains. The cluster must be healthy.
  void CheckAndDeleteAll();
  // `tolerates_corruption`: sectors have been damaged, so a read may have failed.
  std::vector<std::string> ListViolations(bool tolerates_corruption) const;

 private:
  // By path, as in fs::PathChange.
  using Tree = std::map<std::string, std::string>;
  // Each node raises the size of its own file, so that no lock orders these changes. The orders
  // come from one counter, and that of an event that has not happened is the maximum.
  struct Increment {
    uint64_t start_order = 0;
    uint64_t end_order = UINT64_MAX;
  };
  struct Snapshot {
    uint64_t start_order = 0;
    uint64_t ready_order = UINT64_MAX;
    std::optional<Tree> tree;
  };

  Task<> RunCounter(size_t node);
  Task<> RunOperator(size_t node);
  Task<Result<>> RunAction(fs::SnapshotClient client);
  Task<Result<>> CheckSnapshot(fs::SnapshotClient client, fs::SnapshotId id);
  Task<Result<>> CheckCut(fs::SnapshotClient client, fs::SnapshotId id);
  Task<Result<>> CheckDiff(fs::SnapshotClient client, fs::SnapshotId old_id, fs::SnapshotId new_id);
  Task<Result<Tree>> ReadTree(fs::SnapshotClient client, fs::SnapshotId id);
  void RecordResult(const Result<>& result);

  SimulatedFarm& farm_;
  Random random_;
  bool is_stopping_ = false;
  uint64_t last_order_ = 0;
  Duration busy_end_time_{};  // The counters run at full speed until then.
  std::vector<fs::InodeNumber> counter_files_;
  std::vector<std::vector<Increment>> increments_;  // By node; the one at index N sets size N + 1.
  std::map<fs::SnapshotId, Snapshot> snapshots_;
  std::set<std::string> violations_;
  std::set<std::string> corruptions_;
};

}  // namespace wutong::sim
