// Quotas of directories; see docs/quotas.md.
#pragma once

#include "block/block_server.h"
#include "cluster/membership.h"
#include "fs/node_file_system.h"
#include "usage/quota_messages.h"

namespace wutong::usage {

// Counts and collects for this incarnation. It starts no task until a quota exists.
void ServeQuotas(cluster::Membership& membership, block::BlockClient& blocks,
                 const block::BlockServer& server, fs::NodeFileSystem& file_system);

// After kTimeout, the change may still take effect.
Task<Result<>> ChangeQuota(cluster::Membership& membership, cluster::QuotaChange change);

struct ListedQuota {
  cluster::QuotaRecord record;
  std::optional<QuotaUsage> usage;  // Unset if the collector has none yet, or does not answer.
};
// Ordered by path. It reads no block.
Task<Result<std::vector<ListedQuota>>> ListQuotas(cluster::Membership& membership);

}  // namespace wutong::usage
