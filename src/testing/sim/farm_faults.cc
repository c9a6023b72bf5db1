// The faults of FaultInjector that are routine on a large farm.
#include <ranges>

#include "node/node_check_source.h"
#include "sim/fault_injector.h"

namespace wutong::sim {
namespace {

constexpr Duration kCommandTimeout = 15s;

// `is_granted` is shared with the injector, because a fault can end the process at any time.
Task<> WaitForDepartureGrant(node::Node& node, cluster::DepartureKind kind,
                             std::shared_ptr<bool> is_granted) {
  const EventLoop& loop = co_await GetCurrentLoop();
  for (const TimePoint deadline = loop.GetTime() + 5s; loop.GetTime() < deadline;) {
    *is_granted = co_await node.RequestDeparture(kind);
    if (*is_granted) co_return;
    co_await Sleep(100ms);
  }
}

Task<> RunOnlineCheck(node::Node& node, std::shared_ptr<std::vector<fsck::Finding>> findings) {
  node::NodeCheckSource source(node);
  Result<fsck::CheckReport> report = co_await fsck::CheckFileSystem(source);
  if (report) *findings = std::move(report->findings);
}

}  // namespace

// Returns at once, so that the later faults overlap with the terminations.
void FaultInjector::TerminateEphemeralNodes(size_t /*node*/) {
  const Duration end_delay = random_.GenerateDuration(0s, 20s);
  for (Duration delay{}; delay <= end_delay; delay += random_.GenerateDuration(500ms, 4s)) {
    ScheduleEnd(delay, [this] { TerminateEphemeralNode(); });
  }
}

void FaultInjector::TerminateEphemeralNode() {
  std::vector<size_t> nodes;
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
    const node::Node* process = farm_.GetNode(node);
    if (process != nullptr && process->GetOptions().is_ephemeral && !farm_.HasDisk(node)) {
      nodes.push_back(node);
    }
  }
  if (nodes.empty()) return;
  const size_t node = nodes[random_.GenerateIndex(nodes.size())];
  LogFault("termination", node);
  farm_.SetNodeName(node, fmt::format("cloud{}", counters_["terminations"]++));
  farm_.KillNode(node, /*is_power_loss=*/true);
  ScheduleEnd(random_.GenerateDuration(0s, 4s), [this, node] {
    LogFault("replacement", node);
    workload_.RestartNode(node);
    workload_.StartBursts();
  });
}

// Without another fault, they must make no group unavailable, and fsck must find nothing.
void FaultInjector::RunConcurrentCommands(size_t first_node) {
  if (random_.GenerateBool()) {
    RunUntilFaultsEnd();
    std::ignore = farm_.WaitUntilHealthy(10s);
  }
  const bool is_only_fault = ends_.empty() && !damaged_node_ && farm_.IsHealthy();
  counters_["checked_command_sets"] += is_only_fault;
  std::map<size_t, std::shared_ptr<bool>> grants;  // By node.
  const auto findings = std::make_shared<std::vector<fsck::Finding>>();
  workload_.StartBursts();
  for (size_t count = random_.SelectValue({2, 3, 4}); count > 0; --count) {
    const size_t node = (first_node + count) % farm_.GetNodeCount();
    if (farm_.GetNode(node) == nullptr || farm_.GetMachine(node).IsPaused()) continue;
    TaskScope& scope = farm_.GetMachine(node).GetScope();
    const size_t command = random_.GenerateIndex(6);
    if (command == 0) {
      DrainNode(node);
    } else if (command == 1) {
      LogFault("maintenance", node);
      const std::string& name = farm_.GetNode(node)->GetOptions().name;
      RequestTemporaryChange(cluster::SetMaintenance{{name}, 3600},
                             cluster::SetMaintenance{{name}, 0});
    } else if (command == 2) {
      LogFault("fsck", node);
      scope.Spawn(RunOnlineCheck(*farm_.GetNode(node), findings));
    } else {
      using enum cluster::DepartureKind;
      LogFault(command == 3 ? "restart command" : "stop command", node);
      grants[node] = std::make_shared<bool>();
      scope.Spawn(WaitForDepartureGrant(*farm_.GetNode(node), command == 3 ? kRestart : kStop,
                                        grants[node]));
    }
  }
  if (const auto controller = farm_.FindActiveController(); controller && random_.GenerateBool()) {
    RunFor(random_.GenerateDuration(0s, 300ms));
    LogFault("pause of the active controller", *controller);
    farm_.GetMachine(*controller).Pause();
    ScheduleEnd(1800ms, [this, controller] { farm_.GetMachine(*controller).Resume(); });
  }
  const bool has_unavailable_group = !StopGrantedNodes(
      std::move(grants), /*is_check_running=*/[&] { return findings.use_count() > 1; });
  if (!is_only_fault) return;
  if (has_unavailable_group) {
    violations_.push_back("concurrent commands have made a group unavailable");
  }
  for (const fsck::Finding& finding : *findings) {
    violations_.push_back(fmt::format("fsck beside commands: {}: {}",
                                      fsck::GetFindingName(finding.kind), finding.description));
  }
}

bool FaultInjector::StopGrantedNodes(std::map<size_t, std::shared_ptr<bool>> grants,
                                     const std::function<bool()>& is_check_running) {
  const auto has_paused_machine = [this] {
    return std::ranges::any_of(std::views::iota(size_t{0}, farm_.GetNodeCount()),
                               [this](size_t node) { return farm_.GetMachine(node).IsPaused(); });
  };
  bool are_groups_available = true;
  const Duration start_time = simulator_.GetTime();
  for (Duration min_end_time = start_time + 2s;
       simulator_.GetTime() < min_end_time ||
       ((!grants.empty() || is_check_running()) &&
        simulator_.GetTime() < start_time + kCommandTimeout);) {
    RunFor(20ms);
    if (random_.GenerateBool(0.1)) workload_.StartBursts();
    std::erase_if(grants, [&](const auto& entry) {
      const auto& [node, is_granted] = entry;
      if (is_granted.use_count() > 1) return false;
      if (!*is_granted || farm_.GetNode(node) == nullptr) return true;
      // StopNode ends no fault while it runs, so it would extend a pause to a fence.
      if (has_paused_machine()) return false;
      ++counters_["granted_departures"];
      StopNode(node);
      min_end_time = simulator_.GetTime() + 1s;
      return true;
    });
    for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
      if (!farm_.IsReady(node)) continue;
      are_groups_available &=
          std::ranges::none_of(farm_.GetMembership(node).GetMap().groups,
                               [](const auto& group) { return group.write_set.empty(); });
    }
  }
  // A grant that has not been used would keep its node leaving.
  for (const auto& [node, is_granted] : grants) StopNode(node);
  return are_groups_available;
}

}  // namespace wutong::sim
