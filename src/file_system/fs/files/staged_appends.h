// An append can take several transactions. All but the last *stage* their data: they map it beyond
// the size, so that a crash leaves none of it visible. The writer always has later bytes in its
// buffer, and the commit of those raises the size.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// The size of `inode`, extended by the data that `file` has staged.
inline uint64_t GetStoredEnd(const Inode& inode, const OpenFile& file) {
  return inode.staging_id == file.staging_id ? inode.GetWrittenEnd() : inode.status.size;
}

// Leaves `cached` without staged data: raises the size if it is this node's, and frees it if its
// writer has failed. The node holds X, and the caller the `content_mutex`.
Task<Result<>> ResolveStagedData(Session& session, CachedInode& cached);

}  // namespace wutong::fs
