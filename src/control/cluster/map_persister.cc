#include "cluster/map_persister.h"

#include "base/checksum.h"
#include "cluster/map_delta.h"

namespace wutong::cluster {
namespace {

constexpr char kSnapshotName[] = "map";
constexpr char kDeltasName[] = "map-deltas";
constexpr char kNextSnapshotName[] = "map-next";
constexpr char kSealName[] = "disk-seal";
// Coalesces bursts of epochs, which every node would otherwise flush one by one.
constexpr Duration kMinSaveInterval = 1s;
constexpr Duration kTickSaveInterval = 1h;

struct PersistedDeltas {
  static constexpr uint8_t kFormatTag = 0x14;
  uint64_t cluster_id = 0;
  uint64_t tick = 0;
  std::vector<Buffer> deltas;
};

struct Format1Seal {
  static constexpr uint8_t kFormatTag = 0x15;
  uint64_t uuid = 0;
  DiskSeal seal;
};

Task<Result<>> SaveWithChecksum(MapStorage& storage, std::string name, const Buffer& contents) {
  return storage.Save(std::move(name), Encode(ComputeCrc32c(contents.GetView()), contents));
}

Task<Result<Buffer>> LoadWithChecksum(MapStorage& storage, std::string name) {
  const auto [checksum, contents] =
      CO_TRY(Decode<std::pair<uint32_t, Buffer>>(CO_TRY(co_await storage.Load(name))));
  if (checksum != ComputeCrc32c(contents.GetView())) {
    co_return MakeError(ErrorCode::kCorrupt, "file {:?} has a wrong checksum", name);
  }
  co_return contents;
}

Task<std::optional<ClusterMap>> LoadSnapshot(MapStorage& storage, std::string name) {
  const Result<Buffer> snapshot = co_await LoadWithChecksum(storage, std::move(name));
  Result<ClusterMap> map = snapshot ? DecodeSnapshot(*snapshot) : std::unexpected(snapshot.error());
  if (!map) {
    if (map.error().code != ErrorCode::kNotFound) {
      Log(LogLevel::kWarning, "ignoring the persisted map: {}", map.error().message);
    }
    co_return std::nullopt;
  }
  co_return *std::move(map);
}

}  // namespace

Task<Result<>> PersistNextMap(MapStorage& storage, const ClusterMap& map) {
  return SaveWithChecksum(storage, kNextSnapshotName, EncodeSnapshot(map));
}

Task<Result<>> SaveDiskSeals(MapStorage& storage, const DiskSeals& seals) {
  return SaveWithChecksum(storage, kSealName, EncodeTagged(seals));
}

Task<Result<DiskSeals>> LoadDiskSeals(MapStorage& storage) {
  const Buffer encoded = CO_TRY(co_await LoadWithChecksum(storage, kSealName));
  if (const auto old = DecodeTagged<Format1Seal>(encoded))
    co_return DiskSeals{{{old->uuid, old->seal}}};
  co_return DecodeTagged<DiskSeals>(encoded);
}

Task<std::optional<ClusterMap>> LoadPersistedMap(MapStorage& storage) {
  std::optional<ClusterMap> map = co_await LoadSnapshot(storage, kSnapshotName);
  std::optional<ClusterMap> next_map = co_await LoadSnapshot(storage, kNextSnapshotName);
  if (!map || (next_map && next_map->epoch > map->epoch)) map = std::move(next_map);
  if (!map) co_return std::nullopt;
  const Result<Buffer> encoded = co_await LoadWithChecksum(storage, kDeltasName);
  const auto persisted = DecodeTagged<PersistedDeltas>(encoded.value_or(Buffer()));
  if (persisted && persisted->cluster_id == map->cluster_id) {
    // The deltas may precede the snapshot, which is saved on its own.
    for (const Buffer& encoded_delta : persisted->deltas) {
      if (const auto delta = DecodeDelta(encoded_delta, map->epoch)) ApplyDelta(*delta, *map);
    }
    map->tick = std::max(map->tick, persisted->tick);
  }
  co_return map;
}

MapPersister::MapPersister(EventLoop& loop, MapStorage& storage, const ClusterMap& map,
                           const uint64_t& tick)
    : storage_(storage), map_(map), tick_(tick), scope_(loop) {
  scope_.Spawn(SaveChanges());
}

void MapPersister::RecordChange(const Buffer& encoded_delta) {
  delta_bytes_ += encoded_delta.size();
  if (encoded_delta.empty() || delta_bytes_ > snapshot_bytes_ / 4) {
    snapshot_bytes_ = 0;
    deltas_.clear();
  } else {
    deltas_.push_back(encoded_delta);
  }
  is_changed_ = true;
  changed_.NotifyAll();
}

Task<> MapPersister::SaveChanges() {
  while (true) {
    if (!is_changed_) co_await changed_.WaitUntil(scope_.GetLoop().GetTime() + kTickSaveInterval);
    is_changed_ = false;
    if (map_.groups.empty()) continue;
    if (const Result<> result = co_await SaveCurrentMap(); !result) {
      Log(LogLevel::kWarning, "cannot persist the map: {}", result.error().message);
      snapshot_bytes_ = 0;
    }
    co_await Sleep(kMinSaveInterval);
  }
}

Task<Result<>> MapPersister::SaveCurrentMap() {
  if (snapshot_bytes_ > 0) {
    return SaveWithChecksum(storage_, kDeltasName,
                            EncodeTagged(PersistedDeltas{map_.cluster_id, tick_, deltas_}));
  }
  const Buffer snapshot = EncodeSnapshot(map_);
  snapshot_bytes_ = snapshot.size();
  deltas_.clear();
  delta_bytes_ = 0;
  return SaveWithChecksum(storage_, kSnapshotName, snapshot);
}

}  // namespace wutong::cluster
