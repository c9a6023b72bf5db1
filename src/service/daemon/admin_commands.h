#pragma once

#include "daemon/admin_server.h"
#include "daemon/monitor_commands.h"
#include "daemon/node_mount.h"
#include "etcd/etcd_supervisor.h"
#include "node/node.h"

namespace wutong::daemon {

// The parts of the process that commands act on. They must outlive the AdminServer.
struct AdminContext {
  real_runtime::RealEventLoop& loop;
  const config::NodeConfig& config;
  node::Node& node;
  NodeMount& mount;
  Monitor& monitor;
  etcd::EtcdSupervisor* etcd = nullptr;  // Null unless the node is a controller.
};

AdminCommands MakeAdminCommands(AdminContext context);

}  // namespace wutong::daemon
