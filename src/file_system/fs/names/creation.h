// The operations that add a name.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// With `may_use_reserve`, for a repair, it succeeds on a full cluster.
Task<Result<Entry>> MakeInode(Session& session, InodeNumber parent, const std::string& name,
                              const NewInode& request, PendingResult<Entry>& pending,
                              bool may_use_reserve = false);

Task<Result<Entry>> LinkInode(Session& session, InodeNumber inode, InodeNumber parent,
                              const std::string& name, PendingResult<Entry>& pending);

// Unless it is exclusive, returns before the create is durable; the file's first flush shares its
// record. Sets `handle` when it opens the file, for a caller whose attempt a fence interrupts.
Task<Result<OpenedFile>> CreateFile(Session& session, InodeNumber parent, const std::string& name,
                                    const NewInode& request, PendingResult<OpenedFile>& pending,
                                    std::optional<HandleId>& handle);

// Implements FileSystem::WaitForCreate.
Task<Result<>> WaitForDeferredCreate(Session& session, OpenFile& file);
// Call after a fence, with the last record of the replayed log, which is unset if that was lost.
void ResolveDeferredCreate(OpenFile& file, std::optional<wal::Sequence> last_sequence);

// Repeats `file.pending_create`, whose record a fence has lost, with the same inode number.
Task<Result<>> RedoCreate(Session& session, OpenFile& file);

// Creates the root directory if this is the cluster's first use.
Task<Result<>> EnsureRootDirectory(Session& session);

}  // namespace wutong::fs
