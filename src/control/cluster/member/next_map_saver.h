#pragma once

#include <memory>
#include <optional>

#include "cluster/member/local_disks.h"
#include "cluster/member/saved_deltas.h"

namespace wutong::cluster {

// Saves each epoch before the node uses it. If the consensus store is lost, the map is restored
// from the nodes, so an acknowledged write must not depend on an epoch that is only in memory.
class NextMapSaver {
 public:
  // `options` must outlive this object.
  NextMapSaver(EventLoop& loop, const JoinOptions& options) : options_(options), scope_(loop) {}

  // Whether the node has a disk on which to save the successors of `installed`.
  bool IsSaveNeeded(const ClusterMap& installed) const;
  // Returns once the node may use `next`. The saves on slower disks continue in the background,
  // and those disks acknowledge no write meanwhile.
  Task<Result<>> SaveMap(const ClusterMap& installed, ClusterMap next);
  // Whether SaveDeltas may replace SaveMap. Its cost does not depend on the size of the map.
  bool CanSaveDeltas(const ClusterMap& installed, const std::vector<Buffer>& deltas) const;
  // Like SaveMap, for the `deltas` that lead from the installed map to `epoch`.
  Task<> SaveDeltas(const std::vector<Buffer>& deltas, Epoch epoch, uint64_t tick);

 private:
  struct Progress {
    Epoch epoch = 0;
    size_t running_count = 0;
    bool is_on_data_disk = false;
    std::optional<Result<>> system_disk_result;
  };

  // The latest snapshot on one data disk.
  struct DiskSnapshot {
    std::weak_ptr<LocalDisk> disk;
    Event save_ended;
    bool has_failed = false;
    bool is_replaced = false;
  };

  bool UsesSystemDisk(const ClusterMap& installed) const;
  // Saves `contents` as `snapshot`, or with `is_deltas` as the deltas that follow it.
  Task<> SaveOnDataDisk(std::shared_ptr<DiskSnapshot> snapshot, Buffer contents, bool is_deltas,
                        std::shared_ptr<Progress> progress);
  Task<> WaitForSaves(const Progress& progress);
  Task<> SaveOnSystemDisk();

  const JoinOptions& options_;
  std::vector<std::shared_ptr<DiskSnapshot>> snapshots_;
  SavedDeltas saved_deltas_;  // Since `snapshots_`.
  Epoch saved_epoch_ = 0;
  // A slow system disk has one save in flight, and skips all but the latest of the further maps.
  std::optional<std::pair<ClusterMap, std::shared_ptr<Progress>>> queued_save_;
  bool is_system_disk_busy_ = false;
  Condition save_finished_;
  TaskScope scope_;
};

}  // namespace wutong::cluster
