// The st_mtime and st_ctime of a striped directory.
//
// A change under IX writes only the node's DirectoryTime block, which makes the directory
// *unsettled*. Its time is then the present, on every node: the kernel requests the attributes for
// each path walk, so a node cannot ask the writers. A node reports such an *estimate* without a
// message while it has a *permit* from the directory's lock master, or holds the IX of its own
// change. Once the writers are idle, the master ends all estimates, and *settles* the directory by
// storing the latest one. That queues no lock request, so no writer waits for it. A node caches a
// settled time under S, and otherwise asks the master.
//
// Invariant: no node reports a settled time while another may estimate.
#pragma once

#include "fs/caching/inode_locks.h"

namespace wutong::fs {

// Serves the calls of time_messages.h.
void ServeDirectoryTimes(Session& session);

// Call before a request for IX or X. Peers may estimate as soon as the master has granted IX.
void PrepareForIntentWrite(Session& session, InodeNumber inode);

bool NeedsTimeLoad(const Session& session, const LockedInode& locked);
// Makes the inode include the DirectoryTime blocks, unless the directory is unsettled and this node
// lacks X.
Task<Result<>> LoadDirectoryTimes(Session& session, const LockedInode& locked);

// Whether only the master knows which time to report.
bool NeedsTimeQuery(const Session& session, const LockedInode& locked);
// Returns nullopt if the master is unavailable, and the caller should lock the directory and try
// again. The caller pins no lock.
Task<Result<std::optional<QueriedTime>>> QueryDirectoryTime(Session& session,
                                                            CachedInode& directory);

// Sets the times in the `attributes` of a directory, and how they may be cached.
void ReportDirectoryTimes(Session& session, const LockedInode& locked, Attributes& attributes);

// Whether a node with `rights` keeps its peers from S, but not from IS. It cannot report the stored
// time then, even under SIX, because they may estimate.
bool ForcesPeersToEstimate(const Inode& directory, lock::LockRights rights);

// Call before `release` stages the directory's blocks.
void ReleaseDirectoryTimes(Session& session, CachedInode& directory,
                           const lock::LockRelease& release);

// For an orderly stop, which releases no lock. Settles the idle directories that this node has
// changed or is the master of. Waits for 1 s at most, during which `session` may end.
Task<> SettleBeforeLeaving(Session& session);

// Call after a change of attributes. Gives up IX unless this node is changing entries, because
// peers would replace the time with their estimates.
void PreventTimeEstimates(Session& session, InodeNumber inode, const AttributeChanges& changes);

// Whether this node has a striped directory cached whose time may be unsettled.
bool IsSharedDirectory(const Session& session, InodeNumber inode);
// Does nothing unless the directory's writers are idle, or this node is the only one. The caller
// pins no lock.
Task<> SettleForListing(Session& session, InodeNumber inode);
// Returns false if a node is changing the directory's entries. Otherwise X then leaves its time as
// it is. The caller pins no lock.
Task<bool> SettleIfIdle(Session& session, InodeNumber inode);

}  // namespace wutong::fs
