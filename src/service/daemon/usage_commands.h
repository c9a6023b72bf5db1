// Relays the requests of `wutong du`, whose user need not have the node's key. The command adds the
// pages up in its own process, so that their memory is not the node's.
#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong::daemon {

// The result of "usage_start": the groups of each primary.
using GroupLists = std::vector<std::vector<GroupId>>;

// "usage_start" has every log written home. "usage_scan" answers a usage::ScanUsageRequest.
AdminCommands MakeUsageCommands(node::Node& node, const config::NodeConfig& config);

}  // namespace wutong::daemon
