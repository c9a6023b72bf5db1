#pragma once

#include "config/node_config.h"

namespace wutong {

// The paths of each `config` are absolute.

// Runs a node in this process, until SIGTERM, SIGINT or a failure.
Result<> RunDaemon(const NodeConfig& config);

// Lets this controller found a cluster, together with the others in `config.controllers`.
Result<> PrepareNewCluster(const NodeConfig& config);

inline Path GetEtcdDirectory(const NodeConfig& config) { return config.data_directory / "etcd"; }

}  // namespace wutong
