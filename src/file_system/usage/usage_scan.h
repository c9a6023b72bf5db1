#pragma once

#include "block/block_client.h"
#include "cluster/membership.h"
#include "usage/messages.h"

namespace wutong::usage {

// Answers ScanUsageRequest for this incarnation, one at a time.
void ServeUsageScans(cluster::Membership& membership, block::BlockClient& blocks);

// Sends `request` to its group's primary. Fails if the group is unavailable, or has a block that no
// replica can read.
Task<Result<UsagePage>> ScanUsage(cluster::Membership& membership, ScanUsageRequest request);

}  // namespace wutong::usage
