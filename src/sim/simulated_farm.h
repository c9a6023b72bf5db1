#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster_testing/simulated_cluster.h"
#include "fsck/check_file_system.h"
#include "node/node.h"
#include "sim_runtime/simulator.h"

namespace wutong {

struct FarmOptions {
  uint64_t seed = 1;
  size_t node_count = 4;           // The first three are the controllers.
  size_t diskless_node_count = 0;  // The last nodes.
  uint64_t disk_size = 512 * kMiB;
  NodeOptions node;  // The names and addresses are filled in.
};

// Everything that a machine keeps across a restart.
struct StorageImage {
  SimulatedDisk::Image disk;
  MemoryIndexState index;
  std::map<std::string, Buffer> files;
};

// A whole cluster of production nodes in one simulator.
class SimulatedFarm {
 public:
  // Returns when the cluster is healthy.
  explicit SimulatedFarm(FarmOptions options = {});
  ~SimulatedFarm();

  Simulator& GetSimulator() { return simulator_; }
  size_t GetNodeCount() const { return hosts_.size(); }
  SimulatedMachine& GetMachine(size_t index) { return simulator_.GetMachine(index); }
  // Null while the node's process is not running.
  Node* GetNode(size_t index) { return hosts_.at(index)->node; }
  NodeFileSystem& GetFileSystem(size_t index) { return GetNode(index)->GetFileSystem(); }
  bool HasDisk(size_t index) const { return hosts_.at(index)->index != nullptr; }
  bool HasIncarnation(size_t index) {
    return GetNode(index) != nullptr && GetNode(index)->GetIncarnation() != nullptr;
  }
  // These require a node that has an incarnation.
  Membership& GetMembership(size_t index) { return *GetNode(index)->GetIncarnation()->membership; }
  size_t GetIndex(NodeId node);

  void StartNode(size_t index);
  void KillNode(size_t index, bool is_power_loss = false);
  StorageImage CopyStorage(size_t index);
  // The node must not be running. A default image is an empty disk.
  void RestoreStorage(size_t index, StorageImage image);

  // Whether every running node is a member, and the latest map is healthy.
  bool IsHealthy();
  bool WaitUntilHealthy(Duration timeout = 120s);
  // One indented line for each node, unrecovered incarnation and unhealthy group.
  std::string DescribeState();
  Result<CheckReport> RunFileSystemCheck(size_t index = 0);

  template <typename T>
  T RunTask(size_t index, Task<T> task, Duration timeout = 120s) {
    return simulator_.RunTask(GetMachine(index), std::move(task), timeout);
  }

 private:
  struct Host {
    std::shared_ptr<MemoryIndexState> index;  // Null without a disk.
    MemoryMapStorage map_storage;
    Node* node = nullptr;
    std::string failure;  // Why the process cannot continue.
  };

  static Task<> RecordFailure(Host& host);
  bool ReachesQuorum(size_t index);

  FarmOptions options_;
  MemoryConsensusState consensus_state_;
  std::vector<std::unique_ptr<Host>> hosts_;
  Simulator simulator_;
};

}  // namespace wutong
