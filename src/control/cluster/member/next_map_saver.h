#pragma once

#include <memory>
#include <optional>

#include "cluster/member/local_disks.h"

namespace wutong::cluster {

// Saves each epoch before the node uses it. If the consensus store is lost, the map is restored
// from the nodes, so an acknowledged write must not depend on an epoch that is only in memory.
class NextMapSaver {
 public:
  // `options` must outlive this object.
  NextMapSaver(EventLoop& loop, const JoinOptions& options) : options_(options), scope_(loop) {}

  // Whether the node has a disk on which to save the successors of `installed`.
  bool IsSaveNeeded(const ClusterMap& installed) const;
  // Returns once the node may use `next`. The saves on slower disks continue in the background.
  Task<Result<>> SaveMap(const ClusterMap& installed, ClusterMap next);

 private:
  struct Progress {
    size_t running_count = 0;
    bool is_on_data_disk = false;
    std::optional<Result<>> system_disk_result;
  };

  bool UsesSystemDisk(const ClusterMap& installed) const;
  Task<> SaveOnDataDisk(std::shared_ptr<LocalDisk> disk, Buffer contents,
                        std::shared_ptr<Progress> progress);
  Task<> SaveOnSystemDisk();

  const JoinOptions& options_;
  // A slow system disk has one save in flight, and skips all but the latest of the further maps.
  std::optional<std::pair<ClusterMap, std::shared_ptr<Progress>>> queued_save_;
  bool is_system_disk_busy_ = false;
  Condition save_finished_;
  TaskScope scope_;
};

}  // namespace wutong::cluster
