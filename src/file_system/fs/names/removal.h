// The operations that remove a name.
#pragma once

#include "fs/change.h"
#include "fs/names/name_locks.h"

namespace wutong::fs {

// Fails unless `child` can be removed by an operation on a directory or on another file type.
// Returns false if another task of this node changed it during the check, or a stall has unlocked
// `names`.
Task<Result<bool>> CheckRemovable(NameLocks& names, CachedInode& child, bool expects_directory);

// Decrements the link count of `child` in `change`, and frees or orphans it at 0.
void DropLink(Session& session, Change& change, CachedInode& child, InodeNumber parent,
              std::string_view name);

// An inode that keeps a link is written again, and an incomplete replica stores it anew.
bool HasSpaceToDropLink(Session& session, const CachedInode& child);

// Implements Unlink, or RemoveDirectory if `expects_directory`. Returns the inode that the name
// referred to.
Task<Result<InodeNumber>> RemoveName(Session& session, InodeNumber parent, const std::string& name,
                                     bool expects_directory, PendingResult<InodeNumber>& pending);

// Unlinks one name of a batch, and releases `permit` when it needs no more locks.
Task<Result<InodeNumber>> UnlinkInBatch(Session& session, InodeNumber parent,
                                        const std::string& name, Semaphore::Permit& permit,
                                        PendingResult<InodeNumber>& pending);

// Runs `unlink` for each of `names`, and returns the results in that order. A batch proceeds in
// small steps of low priority, at up to 16,000 names per second, because other calls wait for a
// step on this node and on the masters.
using BatchUnlinkFunction =
    std::function<Task<Result<InodeNumber>>(const std::string&, Semaphore::Permit&)>;
Task<std::vector<Result<InodeNumber>>> RunUnlinkBatch(std::vector<std::string> names,
                                                      BatchUnlinkFunction unlink);

}  // namespace wutong::fs
