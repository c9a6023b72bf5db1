#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Implements FileSystem::Write. Sets `buffered_write` once the write has taken effect, so that an
// attempt after a fence only completes its flush.
Task<Result<uint64_t>> WriteFile(Session& session, OpenFile& file, const WriteRequest& request,
                                 PendingResult<uint64_t>& pending,
                                 std::optional<TrackedWrite>& buffered_write);

// Precedes a write or an O_TRUNC, which a fence restores. The mode change is durable on return, so
// that the restored contents never have set-id bits. Requires X.
Task<Result<>> ClearSetIdBitsDurably(Session& session, CachedInode& cached, const CallStatus* call);

// Implements FileSystem::SyncFile.
Task<Result<>> SyncFile(Session& session, Handle& handle, const CallStatus* call);

}  // namespace wutong::fs
