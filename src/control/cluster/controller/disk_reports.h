#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Each attachment raises a disk's write counter to this multiple of the tick. It is more than the
// flushes of any disk in one tick.
inline constexpr uint64_t kWriteCountPerTick = uint64_t{1} << 20;

struct WriteCounter {
  static constexpr size_t kBaseFieldCount = 2;

  uint64_t value = 0;
  CountedWrites counted_writes;
  // The values that the disk skipped when it was last opened. If a node has witnessed one of them,
  // the disk was an old copy.
  uint64_t first_skipped_value = 0;
  uint64_t end_skipped_value = 0;
};

// The highest write counter that each disk has reported, by uuid.
struct WriteCounters {
  static constexpr uint8_t kFormatTag = 0x12;
  std::map<uint64_t, WriteCounter> by_disk;
};

// What nodes tell the active controller about their disks: write counters and usage.
class DiskReports {
 public:
  explicit DiskReports(WriteCounters write_counters = {})
      : write_counters_(std::move(write_counters)) {}

  // Whether `status` is of an old copy of a disk that has reported before.
  bool IsDiskOld(const DiskStatus& status) const;
  // `disk` has come online in `map.epoch`.
  void RecordAttachment(const ClusterMap& map, DiskId disk, const DiskStatus& status);
  // Ignores the disks that are not online on `node`.
  void RecordStatus(const ClusterMap& map, NodeId node, const std::vector<DiskStatus>& disks,
                    CountedWrites counted_writes);
  // Takes the write counters of a restored `map`, whose tick exceeds that of every attachment.
  void RecordRestoredMap(const ClusterMap& map);
  // Returns the disks that `counters` reveal to have been attached as old copies. IsDiskOld holds
  // for these until their next attachment.
  std::vector<DiskId> RecordWitnessedCounters(const ClusterMap& map, const DiskCounters& counters);
  // Returns the last reports of a few disks, starting at the uuid `first_uuid`.
  DiskCounters SelectCounters(uint64_t first_uuid) const;
  void SetHorizon(Version horizon) { horizon_ = horizon; }
  // Drops what it knows of the disks that `map` has deleted.
  void RemoveDeletedDisks(const ClusterMap& map);

  WriteCounter GetWriteCounter(uint64_t uuid) const;
  // Returns the counters if they have changed since the last call.
  std::optional<WriteCounters> TakeChangedWriteCounters();

  // Returns the disk's last report, or nullptr if it has not reported to this controller.
  const DiskStatus* FindStatus(const DiskRecord& disk) const;
  // As last reported by the group's primary; without one, the largest copy that has been reported.
  uint64_t GetGroupBytes(GroupId group) const {
    return group < group_bytes_.size() ? group_bytes_[group] : 0;
  }

 private:
  struct SkippedValues {
    uint64_t first = 0;
    uint64_t end = 0;
  };

  void RecordSkippedValues(const DiskStatus& status);
  std::optional<DiskId> FindDisk(const ClusterMap& map, uint64_t uuid) const;
  void RaiseWriteCounter(uint64_t uuid, WriteCounter counter);

  WriteCounters write_counters_;
  bool have_write_counters_changed_ = false;
  Version horizon_ = 0;
  std::map<uint64_t, std::pair<DiskId, DiskStatus>> statuses_;  // By uuid.
  std::map<uint64_t, uint64_t> initial_counters_;  // At each disk's first attachment, by uuid.
  // What each disk that has not reported since its attachment will skip if it was opened anew.
  std::map<uint64_t, SkippedValues> pending_skips_;
  std::vector<uint64_t> group_bytes_;
};

}  // namespace wutong::cluster
