// An orphan has no link to its ancestors in /proc. So the holder of a lock gets a tag, which its
// descendants get too: its soft RLIMIT_LOCKS, which Linux does not enforce.
#pragma once

#include <optional>

#include "fuse/policy/kernel_types.h"

namespace wutong::fuse {

// Keeps a limit that is neither infinite nor a tag. For a process of another user, it has an effect
// only with CAP_SYS_RESOURCE. The first call for a process visits its descendants. Never blocks.
void TagLockHolder(ThreadId process_id);

// Returns the running process whose tag `process_id` has. Can block.
std::optional<ThreadId> FindTaggedHolder(ThreadId process_id);

}  // namespace wutong::fuse
