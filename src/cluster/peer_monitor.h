#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong {

// Tells unreachable peers from busy ones: a probe is answered by the event loop, on its own
// connection, whatever the peer's other work waits for.
class PeerMonitor {
 public:
  // Answers the peers' probes. `map` must outlive this object.
  PeerMonitor(EventLoop& loop, RpcEndpoint& rpc, const ClusterMap& map);

  // Probes the live `node` until it answers or is fenced.
  void StartProbing(NodeId node);
  // Any response shows that `node` is reachable, although a saturated link delays its probes.
  void RecordResponse(NodeId node);
  // Lists the live `node` as unreachable for a few seconds.
  void AddReport(NodeId node);
  std::vector<Incarnation> ListUnreachablePeers();

 private:
  Task<> ProbeUntilAnswered(Incarnation peer, Address address);

  RpcEndpoint& rpc_;
  const ClusterMap& map_;
  std::map<Incarnation, TimePoint> probed_peers_;  // With the time from which each is reported.
  std::set<Incarnation> unreachable_peers_;
  std::map<Incarnation, TimePoint> report_deadlines_;
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

}  // namespace wutong
