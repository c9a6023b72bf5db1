#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Tells unreachable peers from busy ones: a probe is answered by the event loop,
// whatever the peer's other work waits for.
class PeerMonitor {
 public:
  // Answers the peers' probes. `map` must outlive this object.
  PeerMonitor(EventLoop& loop, rpc::RpcEndpoint& rpc, const ClusterMap& map, NodeId own_node);

  // Ends a heartbeat interval for the live `node`. If nothing came from it in that interval, and a
  // call failed or waited throughout, it is listed as silent, and probed until it answers or is
  // fenced. It is also listed while a call waits for a new connection, whatever other responses
  // arrive.
  void UpdatePeer(NodeId node, bool has_response, bool has_failure, bool has_pending_call);
  // Sends large probes to the live `node` until one is answered. If it answers only small ones, as
  // on a path with a wrong MTU, it is listed as silent whatever other responses arrive.
  void CheckPath(NodeId node);
  // Whether large probes to two reference peers fail, which suggests a fault of this node.
  bool DropsLargePackets() const;
  // Lists the live `node` as silent for long enough to have it evicted.
  void AddReport(NodeId node);
  std::vector<Incarnation> ListSilentPeers();

 private:
  struct Probe {
    bool is_answered = false;
    bool is_peer_silent = true;
  };

  Task<> ProbeUntilAnswered(NodeId node, Incarnation peer, Address address);
  // Returns false if `peer` was fenced first.
  Task<bool> RepeatProbe(Incarnation peer, Address address, rpc::Channel channel);
  void StartPathProbes(const NodeRecord& peer, bool is_suspect);
  // Both ends of a suspect path check further ones, so that the reports show which end is faulty.
  void CheckReferencePaths(NodeId other_end);
  // The live nodes that follow this one in the map, except `excluded`. A controller selects
  // only controllers, and excludes none.
  std::vector<const NodeRecord*> ListPathReferences(NodeId excluded) const;
  Task<> ProbePathUntilAnswered(Incarnation peer, Address address, bool is_suspect);
  // Adds a few further peers to `connecting_nodes_`, and connects to them. If that fails too, the
  // reports show the controller that this node is the faulty one.
  void ConnectToReferencePeers();

  rpc::RpcEndpoint& rpc_;
  const ClusterMap& map_;
  NodeId own_node_;
  std::set<NodeId> connecting_nodes_;   // In this heartbeat interval.
  std::vector<bool> had_pending_call_;  // At the last heartbeat, by NodeId.
  std::map<Incarnation, Probe> probes_;
  std::map<Incarnation, TimePoint> report_deadlines_;
  // For each running CheckPath, the time from which the peer is listed as silent.
  std::map<Incarnation, TimePoint> path_report_times_;
  TaskScope scope_;
  std::shared_ptr<void> registration_;
};

// Returns whether the node at `address` answers one probe that needs full-size packets in both
// directions.
Task<bool> ProbePath(rpc::RpcEndpoint& rpc, Address address);

}  // namespace wutong::cluster
