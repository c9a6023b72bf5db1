#pragma once

#include <map>
#include <vector>

#include "lock/lock_master.h"
#include "lock_testing/model_owner.h"
#include "lock_testing/scripted_membership.h"
#include "sim_runtime/simulator.h"

namespace wutong::lock {

struct LockClusterOptions {
  uint64_t seed = 1;
  NodeId node_count = 4;
  GroupId group_count = 2;  // The first master of a group is its number modulo `node_count`.
  LockClientOptions client;
  LockMasterOptions master;
  uint32_t feature_level = 3;
};

// Simulated nodes that run the production lock client, lock master and RPC layer over a model of
// the block layer. The test takes the controller's decisions.
class LockCluster {
 public:
  explicit LockCluster(LockClusterOptions options = {});
  ~LockCluster();

  sim_runtime::Simulator& GetSimulator() { return simulator_; }
  ModelStorage& GetStorage() { return storage_; }
  const cluster::ClusterMap& GetMap() const { return map_; }
  const std::vector<std::string>& GetViolations() const { return checker_.violations; }

  // Of the node's running process.
  ModelOwner& GetOwner(NodeId node) { return *processes_.at(node).owner; }
  ScriptedMembership& GetMembership(NodeId node) { return *processes_.at(node).membership; }
  bool IsRunning(NodeId node) const { return processes_.contains(node); }
  int64_t GetMetric(NodeId node, const std::string& name);

  // Returns nullopt, and cancels `task`, if it does not complete within `timeout`.
  template <typename T>
  std::optional<TaskValue<T>> Run(NodeId node, Task<T> task, Duration timeout = 30s) {
    return simulator_.TryRunTask(simulator_.GetMachine(node), std::move(task), timeout);
  }
  void Spawn(NodeId node, Task<> task) { GetMembership(node).GetScope().Spawn(std::move(task)); }

  // Starts a new incarnation. The previous one must have been killed and fenced.
  void StartNode(NodeId node);
  void KillNode(NodeId node);
  // Ends the node's lease and fences it; its process may keep running. Its groups have no master
  // until SetMaster.
  void FenceNode(NodeId node);
  // Replays the logs of the node's fenced incarnations, which stay in the map.
  void ReplayLogs(NodeId node);
  // Replays the logs of the node's fenced incarnations, and removes them from the map.
  void RecoverNode(NodeId node);
  void SetMaster(GroupId group, NodeId node);
  void SetMasters(const std::vector<GroupId>& groups, NodeId node);  // In one epoch.

 private:
  struct Process {
    ScriptedMembership* membership = nullptr;
    ModelOwner* owner = nullptr;
  };

  void AddIncarnation(NodeId node);
  void StartProcess(NodeId node);
  void AnnounceMap();

  LockClusterOptions options_;
  cluster::ClusterMap map_;
  ModelStorage storage_;
  LockChecker checker_;
  std::map<Incarnation, BlockMap> logs_;
  std::map<NodeId, Process> processes_;
  sim_runtime::Simulator simulator_;
};

}  // namespace wutong::lock
