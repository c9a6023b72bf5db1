// A lost map page is absent, like a hole. Only the inode's count of allocated bytes tells them
// apart.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// Fails with kCorrupt if the map pages of `file` refer to fewer bytes than its inode counts. Reads
// them all, once while the inode is cached. Requires S or X, and `content_mutex`.
Task<Result<>> VerifyMapPages(Session& session, CachedInode& file);

// The same for a reader that has found a hole. It takes `content_mutex` itself.
Task<Result<>> VerifyHoles(Session& session, CachedInode& file);

}  // namespace wutong::fs
