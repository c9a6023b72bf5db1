#include "daemon/stop_request.h"

#include <unistd.h>

#include <csignal>

#include "cluster/edits/placement.h"

namespace wutong::daemon {
namespace {

// The controller may count the node as leaving, so it stops even if the command is interrupted.
monitor::Json BeginStop() {
  kill(getpid(), SIGTERM);
  return {{"is_stopping", true}};
}

}  // namespace

Task<Result<monitor::Json>> HandleStopRequest(node::Node& node) {
  if (co_await node.RequestDeparture(cluster::DepartureKind::kStop) ||
      node.GetIncarnation() == nullptr) {
    co_return BeginStop();
  }
  const cluster::Membership& membership = *node.GetIncarnation()->membership;
  const cluster::ClusterMap& map = membership.GetMap();
  co_return monitor::Json{
      {"is_stopping", false},
      {"last_replica_count", cluster::ListLastReplicas(map, membership.GetNodeId()).size()}};
}

}  // namespace wutong::daemon
