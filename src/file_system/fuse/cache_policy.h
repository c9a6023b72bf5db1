// How long the kernel may cache a reply.
#pragma once

#include <algorithm>

#include "fs/file_system.h"
#include "runtime/event_loop.h"

namespace wutong::fuse {

inline constexpr Duration kMaxCacheTimeout = 1s;
inline constexpr Duration kSharedDirectoryTimeout = 4ms;
// Saves the GETATTR of the permission check that follows CREATE.
inline constexpr Duration kNewFileTimeout = 1ms;
// Names in a directory that changed more recently than this are not cached.
inline constexpr Duration kMinDirectoryAge = 10ms;
// A reply's timeouts start when its caller wakes up. PendingReplies reports any later start.
inline constexpr Duration kReplyDeliveryMargin = 20ms;
// Covers the rounding of a timeout to kernel ticks (at most 20 ms) and a late caller.
inline constexpr Duration kLeaseMargin = 200ms;

// The period of the checks of callers in /proc. Less than kLeaseMargin, so that a late reply is
// noticed while the lease lasts.
inline constexpr Duration kCallerCheckInterval = 100ms;
// While a peer waits for a caller to run, the interval between checks doubles within these bounds.
inline constexpr Duration kFirstCallerPollInterval = 50us;
inline constexpr Duration kMaxCallerPollInterval = 2ms;
constexpr Duration GetNextPollInterval(Duration interval) {
  return std::min(2 * interval, kMaxCallerPollInterval);
}
// After this wait for a caller's names, every entry of the mount is invalidated instead.
inline constexpr Duration kMaxCallerWait = 100ms;

// A reply that is sent after the returned time must carry no timeout.
constexpr TimePoint GetCachingCutoff(TimePoint lease_deadline) {
  return lease_deadline - kMaxCacheTimeout - kLeaseMargin;
}

Duration ChooseAttributeTimeout(const fs::Attributes& attributes);
// `wall_time` is the time since the Unix epoch.
Duration ChooseEntryTimeout(const fs::Entry& entry, Duration wall_time);

}  // namespace wutong::fuse
