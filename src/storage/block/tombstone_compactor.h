#pragma once

#include "block/server_context.h"

namespace wutong::block {

// A substitute cannot raise its floor, because a merge would take it for a complete copy, so its
// tombstones never expire. While the disk is nearly full, this replaces each run of them by one
// range tombstone. A run ends at a block that the group's primary has.
Task<> RunTombstoneCompactor(ServerContext& server);

}  // namespace wutong::block
