// Finds out whether the holders of IX have stopped changing a directory.
#pragma once

#include "fs/session.h"
#include "lock/lock_master.h"

namespace wutong::fs {

// A directory is idle if no node has changed it for this long.
inline constexpr Duration kMinIdleTime = 100ms;

void ServeIdleTimes(Session& session);

// Returns how long ago this node last locked the directory for a change.
Duration GetIdleTime(const Session& session, InodeNumber directory);

// Returns the holders of any of `rights`.
std::vector<NodeId> ListHolders(const lock::LockStatus& status, lock::LockRights rights);

// Asks growing samples of `writers`. Returns false if one does not answer.
Task<bool> AreWritersIdle(Session& session, InodeNumber directory, std::vector<NodeId> writers,
                          Duration min_idle_time);

}  // namespace wutong::fs
