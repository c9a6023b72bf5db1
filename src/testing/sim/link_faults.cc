// The faults of FaultInjector that break some links of a node, and the checks of their effects.
#include "cluster_testing/link_invariants.h"
#include "sim/fault_injector.h"

namespace wutong::sim {

void FaultInjector::FailSomeLinks(size_t node) {
  constexpr size_t kMaxSmallFrameSize = 1400;
  const Duration duration = random_.GenerateDuration(2s, 15s);
  sim_runtime::SimulatedNetwork& network = simulator_.GetNetwork();
  sim_runtime::SimulatedHost& host = farm_.GetMachine(node).GetNetwork();
  const size_t kind = random_.GenerateIndex(6);
  if (kind == 0) {
    LogFault("no incoming connection", node);
    using sim_runtime::ConnectFilter;
    host.SetConnectFilters(random_.SelectValue({ConnectFilter::kDrop, ConnectFilter::kReject}),
                           ConnectFilter::kAccept);
    ScheduleEnd(duration, [&host] {
      host.SetConnectFilters(ConnectFilter::kAccept, ConnectFilter::kAccept);
    });
  } else if (kind == 1) {
    LogFault("wrong MTU", node);
    const double share = random_.SelectValue({0.4, 1.0});
    for (size_t peer = 0; peer < farm_.GetNodeCount(); ++peer) {
      if (peer == node || !random_.GenerateBool(share)) continue;
      const sim_runtime::SimulatedHost& peer_host = farm_.GetMachine(peer).GetNetwork();
      network.LimitFrameSize(host, peer_host, kMaxSmallFrameSize);
      ScheduleEnd(duration, [&] { network.LimitFrameSize(host, peer_host, SIZE_MAX); });
    }
  } else {
    ChangeBlockedLinks(node, simulator_.GetTime() + duration);
  }
  // So that the next fault can hit a relay, a change of route or a demotion.
  workload_.StartBursts();
  RunFor(random_.GenerateDuration(0s, random_.SelectValue<Duration>({1s, 5s})));
}

void FaultInjector::ChangeBlockedLinks(size_t node, Duration end_time) {
  const Duration duration = random_.GenerateDuration(300ms, 5s);
  for (size_t peer = 0; peer < farm_.GetNodeCount(); ++peer) {
    if (peer == node || !random_.GenerateBool(0.4)) continue;
    const uint64_t directions = random_.SelectValue({1, 2, 3});
    if ((directions & 1) != 0) BlockLink(node, peer, duration);
    if ((directions & 2) != 0) BlockLink(peer, node, duration);
  }
  if (simulator_.GetTime() + duration >= end_time) return;
  ScheduleEnd(duration, [this, node, end_time] {
    workload_.StartBursts();
    ChangeBlockedLinks(node, end_time);
  });
}

void FaultInjector::CheckInstalledMaps() {
  for (size_t node = 0; node < farm_.GetNodeCount() && violations_.empty(); ++node) {
    if (!farm_.IsReady(node)) continue;
    if (auto violation = cluster::CheckRolesOfImpairedNodes(farm_.GetMembership(node).GetMap())) {
      violations_.push_back(*std::move(violation));
    }
  }
}

}  // namespace wutong::sim
