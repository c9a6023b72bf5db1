#pragma once

#include "cluster/cluster_status.h"
#include "monitor/health_warnings.h"
#include "monitor/json.h"

namespace wutong::monitor {

Json ConvertWarnings(const std::vector<HealthWarning>& warnings);

// The keys are stable. After a failed query, there are only "health", "reason" and "warnings".
// `map` is as for ListHealthWarnings.
Json ConvertStatusToJson(const Result<cluster::ClusterStatus>& status,
                         const cluster::ClusterMap* map);

}  // namespace wutong::monitor
