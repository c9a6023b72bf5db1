#pragma once

#include <set>

#include "block/block_server.h"
#include "block/server_context.h"

namespace wutong::block {

// Reads every block of this node's complete replicas, repeatedly, and repairs the corrupt ones.
Task<> RunScrubber(ServerContext& server, BlockServerOptions options);

// Reads this disk's earlier copy of `group`, and repairs it from the other disks, for as long as
// the group is healthy without it. The disk that it then displaces may have a block's only valid
// copy.
Task<Result<>> VerifyEarlierCopy(ServerContext& server, GroupId group);

// A disk's complete replicas of the groups that have more assigned disks than replicas. The surplus
// disk may have the only valid copy of a block, and stays until another one is verified.
struct SurplusGroups {
  void HandleMapChange(const ServerContext& server, const std::vector<GroupId>& changed_groups);

  std::set<GroupId> unverified;
  std::shared_ptr<std::set<GroupId>> verified;
  Condition added;
  uint32_t replica_count = 0;  // Of the last map. It changes without any group's record.
};

// Scrubs each of `groups.unverified` without the scrub's rate limit, until it is cancelled.
Task<> VerifySurplusGroups(ServerContext& server, SurplusGroups& groups);

}  // namespace wutong::block
