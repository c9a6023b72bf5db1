#pragma once

#include <map>
#include <memory>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong {

// Tells unreachable peers from busy ones: a probe is answered by the event loop, on its own
// connection, whatever the peer's other work waits for.
class PeerMonitor {
 public:
  // Answers the peers' probes. `map` must outlive this object.
  PeerMonitor(EventLoop& loop, RpcEndpoint& rpc, const ClusterMap& map);

  // Ends a heartbeat interval for the live `node`. If nothing came from it in that interval while a
  // call or a probe waited, it is listed as silent, and probed until it answers or is fenced.
  void UpdatePeer(NodeId node, bool has_response, bool has_unanswered_call);
  // Lists the live `node` as silent for long enough to have it evicted.
  void AddReport(NodeId node);
  std::vector<Incarnation> ListSilentPeers();

 private:
  struct Probe {
    bool is_answered = false;
    bool is_peer_silent = true;
  };

  Task<> ProbeUntilAnswered(Incarnation peer, Address address);

  RpcEndpoint& rpc_;
  const ClusterMap& map_;
  std::map<Incarnation, Probe> probes_;
  std::map<Incarnation, TimePoint> report_deadlines_;
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

// Returns whether the node at `address` answers one probe.
Task<bool> ProbePeer(RpcEndpoint& rpc, Address address);

}  // namespace wutong
