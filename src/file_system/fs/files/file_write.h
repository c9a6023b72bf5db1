// Buffers the writes to an open file, and makes them durable.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Implements FileSystem::Write.
Task<Result<uint64_t>> WriteFile(Session& session, std::shared_ptr<OpenFile> file,
                                 const WriteRequest& request, const CallStatus* call);

// Precedes a write or an O_TRUNC, which a fence restores. The mode change is durable on return, so
// that the restored contents never have set-id bits. Requires X.
Task<Result<>> ClearSetIdBitsDurably(Session& session, CachedInode& cached, const CallStatus* call);

// Adds `data` to the file's buffer. Requires X on `cached`.
void BufferWrite(Session& session, CachedInode& cached, OpenFile& file, uint64_t offset,
                 Buffer data);

// Returns when the file and the writes to it so far are durable, or have been dropped.
Task<Result<>> FlushFile(Session& session, OpenFile& file);

// Records in the log whether the file has unflushed writes, so that recovery can report it.
void SetListedInLog(Session& session, OpenFile& file, bool is_listed);

}  // namespace wutong::fs
