#pragma once

#include "fs/caching/inode_locks.h"

namespace wutong::fs {

// Implements FileSystem::ReadDirectory. Entries are listed by position, so offsets stay valid
// through any change, and a name that does not change during a listing appears exactly once.
Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count);

struct PositionedEntry {
  uint64_t position = 0;
  const StoredEntry* entry = nullptr;
};
// Returns the entries of `directory` that are cached, in no defined order. They may be provisional,
// and the pointers are valid until the caller suspends.
std::vector<const StoredEntry*> CollectCachedEntries(const CachedInode& directory);
// Like CollectCachedEntries, in the order of a listing.
std::vector<PositionedEntry> ListCachedEntries(const CachedInode& directory);

// Locks `inode` as a lookup would, and caches its entries unless other nodes are changing it. Of a
// large directory it caches only some.
Task<Result<LockedInode>> PrefetchDirectory(Session& session, InodeNumber inode);

// Call after a lookup under S that had to read a bucket. After a few, loads the first buckets of
// every stripe in the background, which is all of them in a directory of up to about 1,500 entries.
void RecordBucketMiss(Session& session, CachedInode& directory);

}  // namespace wutong::fs
