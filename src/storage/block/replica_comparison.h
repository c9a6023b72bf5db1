#pragma once

#include <string>
#include <vector>

#include "block/block_client.h"

namespace wutong::block {

struct ReplicaDifference {
  BlockNumber number = 0;
  std::string description;  // Names the two nodes, and the version that each has.
};

struct ReplicaComparison {
  std::vector<ReplicaDifference> differences;
  std::vector<Block> corrupt_blocks;  // Those without a valid copy, once for each replica.
  BlockRange remainder{0, 0};         // What is left to compare.
};

// Compares the present blocks of `range` on the complete replicas of its group: their versions, and
// with `compares_data` their contents too, which reads and verifies every copy. Stops early at
// `deadline`, or after about a thousand differences. A write in progress or a staged block is a
// difference, so the result is meaningful only while the range receives none.
Task<Result<ReplicaComparison>> CompareReplicas(cluster::Membership& membership,
                                                BlockClient& blocks, BlockRange range,
                                                bool compares_data,
                                                TimePoint deadline = TimePoint::max());

}  // namespace wutong::block
