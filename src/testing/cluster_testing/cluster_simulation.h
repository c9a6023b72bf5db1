#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/membership.h"
#include "cluster_testing/memory_consensus_store.h"
#include "sim_runtime/simulator.h"

namespace wutong::cluster {

// What all simulated clusters share, whichever layers their processes run. Node `index` is the
// simulator's machine `index`, and has that machine's name in the cluster map. The consensus store
// answers a machine that has working links to a majority of the running controller machines.
class ClusterSimulation {
 public:
  ClusterSimulation(const ClusterSimulation&) = delete;
  virtual ~ClusterSimulation() = default;

  sim_runtime::Simulator& GetSimulator() { return simulator_; }
  size_t GetNodeCount() const { return simulator_.GetMachineCount(); }
  sim_runtime::SimulatedMachine& GetMachine(size_t index) { return simulator_.GetMachine(index); }
  std::vector<Address> GetControllerAddresses();
  MemoryConsensusState& GetConsensusState() { return consensus_state_; }
  // Simulates an election in the consensus store.
  void StallConsensus(Duration duration) { stall_end_time_ = simulator_.GetTime() + duration; }

  // Whether the node has joined and started its components.
  bool IsReady(size_t index) { return FindMembership(index) != nullptr; }
  // Requires IsReady(index).
  Membership& GetMembership(size_t index);
  // The latest map that a ready node has installed. Requires a ready node.
  const ClusterMap& GetLatestMap();
  // The index of the node that has `id` in the latest map.
  size_t GetIndex(NodeId id);
  // The first disk of node `index` in the latest map.
  cluster::DiskId GetDiskId(size_t index);
  // The first group whose home is the ready node `index`.
  GroupId FindHomeGroup(size_t index);
  // The indexes of the nodes in the group's write set, in the latest map.
  std::vector<size_t> ListReplicaIndexes(GroupId group);
  // The index of a running controller that considers itself active.
  std::optional<size_t> FindActiveController();

  // Counters survive restarts.
  int64_t GetMetric(size_t index, const std::string& name) {
    return GetMachine(index).GetMetrics().GetValue(name);
  }
  int64_t SumMetric(const std::string& name);

  // Runs `task` in the scope of the node's process. It must not use components that are destroyed
  // meanwhile.
  template <typename T>
  T RunTask(size_t index, Task<T> task, Duration timeout = 10min) {
    return simulator_.RunTask(GetMachine(index), std::move(task), timeout);
  }
  // Whether every running node is ready, has a lease and the latest map, and that map is healthy
  // and has no incomplete replica and no other live incarnation.
  bool IsHealthy();
  // These evaluate their condition every 10 ms, and return false if it is false after `timeout`.
  [[nodiscard]] bool WaitUntil(const std::function<bool()>& predicate, Duration timeout = 1min);
  [[nodiscard]] bool WaitUntilHealthy(Duration timeout = 2min);

 protected:
  // The controllers are `controller_count` consecutive machines.
  ClusterSimulation(uint64_t seed, size_t first_controller_index, size_t controller_count)
      : simulator_(seed),
        first_controller_index_(first_controller_index),
        controller_end_index_(first_controller_index + controller_count) {}

  bool IsController(size_t index) const {
    return index >= first_controller_index_ && index < controller_end_index_;
  }
  std::unique_ptr<ConsensusStore> CreateConsensusStore(size_t index);

  virtual bool HasProcess(size_t index) = 0;
  // Whether the machine's process joins the cluster.
  virtual bool IsMember(size_t /*index*/) { return true; }
  // Requires a process.
  virtual bool IsActiveController(size_t index) = 0;
  // Null unless the node is ready.
  virtual Membership* FindMembership(size_t index) = 0;

 private:
  bool IsRunning(size_t index) { return HasProcess(index) && !GetMachine(index).IsPaused(); }
  bool CanReachQuorum(size_t index);

  MemoryConsensusState consensus_state_;
  sim_runtime::Simulator simulator_;
  Duration stall_end_time_{};
  size_t first_controller_index_;
  size_t controller_end_index_;
};

}  // namespace wutong::cluster
