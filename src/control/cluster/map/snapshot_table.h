// The file system's snapshots, as the cluster map records them. See docs/snapshot-format.md.
#pragma once

#include <algorithm>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"

namespace wutong::cluster {

inline constexpr size_t kMaxSnapshotCount = 256;

// Random, so that a repeated request has no further effect.
using SnapshotId = uint64_t;
// Rises with each snapshot. A block records the one in which it was last changed.
using SnapshotGeneration = uint64_t;

// A phase ends once every live node has acted on it.
enum class SnapshotPhase : uint8_t {
  kPreparing,  // Nodes reserve block numbers for pre-images.
  kStarting,   // Nodes write the next generation, but do not send its log records.
  kSettling,   // Nodes write the earlier generations home.
  kReady,
  kDeleting,  // Readers fail, but writers still preserve it.
  kCleaning,  // What only this snapshot has held is being freed.
};

enum class SnapshotOrigin : uint8_t { kManual, kHourly, kDaily };

struct SnapshotRecord {
  SnapshotId id = 0;
  std::string name;
  SnapshotOrigin origin = SnapshotOrigin::kManual;
  int64_t time_seconds = 0;  // Of the request, since 1970.
  SnapshotPhase phase = SnapshotPhase::kPreparing;
  // These are set from kStarting on.
  SnapshotGeneration generation = 0;  // It contains the changes up to this one.
  uint64_t tick = 0;                  // Every later change has a version of at least this tick.
  Epoch epoch = 0;
  uint32_t lost_log_count = 0;

  bool IsPreserved() const {
    return phase >= SnapshotPhase::kStarting && phase <= SnapshotPhase::kDeleting;
  }
  friend bool operator==(const SnapshotRecord&, const SnapshotRecord&) = default;
};

// How many snapshots of one origin are kept; 0 takes none.
struct SnapshotSchedule {
  uint32_t hourly_count = 0;
  uint32_t daily_count = 0;

  friend bool operator==(const SnapshotSchedule&, const SnapshotSchedule&) = default;
};

struct SnapshotTable {
  SnapshotGeneration generation = 0;
  std::vector<SnapshotRecord> records;  // In the order of their requests.
  SnapshotSchedule schedule;
  // Of the latest scheduled snapshots, even if they have been deleted.
  int64_t last_hourly_seconds = 0;
  int64_t last_daily_seconds = 0;

  // These return nullptr if there is none.
  const SnapshotRecord* FindById(SnapshotId id) const {
    const auto record = std::ranges::find(records, id, &SnapshotRecord::id);
    return record == records.end() ? nullptr : &*record;
  }
  const SnapshotRecord* FindInPhase(SnapshotPhase phase) const {
    const auto record = std::ranges::find(records, phase, &SnapshotRecord::phase);
    return record == records.end() ? nullptr : &*record;
  }
  // Whether a preserved snapshot has one of the generations from `first` to `last`.
  bool HasSnapshotIn(SnapshotGeneration first, SnapshotGeneration last) const {
    return std::ranges::any_of(records, [=](const SnapshotRecord& record) {
      return record.IsPreserved() && first <= record.generation && record.generation <= last;
    });
  }
  friend bool operator==(const SnapshotTable&, const SnapshotTable&) = default;
};

struct CreateSnapshot {
  SnapshotId id = 0;
  std::string name;
  SnapshotOrigin origin = SnapshotOrigin::kManual;
  int64_t time_seconds = 0;
};
// Ignored unless the snapshot is in `phase`.
struct EndSnapshotPhase {
  SnapshotId id = 0;
  SnapshotPhase phase = SnapshotPhase::kPreparing;
};
struct DeleteSnapshot {
  SnapshotId id = 0;
};

using SnapshotChange =
    std::variant<CreateSnapshot, EndSnapshotPhase, DeleteSnapshot, SnapshotSchedule>;

}  // namespace wutong::cluster
