#include "fs/restart/restart_monitor.h"

namespace wutong::fs {
namespace {

// The promised bound of a stall is 6 s.
constexpr Duration kSilenceTimeout = 5s;
constexpr Duration kProbeInterval = 1s;

}  // namespace

bool RestartMonitor::HasFailed(NodeId node) {
  const TimePoint now = membership_.GetLoop().GetTime();
  const auto [answer_time, is_new] = answer_times_.try_emplace(node, now);
  if (is_new) membership_.GetScope().Spawn(ProbeUntilReservationEnds(node));
  return now >= answer_time->second + kSilenceTimeout;
}

Task<> RestartMonitor::ProbeUntilReservationEnds(NodeId node) {
  const auto probe_node = [this, node]() -> Task<> {
    if (co_await membership_.ProbeProcess(node)) {
      answer_times_.at(node) = membership_.GetLoop().GetTime();
    }
  };
  // A probe that waits for a timeout must not delay the next.
  TaskScope probes(membership_.GetLoop());
  for (;;) {
    co_await Sleep(kProbeInterval);
    const auto& nodes = membership_.GetMap().nodes;
    if (!nodes.contains(node) ||
        nodes.at(node).restart.state != cluster::RestartReservation::State::kActive) {
      break;
    }
    probes.Spawn(probe_node());
  }
  answer_times_.erase(node);
}

}  // namespace wutong::fs
