#pragma once

#include "fs/caching/inode_locks.h"
#include "fs/files/file_map.h"

namespace wutong::fs {

// Adds the bytes of `extents` to `output`. A block that has been discarded is an error, never
// zeros.
Task<Result<>> ReadExtents(Session& session, const CachedInode& file, std::vector<Extent> extents,
                           ByteRanges& output, bool is_sequential = false);

// Starts to fetch the first `size` bytes, as far as the inode itself maps them.
void PrefetchFileStart(Session& session, const CachedInode& file, uint64_t size);
// At the first open, starts to fetch a file that fits in one window. A larger one may be read only
// in part.
void PrefetchSmallFile(Session& session, CachedInode& file);

// Implements FileSystem::Read.
Task<Result<std::vector<Buffer>>> ReadFile(Session& session, Handle& handle, uint64_t offset,
                                           size_t size);
// `awaited_extents`, unless null, has the extents whose data the call is waiting for.
Task<Result<std::vector<Buffer>>> ReadLockedFile(Session& session, const LockedInode& locked,
                                                 const OpenFile& file, Readahead& readahead,
                                                 uint64_t offset, size_t size,
                                                 std::vector<Extent>* awaited_extents = nullptr);

// Implements FileSystem::Seek. Buffered data must have been committed.
Task<Result<uint64_t>> SeekFile(Session& session, InodeNumber inode, uint64_t offset, int whence);

}  // namespace wutong::fs
