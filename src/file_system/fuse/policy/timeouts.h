// How long the kernel may cache a reply whose value a cluster lock covers.
#pragma once

#include <sys/stat.h>

#include <algorithm>

#include "fs/file_system.h"

namespace wutong::fuse {

inline constexpr Duration kMaxCacheTimeout = 1s;
inline constexpr Duration kSharedDirectoryTimeout = 4ms;
// Saves the GETATTR of the permission check that follows CREATE.
inline constexpr Duration kNewFileTimeout = 1ms;
// A name whose directory or file changed more recently than this is not cached.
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
  if (attributes.is_cacheable) return kMaxCacheTimeout;
  return S_ISDIR(attributes.status.mode) ? kSharedDirectoryTimeout : 0ns;
}

// Local calls may have to wait until an entry expires. What changed recently is likely to change
// again, so the timeout is at most the time since the last change. `wall_time` is the time since
// the Unix epoch.
constexpr Duration ChooseEntryTimeout(const fs::Entry& entry, Duration wall_time) {
  if (!entry.is_cacheable) return 0ns;
  const fs::InodeStatus& status = entry.attributes.status;
  if (S_ISDIR(status.mode)) return kMaxCacheTimeout;
  const fs::Timestamp change_time = std::max(entry.parent_change_time, status.change_time);
  const Duration age =
      wall_time - std::chrono::seconds(change_time.seconds) - Duration(change_time.nanoseconds);
  return age < kMinEntryAge ? 0ns : std::min(age, kMaxCacheTimeout);
}

}  // namespace wutong::fuse
