#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/protocol.h"

namespace wutong::cluster {

// Demotes the storage nodes that need relays for many peers, and restores the roles of a node once
// it has verified its links. It sends no probe: the routes in use show the broken links. It does no
// I/O.
class LinkStateTracker {
 public:
  void RecordHeartbeat(NodeId node, Incarnation incarnation, const HeartbeatRequest& request);
  // Returns whether it has changed `map`.
  bool UpdateMarks(ClusterMap& map, TimePoint now);

 private:
  struct Report {
    Incarnation incarnation = 0;
    std::vector<NodeId> relayed_peers;
    bool has_verified_links = false;
  };
  struct Suspect {
    NodeId node = 0;
    size_t broken_count = 0;
    size_t link_count = 0;
  };

  // The nodes that explain the broken links, the worst first.
  std::vector<Suspect> ListSuspects(const ClusterMap& map,
                                    const std::set<NodeId>& storage_nodes) const;
  bool DemoteNodes(ClusterMap& map, TimePoint now);
  bool PromoteNodes(ClusterMap& map) const;

  std::map<NodeId, Report> reports_;           // Only those with a relayed peer or a verification.
  std::map<NodeId, TimePoint> suspect_times_;  // Since when each has been a suspect.
  TimePoint next_update_time_;
};

}  // namespace wutong::cluster
