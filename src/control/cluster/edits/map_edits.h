// The edits of the cluster map that joins, fences and requests cause. An edit that fails changes
// nothing. Run UpdateAssignments and UpdateWriteSets before the epoch is committed.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "cluster/member/space_ledger.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// No two incarnations in a map are equal modulo this, which gives each log its own address.
inline constexpr uint64_t kLogAddressCount = uint64_t{1} << 24;

std::optional<NodeId> FindNodeByName(const ClusterMap& map, std::string_view name);

// Adds an incarnation of a node that is new or down. Fails with kNoSpace if the cluster would have
// too many nodes or disks.
Result<Incarnation> AddIncarnation(ClusterMap& map, const JoinRequest& request,
                                   DiskReports& reports);

// `incarnation` must be live and have no lease.
void FenceIncarnation(ClusterMap& map, Incarnation incarnation, const DiskReports& reports);

void EndDueMaintenance(ClusterMap& map);

// Gives each fenced incarnation a live recoverer that is not ephemeral, and for which
// `is_responsive` holds. Returns whether one still has none.
bool AssignRecoverers(ClusterMap& map, const std::function<bool(NodeId)>& is_responsive);

// Fails with kConflict if RemoveNode would refuse `node`.
Result<> CheckNodeIsExpendable(const ClusterMap& map, NodeId node);

// `sender` must be live.
Result<> ApplyMapChange(ClusterMap& map, Incarnation sender, const ChangeMapRequest& request,
                        DiskReports& reports);
Result<> ApplyOperatorChange(ClusterMap& map, const OperatorChange& change,
                             const PlacementInputs& inputs);

}  // namespace wutong::cluster
