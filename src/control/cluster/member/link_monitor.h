#pragma once

#include <memory>
#include <vector>

#include "cluster/protocol.h"

namespace wutong::cluster {

// Tells the controller which of this node's links are broken. While the map marks the node as
// impaired, it also probes samples of them.
class LinkMonitor {
 public:
  // Answers the peers' CallBackProbeRequests. `map` must outlive this object.
  LinkMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map, NodeId own_node);

  // Runs once for each heartbeat.
  void FillHeartbeat(HeartbeatRequest& request);

 private:
  bool IsOwnNodeImpaired() const;
  rpc::ResponseTask<CallBackProbeRequest> CallBack(NodeId node);
  Task<> SampleLinksWhileImpaired();
  std::vector<Address> SelectSample();

  rpc::RpcEndpoint& rpc_;
  const ClusterMap& map_;
  NodeId own_node_;
  bool is_sampling_ = false;
  int passed_sample_count_ = 0;  // The last consecutive ones.
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

// Returns whether `own_node` and the node at `peer` can each open a direct connection to the other
// that carries full-size packets. Needs kRelayFeatureLevel.
Task<bool> ProbeBothDirections(rpc::RpcEndpoint& rpc, NodeId own_node, Address peer);

}  // namespace wutong::cluster
