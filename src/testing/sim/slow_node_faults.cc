// The faults of FaultInjector that have a node demoted.
#include "sim/fault_injector.h"

namespace wutong::sim {

// Returns around the demotion, so that the next fault can hit the handover of the lock tables.
void FaultInjector::SlowDownNode(size_t node) {
  const Duration duration = random_.GenerateDuration(3s, 30s);
  const Duration latency = random_.GenerateDuration(60ms, 300ms);
  sim_runtime::SimulatedHost& host = farm_.GetMachine(node).GetNetwork();
  const size_t cause = random_.GenerateIndex(farm_.HasDisk(node) ? 4 : 3);
  if (cause == 0) {
    LogFault("too little CPU", node);
    StarveNode(node, simulator_.GetTime() + duration);
  } else if (cause == 1) {
    LogFault("slow link", node);
    host.SetExtraLatency(latency);
    ScheduleEnd(duration, [&host] { host.SetExtraLatency(0s); });
  } else if (cause == 2) {
    LogFault("packet loss", node);
    host.SetLossProbability(0.1);
    ScheduleEnd(duration, [&host] { host.SetLossProbability(0); });
  } else {
    LogFault("slow disk", node);
    Duration& max_latency = farm_.GetMachine(node).GetDisk().GetOptions().max_latency;
    max_latency = 2 * latency;
    ScheduleEnd(duration,
                [&max_latency] { max_latency = sim_runtime::SimulatedDiskOptions().max_latency; });
  }
  workload_.StartBursts();
  const auto is_demoted = [&] {
    if (farm_.GetNode(node) == nullptr || farm_.GetNode(node)->GetIncarnation() == nullptr)
      return false;
    const cluster::Membership& membership = farm_.GetMembership(node);
    return membership.GetMap().nodes.at(membership.GetNodeId()).slowness.IsSlow();
  };
  for (int count = 0; count < 200 && !is_demoted(); ++count) RunFor(20ms);
  workload_.StartBursts();
}

void FaultInjector::StarveNode(size_t node, Duration end_time) {
  if (simulator_.GetTime() >= end_time || farm_.GetNode(node) == nullptr) return;
  farm_.GetMachine(node).Pause();
  ScheduleEnd(random_.GenerateDuration(150ms, 600ms), [this, node, end_time] {
    farm_.GetMachine(node).Resume();
    ScheduleEnd(50ms, [this, node, end_time] { StarveNode(node, end_time); });
  });
}

}  // namespace wutong::sim
