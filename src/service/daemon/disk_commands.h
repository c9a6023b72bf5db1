#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong::daemon {

// The arguments of these must outlive their results.
node::DiskOpener MakeDiskOpener(real_runtime::RealEventLoop& loop,
                                const config::NodeConfig& config);
AdminCommands MakeDiskCommands(node::Node& node);

}  // namespace wutong::daemon
