// Simulated machines that run the production controller and membership, for the tests of the layers
// above them:
//
//   SimulatedCluster cluster({.seed = seed, .node_count = 4});
//   cluster.start_incarnation = [](SimulatedNode& node) {
//     return std::make_shared<MyComponents>(*node.membership);
//   };
//   ASSERT_TRUE(cluster.StartAll());
//   cluster.Kill(1);
//   cluster.RunTask(0, cluster.GetComponents<MyComponents>(0).DoWork());
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/controller/controller.h"
#include "cluster/member/join.h"
#include "cluster/member/local_disks.h"
#include "cluster_testing/cluster_simulation.h"

namespace wutong::cluster {

// Copy and assign it to simulate an old disk.
struct MemoryMapStorage final : MapStorage {
  Task<Result<Buffer>> Load(std::string name) override;
  Task<Result<>> Save(std::string name, Buffer contents) override;

  std::map<std::string, Buffer> files;
};

// A disk that stores nothing, and reports what the test sets.
struct FakeDisk final : cluster::LocalDisk {
  cluster::DiskStatus GetStatus() const override { return status; }
  std::optional<Error> GetFailure() const override { return failure; }
  bool IsMakingProgress() const override { return is_making_progress; }
  Task<Result<>> RaiseWriteCounter(uint64_t /*minimum*/) override { co_return {}; }
  bool CanSaveMap() const override { return can_save_map; }
  Task<Result<Buffer>> LoadMap() override { co_return saved_map; }
  Task<Result<>> SaveMap(Buffer contents) override {
    saved_map = std::move(contents);
    saved_map_deltas = {};
    co_return {};
  }
  Task<Result<Buffer>> LoadMapDeltas() override { co_return saved_map_deltas; }
  Task<Result<>> SaveMapDeltas(Buffer contents) override {
    saved_map_deltas = std::move(contents);
    co_return {};
  }

  cluster::DiskStatus status{.capacity_bytes = kGiB};
  std::optional<Error> failure;
  bool is_making_progress = true;
  bool can_save_map = false;
  Result<Buffer> saved_map = MakeError(ErrorCode::kNotFound, "the disk has no map");
  Buffer saved_map_deltas;
};

struct SimulatedNode {
  size_t index = 0;  // In the cluster; not necessarily the NodeId.
  sim_runtime::SimulatedMachine& machine;
  cluster::JoinOptions join_options;  // Used by each join.
  // Each process starts with it, under the path "disk". Null for a diskless node.
  std::shared_ptr<FakeDisk> disk = std::make_shared<FakeDisk>();
  MemoryMapStorage map_storage;

  // These are null while the process is down.
  std::unique_ptr<rpc::RpcEndpoint> rpc;
  std::unique_ptr<cluster::LocalDisks> disks;
  std::unique_ptr<ConsensusStore> consensus_store;  // Only on a controller.
  std::unique_ptr<Controller> controller;           // Only on a controller.
  std::shared_ptr<void> process_objects;            // From `start_process`.
  // These are also null while the node joins.
  std::unique_ptr<Membership> membership;
  std::shared_ptr<void> components;  // From `start_incarnation`.
  std::optional<Error> join_error;
};

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  size_t node_count = 3;
  // The controllers are the first nodes, or with `has_separate_controllers` further machines that
  // follow the nodes and do not join.
  size_t controller_count = 3;
  bool has_separate_controllers = false;
  size_t diskless_node_count = 0;  // The last ones of `node_count`.
  uint32_t replica_count = 2;
  Duration backfill_delay = 10min;
  // For tests without a block server or a log: every incarnation reports its resyncs and merges, or
  // the recoveries assigned to it, as done.
  bool completes_replicas = false;
  bool completes_recoveries = false;
};

// A node that is fenced destroys its components and rejoins.
class SimulatedCluster : public ClusterSimulation {
 public:
  explicit SimulatedCluster(SimulatedClusterOptions options);
  ~SimulatedCluster() override;

  // Runs at each process start, before the join; for example, it opens a store and puts it
  // into `disks`. The result is destroyed when the process ends.
  std::function<Task<std::shared_ptr<void>>(SimulatedNode&)> start_process;
  // Runs after each join, once the map has groups. The result is destroyed after the incarnation's
  // scope is closed and before its Membership is destroyed.
  std::function<std::shared_ptr<void>(SimulatedNode&)> start_incarnation;

  // Starts every process that is down, and waits until every node has its components. Returns false
  // after `timeout`.
  [[nodiscard]] bool StartAll(Duration timeout = 1min);
  // Adds a storage node that is not started, and returns its index.
  size_t AddNode();
  // These return at once. For pauses and partitions, use GetMachine and GetSimulator.
  void Start(size_t index);
  void Kill(size_t index);
  void LosePower(size_t index);

  SimulatedNode& GetNode(size_t index) { return nodes_.at(index); }
  // Requires IsReady(index).
  template <typename T>
  T& GetComponents(size_t index) {
    CHECK(IsReady(index));
    return *static_cast<T*>(GetNode(index).components.get());
  }

 private:
  bool HasProcess(size_t index) override { return nodes_[index].rpc != nullptr; }
  bool IsMember(size_t index) override {
    return !options_.has_separate_controllers || !IsController(index);
  }
  bool IsActiveController(size_t index) override { return nodes_[index].controller->IsActive(); }
  Membership* FindMembership(size_t index) override {
    return ready_flags_.at(index) ? nodes_[index].membership.get() : nullptr;
  }
  Task<> RunProcess(SimulatedNode& node);
  void EndIncarnation(SimulatedNode& node);
  void EndProcess(SimulatedNode& node);

  SimulatedClusterOptions options_;
  std::deque<SimulatedNode> nodes_;
  std::vector<bool> ready_flags_;
};

}  // namespace wutong::cluster
