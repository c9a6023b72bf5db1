#pragma once

#include "monitor/json.h"
#include "node/node.h"

namespace wutong::daemon {

// One step of `wutong node stop`. Sends SIGTERM to this process if Node::RequestDeparture allows
// it. Otherwise its last replicas are being copied. Returns "is_stopping" and, if that is false,
// "last_replica_count".
Task<Result<monitor::Json>> HandleStopRequest(node::Node& node);

}  // namespace wutong::daemon
