#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/node_latencies.h"
#include "runtime/sync.h"

namespace wutong::cluster {

class LocalDisks;

// Finds out whether this node itself is slow, and why. It sends nothing until a heartbeat or a disk
// has been slow, or the controller asks. It then times its event loop, its disks, and probes to a
// few peers.
class LatencyMonitor {
 public:
  // `map` and `disks` must outlive this object.
  LatencyMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map, NodeId own_node,
                 const LocalDisks& disks);

  // `delay` is the part of a heartbeat's round trip that the controller does not account for.
  void RecordHeartbeatDelay(Duration delay);
  // `peer` has answered a call late. Either end may be the cause.
  void RecordSlowCall(NodeId peer);
  // With `suspects_loss`, it lasts its full time and also counts delays that only some probes have.
  void RequestMeasurement(bool suspects_loss = false);
  // Call it for each heartbeat.
  NodeLatencies SampleLatencies();

 private:
  class DelaySeries;

  Task<> RunMeasurements();
  Task<> MeasureDelays(std::vector<Address> peers);
  Task<> ProbeSlowDisks() const;
  Task<> ProbePeer(Address address, DelaySeries& series);
  std::vector<Address> SelectReferencePeers() const;

  rpc::RpcEndpoint& rpc_;
  const ClusterMap& map_;
  NodeId own_node_;
  const LocalDisks& disks_;
  NodeLatencies latencies_;
  bool is_requested_ = false;
  bool suspects_loss_ = false;
  NodeId last_slow_peer_ = 0;
  TimePoint slow_peer_expiry_time_;
  TimePoint slow_calls_expiry_time_;
  Condition requested_;
  TaskScope scope_;
};

}  // namespace wutong::cluster
