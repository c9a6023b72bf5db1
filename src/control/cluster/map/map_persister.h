#pragma once

#include <optional>
#include <vector>

#include "cluster/member/join.h"

namespace wutong::cluster {

// Returns the latest map that was saved, or nullopt if there is no valid one.
Task<std::optional<ClusterMap>> LoadPersistedMap(MapStorage& storage);

// Saves a map that the node is about to install. Independent of a MapPersister of `storage`.
Task<Result<>> PersistNextMap(MapStorage& storage, const ClusterMap& map);

// Overwrites every saved map and delta, whatever its epoch. Logs a failure.
Task<> ReplacePersistedMap(MapStorage& storage, const ClusterMap& map);

// States that the attachment of `attach_epoch` has ended, and that `write_counter` covers all the
// writes that the disk acknowledged in it. A merge can then rely on this disk alone.
struct DiskSeal {
  Epoch attach_epoch = 0;
  uint64_t write_counter = 0;
};

struct DiskSeals {
  static constexpr uint8_t kFormatTag = 0x17;
  std::map<uint64_t, DiskSeal> by_disk;  // By uuid.
};

Task<Result<>> SaveDiskSeals(MapStorage& storage, const DiskSeals& seals);
Task<Result<DiskSeals>> LoadDiskSeals(MapStorage& storage);

// See counter_witness.h.
struct WitnessRecord {
  static constexpr uint8_t kFormatTag = 0x18;
  uint64_t cluster_id = 0;
  Epoch join_epoch = 0;  // Of the incarnation that has saved it.
  DiskCounters counters;
};

Task<Result<>> SaveWitnessRecord(MapStorage& storage, const WitnessRecord& record);
Task<Result<WitnessRecord>> LoadWitnessRecord(MapStorage& storage);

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
