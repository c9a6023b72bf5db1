// Handlers for the requests that need no open handle. A handler sends the successful reply itself,
// and returns an error for its caller to send.
#pragma once

#include "fuse/responder.h"

namespace wutong::fuse {

// Whether the kernel's size or link count must catch up with `attributes` before their reply. After
// the wait, send them without a timeout: newer ones could need another wait, without a bound.
bool MustAwaitKernel(HandlerContext& context, const fs::Attributes& attributes, uint32_t thread_id);
Task<> AwaitKernel(HandlerContext& context, fs::Attributes attributes, uint32_t thread_id);

Task<Result<>> HandleLookup(HandlerContext& context, Request& request);
// MKNOD, MKDIR and SYMLINK.
Task<Result<>> HandleMakeInode(HandlerContext& context, Request& request);
Task<Result<>> HandleLink(HandlerContext& context, Request& request);
// UNLINK and RMDIR.
Task<Result<>> HandleRemove(HandlerContext& context, Request& request);
// RENAME and RENAME2.
Task<Result<>> HandleRename(HandlerContext& context, Request& request);
Task<Result<>> HandleReadLink(HandlerContext& context, Request& request);

Task<Result<>> HandleGetAttributes(HandlerContext& context, Request& request);
Task<Result<>> HandleSetAttributes(HandlerContext& context, Request& request);
Task<Result<>> HandleGetExtendedAttribute(HandlerContext& context, Request& request);
Task<Result<>> HandleListExtendedAttributes(HandlerContext& context, Request& request);
// SETXATTR and REMOVEXATTR.
Task<Result<>> HandleSetExtendedAttribute(HandlerContext& context, Request& request);
Task<Result<>> HandleGetSpaceUsage(HandlerContext& context, Request& request);

}  // namespace wutong::fuse
