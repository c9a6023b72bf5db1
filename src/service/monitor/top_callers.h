// Who causes the requests of the cluster, for `wutong top`.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "fuse/request_statistics.h"

namespace wutong::monitor {

struct UserLoad {
  uint32_t uid = 0;
  fuse::CallerLoad load;
  uint32_t node_count = 1;
};

struct ProcessLoad {
  NodeId node = 0;  // Set by the collector.
  uint32_t pid = 0;
  uint32_t uid = 0;
  std::string name;  // Empty if the process has exited, or the node cannot see it.
  fuse::CallerLoad load;
};

// Each list is in descending order of load.
struct TopCallers {
  std::vector<UserLoad> users;
  std::vector<ProcessLoad> processes;
};

// Sums the threads of each process, and of each user. It reads /proc, so it blocks.
TopCallers SummarizeCallers(const fuse::CallerLoads& threads);
TopCallers MergeCallers(const std::vector<std::pair<NodeId, TopCallers>>& callers_by_node);

}  // namespace wutong::monitor
