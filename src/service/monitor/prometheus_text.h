// The Prometheus text exposition format, version 0.0.4. No metric carries a file name.
#pragma once

#include <string>

#include "base/metrics.h"
#include "cluster/cluster_status.h"
#include "fuse/request_statistics.h"

namespace wutong::monitor {

std::string FormatNodeMetrics(std::string_view node_name, const Metrics& metrics,
                              const fuse::OperationLatencies& latencies);
// After a failed query, there is only the health. `map` is as for ListHealthWarnings.
std::string FormatClusterMetrics(const Result<cluster::ClusterStatus>& status,
                                 const cluster::ClusterMap* map);

}  // namespace wutong::monitor
