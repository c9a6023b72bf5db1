// The operations that change one inode's attributes, size or holes.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

Task<Result<Attributes>> UpdateAttributes(Session& session, InodeNumber inode,
                                          const AttributeChanges& changes,
                                          PendingResult<Attributes>& pending);

// For an open with O_TRUNC. The truncation is durable by the file's next flush, whose record it
// usually shares.
Task<Result<Attributes>> TruncateOpenFile(Session& session, OpenFile& file, OpenOptions options,
                                          const CallStatus* call);

Task<Result<>> ChangeExtendedAttribute(Session& session, InodeNumber inode, const std::string& name,
                                       const std::optional<std::string>& value, int flags,
                                       PendingResult<void>& pending);

// After a fence: repeats the file's truncation if its record was lost. Requires X.
Task<Result<>> RedoTruncation(Session& session, CachedInode& cached, OpenFile& file);

// Implements FileSystem::Allocate, except for StoreZerosInHoles. The size and the contents change
// in one transaction, at any size.
Task<Result<>> AllocateFileRange(Session& session, OpenFile& file, int mode, uint64_t offset,
                                 uint64_t size, bool clears_set_id_bits,
                                 PendingResult<void>& pending);

}  // namespace wutong::fs
