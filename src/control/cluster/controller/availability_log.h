#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Describes each change of the set of groups that cannot be read or cannot be written.
class AvailabilityLog {
 public:
  // Returns a line for the log if that set in `map` differs from the one of the previous call.
  std::optional<std::string> DescribeChange(const ClusterMap& map);

 private:
  std::vector<GroupId> unavailable_groups_;
};

}  // namespace wutong::cluster
