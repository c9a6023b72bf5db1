#pragma once

#include <optional>
#include <string>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Checks `impaired_node_gains_no_role` in a committed map, and describes a violation:
// - A node that is demoted for its links masters only groups that no other node can master.
// - A node that has rejoined for a merge has replicas only where a merge has put them.
std::optional<std::string> CheckRolesOfImpairedNodes(const ClusterMap& map);

}  // namespace wutong::cluster
