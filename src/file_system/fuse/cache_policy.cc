#include "fuse/cache_policy.h"

#include <sys/stat.h>

#include <algorithm>

namespace wutong::fuse {

// Invalidating attributes never blocks, so a long timeout does not delay a revoke.
Duration ChooseAttributeTimeout(const fs::Attributes& attributes) {
  if (attributes.is_cacheable) return kMaxCacheTimeout;
  return S_ISDIR(attributes.status.mode) ? kSharedDirectoryTimeout : 0ns;
}

// A revoke may have to wait for an entry to expire. A directory that changed recently is likely to
// change again, so the timeout is at most the time since its last change.
Duration ChooseEntryTimeout(const fs::Entry& entry, Duration wall_time) {
  if (!entry.is_cacheable) return 0ns;
  if (entry.attributes.inode != 0 && S_ISDIR(entry.attributes.status.mode)) return kMaxCacheTimeout;
  const Duration age = wall_time - std::chrono::seconds(entry.parent_change_time.seconds) -
                       Duration(entry.parent_change_time.nanoseconds);
  return age < kMinDirectoryAge ? 0ns : std::min(age, kMaxCacheTimeout);
}

}  // namespace wutong::fuse
