#include "file_lock/file_lock.h"

#include <algorithm>

#include "base/log.h"

namespace wutong::file_lock {

const FileLock* FindConflict(const std::vector<FileLock>& locks, const FileLock& request) {
  const auto found = std::ranges::find_if(locks, [&request](const FileLock& lock) {
    return lock.owner != request.owner && lock.range.ConflictsWith(request.range);
  });
  return found == locks.end() ? nullptr : &*found;
}

bool WeakensLock(const std::vector<FileLock>& locks, const FileLock& request) {
  return std::ranges::any_of(locks, [&request](const FileLock& lock) {
    return lock.owner == request.owner && lock.range.Overlaps(request.range) &&
           lock.range.type > request.range.type;
  });
}

void ApplyLock(std::vector<FileLock>& locks, FileLock request) {
  const LockedRange range = request.range;
  CHECK(range.first <= range.last);
  std::vector<FileLock> updated;
  updated.reserve(locks.size() + 2);
  for (const FileLock& lock : locks) {
    if (lock.owner != request.owner || lock.range.is_flock != range.is_flock ||
        lock.range.first > range.last + 1 || range.first > lock.range.last + 1) {
      updated.push_back(lock);
    } else if (lock.range.type == range.type && lock.handle == request.handle &&
               lock.range.excludes_other_nodes == range.excludes_other_nodes) {
      request.range.first = std::min(request.range.first, lock.range.first);
      request.range.last = std::max(request.range.last, lock.range.last);
    } else {
      if (lock.range.first < range.first) updated.emplace_back(lock).range.last = range.first - 1;
      if (lock.range.last > range.last) updated.emplace_back(lock).range.first = range.last + 1;
    }
  }
  if (range.type != FileLockType::kUnlocked) updated.push_back(request);
  locks = std::move(updated);
}

}  // namespace wutong::file_lock
