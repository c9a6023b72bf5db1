#include "lock_testing/lock_cluster.h"

namespace wutong::lock {

LockCluster::LockCluster(LockClusterOptions options) : options_(options), simulator_(options.seed) {
  map_.epoch = map_.tick = 1;
  map_.feature_level = options.feature_level;
  for (NodeId node = 0; node < options.node_count; ++node) {
    map_.nodes[node].address = simulator_.AddMachine().GetAddress();
    AddIncarnation(node);
  }
  for (GroupId group = 0; group < options.group_count; ++group) {
    const NodeId master = group % options.node_count;
    map_.groups.push_back({.write_set = {{.node = master, .is_complete = true}},
                           .primary_epoch = 1,
                           .creation_epoch = 1});
  }
  for (NodeId node = 0; node < options.node_count; ++node) StartProcess(node);
}

LockCluster::~LockCluster() {
  while (!processes_.empty()) KillNode(processes_.begin()->first);
}

int64_t LockCluster::GetMetric(NodeId node, const std::string& name) {
  return simulator_.GetMachine(node).GetMetrics().GetValue(name);
}

void LockCluster::AddIncarnation(NodeId node) {
  map_.nodes[node].incarnation = ++map_.last_incarnation;
  map_.incarnations[map_.last_incarnation] = {.node = node, .join_epoch = map_.epoch};
}

void LockCluster::StartProcess(NodeId node) {
  sim_runtime::SimulatedMachine& machine = simulator_.GetMachine(node);
  rpc::RpcEndpoint& rpc =
      machine.Adopt(rpc::CreateRpcEndpoint(machine, machine.GetNetwork(), machine.GetAddress(), "",
                                           /*authenticator=*/nullptr)
                        .value());
  auto& membership =
      machine.Adopt(std::make_unique<ScriptedMembership>(machine.GetScope(), rpc, map_, node));
  block::BlockServer& block_server = machine.Adopt(CreateModelBlockServer(membership, storage_));
  machine.Adopt(CreateLockMaster(membership, block_server, CreateModelBlockClient(storage_),
                                 options_.master));
  ModelOwner& owner = machine.Adopt(std::make_unique<ModelOwner>(
      membership, storage_, checker_, logs_[membership.GetIncarnation()], options_.client));
  processes_[node] = {&membership, &owner};
}

void LockCluster::AnnounceMap() {
  for (const auto& [node, process] : processes_) {
    process.membership->ScheduleInstall(
        std::chrono::microseconds(simulator_.GetRandom()() % 20000));
  }
}

void LockCluster::StartNode(NodeId node) {
  CHECK(!IsRunning(node) && map_.nodes[node].incarnation == 0);
  ++map_.epoch;
  AddIncarnation(node);
  AnnounceMap();
  StartProcess(node);
}

void LockCluster::KillNode(NodeId node) {
  processes_.erase(node);
  simulator_.GetMachine(node).Kill();
}

void LockCluster::FenceNode(NodeId node) {
  if (IsRunning(node)) GetMembership(node).SetLease(false);
  ++map_.epoch;
  ++map_.tick;
  map_.incarnations.at(std::exchange(map_.nodes[node].incarnation, 0)).state =
      cluster::IncarnationState::kFenced;
  for (cluster::GroupRecord& group : map_.groups) {
    if (group.GetPrimary() != node) continue;
    group.write_set.clear();
    group.primary_epoch = map_.epoch;
  }
  AnnounceMap();
}

void LockCluster::ReplayLogs(NodeId node) {
  ++map_.epoch;
  for (auto& [incarnation, record] : map_.incarnations) {
    if (record.node != node || record.state != cluster::IncarnationState::kFenced) continue;
    storage_.home.ApplyAll(logs_[incarnation], kAllBlocks);
    record.last_sequence = 0;
  }
  AnnounceMap();
}

void LockCluster::RecoverNode(NodeId node) {
  ReplayLogs(node);
  ++map_.epoch;
  std::erase_if(map_.incarnations, [&](const auto& entry) {
    return entry.second.node == node && entry.second.IsReplayed();
  });
  AnnounceMap();
}

void LockCluster::SetMasters(const std::vector<GroupId>& groups, NodeId node) {
  CHECK(map_.nodes[node].incarnation != 0);
  ++map_.epoch;
  for (const GroupId group : groups) {
    map_.groups[group].write_set = {{.node = node, .is_complete = true}};
    map_.groups[group].primary_epoch = map_.epoch;
  }
  AnnounceMap();
}

void LockCluster::SetMaster(GroupId group, NodeId node) { SetMasters({group}, node); }

}  // namespace wutong::lock
