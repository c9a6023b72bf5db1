#pragma once

#include <string>
#include <vector>

#include "block/block_client.h"

namespace wutong {

struct ReplicaDifference {
  BlockNumber number = 0;
  std::string description;  // Names the two nodes, and the version that each has.
};

// Compares the present blocks of `group` on its complete replicas: their versions, and with
// `compares_data` their contents too, which reads and verifies every copy. Returns at most
// `max_difference_count` differences. A write in progress or a staged block is a difference, so
// the result is meaningful only while the group receives none.
Task<Result<std::vector<ReplicaDifference>>> CompareReplicas(Membership& membership,
                                                             BlockClient& blocks, GroupId group,
                                                             bool compares_data = false,
                                                             size_t max_difference_count = 100);

}  // namespace wutong
