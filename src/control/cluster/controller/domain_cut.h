#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

using Link = std::pair<NodeId, NodeId>;

// Returns a failure domain that has exactly one end of each of `failed_links`, if the cluster can
// write without it. Of two such domains, it returns `preferred`, or else the one with fewer
// controllers, and then with fewer nodes.
std::optional<std::string> FindCutDomain(const ClusterMap& map,
                                         const std::vector<Link>& failed_links,
                                         const std::string& preferred);

}  // namespace wutong::cluster
