#pragma once

#include "daemon/admin_server.h"
#include "monitor/path_inspector.h"
#include "monitor/web_service.h"

namespace wutong {

// The parts of a node process that only observe it.
struct Monitor {
  Monitor(RealEventLoop& loop, Node& node, std::shared_ptr<RequestStatistics> statistics,
          const NodeConfig& config)
      : config(config),
        observer(loop, node, std::move(statistics)),
        inspector(node),
        web(loop, observer, config) {}

  const NodeConfig& config;
  NodeObserver observer;
  PathInspector inspector;
  WebService web;
};

// `monitor` must outlive the AdminServer.
AdminCommands MakeMonitorCommands(Monitor& monitor);

}  // namespace wutong
