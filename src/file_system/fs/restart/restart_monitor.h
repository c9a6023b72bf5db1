#pragma once

#include <map>

#include "cluster/membership.h"

namespace wutong::fs {

// A restarting node has no lease, so the map does not show its failure until its reservation
// expires. Its next process listens before it opens its disks, so probes tell a slow restart from a
// failed one.
class RestartMonitor {
 public:
  explicit RestartMonitor(cluster::Membership& membership) : membership_(membership) {}

  // `node` has an active reservation. The first call starts to probe it until that ends.
  bool HasFailed(NodeId node);

 private:
  Task<> ProbeUntilReservationEnds(NodeId node);

  cluster::Membership& membership_;
  std::map<NodeId, TimePoint> answer_times_;  // Of the latest answer, or else the first call.
};

}  // namespace wutong::fs
