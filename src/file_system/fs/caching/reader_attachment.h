// Saves the peer that opens a small new file the round trip to a replica: the writer attaches the
// data to its release of X, and the master passes it on with the peer's grant.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Call during the release of an inode's lock.
void AttachDataForReader(Session& session, const lock::LockRelease& release);
// Call while the lock of `inode` is granted.
void CacheAttachedData(Session& session, InodeNumber inode);

}  // namespace wutong::fs
