#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong::daemon {

// The commands behind `wutong fsck` and `wutong interrupted`.
AdminCommands MakeCheckCommands(node::Node& node, const config::NodeConfig& config);

}  // namespace wutong::daemon
