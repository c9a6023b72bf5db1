#pragma once

#include "monitor/health_warnings.h"

namespace wutong::monitor {

// Returns "ok", "near_limit", "exceeded" or "far_exceeded".
std::string_view GetQuotaStateName(cluster::QuotaState state);

// The part of ListHealthWarnings that is about quotas.
std::vector<HealthWarning> ListQuotaWarnings(const cluster::QuotaTable& table);

}  // namespace wutong::monitor
