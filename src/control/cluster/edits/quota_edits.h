#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Changes nothing if it fails. `sequence` is that of the request of `sender`. A SetQuota that
// follows a later one is taken for a delayed duplicate, so send one at a time.
Result<> ApplyQuotaChange(ClusterMap& map, Incarnation sender, uint64_t sequence,
                          const QuotaChange& change);

}  // namespace wutong::cluster
