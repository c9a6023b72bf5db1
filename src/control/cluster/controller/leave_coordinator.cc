#include "cluster/controller/leave_coordinator.h"

#include <ranges>

#include "cluster/edits/placement.h"

namespace wutong::cluster {
namespace {

// After this time without a request, the stop has been refused or interrupted.
constexpr Duration kRequestLifetime = 5s;

}  // namespace

bool LeaveCoordinator::RequestLeave(ClusterMap& map, PlacementInputs inputs,
                                    const Liveness& liveness, Incarnation incarnation,
                                    const PrepareLeaveRequest& request) {
  IncarnationRecord& record = map.incarnations.at(incarnation);
  const NodeId id = record.node;
  const auto is_running = [&](const NodeRecord& node) {
    return node.incarnation != 0 && !node.is_ephemeral &&
           !IsStopping(map, node.incarnation, inputs.now);
  };
  if (request.copies_last_replicas) last_request_times_[incarnation] = inputs.now;
  if (AssessDeparture(map, {id}, request.kind, liveness).IsAllowed() ||
      (request.copies_last_replicas &&
       std::ranges::none_of(map.nodes | std::views::values, is_running))) {
    if (map.nodes.at(id).is_controller || HasDiskRecord(map, id)) {
      record.departure_epoch = map.epoch;
      record.departure_kind = request.kind;
    }
    return true;
  }
  if (!request.copies_last_replicas) return false;
  // Only such a node gets further replicas.
  inputs.is_responsive = [&](NodeId node) {
    return is_running(map.nodes.at(node)) && IsNodeStaying(map, node, liveness);
  };
  StartCopiesOfLastReplicas(map, inputs, id);
  return false;
}

bool LeaveCoordinator::EndDeparture(ClusterMap& map, Incarnation incarnation,
                                    Epoch departure_epoch) {
  IncarnationRecord& record = map.incarnations.at(incarnation);
  if (departure_epoch == 0 || departure_epoch != record.departure_epoch) return false;
  record.departure_epoch = 0;
  return true;
}

bool LeaveCoordinator::IsStopping(const ClusterMap& map, Incarnation incarnation,
                                  TimePoint now) const {
  const IncarnationRecord& record = map.incarnations.at(incarnation);
  const auto request = last_request_times_.find(incarnation);
  return (record.departure_epoch != 0 && record.departure_kind != DepartureKind::kRestart) ||
         (request != last_request_times_.end() && now < request->second + kRequestLifetime);
}

}  // namespace wutong::cluster
