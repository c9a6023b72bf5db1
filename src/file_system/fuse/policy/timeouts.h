// How long the kernel may cache a reply whose value a cluster lock covers. Only directories and
// absences get a timeout. The caller can sleep, or drop any number of pages, before it starts the
// timeout of a file; and each read of a file must name its thread and its handle.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "fs/file_system.h"

namespace wutong::fuse {

inline constexpr Duration kMaxCacheTimeout = 1s;
inline constexpr Duration kSharedDirectoryTimeout = 4ms;
// An absence in a directory that changed more recently than this is not cached.
inline constexpr Duration kMinEntryAge = 10ms;
// The kernel rounds a timeout up by at most two ticks, and a tick is at most 10 ms.
inline constexpr Duration kMaxTimeoutRounding = 20ms;
// Covers that rounding, and the time that the node takes to end an expired grant.
inline constexpr Duration kLeaseMargin = 200ms;

// A reply that is sent after the returned time must carry no timeout.
constexpr TimePoint GetCachingCutoff(TimePoint lease_deadline) {
  return lease_deadline - kMaxCacheTimeout - kLeaseMargin;
}

// Invalidating attributes never blocks, so a long timeout delays nothing.
constexpr Duration ChooseAttributeTimeout(const fs::Attributes& attributes) {
  if (!S_ISDIR(attributes.status.mode)) return 0ns;
  return attributes.is_cacheable ? kMaxCacheTimeout : kSharedDirectoryTimeout;
}

// Local calls may have to wait until an entry expires. What changed recently is likely to change
// again, so the timeout is at most the time since the last change. `wall_time` is the time since
// the Unix epoch.
constexpr Duration ChooseEntryTimeout(const fs::Entry& entry, Duration wall_time) {
  if (!entry.is_cacheable) return 0ns;
  if (entry.attributes.inode != 0) {
    return S_ISDIR(entry.attributes.status.mode) ? kMaxCacheTimeout : 0ns;
  }
  const fs::Timestamp change_time = entry.parent_change_time;
  const Duration age =
      wall_time - std::chrono::seconds(change_time.seconds) - Duration(change_time.nanoseconds);
  return age < kMinEntryAge ? 0ns : std::min(age, kMaxCacheTimeout);
}

}  // namespace wutong::fuse
