#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Raises the floor of each group that holds tombstones to the horizon, which lets the store drop
// them. Does nothing on a node that receives no discards.
//
// A floor stays still while its group has a member that resyncs. So a resync source drops no
// tombstone at or above the floor that it reported, and needs no snapshot.
Task<> RunFloorUpdater(ServerContext& server);

}  // namespace wutong::block
