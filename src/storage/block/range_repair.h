#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Refills the damaged ranges of a disk's complete replicas from other complete replicas, whenever
// its store finds damage. Also repairs the blocks whose reads failed after their callers had left.
Task<> RunRangeRepair(ServerContext& server);

// Keeps asking the other replicas for the blocks that a resync could not read from its source.
Task<> RunPlaceholderRepair(ServerContext& server);

}  // namespace wutong::block
