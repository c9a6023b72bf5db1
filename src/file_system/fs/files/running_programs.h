// Each kernel refuses to change a program that it runs, and to run one that is open for writing. To
// extend that to peers, the handle of an execve(2) and a writable handle of an executable file each
// hold a shared file lock, on two bytes that no program can lock. A fence does not fail such a
// handle: it takes the lock again.
#pragma once

#include "fs/files/lock_requests.h"
#include "fs/session.h"

namespace wutong::fs {

// For a new handle that is writable or that of an execve(2). Fails with ETXTBSY if any node has a
// handle of the other kind, and for an execve(2) also if the file has lost writes.
// FileSystem::ReleaseFileLocks ends the lock, also after a failure.
Task<Result<>> RegisterProgramHandle(Session& session, HandleId handle_id);
// Call before `release` of the file's lock. A writable handle needs its lock only once a peer can
// start the file, or can make it executable without a further release by this node. So the handle
// that publishes a file takes none. Waits for a bounded time.
Task<> RegisterWritersBeforeRelease(Session& session, const CachedInode& cached,
                                    const lock::LockRelease& release);
// Ends the lock that the call above has taken during the close of `handle_id`, if any.
void UnregisterRemovedHandle(Session* session, OpenFile& file, HandleId handle_id);
// Takes the lock of each writable handle of `files` that has none. Waits for a bounded time.
Task<> RegisterWriters(Session& session, std::vector<std::shared_ptr<OpenFile>> files);
bool HasUnregisteredWriter(const OpenFile& file);
// Takes the locks of `file.program_handles` and of all writable handles in a new session. That has
// no lock on the inode, so no release would tell it that a peer can start the file.
void RestoreProgramLocks(Session& session, OpenFile& file, LockRequests& requests);
// Call before a change through a handle. Fails with ETXTBSY while a peer runs a program that it has
// started when this node was fenced, and so could not announce its writable handles.
Task<Result<>> CheckResumedWriter(Session& session, InodeNumber inode);
// Returns a task that runs `write` after that check.
Task<Result<uint64_t>> WriteUnlessProgramRuns(Session& session, InodeNumber inode,
                                              Task<Result<uint64_t>> write);
// Fails with ETXTBSY if `inode` is or has been executable, and any node runs it.
Task<Result<>> CheckProgramIsNotRunning(Session& session, InodeNumber inode);

}  // namespace wutong::fs
