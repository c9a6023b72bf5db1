#include "monitor/snapshot_warnings.h"

#include <fmt/format.h>

namespace wutong::monitor {
namespace {

using cluster::SnapshotOrigin;

// For the snapshot's phases, and for the difference between the nodes' clocks.
constexpr int64_t kGraceSeconds = 600;

bool IsOverdue(const cluster::SnapshotTable& table, SnapshotOrigin origin, int64_t now_seconds) {
  const bool is_hourly = origin == SnapshotOrigin::kHourly;
  if ((is_hourly ? table.schedule.hourly_count : table.schedule.daily_count) == 0) return false;
  const int64_t period = (is_hourly ? 1h : 24h) / 1s;
  const int64_t due_seconds = now_seconds - kGraceSeconds;
  const int64_t last_seconds = is_hourly ? table.last_hourly_seconds : table.last_daily_seconds;
  return last_seconds / period < due_seconds / period ||
         std::ranges::any_of(
             table.records,
             [=](const cluster::SnapshotRecord& record) {
               return record.origin == origin && record.phase < cluster::SnapshotPhase::kReady &&
                      record.time_seconds < due_seconds;
             });
}

}  // namespace

std::vector<HealthWarning> ListSnapshotWarnings(const cluster::SnapshotTable& table,
                                                int64_t now_seconds) {
  std::vector<std::string_view> names;
  if (IsOverdue(table, SnapshotOrigin::kHourly, now_seconds)) names.emplace_back("hourly");
  if (IsOverdue(table, SnapshotOrigin::kDaily, now_seconds)) names.emplace_back("daily");
  if (names.empty()) return {};
  return {{"SNAPSHOT_OVERDUE", false,
           fmt::format("scheduled snapshot not ready: {}", fmt::join(names, ", ")),
           table.records.size() >= cluster::kMaxSnapshotCount
               ? "delete snapshots with 'wutong snapshot delete'"
               : "make all groups available; 'wutong snapshot list' has each snapshot's state"}};
}

}  // namespace wutong::monitor
