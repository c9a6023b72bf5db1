// The upgrade from release 0.1 cannot be undone, so no node begins it before all can finish it.
#pragma once

#include "config/node_config.h"

namespace wutong::daemon {

// If the node's credentials are those of release 0.1, checks that its disk can be migrated, and
// waits until the other storage nodes report the same. Release 0.1 still starts after a failure.
// The caller holds the pid file.
Result<> WaitAtUpgradeBarrier(const config::NodeConfig& config);

}  // namespace wutong::daemon
