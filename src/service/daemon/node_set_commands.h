// The commands that act on several nodes. A request selects them with the comma-separated lists
// "names" and "domains". If one is unknown, the command fails and changes nothing.
#pragma once

#include "daemon/admin_server.h"
#include "node/node.h"

namespace wutong::daemon {

// `node` must outlive the result.
AdminCommands MakeNodeSetCommands(node::Node& node);

// Returns null if `node` does not install `min_epoch` within a few seconds. The map is valid until
// the next suspension.
Task<const cluster::ClusterMap*> WaitForMap(node::Node& node, Epoch min_epoch);

// Returns the present reasons why `node` may not leave, for an operator.
Task<std::string> DescribeRefusedDeparture(node::Node& node, cluster::DepartureKind kind);

}  // namespace wutong::daemon
