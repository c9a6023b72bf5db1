#pragma once

#include "fs/session.h"
#include "wal/recovery.h"

namespace wutong::fs {

// Schedules the orphans of a replayed log, and durably records the files that its node was writing.
// Takes no lock, because locks may be waiting for this recovery.
Task<> TakeOverLog(Session& session, wal::RecoveredLog log);

// Returns the records of TakeOverLog, oldest first. With `removes_them`, also discards them.
// Where the writer had not cached a file's ancestors, the path has their current names.
Task<Result<std::vector<InterruptedWrites>>> ListInterruptedWrites(Session& session,
                                                                   bool removes_them);

}  // namespace wutong::fs
