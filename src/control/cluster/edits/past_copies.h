// The redundancy of a group's earlier writes. While an assigned disk is absent, they are on the
// members of past write sets, and a new substitute does not copy them.
#pragma once

#include "cluster/member/space_ledger.h"

namespace wutong::cluster {

// Whether a drain, failure or removal leaves the writes of a past write set in fewer than
// `map.replica_count` failure domains. Only a further complete replica restores them.
bool HasLostPastCopy(const ClusterMap& map, const SpaceLedger& ledger, const GroupRecord& group);

// Whether `disk` is assigned to `group`, or has writes of it that would otherwise be in fewer than
// `map.replica_count` failure domains. A disk that is offline outside a maintenance is no copy.
bool IsCopyNeeded(const ClusterMap& map, const SpaceLedger& ledger, const GroupRecord& group,
                  DiskId disk);

}  // namespace wutong::cluster
