// Moves each group's write set toward its assigned nodes without losing an acknowledged write.
#pragma once

#include <functional>
#include <map>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// How often the controller advances the version tick.
inline constexpr Duration kTickInterval = 1s;
// How long a merge waits for the absent members of a group's past write sets.
inline constexpr Duration kMergeDelay = 30s;

struct WriteSetInputs {
  TimePoint now;
  uint64_t backfill_delay_ticks = 0;
  // Whether a live node's heartbeats arrive. Only such a node becomes a substitute.
  std::function<bool(NodeId)> is_responsive;
  std::function<Epoch(NodeId)> get_installed_epoch;
  std::function<uint64_t(NodeId)> get_free_bytes;
};

// Since when each group that waits for an absent member could have been merged without it.
using MergeTimers = std::map<GroupId, TimePoint>;

// Adds assigned nodes and substitutes, removes surplus replicas, and plans merges. Returns whether
// a later call may change `map` even if only `inputs` change.
bool UpdateWriteSets(ClusterMap& map, const WriteSetInputs& inputs, MergeTimers& merge_timers);

// Takes a node that is being fenced out of every write set and merge.
void RemoveReplicas(ClusterMap& map, NodeId node);
// Records that a node that is down no longer has the writes that it acknowledged.
void ForgetDisk(ClusterMap& map, NodeId node);
// Records that a node's disk may lack its acknowledged writes other than `counted`.
void LimitVerifiedVersion(ClusterMap& map, NodeId node, CountedWrites counted);
// Records the operator's confirmation that the live nodes have every write of `group` that they
// acknowledged.
void TrustLiveMembers(ClusterMap& map, GroupId group);

// These ignore a report that no longer matches `group`.
void CompleteResync(GroupRecord& group, NodeId node, Epoch join_epoch, Epoch epoch);
void CompleteMerge(GroupRecord& group, NodeId node, Epoch merge_epoch, Epoch epoch);
void CompleteRecentCopy(GroupRecord& group, NodeId node, Epoch join_epoch, Version first_version,
                        Epoch epoch);
void ReplaceMergeTarget(GroupRecord& group, NodeId node, Epoch merge_epoch);

}  // namespace wutong::cluster
