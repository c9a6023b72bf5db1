#pragma once

#include "daemon/admin_server.h"
#include "host/pause_detector.h"
#include "monitor/path_inspector.h"
#include "monitor/web_service.h"

namespace wutong::daemon {

// The parts of a node process that only observe it.
struct Monitor {
  Monitor(real_runtime::RealEventLoop& loop, node::Node& node,
          std::shared_ptr<fuse::RequestStatistics> statistics, const config::NodeConfig& config)
      : config(config),
        observer(loop, node, std::move(statistics)),
        inspector(node),
        web(loop, observer, config) {}

  const config::NodeConfig& config;
  monitor::NodeObserver observer;
  monitor::PathInspector inspector;
  monitor::WebService web;
  // The node opens its clock only at its start.
  const bool lacks_hypervisor_clock = host::IsGuestWithoutHypervisorClock();
  Result<> priority;  // Of RealEventLoop::EnableRealTimePriority.
};

// `monitor` must outlive the AdminServer.
AdminCommands MakeMonitorCommands(Monitor& monitor);

}  // namespace wutong::daemon
