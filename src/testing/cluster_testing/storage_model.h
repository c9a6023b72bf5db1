#pragma once

#include <map>
#include <vector>

#include "cluster/edits/write_sets.h"
#include "cluster/map/map_change.h"
#include "runtime/random.h"

namespace wutong::cluster {

// The production planners, over disks that store only a byte count for each group.
class StorageModel {
 public:
  static constexpr uint64_t kBackfillDelayTicks = 600;

  // Node I gets the disks `capacities[I]`, and failure domain `I / nodes_per_domain`.
  explicit StorageModel(const std::vector<std::vector<uint64_t>>& capacities,
                        uint32_t replica_count = 2, size_t nodes_per_domain = 1);

  // These take indexes, which are never reused.
  size_t AddNode(const std::vector<uint64_t>& capacities);
  void StartNode(size_t node_index);
  void StopNode(size_t node_index);
  void FailDisk(size_t node_index, size_t disk_index);
  // Adds an empty disk, or puts it in the place of another.
  void InstallDisk(size_t node_index, size_t disk_index, uint64_t capacity_bytes);
  DiskId GetDiskId(size_t node_index, size_t disk_index = 0) const;
  // A node's name and a disk's path are their indexes.
  Result<> RequestChange(const OperatorChange& change);

  // Plans one epoch, in the next tick.
  void Plan();
  // Plans and copies until the map stays the same. Returns false if it keeps changing.
  [[nodiscard]] bool Settle();
  // Grows the groups, at rates that differ by up to 5 times, until `share` of the usable space is
  // used or every group has a disk that is 95% full. Returns the share that is then used.
  double Fill(double share, uint64_t seed = 1);

  SpaceLedger MakeLedger() const { return {map, MakeInputs()}; }
  bool IsHealthy() const;

  ClusterMap map{.epoch = 1};
  uint64_t copied_bytes = 0;

 private:
  struct Disk {
    uint64_t uuid = 0;
    uint64_t capacity_bytes = 0;
    bool has_failed = false;
    uint64_t used_bytes = 0;
    std::map<GroupId, uint64_t> groups;

    void SetGroupBytes(GroupId group, uint64_t byte_count);
    DiskStatus GetStatus() const;
  };

  PlacementInputs MakeInputs() const;
  std::vector<DiskDeclaration> DeclareDisks(size_t node_index) const;
  void UpdateDisks(size_t node_index);
  Disk& GetDisk(DiskId id) { return disks_.at(map.disks.at(id).uuid); }
  void CopyGroups();

  std::vector<std::vector<uint64_t>> node_disks_;  // The uuids, by node and disk index.
  std::map<uint64_t, Disk> disks_;
  std::vector<uint64_t> group_bytes_;
  size_t nodes_per_domain_;
  DiskReports reports_;
  MergeTimers merge_timers_;
};

}  // namespace wutong::cluster
