#pragma once

#include "fs/session.h"

namespace wutong::fs {

// For a flush: gives a second replica to the unflushed blocks that have lost theirs, by waiting for
// their group's resync or by rewriting them. `pinned` is as in WriteBack::Flush.
Task<Result<>> RestoreRedundancy(Session& session, OpenFile& file, CachedInode* pinned);

// If the file's unflushed name has lost a replica, logs its entry again and waits for that record.
// It locks the directory, so the caller must pin no lock.
Task<Result<>> RestoreNameRedundancy(Session& session, OpenFile& file);

// These move the file's name to and from UnflushedBlocks::State::flushed_name.
void MarkNameFlushed(OpenFile& file);
void RestoreFlushedName(const cluster::ClusterMap& map, OpenFile& file);
// Like OpenFile::NeedsFlush, but also true if what the file has flushed needs another check.
bool PrepareRequestedFlush(const cluster::ClusterMap& map, OpenFile& file);

// A peer's commit can move this node's unflushed bytes into its own blocks. So if a peer has
// written the inode, this rewrites the windows of those bytes that use any group which has lost
// redundancy. It first replaces UnflushedBlocks::AddUnknownBlocks with the file's blocks and name.
Task<Result<>> RestoreMovedData(Session& session, OpenFile& file, CachedInode* pinned);

}  // namespace wutong::fs
