#include "daemon/stop_request.h"

#include <unistd.h>

#include <csignal>

#include "cluster/edits/placement.h"
#include "cluster/member/operator_client.h"

namespace wutong::daemon {
namespace {

// Exceeds a controller's failover. Without an answer, the cluster is down or the node is cut off.
constexpr Duration kLastReplicaTimeout = 10s;
// A node without a last replica asks only because of concurrent stops.
constexpr Duration kRedundantNodeTimeout = cluster::kLeaseDuration;

// Such a controller starts no copy for a stop.
bool HasOldController(const cluster::ClusterMap& map) {
  constexpr uint32_t kCopyFeatureLevel = 3;
  return std::ranges::any_of(map.nodes, [](const auto& entry) {
    const cluster::NodeRecord& node = entry.second;
    return node.is_controller && node.incarnation != 0 &&
           node.max_feature_level < kCopyFeatureLevel;
  });
}

// The controller may count the node as leaving, so it stops even if the command is interrupted.
monitor::Json BeginStop() {
  kill(getpid(), SIGTERM);
  return {{"is_stopping", true}};
}

}  // namespace

Task<Result<monitor::Json>> HandleStopRequest(node::Node& node) {
  // The disks of a node without an incarnation are offline already.
  if (node.GetIncarnation() == nullptr) co_return BeginStop();
  cluster::Membership& membership = *node.GetIncarnation()->membership;
  const cluster::ClusterMap& map = membership.GetMap();
  const NodeId id = membership.GetNodeId();
  const size_t last_replica_count = cluster::ListLastReplicas(map, id).size();
  if (!map.HasDisk(id) || (last_replica_count == 0 && !membership.HasLease()))
    co_return BeginStop();

  const bool has_old_controller = HasOldController(map);
  const rpc::CallHeader header{
      .sender_node = id, .sender = membership.GetIncarnation(), .epoch = map.epoch};
  const Result<bool> may_leave = co_await cluster::RequestLeaveAfterCopy(
      node.GetRpcEndpoint(), node.GetControllers(), header,
      last_replica_count > 0 ? kLastReplicaTimeout : kRedundantNodeTimeout);
  if (may_leave.value_or(true)) co_return BeginStop();
  co_return monitor::Json{{"is_stopping", false},
                          {"last_replica_count", last_replica_count},
                          {"has_old_controller", has_old_controller}};
}

}  // namespace wutong::daemon
