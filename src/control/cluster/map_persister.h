#pragma once

#include <optional>
#include <vector>

#include "cluster/join.h"

namespace wutong::cluster {

// Returns the latest map that was saved, or nullopt if there is no valid one.
Task<std::optional<ClusterMap>> LoadPersistedMap(MapStorage& storage);

// Saves a map that the node is about to install. Independent of a MapPersister of `storage`.
Task<Result<>> PersistNextMap(MapStorage& storage, const ClusterMap& map);

// States that an incarnation has ended, and that `write_counter` covers all its acknowledged
// writes.
struct DiskSeal {
  static constexpr uint8_t kFormatTag = 0x15;
  uint64_t disk_id = 0;
  Epoch join_epoch = 0;
  uint64_t write_counter = 0;
};

Task<Result<>> SaveDiskSeal(MapStorage& storage, DiskSeal seal);
Task<Result<DiskSeal>> LoadDiskSeal(MapStorage& storage);

// Keeps a node's map in a MapStorage, as a snapshot and the deltas since.
class MapPersister {
 public:
  // Saves `map` in the background once it has groups. `tick` is the latest that the node knows.
  // The arguments must outlive this object.
  MapPersister(EventLoop& loop, MapStorage& storage, const ClusterMap& map, const uint64_t& tick);

  // Records that `encoded_delta` has been applied to the map. Empty means any other change.
  void RecordChange(const Buffer& encoded_delta);

 private:
  Task<> SaveChanges();
  Task<Result<>> SaveCurrentMap();

  MapStorage& storage_;
  const ClusterMap& map_;
  const uint64_t& tick_;
  size_t snapshot_bytes_ = 0;  // 0 if the next save needs a snapshot.
  std::vector<Buffer> deltas_;
  size_t delta_bytes_ = 0;
  bool is_changed_ = true;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace wutong::cluster
