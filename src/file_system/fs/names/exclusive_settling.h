// Ends the estimates of a directory's time below kTimeMasterFeatureLevel. Every holder of IS may
// estimate there, and logs its estimate when it gives up IS. So one node takes X, and stores the
// latest time in the inode.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Does nothing unless the other writers have been idle for `min_idle_time`. The caller pins no
// lock.
Task<> SettleExclusively(Session& session, InodeNumber directory, Duration min_idle_time);

}  // namespace wutong::fs
