// Predicts whether a node's next program can start, while the present one is still running.
#pragma once

#include "config/node_config.h"

namespace wutong::daemon {

// Fails if a start with `config` would fail on its keys, its role, its address or its disks.
// Creates and formats new disks, as that start would. The parent process must be the running node,
// which listens on `running_address`. That is unset if its release does not report it.
Result<> CheckNextStart(const config::NodeConfig& config,
                        const std::optional<std::string>& running_address);

}  // namespace wutong::daemon
