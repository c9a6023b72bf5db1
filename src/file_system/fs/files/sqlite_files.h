#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Whether a process on this node has SQLite's locks on the file, or on the database whose rollback
// journal or write-ahead log it is. The caller pins no lock.
Task<bool> IsLockedBySqlite(Session& session, InodeNumber number, InodeNumber parent,
                            std::string name);

}  // namespace wutong::fs
