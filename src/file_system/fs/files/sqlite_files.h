#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Whether the process of `call` has SQLite's locks on the file, or on the database whose rollback
// journal or write-ahead log it is. The caller pins no lock.
Task<bool> IsLockedBySqlite(Session& session, const CallStatus& call, InodeNumber number,
                            InodeNumber parent, std::string name);

}  // namespace wutong::fs
