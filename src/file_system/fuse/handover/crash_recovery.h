// Continues a connection from the CrashMemory of a process that has crashed.
#pragma once

#include "fs/restart/saved_files.h"
#include "fuse/handler_context.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {

// Both omit the handles whose open is in `unanswered_uniques`. A handle that could write or had a
// file lock fails with EIO.
SavedHandlers RecoverHandlers(const CrashMemory& memory,
                              const std::set<uint64_t>& unanswered_uniques);
fs::SavedFiles RecoverFiles(const CrashMemory& memory,
                            const std::set<uint64_t>& unanswered_uniques);

// Whether `request` removes or moves a name whose lookup the crashed process may have answered. The
// kernel must then repeat the call.
bool MayFollowUnknownLookup(HandlerContext& context, const Request& request);

}  // namespace wutong::fuse
