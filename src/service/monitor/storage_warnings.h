#pragma once

#include "monitor/health_warnings.h"

namespace wutong::monitor {

// The part of ListHealthWarnings that is about disks, space and failure domains.
std::vector<HealthWarning> ListStorageWarnings(const cluster::ClusterStatus& status);

}  // namespace wutong::monitor
