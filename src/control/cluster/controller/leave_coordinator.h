#pragma once

#include <map>

#include "cluster/departure_gate.h"
#include "cluster/member/space_ledger.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// Grants departures. Each grant is an edit of the map, so a later controller, the planner and
// `wutong node ok-to-stop` see it too.
class LeaveCoordinator {
 public:
  // Returns whether the live `incarnation` may leave, and if so sets its `departure_epoch`.
  // With `copies_last_replicas`, it may also leave once every live permanent node has asked to.
  // Until then, this assigns disks to its last replicas, and the incarnation repeats the call.
  bool RequestLeave(ClusterMap& map, PlacementInputs inputs, const Liveness& liveness,
                    Incarnation incarnation, const PrepareLeaveRequest& request);

  // Returns whether the live `incarnation` had a grant of `departure_epoch`, which has now ended.
  static bool EndDeparture(ClusterMap& map, Incarnation incarnation, Epoch departure_epoch);

  void RemoveIncarnation(Incarnation incarnation) { last_request_times_.erase(incarnation); }

 private:
  bool IsStopping(const ClusterMap& map, Incarnation incarnation, TimePoint now) const;

  std::map<Incarnation, TimePoint> last_request_times_;  // With `copies_last_replicas`.
};

}  // namespace wutong::cluster
