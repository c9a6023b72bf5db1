#include "cluster/map/map_persister.h"

#include <array>

#include "base/checksum.h"
#include "cluster/map/map_delta.h"

namespace wutong::cluster {
namespace {

constexpr char kSnapshotName[] = "map";
constexpr char kDeltasName[] = "map-deltas";
constexpr char kNextSnapshotName[] = "map-next";  // Where earlier releases save the next map.
// Two copies of the next map, so that a torn write leaves one.
constexpr std::array kReservedSnapshotNames = {"map-reserved-0", "map-reserved-1"};
constexpr std::array kSnapshotNames = {kSnapshotName, kNextSnapshotName, kReservedSnapshotNames[0],
                                       kReservedSnapshotNames[1]};
constexpr char kSealName[] = "disk-seal";
constexpr char kWitnessName[] = "map-write-counters";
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

Buffer AddChecksum(const Buffer& contents) {
  return Encode(ComputeCrc32c(contents.GetView()), contents);
}

Task<Result<>> SaveWithChecksum(MapStorage& storage, std::string name, const Buffer& contents) {
  return storage.Save(std::move(name), AddChecksum(contents));
}

Task<Result<Buffer>> LoadWithChecksum(MapStorage& storage, std::string name) {
  // A file that is overwritten in place has further bytes.
  Decoder decoder(CO_TRY(co_await storage.Load(name)));
  uint32_t checksum = 0;
  Buffer contents;
  decoder.Read(checksum);
  decoder.Read(contents);
  if (contents.empty() || checksum != ComputeCrc32c(contents.GetView())) {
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
  const Buffer contents = AddChecksum(EncodeSnapshot(map));
  for (const char* name : kReservedSnapshotNames)
    CO_TRY(co_await storage.Overwrite(name, contents));
  co_return {};
}

Task<> ReplacePersistedMap(MapStorage& storage, const ClusterMap& map) {
  Result<> result =
      co_await SaveWithChecksum(storage, kDeltasName, EncodeTagged(PersistedDeltas()));
  for (const char* name : kSnapshotNames) {
    if (result) result = co_await SaveWithChecksum(storage, name, EncodeSnapshot(map));
  }
  if (!result)
    Log(LogLevel::kWarning, "cannot replace the persisted map: {}", result.error().message);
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

Task<Result<>> SaveWitnessRecord(MapStorage& storage, const WitnessRecord& record) {
  return SaveWithChecksum(storage, kWitnessName, EncodeTagged(record));
}

Task<Result<WitnessRecord>> LoadWitnessRecord(MapStorage& storage) {
  co_return DecodeTagged<WitnessRecord>(CO_TRY(co_await LoadWithChecksum(storage, kWitnessName)));
}

Task<std::optional<ClusterMap>> LoadPersistedMap(MapStorage& storage) {
  std::optional<ClusterMap> map;
  for (const char* name : kSnapshotNames) {
    std::optional<ClusterMap> snapshot = co_await LoadSnapshot(storage, name);
    if (!map || (snapshot && snapshot->epoch > map->epoch)) map = std::move(snapshot);
  }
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
  if (encoded_delta.empty() || delta_bytes_ > snapshot_bytes_) {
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
