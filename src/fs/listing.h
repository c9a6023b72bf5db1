#pragma once

#include "fs/session.h"

namespace wutong {

// Implements FileSystem::ReadDirectory. Entries are listed by position, so offsets stay valid
// through any change, and a name that does not change during a listing appears exactly once.
Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count);

// Locks `inode` as a lookup would, and caches its entries unless it is large or other nodes are
// changing it. Returns them, or nothing if its buckets were cached already. They may be
// provisional.
Task<std::vector<DirectoryEntry>> PrefetchDirectory(Session& session, InodeNumber inode);

// Call after a lookup under S that had to read a bucket. After a few, loads the first buckets of
// every stripe in the background, which is all of them in a directory of up to about 1,500 entries.
void RecordBucketMiss(Session& session, CachedInode& directory);

}  // namespace wutong
