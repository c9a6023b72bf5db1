#pragma once

#include "monitor/health_warnings.h"

namespace wutong::monitor {

// The part of ListHealthWarnings that is about the schedule. `now_seconds` counts from 1970.
std::vector<HealthWarning> ListSnapshotWarnings(const cluster::SnapshotTable& table,
                                                int64_t now_seconds);

}  // namespace wutong::monitor
