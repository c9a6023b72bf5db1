// A job that outlives its node's crash can publish a partial file by renaming its directory. No
// directory records the lost writes below it, so the node remembers whose writers it has failed.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Finds the ancestors of each of OpenFileTable::GetCrashedFiles in the background, and forgets the
// files that can no longer have lost writes.
void LocateCrashedFiles(Session& session);

// Fails with EIO if such a file with lost writes is below `directory`. The caller pins no lock.
Task<Result<>> CheckNoLossInDirectory(Session& session, InodeNumber directory);

}  // namespace wutong::fs
