// The locks that programs take with flock(2) and fcntl(2), and operations on lists of them.
#pragma once

#include <cstdint>
#include <vector>

namespace wutong::file_lock {

// Ordered by strength.
enum class FileLockType : uint8_t { kUnlocked, kShared, kExclusive };

// The part of a lock that decides conflicts.
struct LockedRange {
  static constexpr uint64_t kLastOffset = INT64_MAX;

  bool Overlaps(const LockedRange& other) const {
    return is_flock == other.is_flock && first <= other.last && other.first <= last;
  }
  bool ConflictsWith(const LockedRange& other) const {
    return Overlaps(other) &&
           (type == FileLockType::kExclusive || other.type == FileLockType::kExclusive);
  }
  // The range as it conflicts with those of other nodes.
  LockedRange GetRemoteView() const {
    return {excludes_other_nodes ? FileLockType::kExclusive : type, first, last, is_flock};
  }
  bool IsExclusiveAcrossNodes() const {
    return type != FileLockType::kUnlocked && GetRemoteView().type == FileLockType::kExclusive;
  }
  friend bool operator==(const LockedRange&, const LockedRange&) = default;

  FileLockType type = FileLockType::kUnlocked;
  uint64_t first = 0;
  uint64_t last = kLastOffset;  // Inclusive.
  bool is_flock = false;        // As on Linux, flock and fcntl locks never conflict.
  // Guards memory that only the processes of one node can share. A request for it never waits for
  // another node, whose processes may hold it for as long as they run.
  bool excludes_other_nodes = false;
};

struct FileLock {
  friend bool operator==(const FileLock&, const FileLock&) = default;

  LockedRange range;
  uint64_t owner = 0;   // A process or an open file description; unique on one node.
  uint64_t handle = 0;  // Through which the lock was taken.
  uint32_t pid = 0;     // 0 for a holder on another node.
};

// Returns a lock of another owner that conflicts with `request`, or null.
const FileLock* FindConflict(const std::vector<FileLock>& locks, const FileLock& request);

// Whether `request` unlocks or downgrades a byte that its owner has locked.
bool WeakensLock(const std::vector<FileLock>& locks, const FileLock& request);

// Replaces the owner's locks in the range with `request`. Joins it with adjacent locks of the same
// owner, handle and type.
void ApplyLock(std::vector<FileLock>& locks, FileLock request);

}  // namespace wutong::file_lock
