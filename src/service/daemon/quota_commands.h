#pragma once

#include "config/node_config.h"
#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong::daemon {

// For the command "quota_change". One without a limit removes the quota.
struct QuotaCommand {
  std::string path;  // From the root, without symbolic links.
  std::optional<uint64_t> byte_count;
  std::optional<uint64_t> inode_count;
};

AdminCommands MakeQuotaCommands(node::Node& node, const config::NodeConfig& config);

}  // namespace wutong::daemon
