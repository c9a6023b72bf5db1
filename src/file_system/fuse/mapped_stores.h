// The kernel does not report a store through a shared mapping until it writes the page back.
#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

bool MayHaveMappedStores(const HandlerContext& context, const InodeRecord& record);
// Returns when the file system has the earlier stores. Call it before a file's contents are
// described or published, but not for a truncation, during which the kernel holds write-backs.
Task<> WriteBackMappedStores(HandlerContext& context, InodePointer record);

}  // namespace wutong::fuse
