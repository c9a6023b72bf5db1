#pragma once

#include <memory>
#include <vector>

#include "block_testing/disk_snapshot.h"
#include "fsck/check_file_system.h"
#include "node/node.h"
#include "sim/last_copy_checker.h"

namespace wutong::sim {

struct FarmOptions {
  uint64_t seed = 1;
  size_t node_count = 4;           // The first three are the controllers.
  size_t diskless_node_count = 0;  // The last nodes.
  uint64_t disk_size = 512 * kMiB;
  // By node index, for the nodes that do not have one disk of `disk_size`.
  std::map<size_t, std::vector<uint64_t>> disk_sizes;
  node::NodeOptions node;  // The names and addresses are filled in.
  size_t rack_count = 0;   // If not 0, node i is in failure domain i % rack_count.
  bool are_diskless_nodes_ephemeral = false;
  std::optional<size_t> footprint_min_disk_count;  // If set, replaces that of FootprintTracker.
};

// A whole cluster of production nodes in one simulator.
class SimulatedFarm : public cluster::ClusterSimulation {
 public:
  // Returns when the cluster is healthy.
  explicit SimulatedFarm(FarmOptions options = {});
  ~SimulatedFarm() override;

  // Null while the node's process is not running.
  node::Node* GetNode(size_t index) { return hosts_.at(index)->node; }
  fs::NodeFileSystem& GetFileSystem(size_t index) { return GetNode(index)->GetFileSystem(); }
  // Of the first disk of a ready node.
  store::BlockStore& GetStore(size_t index) {
    return *GetNode(index)->GetDiskManager().ListStores().at(0);
  }
  uint64_t GetDiskSize() const { return options_.disk_size; }
  uint64_t GetJournalSize() const { return options_.node.journal_bytes; }
  size_t GetDiskCount(size_t index) const { return hosts_.at(index)->disk_count; }
  bool HasDisk(size_t index) const { return GetDiskCount(index) > 0; }

  // Gives the node's later processes another name, so that they join as a new member.
  void SetNodeName(size_t index, std::string name) { hosts_.at(index)->name = std::move(name); }
  void StartNode(size_t index);
  void KillNode(size_t index, bool is_power_loss = false);
  // Kills the process, and reports its exit after `report_delay` from another running node.
  void CrashNode(size_t index, Duration report_delay = 0s,
                 const cluster::ReportedFiles& files = {});
  // Like a hypervisor's pause: the machine's clock stops too, and its packets are dropped.
  void FreezeMachine(size_t index);
  // `is_detected`: the node has a clock that has counted the pause.
  void ThawMachine(size_t index, bool is_detected = true);
  // Returns the path of the new disk, which is its index on the machine. The next process opens it.
  std::string AddDisk(size_t index, std::optional<uint64_t> size = {});
  // These are for the first disk. For RestoreDisk, the node must not be running.
  block::DiskSnapshot CopyDisk(size_t index);
  void RestoreDisk(size_t index, block::DiskSnapshot snapshot);

  // One indented line for each node, unrecovered incarnation and unhealthy group.
  std::string DescribeState();
  Result<fsck::CheckReport> RunFileSystemCheck(size_t index = 0, fsck::CheckOptions options = {
                                                                     .compares_data = true});
  // One line for each deletion of the last valid copy of a block so far.
  const std::vector<std::string>& GetLastCopyViolations() const {
    return last_copy_checker_.GetViolations();
  }
  std::map<BlockNumber, RecordWrite> ListInvalidUnacknowledgedRecords() const {
    return last_copy_checker_.ListInvalidUnacknowledgedRecords();
  }
  Duration GetProcessStartTime(size_t index) const { return hosts_.at(index)->start_time; }

 private:
  struct Host {
    std::optional<std::string> name;
    size_t disk_count = 0;
    cluster::MemoryMapStorage map_storage;
    node::Node* node = nullptr;
    cluster::ProcessToken process{};
    Duration start_time{};
    Duration freeze_time{};
    Duration paused_time{};
    std::string failure;  // Why the process cannot continue.
  };

  static Task<Result<std::shared_ptr<Disk>>> OpenDisk(sim_runtime::SimulatedMachine& machine,
                                                      std::string path, uint64_t size_if_new);
  static Task<> RecordFailure(Host& host);
  bool HasProcess(size_t index) override { return GetNode(index) != nullptr; }
  bool IsActiveController(size_t index) override { return GetNode(index)->IsActiveController(); }
  cluster::Membership* FindMembership(size_t index) override;

  FarmOptions options_;
  LastCopyChecker last_copy_checker_;
  uint64_t process_count_ = 0;
  std::vector<std::unique_ptr<Host>> hosts_;
};

}  // namespace wutong::sim
