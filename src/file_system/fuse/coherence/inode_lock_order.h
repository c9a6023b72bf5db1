#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

// The reply to a SETATTR or LINK sets the kernel's size of a file however late it is applied. Its
// thread holds the inode's kernel lock until then, so the next request under that lock proves that
// it has been applied. Call this for each request, before its handler.
void RecordInodeLockHolder(HandlerContext& context, const Request& request);

}  // namespace wutong::fuse
