// The ancestry of cluster maps. A consensus store that has lost epochs can continue from an earlier
// map, so epoch numbers alone do not show whether one map descends from another. Every history
// branches at the start of a term or at a restore, and a map lists the latest of those.
#pragma once

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// Records that term `term_id` commits `map.epoch`, as the successor of `base_epoch`.
void BeginLineageSegment(ClusterMap& map, Epoch base_epoch, uint64_t term_id);

// Returns the epoch of the latest map from which both descend. Where a lineage is missing or too
// short, equal epoch numbers count as equal maps.
Epoch FindLastSharedEpoch(const ClusterMap& first, const ClusterMap& second);

// Also true if the two are equal.
inline bool IsAncestor(const ClusterMap& ancestor, const ClusterMap& map) {
  return ancestor.cluster_id == map.cluster_id &&
         FindLastSharedEpoch(ancestor, map) == ancestor.epoch;
}

// Whether any epoch after `epoch` in the history of `map` has had a writable group, or has accepted
// the loss of one.
bool MayHaveWrittenAfter(const ClusterMap& map, Epoch epoch);

// Returns the term that committed `epoch` in the history of `map`, or 0 if the lineage is too
// short.
uint64_t FindTermId(const ClusterMap& map, Epoch epoch);

// Returns the first epoch of the latest restore, or 0.
Epoch FindLastRestoreEpoch(const ClusterMap& map);

enum class MapChoice : uint8_t { kCurrent, kOffered, kNeither };

// Returns the map whose history has every write that either history has acknowledged.
MapChoice ChooseMap(const ClusterMap& current, const ClusterMap& offered);

}  // namespace wutong::cluster
