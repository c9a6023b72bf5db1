// A member of the consensus store that votes while a controller is absent may have been rolled
// back. It and the nodes that have not answered it may then have written in epochs that no other
// node has seen. These functions keep their groups unavailable. See docs/controllers.md.
#pragma once

#include <functional>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Whether the nodes named `node_names` could write some group without any other node of `map`.
bool CanWriteWithoutOthers(const ClusterMap& map, const std::vector<std::string>& node_names);

// Sets `may_lack_epochs` in each group of those nodes, unless a responsive node already serves it.
void MarkUnverifiedGroups(ClusterMap& map, const std::vector<std::string>& node_names,
                          const std::function<bool(NodeId)>& is_responsive);

// Clears the marks once every controller or every storage node is responsive, because one of them
// would have offered a later map.
void ReleaseUnverifiedGroups(ClusterMap& map, const std::function<bool(NodeId)>& is_responsive);

}  // namespace wutong::cluster
