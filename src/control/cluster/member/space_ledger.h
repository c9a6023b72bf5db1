#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/controller/disk_reports.h"

namespace wutong::cluster {

// What the planners need besides the map.
struct PlacementInputs {
  const DiskReports& reports;
  uint32_t initial_storage_node_count = 0;
  uint64_t backfill_delay_ticks = 0;
  TimePoint now;
  // Whether a live node's heartbeats arrive. Only such a node gets further replicas.
  std::function<bool(NodeId)> is_responsive = [](NodeId) { return true; };
  std::function<Epoch(NodeId)> get_installed_epoch;
  // Whether a node is down because its links have failed. No merge waits for it.
  std::function<bool(NodeId)> is_evicted = [](NodeId) { return false; };
};

// The shares of a disk that copies may fill. Only a repair takes the space that writers need,
// and it leaves them some for the data that they have accepted.
inline constexpr double kMoveFillLimit = 0.95;
inline constexpr double kRepairFillLimit = 0.98;
// From here on a substitute is replaced, compacts its tombstones and delays discards.
inline constexpr double kFullSubstituteUtilization = 0.99;
// Repairs and substitutes prefer a disk that stays below this.
inline constexpr double kNearlyFullUtilization = 0.9;

struct DiskAccount {
  DiskId id{};
  NodeId node = 0;
  uint32_t domain = 0;  // Equal for the disks of one failure domain; 0 for an unused id.
  bool is_online = false;
  bool is_serving = false;  // It is online, and may be in write sets.
  bool is_draining = false;
  bool is_in_maintenance = false;  // It is neither serving nor lost, unless it has failed.
  bool is_lost = false;            // It has failed, or has not been serving for the backfill delay.
  bool can_take_replica = false;
  const DiskStatus* status = nullptr;  // Null if it has not reported.

  int64_t capacity_bytes = 0;
  int64_t promised_bytes = 0;   // The used bytes, and those that its groups have yet to copy to it.
  int64_t assigned_bytes = 0;   // The sum of the sizes of `groups`.
  std::vector<GroupId> groups;  // Those that are assigned to it.
  int home_count = 0;           // Of `groups`, those whose first assigned disk it is.
  int transfer_count = 0;       // The copies of groups that it sends or receives.

  int64_t GetStoredBytes(GroupId group) const;
};

// The disks of a map with their present and promised bytes. Changes of assignments go through it.
// It must not outlive a change of `inputs.reports`, or of the map's disks.
class SpaceLedger {
 public:
  SpaceLedger(const ClusterMap& map, const PlacementInputs& inputs);

  // Indexed by DiskId.
  const std::vector<DiskAccount>& GetAccounts() const { return accounts_; }
  const DiskAccount& operator[](DiskId disk) const { return accounts_[std::to_underlying(disk)]; }
  int64_t GetGroupBytes(GroupId group) const { return reports_.GetGroupBytes(group); }
  // Whether every online disk has reported, so that the available groups' sizes are known.
  bool HasAllReports() const { return has_all_reports_; }

  bool HasMaintenance() const { return has_maintenance_; }

  // The bytes that fit with every copy in another failure domain, without the disks that are lost
  // or draining.
  int64_t GetUsableBytes() const { return usable_bytes_; }
  int64_t GetUsedBytes() const { return used_bytes_; }
  // Those of available groups that have no assigned disk, or a draining one.
  uint32_t CountUnplacedReplicas() const;
  // The bytes of the copies for which no disk has room.
  int64_t ComputeMissingBytes() const;

  // Whether a complete copy of `group`, which is not assigned to `disk`, fits on it.
  bool HasRoom(const DiskAccount& disk, GroupId group, double fill_limit) const;
  bool SharesDomain(DiskId disk, const DiskList& others) const;

  // The sizes if the cluster's free space were filled by equal growth of all groups. They measure
  // replica counts in an empty cluster, and bytes in a full one. A fair share of a disk is 1.
  double GetProjectedBytes(GroupId group) const { return GetGroupBytes(group) + GetGrowthBytes(); }
  double GetProjectedUtilization(const DiskAccount& disk) const {
    return (disk.assigned_bytes + (GetGrowthBytes() * disk.groups.size())) / disk.capacity_bytes;
  }
  double GetGrowthBytes() const;

  // These record a change of the group's `assigned_disks`, which the caller makes.
  void RecordAssignment(GroupId group, DiskId disk);
  void RecordUnassignment(GroupId group, DiskId disk);
  void AddHomeCount(DiskId disk, int count) { GetAccount(disk).home_count += count; }
  void RecordTransfer(DiskId disk) { ++GetAccount(disk).transfer_count; }

  // Of the disks that can take a replica in another failure domain than `others`, returns the one
  // with the lowest `get_cost(account)`. That is an optional, which is empty for an unfit disk.
  std::optional<DiskId> ChooseDisk(const DiskList& others, const auto& get_cost) const {
    std::optional<DiskId> best_disk;
    decltype(get_cost(accounts_.front())) best_cost;
    for (const DiskAccount& disk : accounts_) {
      if (!disk.can_take_replica || SharesDomain(disk.id, others)) continue;
      if (auto cost = get_cost(disk); cost && (!best_cost || *cost < *best_cost)) {
        best_disk = disk.id;
        best_cost = cost;
      }
    }
    return best_disk;
  }

 private:
  DiskAccount& GetAccount(DiskId disk) { return accounts_[std::to_underlying(disk)]; }
  void SetState(DiskAccount& account, const PlacementInputs& inputs, bool is_in_maintenance) const;
  void AddAssignedBytes(GroupId group, DiskAccount& disk, int sign);
  int64_t ComputeUsableBytes() const;
  uint32_t CountUnplacedReplicas(const GroupRecord& group) const;

  const ClusterMap& map_;
  const DiskReports& reports_;
  std::vector<DiskAccount> accounts_;
  bool has_all_reports_ = true;
  bool has_maintenance_ = false;
  int64_t usable_bytes_ = 0;
  int64_t used_bytes_ = 0;
};

}  // namespace wutong::cluster
