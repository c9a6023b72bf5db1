#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Refills the damaged ranges of a disk's complete replicas from other complete replicas, whenever
// its store finds damage. Also repairs the blocks whose reads failed after their callers had left.
Task<> RunRangeRepair(ServerContext& server);

}  // namespace wutong::block
