// open_by_handle_at(2) looks up "." in an inode that the kernel has evicted, and ".." in a
// directory for which it has no entry.
#pragma once

#include "fuse/coherence/working_directories.h"

namespace wutong::fuse {

// `request` is a LOOKUP.
bool IsHandleLookup(const Request& request);
Task<Result<>> ResolveFileHandle(HandlerContext& context, WorkingDirectories& directories,
                                 Request& request);

}  // namespace wutong::fuse
