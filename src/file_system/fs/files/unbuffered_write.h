// A buffered write first waits for the record of its buffer mark, and its flush for a second one.
// An *unbuffered* write is itself the first record, needs no mark, and leaves nothing to commit.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Appends `data` to the log as a provisional change, and returns its record. The caller has pinned
// X, has reserved the space, and has checked the write since it last suspended.
// Returns nullopt, with the contents unchanged, if the write has to be checked again and buffered.
Task<std::optional<wal::Sequence>> CommitUnbufferedWrite(Session& session, CachedInode& cached,
                                                         OpenFile& file, uint64_t offset,
                                                         Buffer data, const CallStatus* call);

}  // namespace wutong::fs
