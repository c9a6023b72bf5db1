#include "cluster/controller/leave_coordinator.h"

#include <ranges>

#include "cluster/edits/placement.h"

namespace wutong::cluster {
namespace {

// After this time without a request, the stop has been refused or interrupted.
constexpr Duration kRequestLifetime = 5s;

}  // namespace

bool LeaveCoordinator::RequestLeave(const ClusterMap& map, const PlacementInputs& inputs,
                                    Incarnation incarnation) {
  const NodeId node = map.incarnations.at(incarnation).node;
  const auto stays_complete = [&](const Replica& replica) {
    return replica.is_complete && replica.node != node && inputs.is_responsive(replica.node) &&
           !leaving_incarnations_.contains(map.nodes.at(replica.node).incarnation);
  };
  const bool may_leave = std::ranges::all_of(map.groups, [&](const GroupRecord& group) {
    return std::ranges::count(group.write_set, node, &Replica::node) == 0 ||
           std::ranges::any_of(group.write_set, stays_complete);
  });
  if (may_leave) leaving_incarnations_.insert(incarnation);
  return may_leave;
}

bool LeaveCoordinator::RequestLeaveAfterCopy(ClusterMap& map, PlacementInputs inputs,
                                             Incarnation incarnation) {
  if (RequestLeave(map, inputs, incarnation)) return true;
  const TimePoint now = last_request_times_[incarnation] = inputs.now;
  const auto is_staying = [&](NodeId node) {
    const Incarnation current = map.nodes.at(node).incarnation;
    return current != 0 && !IsStopping(current, now);
  };
  if (std::ranges::none_of(map.nodes | std::views::keys, is_staying)) {
    leaving_incarnations_.insert(incarnation);
    return true;
  }
  // Only such a node gets further replicas.
  inputs.is_responsive = [&, is_responsive = inputs.is_responsive](NodeId node) {
    return is_staying(node) && is_responsive(node);
  };
  StartCopiesOfLastReplicas(map, inputs, map.incarnations.at(incarnation).node);
  return false;
}

void LeaveCoordinator::RemoveIncarnation(Incarnation incarnation) {
  leaving_incarnations_.erase(incarnation);
  last_request_times_.erase(incarnation);
}

bool LeaveCoordinator::IsStopping(Incarnation incarnation, TimePoint now) const {
  const auto request = last_request_times_.find(incarnation);
  return leaving_incarnations_.contains(incarnation) ||
         (request != last_request_times_.end() && now < request->second + kRequestLifetime);
}

}  // namespace wutong::cluster
