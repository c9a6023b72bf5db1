#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong {

// The commands behind `wutong fsck` and `wutong interrupted`.
AdminCommands MakeCheckCommands(Node& node, const NodeConfig& config);

}  // namespace wutong
