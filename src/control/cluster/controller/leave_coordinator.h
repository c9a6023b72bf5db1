#pragma once

#include <map>
#include <set>

#include "cluster/member/space_ledger.h"

namespace wutong::cluster {

// Decides when a node may stop in order, so that concurrent stops leave every group available.
class LeaveCoordinator {
 public:
  // Returns whether the groups of the live `incarnation` stay available without it and the other
  // leaving ones. If so, it counts as leaving from now on.
  bool RequestLeave(const ClusterMap& map, const PlacementInputs& inputs, Incarnation incarnation);

  // Like RequestLeave, but also returns true if every live incarnation is leaving or waits here.
  // Otherwise it assigns disks to the groups whose last replica is on the node. A waiting
  // incarnation repeats the call.
  bool RequestLeaveAfterCopy(ClusterMap& map, PlacementInputs inputs, Incarnation incarnation);

  void RemoveIncarnation(Incarnation incarnation);

 private:
  bool IsStopping(Incarnation incarnation, TimePoint now) const;

  std::set<Incarnation> leaving_incarnations_;
  std::map<Incarnation, TimePoint> last_request_times_;  // Of RequestLeaveAfterCopy.
};

}  // namespace wutong::cluster
