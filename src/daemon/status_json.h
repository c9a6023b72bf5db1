#pragma once

#include "cluster/cluster_status.h"
#include "daemon/admin_client.h"

namespace wutong {

// The keys are a stable interface: add to them, but never rename one.
Json ConvertStatusToJson(const ClusterStatus& status);

}  // namespace wutong
