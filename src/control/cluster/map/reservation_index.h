#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Answers from the active RestartReservations of `map`, which it lists once per epoch.
class ReservationIndex {
 public:
  explicit ReservationIndex(const ClusterMap& map) : map_(map) {}

  bool IsInodeReserved(BlockNumber inode) const;
  std::vector<NodeId> ListNodesReserving(BlockNumber inode) const;
  // Whether a node other than `requester` has reserved a range that conflicts with `range`.
  bool HasConflict(NodeId requester, const ReservedRange& range) const;

 private:
  const std::vector<NodeId>& ListReservingNodes() const;

  const ClusterMap& map_;
  mutable Epoch epoch_ = 0;
  mutable std::vector<NodeId> reserving_nodes_;
};

}  // namespace wutong::cluster
