#include "cluster/edits/snapshot_edits.h"

namespace wutong::cluster {
namespace {

constexpr size_t kMaxNameLength = 64;

// A name is also that of a directory, to which the snapshot mount can add a suffix with a '+'.
Result<> ValidateName(const CreateSnapshot& change) {
  const std::string& name = change.name;
  const auto is_alphanumeric = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
           (character >= '0' && character <= '9');
  };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || std::string_view("._-").contains(character);
  };
  if (name.empty() || name.size() > kMaxNameLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is no snapshot name: use up to {} letters, digits, '.', '_' and '-', "
                     "and start with a letter or digit",
                     name, kMaxNameLength);
  }
  if (change.origin == SnapshotOrigin::kManual &&
      (name.starts_with("hourly-") || name.starts_with("daily-"))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} has a prefix that is reserved for scheduled snapshots", name);
  }
  return {};
}

// Fails unless `schedule` fits beside `added_count` more snapshots than those that it never
// deletes.
Result<> CheckScheduleFits(const SnapshotTable& table, SnapshotSchedule schedule,
                           size_t added_count) {
  // A new snapshot precedes the deletion of the oldest.
  const auto count_records = [](uint32_t kept_count) {
    return kept_count == 0 ? 0 : size_t{kept_count} + 1;
  };
  const size_t reserved_count =
      count_records(schedule.hourly_count) + count_records(schedule.daily_count);
  const size_t other_count =
      std::ranges::count_if(table.records, [&](const SnapshotRecord& record) {
        const bool is_rotated =
            (record.origin == SnapshotOrigin::kHourly && schedule.hourly_count > 0) ||
            (record.origin == SnapshotOrigin::kDaily && schedule.daily_count > 0);
        return !is_rotated && record.phase < SnapshotPhase::kDeleting;
      });
  if (other_count + added_count + reserved_count <= kMaxSnapshotCount) return {};
  return MakeError(ErrorCode::kConflict,
                   "a cluster holds {} snapshots, the schedule needs {}, and {} others exist; "
                   "delete some, or schedule fewer",
                   kMaxSnapshotCount, reserved_count, other_count);
}

struct SnapshotEditor {
  Result<> operator()(const CreateSnapshot& change) const {
    if (table.FindById(change.id) != nullptr) return {};
    TRY(ValidateName(change));
    for (const SnapshotRecord& record : table.records) {
      if (record.name == change.name && record.phase < SnapshotPhase::kDeleting) {
        return MakeError(ErrorCode::kConflict, "a snapshot named {:?} exists", change.name);
      }
    }
    if (table.records.size() >= kMaxSnapshotCount) {
      return MakeError(ErrorCode::kConflict, "the cluster has {} snapshots, which is the maximum",
                       kMaxSnapshotCount);
    }
    if (change.origin == SnapshotOrigin::kManual) TRY(CheckScheduleFits(table, table.schedule, 1));
    table.records.push_back({change.id, change.name, change.origin, change.time_seconds});
    if (change.origin == SnapshotOrigin::kHourly) table.last_hourly_seconds = change.time_seconds;
    if (change.origin == SnapshotOrigin::kDaily) table.last_daily_seconds = change.time_seconds;
    return {};
  }

  Result<> operator()(const EndSnapshotPhase& change) const {
    const auto record = std::ranges::find(table.records, change.id, &SnapshotRecord::id);
    if (record == table.records.end() || record->phase != change.phase) return {};
    switch (change.phase) {
      case SnapshotPhase::kPreparing:
        // Nodes hold the records of only one generation.
        if (table.FindInPhase(SnapshotPhase::kStarting) == nullptr) StartSnapshot(*record);
        break;
      case SnapshotPhase::kStarting:
        record->phase = SnapshotPhase::kSettling;
        break;
      case SnapshotPhase::kSettling:
        record->phase = SnapshotPhase::kReady;
        break;
      case SnapshotPhase::kReady:
        break;
      case SnapshotPhase::kDeleting:
        record->phase = SnapshotPhase::kCleaning;
        break;
      case SnapshotPhase::kCleaning:
        table.records.erase(record);
        break;
    }
    return {};
  }

  Result<> operator()(const DeleteSnapshot& change) const {
    const auto record = std::ranges::find(table.records, change.id, &SnapshotRecord::id);
    if (record == table.records.end()) return {};
    if (record->phase == SnapshotPhase::kPreparing) {
      table.records.erase(record);
    } else {
      record->phase = std::max(record->phase, SnapshotPhase::kDeleting);
    }
    return {};
  }

  Result<> operator()(const SnapshotSchedule& schedule) const {
    // A new snapshot precedes the deletion of the oldest, and operators take their own.
    constexpr uint64_t kMaxScheduledCount = kMaxSnapshotCount - 32;
    if (uint64_t{schedule.hourly_count} + schedule.daily_count > kMaxScheduledCount) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "a schedule keeps at most {} snapshots: hourly_count={} daily_count={}",
                       kMaxScheduledCount, schedule.hourly_count, schedule.daily_count);
    }
    TRY(CheckScheduleFits(table, schedule, 0));
    table.schedule = schedule;
    return {};
  }

  void StartSnapshot(SnapshotRecord& record) const {
    // A restored map can lack the generations of stored blocks, but its tick exceeds them.
    table.generation = std::max(table.generation + 1, map.tick);
    record.phase = SnapshotPhase::kStarting;
    record.generation = table.generation - 1;
    record.tick = map.tick;
    record.epoch = map.epoch;
    record.lost_log_count = map.lost_logs.size();
  }

  const ClusterMap& map;
  SnapshotTable& table;
};

}  // namespace

Result<> ApplySnapshotChange(ClusterMap& map, const SnapshotChange& change) {
  return std::visit(SnapshotEditor{map, map.snapshots}, change);
}

bool IsSnapshotDamaged(const ClusterMap& map, const SnapshotRecord& record) {
  return record.IsPreserved() &&
         (map.GetLastLossEpoch() >= record.epoch || map.lost_logs.size() != record.lost_log_count);
}

}  // namespace wutong::cluster
