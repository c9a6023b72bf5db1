#pragma once

#include "monitor/health_warnings.h"

namespace wutong::monitor {

// As statfs does, omits the share of the capacity that files cannot use.
uint64_t ComputeAvailableBytes(const cluster::ClusterStatus& status);
// `status.health`, but at best kDegraded while the cluster is full, or IsFeatureLevelHeldBack.
cluster::ClusterHealth ComputeOverallHealth(const cluster::ClusterStatus& status);

// The part of ListHealthWarnings that is about disks, space and failure domains.
std::vector<HealthWarning> ListStorageWarnings(const cluster::ClusterStatus& status);

}  // namespace wutong::monitor
