// Handlers for the requests that need no open handle.
#pragma once

#include "fuse/file_locks/lock_holders.h"
#include "fuse/handler_context.h"
#include "fuse/handlers/handle_table.h"

namespace wutong::fuse {

// The reply to `request` gives `key` to the inode `child`, or takes it away. Returns the cached
// entry that the kernel then removes or moves, or null. Call it without suspending after the
// change.
std::shared_ptr<CachedEntry> RecordNameChange(HandlerContext& context, const Request& request,
                                              const EntryKey& key, fs::InodeNumber child);
// The same for a change to the attributes of `inode`, which the kernel applies only to `node`.
void RecordInodeChange(HandlerContext& context, const Request& request, fs::InodeNumber inode,
                       FuseNodeId node);

Task<Result<>> HandleLookup(HandlerContext& context, Request& request);
// MKNOD, MKDIR and SYMLINK.
Task<Result<>> HandleMakeInode(HandlerContext& context, Request& request);
Task<Result<>> HandleLink(HandlerContext& context, Request& request);
// UNLINK and RMDIR.
Task<Result<>> HandleRemove(HandlerContext& context, Request& request, LockHolders& holders);
// RENAME and RENAME2.
Task<Result<>> HandleRename(HandlerContext& context, Request& request, LockHolders& holders);
Task<Result<>> HandleReadLink(HandlerContext& context, Request& request);

Task<Result<>> HandleGetAttributes(HandlerContext& context, Request& request);
Task<Result<>> HandleSetAttributes(HandlerContext& context, Request& request, HandleTable& handles);
Task<Result<>> HandleGetExtendedAttribute(HandlerContext& context, Request& request);
Task<Result<>> HandleListExtendedAttributes(HandlerContext& context, Request& request);
// SETXATTR and REMOVEXATTR.
Task<Result<>> HandleSetExtendedAttribute(HandlerContext& context, Request& request);
Task<Result<>> HandleGetSpaceUsage(HandlerContext& context, Request& request);
// Call this before an early reply. The change may be in the log already, so later calls must wait
// for it instead of using the kernel's caches.
void RecordAbortedChange(HandlerContext& context, const Request& request);

}  // namespace wutong::fuse
