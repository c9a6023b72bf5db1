#pragma once

#include "block/server_context.h"

namespace wutong::block {

// Follows the cluster map, in the membership's scope: resyncs and merges the groups for which it
// names this node, reports their progress, and drops the groups that have left this node.
void StartResyncService(ServerContext& server);

}  // namespace wutong::block
