#include "cluster/member/counter_witness.h"

#include "cluster/edits/map_edits.h"
#include "cluster/member/local_disks.h"

namespace wutong::cluster {
namespace {

constexpr Duration kSaveInterval = 5s;

Epoch GetJoinEpoch(const ClusterMap& map, const std::string& name) {
  const std::optional<NodeId> node = FindNodeByName(map, name);
  return node ? map.nodes.at(*node).join_epoch : 0;
}

}  // namespace

CounterWitness::CounterWitness(EventLoop& loop, const JoinOptions& options, const ClusterMap& map)
    : options_(options), map_(map), scope_(loop) {
  if (options.map_storage != nullptr) scope_.Spawn(SaveChangedCounters());
}

void CounterWitness::RecordCounters(const DiskCounters& counters) {
  for (const auto& [uuid, value] : counters) {
    uint64_t& counter = counters_[uuid];
    are_counters_changed_ |= value > counter;
    counter = std::max(counter, value);
  }
}

Task<> CounterWitness::SaveChangedCounters() {
  for (bool has_failed = false;; co_await Sleep(kSaveInterval)) {
    if (!std::exchange(are_counters_changed_, false) && !has_failed) continue;
    WitnessRecord record{map_.cluster_id, GetJoinEpoch(map_, options_.name), counters_};
    for (const DiskStatus& disk : options_.disks->ListStatuses()) {
      record.counters[disk.uuid] = disk.write_counter;
    }
    const Result<> result = co_await SaveWitnessRecord(*options_.map_storage, record);
    if (!std::exchange(has_failed, !result) && has_failed) {
      Log(LogLevel::kWarning, "cannot save the write counters: {}", result.error().message);
    }
  }
}

Task<DiskCounters> LoadWitnessedCounters(const JoinOptions& options, const ClusterMap& latest_map) {
  if (options.map_storage == nullptr || options.disks->GetDiskCount() == 0) co_return {};
  Result<WitnessRecord> record = co_await LoadWitnessRecord(*options.map_storage);
  if (!record || record->cluster_id != latest_map.cluster_id ||
      record->join_epoch != GetJoinEpoch(latest_map, options.name)) {
    co_return {};
  }
  for (const std::shared_ptr<LocalDisk>& disk : options.disks->ListOpenDisks()) {
    const DiskStatus status = disk->GetStatus();
    const auto counter = record->counters.find(status.uuid);
    if (counter != record->counters.end() && status.write_counter >= counter->second) {
      co_return std::move(record->counters);
    }
  }
  co_return {};
}

}  // namespace wutong::cluster
