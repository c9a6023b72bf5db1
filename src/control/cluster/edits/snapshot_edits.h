#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Changes nothing if it fails.
Result<> ApplySnapshotChange(ClusterMap& map, const SnapshotChange& change);

// Whether a loss has been accepted since `record` started. It may then lack files without a trace.
bool IsSnapshotDamaged(const ClusterMap& map, const SnapshotRecord& record);

}  // namespace wutong::cluster
