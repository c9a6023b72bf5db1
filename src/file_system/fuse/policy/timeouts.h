// How long the kernel may cache a reply whose value a cluster lock covers.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "fs/file_system.h"

namespace wutong::fuse {

inline constexpr Duration kMaxCacheTimeout = 1s;
inline constexpr Duration kSharedDirectoryTimeout = 4ms;
// The name of a file, or an absence in a directory, is not cached this soon after their change.
inline constexpr Duration kMinEntryAge = 10ms;
// If an open file changes its size after a timeout, its local callers wait for a grace period. So
// it gets a timeout only once it has been unchanged for this long, or for this many requests.
inline constexpr Duration kMinOpenFileAge = 1s;
inline constexpr uint32_t kMinUnchangedRequestCount = 64;
// A peer's change waits until the caller of a first lookup has created the kernel's inode. So that
// lookup gives the attributes a timeout only if the file has been unchanged for this long.
inline constexpr Duration kMinFirstLookupAge = 1s;
// For this long after any file's grace period, an open file must have been unchanged for as long.
inline constexpr Duration kQuietFileAge = 60s;
// The kernel rounds a timeout up by at most two ticks, and a tick is at most 10 ms.
inline constexpr Duration kMaxTimeoutRounding = 20ms;
// Covers that rounding, and the time that the node takes to end an expired grant.
inline constexpr Duration kLeaseMargin = 200ms;

// A reply that is sent after the returned time must carry no timeout.
constexpr TimePoint GetCachingCutoff(TimePoint lease_deadline) {
  return lease_deadline - kMaxCacheTimeout - kLeaseMargin;
}

// `wall_time` is the time since the Unix epoch.
constexpr Duration ComputeAge(fs::Timestamp change_time, Duration wall_time) {
  return wall_time - std::chrono::seconds(change_time.seconds) - Duration(change_time.nanoseconds);
}

// Invalidating attributes never blocks, so a long timeout delays nothing. But it waits for the
// eviction of an unlinked file. See also CacheCoordinator::AdmitFileTimeout.
constexpr Duration ChooseAttributeTimeout(const fs::Attributes& attributes) {
  const fs::InodeStatus& status = attributes.status;
  if (S_ISDIR(status.mode)) {
    return attributes.is_cacheable ? kMaxCacheTimeout : kSharedDirectoryTimeout;
  }
  const bool is_file_or_link = S_ISREG(status.mode) || S_ISLNK(status.mode);
  return is_file_or_link && attributes.is_cacheable && status.link_count > 0 ? kMaxCacheTimeout
                                                                             : 0ns;
}

// Local calls may have to wait until an entry expires. What changed recently is likely to change
// again, so the timeout is at most the time since the last change. See also
// InodeRecord::MayCacheFileName.
constexpr Duration ChooseEntryTimeout(const fs::Entry& entry, Duration wall_time) {
  if (!entry.is_cacheable) return 0ns;
  const fs::Attributes& attributes = entry.attributes;
  if (S_ISDIR(attributes.status.mode)) return kMaxCacheTimeout;
  if (attributes.inode != 0 && ChooseAttributeTimeout(attributes) == 0ns) return 0ns;
  const Duration age = ComputeAge(
      attributes.inode != 0 ? attributes.status.change_time : entry.parent_change_time, wall_time);
  return age < kMinEntryAge ? 0ns : std::min(age, kMaxCacheTimeout);
}

}  // namespace wutong::fuse
