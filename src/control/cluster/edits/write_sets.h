// Moves each group's write set toward its assigned disks without losing an acknowledged write.
#pragma once

#include <map>

#include "cluster/member/space_ledger.h"

namespace wutong::cluster {

// How often the controller advances the version tick.
inline constexpr Duration kTickInterval = 1s;
// How long a merge waits for the absent members of a group's past write sets.
inline constexpr Duration kMergeDelay = 30s;

// Since when each group that waits for an absent member could have been merged without it.
using MergeTimers = std::map<GroupId, TimePoint>;

// Adds assigned disks and substitutes, removes surplus replicas, and plans merges. Returns whether
// a later call may change `map` even if only `inputs` change.
bool UpdateWriteSets(ClusterMap& map, const PlacementInputs& inputs, MergeTimers& merge_timers);

// Takes a disk that goes offline out of every write set and merge.
void RemoveReplicas(ClusterMap& map, DiskId disk);
// Records that `disk` no longer stands for the device that acknowledged its writes, and that last
// reported `write_counter`.
void ForgetDisk(ClusterMap& map, DiskId disk, uint64_t write_counter);
// Reverses ForgetDisk if `write_counter` shows that `disk` is that device again.
void RestoreFormerMember(ClusterMap& map, DiskId disk, uint64_t write_counter);
// Records that a disk may lack its acknowledged writes other than `counted`.
void LimitVerifiedVersion(ClusterMap& map, DiskId disk, CountedWrites counted);
// Records the operator's confirmation that the online disks have every write of `group` that they
// acknowledged.
void TrustLiveMembers(ClusterMap& map, GroupId group);

// These ignore a report that no longer matches `group`.
void CompleteResync(GroupRecord& group, DiskId disk, Epoch join_epoch, Epoch epoch);
void CompleteMerge(GroupRecord& group, NodeId node, DiskId disk, Epoch merge_epoch, Epoch epoch);
void CompleteRecentCopy(GroupRecord& group, DiskId disk, Epoch join_epoch, Version first_version,
                        Epoch epoch);
void ReplaceMergeTarget(GroupRecord& group, DiskId disk, Epoch merge_epoch);

}  // namespace wutong::cluster
