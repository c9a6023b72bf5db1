#pragma once

#include "fs/session.h"

namespace wutong::fs {

// For a flush: gives a second replica to the unflushed blocks that have lost theirs, by waiting for
// their group's resync or by rewriting them. `pinned` is as in WriteBack::Flush.
Task<Result<>> RestoreRedundancy(Session& session, OpenFile& file, CachedInode* pinned);

}  // namespace wutong::fs
