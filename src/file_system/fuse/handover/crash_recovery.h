// Continues a connection from the CrashMemory of a process that has crashed.
#pragma once

#include "fs/restart/saved_files.h"
#include "fuse/handler_context.h"
#include "fuse/handover/saved_state.h"

namespace wutong::fuse {

// The files whose writable handles can continue, unless a write to them is refused or dropped while
// the node is down.
std::set<fs::InodeNumber> ListResumableFiles(const CrashMemory& memory);

// Both omit the handles whose open is in `unanswered_uniques`. A handle that had a file lock fails
// with EIO, and so does one that could write, unless its file is resumable and not in
// `lost_inodes`.
SavedHandlers RecoverHandlers(const CrashMemory& memory,
                              const std::set<uint64_t>& unanswered_uniques);
fs::SavedFiles RecoverFiles(const CrashMemory& memory, const std::set<uint64_t>& unanswered_uniques,
                            const std::set<fs::InodeNumber>& lost_inodes);

// Call it once the state of the previous process has been restored or recovered.
void MirrorCrashedFiles(HandlerContext& context);

// Call before the handler of each request. Fails if `request` removes or moves a name whose lookup
// the crashed process may have answered: with ESTALE, so that the kernel repeats the call, or with
// ECONNABORTED if the call has used that retry before the crash.
Result<> AdmitAfterCrash(HandlerContext& context, const Request& request);

}  // namespace wutong::fuse
