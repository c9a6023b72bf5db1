// The controller's changes to a RestartReservation. `sequence` is that of the ChangeMapRequest.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Peers wait this long for the locks of a node that does not return.
inline constexpr Duration kReservationLifetime = 30s;

Result<> StartReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                          const ReserveForRestart& change);
Result<> EndReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                        const EndRestartReservation& change);
// The tick has advanced by `lifetime_ticks` in the last kReservationLifetime.
void EndExpiredReservations(ClusterMap& map, uint64_t lifetime_ticks);

}  // namespace wutong::cluster
