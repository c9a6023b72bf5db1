#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Serves the requests with which other nodes resync or merge from this node's store.
void ServeSyncRequests(ServerContext& server);

}  // namespace wutong::block
