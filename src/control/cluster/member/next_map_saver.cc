#include "cluster/member/next_map_saver.h"

#include "base/block.h"
#include "base/safety_rules.h"
#include "cluster/map/compression.h"
#include "cluster/map/map_delta.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

// After this time, the node waits only for the copies without which it must not continue.
constexpr Duration kSaveTimeout = 100ms;
// Each save rewrites all deltas since the snapshot. Beyond this size, it writes a new snapshot.
constexpr size_t kMaxSavedDeltaBytes = 32 * kKiB;

size_t SumSizes(const std::vector<Buffer>& buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

// Whether the consensus store runs on one node, as it does until a third controller has joined.
bool HasSingleConsensusMember(const ClusterMap& map) {
  const auto controller_count = std::ranges::count_if(
      map.nodes, [](const auto& entry) { return entry.second.is_controller; });
  return controller_count == 1 || controller_count == 2;
}

}  // namespace

// With a redundant store, only the controllers wait for their system disks.
bool NextMapSaver::UsesSystemDisk(const ClusterMap& installed) const {
  return options_.map_storage != nullptr &&
         (options_.is_controller || HasSingleConsensusMember(installed));
}

bool NextMapSaver::IsSaveNeeded(const ClusterMap& installed) const {
  return UsesSystemDisk(installed) || !options_.disks->ListAttachedDisks().empty();
}

Task<Result<>> NextMapSaver::SaveMap(const ClusterMap& installed, ClusterMap next) {
  const auto progress = std::make_shared<Progress>(next.epoch);
  bool has_data_disk = false;
  for (const auto& snapshot : std::exchange(snapshots_, {})) snapshot->is_replaced = true;
  saved_deltas_ = {};
  saved_epoch_ = next.epoch;
  if (auto disks = options_.disks->ListAttachedDisks(); !disks.empty()) {
    has_data_disk = true;
    progress->running_count = disks.size();
    const Buffer contents = CompressBuffer(EncodeSnapshot(next));
    ++scope_.GetLoop().GetMetrics().GetValue("cluster_map_snapshots_saved_total");
    for (const auto& disk : disks) {
      snapshots_.push_back(std::make_shared<DiskSnapshot>(disk));
      scope_.Spawn(SaveOnDataDisk(snapshots_.back(), contents, /*is_deltas=*/false, progress));
    }
  }
  if (UsesSystemDisk(installed)) {
    ++progress->running_count;
    queued_save_.emplace(std::move(next), progress);
    if (!std::exchange(is_system_disk_busy_, true)) scope_.Spawn(SaveOnSystemDisk());
  }
  const EventLoop& loop = scope_.GetLoop();
  co_await WaitForSaves(*progress);
  if (!UsesSystemDisk(installed)) co_return {};

  for (;; co_await save_finished_.WaitUntil(loop.GetTime() + kSaveTimeout)) {
    // A node without a data disk acknowledges no write. A failed or hung system disk also stops
    // the member of the consensus store; the others have then committed this epoch without it.
    const bool may_continue = progress->is_on_data_disk || !has_data_disk ||
                              (options_.is_voting && !options_.is_voting());
    if (may_continue && !HasSingleConsensusMember(installed)) co_return {};
    if (progress->system_disk_result) co_return *progress->system_disk_result;
  }
}

bool NextMapSaver::CanSaveDeltas(const ClusterMap& installed,
                                 const std::vector<Buffer>& deltas) const {
  const auto has_snapshot = [](const auto& disk, const auto& snapshot) {
    return snapshot->disk.lock() == disk && !snapshot->has_failed;
  };
  return installed.epoch == saved_epoch_ && SumSizes(saved_deltas_.deltas) < kMaxSavedDeltaBytes &&
         SumSizes(deltas) < kMaxBlockSize / 2 && !UsesSystemDisk(installed) &&
         std::ranges::equal(options_.disks->ListAttachedDisks(), snapshots_, has_snapshot);
}

Task<> NextMapSaver::SaveDeltas(const std::vector<Buffer>& deltas, Epoch epoch, uint64_t tick) {
  for (const Buffer& delta : deltas) saved_deltas_.deltas.push_back(CompressBuffer(delta));
  saved_deltas_.tick = tick;
  saved_epoch_ = epoch;
  const Buffer contents = EncodeTagged(saved_deltas_);
  const auto progress = std::make_shared<Progress>(epoch, snapshots_.size());
  for (const auto& snapshot : snapshots_) {
    scope_.Spawn(SaveOnDataDisk(snapshot, contents, /*is_deltas=*/true, progress));
  }
  co_await WaitForSaves(*progress);
}

Task<> NextMapSaver::WaitForSaves(const Progress& progress) {
  const EventLoop& loop = scope_.GetLoop();
  const TimePoint deadline = loop.GetTime() + kSaveTimeout;
  while (progress.running_count > 0 && loop.GetTime() < deadline) {
    co_await save_finished_.WaitUntil(deadline);
  }
  if (progress.running_count == 0 || !IsRuleEnabled("write_waits_for_map_save")) co_return;
  for (const auto& snapshot : snapshots_) {
    if (const auto disk = snapshot->disk.lock(); disk && options_.disks->IsAttached(*disk)) {
      disk->map_save_progress->RecordUse(progress.epoch);
    }
  }
}

Task<> NextMapSaver::SaveOnDataDisk(std::shared_ptr<DiskSnapshot> snapshot, Buffer contents,
                                    bool is_deltas, std::shared_ptr<Progress> progress) {
  // Until the snapshot is durable, the disk needs the deltas of its predecessor.
  if (is_deltas) co_await snapshot->save_ended.Wait();
  // The end of a later snapshot's save stands for that of this one.
  const auto disk = snapshot->is_replaced ? nullptr : snapshot->disk.lock();
  if (disk && !snapshot->has_failed) {
    const std::optional<Result<>> result = co_await RunUntil(
        is_deltas ? disk->SaveMapDeltas(std::move(contents)) : disk->SaveMap(std::move(contents)),
        options_.disks->WaitUntilDetached(*disk));
    if (result && !*result) {
      Log(LogLevel::kWarning, "cannot save the map on a data disk: {}", result->error().message);
    }
    (result && *result ? progress->is_on_data_disk : snapshot->has_failed) = true;
  }
  if (disk) disk->map_save_progress->RecordSaveEnd(progress->epoch);
  snapshot->save_ended.Set();
  --progress->running_count;
  save_finished_.NotifyAll();
}

Task<> NextMapSaver::SaveOnSystemDisk() {
  while (const auto save = std::exchange(queued_save_, std::nullopt)) {
    const auto& [map, progress] = *save;
    progress->system_disk_result = co_await PersistNextMap(*options_.map_storage, map);
    --progress->running_count;
    save_finished_.NotifyAll();
  }
  is_system_disk_busy_ = false;
}

}  // namespace wutong::cluster
