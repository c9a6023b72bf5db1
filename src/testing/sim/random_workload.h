#pragma once

#include <set>

#include "sim/random_client.h"

namespace wutong::sim {

// Concurrent clients on every node of a farm, which make random calls in bursts. The mix of calls,
// the numbers of names and the file sizes depend on the simulator's seed.
class RandomWorkload {
 public:
  // Creates the top directories and starts the clients. Every node must be running. See NameProfile
  // for `publishes_frames`.
  explicit RandomWorkload(SimulatedFarm& farm, bool publishes_frames = false);
  RandomWorkload(const RandomWorkload&) = delete;
  // Kills every node.
  ~RandomWorkload();

  // Starts the process of a node that is not running, and new clients on it.
  void RestartNode(size_t node);
  // The node's clients finish their current bursts and close their files; its cache is dropped.
  void Unmount(size_t node);
  // Makes every idle client start a burst now.
  void StartBursts() { burst_requested_.NotifyAll(); }
  // Runs the simulation for about `duration`, with StartBursts every 250 ms. Returns during a
  // burst.
  void RunBursts(Duration duration);
  // Returns whether every client has closed its files and ended within `timeout`.
  bool StopClients(Duration timeout);
  // Reads every name, mode and slot through `node`, and returns the inodes that the root leads to.
  Task<std::set<fs::InodeNumber>> ReadTree(size_t node);

  // Calls `start_tasks(node)` for each process that runs now or starts later.
  void AddProcessTasks(std::function<void(size_t)> start_tasks);
  fs::InodeNumber GetFillerDirectory() const { return filler_directory_; }

  // Permits ENOSPC from now on. Returns a directory that no client enters.
  fs::InodeNumber BeginFillingDisks();
  // Between these calls, a call may fail on a corrupt block.
  void BeginUnreadablePeriod();
  void EndUnreadablePeriod() { history_.last_unreadable_order = history_.last_order; }

  const History& GetHistory() const { return history_; }

  // Clients run on the nodes whose index is a multiple of this. It is 1 for up to 7 nodes.
  size_t GetClientNodeStride() const;

 private:
  struct Process {
    RecordingClient client;
    size_t running_client_count = 0;
    bool is_stopping = false;
  };

  Task<> CreateTopDirectories(RecordingClient& client);
  Task<> RunClient(Process& process, size_t node);
  Task<> ReadFile(RecordingClient& client, fs::InodeNumber inode);
  void CreateProcess(size_t node);
  void StartClients(size_t node);

  SimulatedFarm& farm_;
  Random random_;
  History history_;
  std::vector<Process*> processes_;  // Valid while the node is running.
  Condition burst_requested_;
  std::function<void(size_t)> start_other_tasks_;

  std::vector<size_t> slot_sizes_;
  std::vector<size_t> action_indexes_;  // Each action as many times as its weight.
  size_t clients_per_node_;
  NameProfile profile_;
  double burst_continuation_probability_;
  fs::InodeNumber filler_directory_ = 0;
};

}  // namespace wutong::sim
