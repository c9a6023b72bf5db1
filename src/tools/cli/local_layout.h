// The files of a local cluster; see local_cluster.h.
#pragma once

#include "cli/local_cluster.h"

namespace wutong::cli {

// Fails with kNotFound if `directory` holds no cluster.
Result<std::vector<NodeProcess>> LoadLocalNodes(const host::Path& directory);
// Creates the cluster's files, or applies `options.settings` to those that exist.
Result<> ConfigureLocalCluster(const host::Path& directory, const LocalClusterOptions& options);

}  // namespace wutong::cli
