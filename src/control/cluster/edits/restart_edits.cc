#include "cluster/edits/restart_edits.h"

#include "cluster/edits/write_sets.h"

namespace wutong::cluster {
namespace {

using enum RestartReservation::State;

constexpr uint64_t kReservationTicks = kReservationLifetime / kTickInterval;

RestartReservation& GetReservation(ClusterMap& map, Incarnation sender) {
  return map.nodes.at(map.incarnations.at(sender).node).restart;
}

}  // namespace

Result<> StartReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                          const ReserveForRestart& change) {
  RestartReservation& reservation = GetReservation(map, sender);
  // A delayed duplicate must not undo a later request.
  if (reservation.incarnation == sender && sequence <= reservation.sequence) return {};
  reservation = {kActive, sender, sequence, map.tick + kReservationTicks, change.files};
  return {};
}

Result<> EndReservation(ClusterMap& map, Incarnation sender, uint64_t sequence,
                        const EndRestartReservation& change) {
  RestartReservation& reservation = GetReservation(map, sender);
  const bool is_same = reservation.incarnation == change.incarnation;
  if (change.is_reclaimed && (!is_same || reservation.state == kEnded)) {
    return MakeError(ErrorCode::kConflict, "the reservation of incarnation {} has expired",
                     change.incarnation);
  }
  if (!is_same) return {};
  if (sender == reservation.incarnation) {
    if (sequence <= reservation.sequence) return {};
    reservation.sequence = sequence;
  }
  reservation.state = change.is_reclaimed ? kReclaimed : kEnded;
  reservation.files = {};
  return {};
}

void EndExpiredReservations(ClusterMap& map, uint64_t lifetime_ticks) {
  for (auto& [id, node] : map.nodes) {
    if (node.restart.state != kActive ||
        map.tick < node.restart.expiry_tick - kReservationTicks + lifetime_ticks) {
      continue;
    }
    Log(LogLevel::kWarning, "node {:?} has not completed its restart; its file locks end",
        node.name);
    node.restart.state = kEnded;
    node.restart.files = {};
  }
}

}  // namespace wutong::cluster
