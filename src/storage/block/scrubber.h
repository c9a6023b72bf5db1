#pragma once

#include "block/block_server.h"
#include "block/server_context.h"

namespace wutong::block {

// Reads every block of this node's complete replicas, repeatedly, and repairs the corrupt ones.
Task<> RunScrubber(ServerContext& server, BlockServerOptions options);

}  // namespace wutong::block
