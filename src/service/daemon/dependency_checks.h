#pragma once

#include "config/node_config.h"

namespace wutong::daemon {

// Fails if OpenSSL lacks the link cipher, or if a controller's etcd has an unsupported version.
Result<> CheckDependencies(const config::NodeConfig& config);

}  // namespace wutong::daemon
