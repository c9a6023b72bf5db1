#pragma once

#include <memory>

#include "config/node_config.h"
#include "real_runtime/real_event_loop.h"
#include "runtime/network.h"

namespace wutong::daemon {

// Each `config` is valid, and its paths are absolute.

// Runs a node in this process, until SIGTERM, SIGINT or a failure. Returns whether the writes to
// its open files were saved. After `wutong node restart`, it executes the next program instead,
// which gets a `saved_state_fd`.
Result<bool> RunDaemon(config::NodeConfig config, const host::Path& config_path,
                       std::optional<int> saved_state_fd = {});

// Lets this controller bootstrap a cluster, together with the others in `config.controllers`.
Result<> PrepareNewCluster(const config::NodeConfig& config);

// Prepares this process for connections to every node: ignores SIGPIPE, and raises the limit on
// open files, which it returns.
uint64_t ConfigureSockets();

inline host::Path GetEtcdDirectory(const config::NodeConfig& config) {
  return config.data_directory / "etcd";
}

}  // namespace wutong::daemon
