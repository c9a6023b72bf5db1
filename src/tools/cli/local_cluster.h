// A cluster whose nodes are processes of this machine:
//
//   DIRECTORY/mnt/I                            node I's mount
//   DIRECTORY/node/I/{wutong.toml, credentials, pid, log}
//   DIRECTORY/node/I/data                      all that its machine would store
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/node_process.h"

namespace wutong::cli {

struct LocalClusterOptions {
  std::optional<uint32_t> node_count;  // Required for a new cluster.
  // "key=value" for all nodes, or "I:key=value" for node I. They persist, and reach a running node
  // when it next starts.
  std::vector<std::string> settings;
  std::string disk_size = "2G";  // Of a new cluster.
};

// Creates the cluster if necessary, starts each node that is not running, and waits until the
// cluster is healthy and every mount answers. Returns the mount points.
Result<std::vector<std::string>> StartLocalCluster(const host::Path& directory,
                                                   const LocalClusterOptions& options);
// Returns when the node's mount answers, or sooner if the cluster is unavailable.
Result<> StartLocalNode(const host::Path& directory, uint32_t index);
// Calls NodeProcess::Restart.
Result<> RestartLocalNode(const host::Path& directory, uint32_t index);
// Returns the names of the nodes that could not save the writes to their open files.
Result<std::vector<std::string>> StopLocalCluster(const host::Path& directory);

}  // namespace wutong::cli
