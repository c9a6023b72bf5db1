// The faults of FaultInjector that are the commands of an operator.
#include "cluster/member/operator_client.h"
#include "sim/fault_injector.h"

namespace wutong::sim {
namespace {

Task<> SendOperatorChange(node::Node& node, cluster::OperatorChange change) {
  std::ignore = co_await cluster::RequestOperatorChange(
      node.GetRpcEndpoint(), node.GetControllers(), std::move(change), kOperatorTimeout);
}

// Retries while the disk fails.
Task<> OpenDisk(node::Node& node, std::string path) {
  while (!co_await node.GetDiskManager().AddDisk(path, 0)) co_await Sleep(1s);
}

Task<> CloseAndOpenDisk(node::Node& node, std::string path, Duration delay) {
  co_await node.GetDiskManager().RemoveDisk(path);
  co_await Sleep(delay);
  co_await OpenDisk(node, path);
}

}  // namespace

void FaultInjector::AddDisk(size_t node) {
  // Storage nodes precede the others.
  if (node > 0 && !farm_.HasDisk(node - 1)) return;
  LogFault("further disk", node);
  const std::string path = farm_.AddDisk(node);
  if (farm_.GetNode(node) != nullptr)
    farm_.GetMachine(node).GetScope().Spawn(OpenDisk(*farm_.GetNode(node), path));
}

void FaultInjector::ReopenDisk(size_t node) {
  if (!farm_.HasDisk(node) || !farm_.IsReady(node)) return;
  LogFault("disk is closed and reopened", node);
  const Duration duration = SelectDuration();
  farm_.GetMachine(node).GetScope().Spawn(
      CloseAndOpenDisk(*farm_.GetNode(node), std::to_string(SelectDisk(node)), duration));
  ScheduleEnd(duration, [] {});
}

void FaultInjector::DrainDisk(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("disk drain", node);
  const std::string& name = farm_.GetMachine(node).GetName();
  const std::string path = std::to_string(SelectDisk(node));
  RequestTemporaryChange(cluster::DrainDisk{name, path}, cluster::DrainDisk{name, path, false});
}

void FaultInjector::DrainNode(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("drain", node);
  const std::string& name = farm_.GetMachine(node).GetName();
  RequestTemporaryChange(cluster::DrainNode{name}, cluster::DrainNode{name, false});
}

// The node returns with its disks, whether or not the controller has refused the removal.
void FaultInjector::RemoveStoppedNode(size_t node) {
  if (!farm_.HasDisk(node)) return;
  random_.GenerateBool() ? StopNode(node) : KillNode(node);
  RunFor(random_.GenerateDuration(0s, 5s));
  const std::string& name = farm_.GetMachine(node).GetName();
  const bool removes_node = random_.GenerateBool();
  LogFault(removes_node ? "node removal" : "disk removal", node);
  removes_node ? RequestChange(cluster::RemoveNode{name})
               : RequestChange(cluster::RemoveDisk{name, std::to_string(SelectDisk(node))});
}

void FaultInjector::ChangeReplicaCount(size_t node) {
  LogFault("replica count", node);
  const uint32_t count = random_.SelectValue({2, 3});
  RequestTemporaryChange(cluster::SetReplicaCount{count}, cluster::SetReplicaCount{5 - count});
}

void FaultInjector::RequestTemporaryChange(cluster::OperatorChange change,
                                           cluster::OperatorChange reversal) {
  RequestChange(std::move(change));
  ScheduleEnd(SelectDuration(), [this, reversal] { RequestChange(reversal); });
  reversals_.push_back(std::move(reversal));
}

// The request is lost if the operator's node fails.
void FaultInjector::RequestChange(cluster::OperatorChange change) {
  const size_t operator_node = random_.GenerateIndex(farm_.GetNodeCount());
  node::Node* process = farm_.GetNode(operator_node);
  if (process == nullptr || farm_.GetMachine(operator_node).IsPaused()) return;
  farm_.GetMachine(operator_node).GetScope().Spawn(SendOperatorChange(*process, std::move(change)));
}

}  // namespace wutong::sim
