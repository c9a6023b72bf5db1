#include "cluster/controller/disk_reports.h"

#include <set>

#include "base/safety_rules.h"

namespace wutong::cluster {

bool DiskReports::IsDiskOld(const DiskStatus& status) const {
  const auto counter = write_counters_.by_disk.find(status.uuid);
  return counter != write_counters_.by_disk.end() && status.write_counter < counter->second.value &&
         IsRuleEnabled("merge_checks_write_counters");
}

void DiskReports::RecordAttachment(const ClusterMap& map, DiskId disk, const DiskStatus& status) {
  CHECK(map.disks.at(disk).uuid == status.uuid);
  statuses_[status.uuid] = {disk, status};
  initial_counters_.emplace(status.uuid, status.write_counter);
  if (IsDiskOld(status)) {
    write_counters_.by_disk.erase(status.uuid);
    pending_skips_.erase(status.uuid);
  } else {
    pending_skips_[status.uuid] = {status.write_counter + 1, map.tick * kWriteCountPerTick};
  }
  WriteCounter& counter = write_counters_.by_disk[status.uuid];
  counter.value = status.write_counter;
  counter.counted_writes = {horizon_, map.epoch};
  have_write_counters_changed_ = true;
}

void DiskReports::RecordSkippedValues(const DiskStatus& status) {
  const auto skip = pending_skips_.extract(status.uuid);
  if (!skip || status.write_counter < skip.mapped().end) return;
  WriteCounter& counter = write_counters_.by_disk[status.uuid];
  counter.first_skipped_value = skip.mapped().first;
  counter.end_skipped_value = skip.mapped().end;
}

std::vector<DiskId> DiskReports::RecordWitnessedCounters(const ClusterMap& map,
                                                         const DiskCounters& counters) {
  // An attachment that is in progress raises the counter to an earlier tick than this many ahead.
  constexpr uint64_t kMaxAttachmentTickCount = 3600;
  std::vector<DiskId> old_disks;
  if (!IsRuleEnabled("nodes_witness_write_counters")) return old_disks;
  for (const auto& [uuid, value] : counters) {
    const WriteCounter stored = GetWriteCounter(uuid);
    const auto pending = pending_skips_.find(uuid);
    const bool was_old =
        (stored.first_skipped_value <= value && value < stored.end_skipped_value) ||
        (pending != pending_skips_.end() && pending->second.first <= value);
    RaiseWriteCounter(
        uuid, {was_old ? (map.tick + kMaxAttachmentTickCount) * kWriteCountPerTick : value});
    if (!was_old) continue;
    if (const std::optional<DiskId> disk = FindDisk(map, uuid)) old_disks.push_back(*disk);
  }
  return old_disks;
}

DiskCounters DiskReports::SelectCounters(uint64_t first_uuid) const {
  constexpr size_t kMaxCount = 16;
  DiskCounters counters;
  for (auto entry = statuses_.lower_bound(first_uuid);
       counters.size() < std::min(kMaxCount, statuses_.size()); ++entry) {
    if (entry == statuses_.end()) entry = statuses_.begin();
    counters[entry->first] = entry->second.second.write_counter;
  }
  return counters;
}

void DiskReports::RecordRestoredMap(const ClusterMap& map) {
  for (const auto& [id, disk] : map.disks) {
    if (disk.write_counter == 0) continue;
    // An attachment under the replaced map has raised an old disk's counter, perhaps beyond this.
    const auto initial = initial_counters_.find(disk.uuid);
    const bool was_old = initial != initial_counters_.end() && initial->second < disk.write_counter;
    RaiseWriteCounter(disk.uuid, {was_old ? map.tick * kWriteCountPerTick : disk.write_counter});
  }
}

void DiskReports::RecordStatus(const ClusterMap& map, NodeId node,
                               const std::vector<DiskStatus>& disks, CountedWrites counted_writes) {
  group_bytes_.resize(map.groups.size());
  for (const DiskStatus& status : disks) {
    const std::optional<DiskId> id = FindDisk(map, status.uuid);
    if (!id || !map.IsOnline(*id) || map.disks.at(*id).node != node) continue;
    RecordSkippedValues(status);
    RaiseWriteCounter(status.uuid, {status.write_counter, counted_writes});
    const auto set_group_bytes = [&](GroupId group, uint64_t byte_count) {
      if (group >= map.groups.size()) return;
      const Replica* primary = map.groups[group].FindPrimaryReplica();
      if (primary == nullptr ? byte_count > group_bytes_[group] : primary->disk == id) {
        group_bytes_[group] = byte_count;
      }
    };
    auto& [stored_id, stored] = statuses_[status.uuid];
    stored_id = *id;
    for (const auto& [group, byte_count] : stored.groups) set_group_bytes(group, 0);
    stored = status;
    for (const auto& [group, byte_count] : stored.groups) set_group_bytes(group, byte_count);
  }
}

// Saves a search of the map for each heartbeat.
std::optional<DiskId> DiskReports::FindDisk(const ClusterMap& map, uint64_t uuid) const {
  if (const auto status = statuses_.find(uuid); status != statuses_.end()) {
    const auto disk = map.disks.find(status->second.first);
    if (disk != map.disks.end() && disk->second.uuid == uuid) return disk->first;
  }
  return map.FindDisk(uuid);
}

void DiskReports::RaiseWriteCounter(uint64_t uuid, WriteCounter counter) {
  WriteCounter& stored = write_counters_.by_disk[uuid];
  const auto raise = [this](uint64_t& field, uint64_t value) {
    have_write_counters_changed_ |= value > field;
    field = std::max(field, value);
  };
  raise(stored.value, counter.value);
  raise(stored.counted_writes.horizon, counter.counted_writes.horizon);
  raise(stored.counted_writes.epoch, counter.counted_writes.epoch);
}

void DiskReports::RemoveDeletedDisks(const ClusterMap& map) {
  if (std::max(statuses_.size(), write_counters_.by_disk.size()) <= map.disks.size()) return;
  std::set<uint64_t> uuids;
  for (const auto& [id, disk] : map.disks) uuids.insert(disk.uuid);
  const auto is_deleted = [&](const auto& entry) { return !uuids.contains(entry.first); };
  std::erase_if(statuses_, is_deleted);
  have_write_counters_changed_ |= std::erase_if(write_counters_.by_disk, is_deleted) > 0;
}

WriteCounter DiskReports::GetWriteCounter(uint64_t uuid) const {
  const auto counter = write_counters_.by_disk.find(uuid);
  return counter == write_counters_.by_disk.end() ? WriteCounter() : counter->second;
}

std::optional<WriteCounters> DiskReports::TakeChangedWriteCounters() {
  if (!std::exchange(have_write_counters_changed_, false)) return std::nullopt;
  return write_counters_;
}

const DiskStatus* DiskReports::FindStatus(const DiskRecord& disk) const {
  const auto status = statuses_.find(disk.uuid);
  return status == statuses_.end() ? nullptr : &status->second.second;
}

}  // namespace wutong::cluster
