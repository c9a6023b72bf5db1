#pragma once

#include "fs/session.h"

namespace wutong {

// Implements FileSystem::ReadDirectory. Entries are listed by position, so offsets stay valid
// through any change, and a name that does not change during a listing appears exactly once.
Task<Result<std::vector<DirectoryEntry>>> ListDirectory(Session& session, InodeNumber inode,
                                                        ListingCursor& cursor, uint64_t offset,
                                                        size_t max_count);

}  // namespace wutong
