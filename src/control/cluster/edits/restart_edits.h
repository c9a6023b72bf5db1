// The controller's changes to a RestartReservation. `sequence` is that of the ChangeMapRequest.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

Result<> StartReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                          const ReserveForRestart& change);
Result<> EndReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                        const EndRestartReservation& change);
void EndExpiredReservations(ClusterMap& map);

}  // namespace wutong::cluster
