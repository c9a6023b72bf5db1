#include "cluster_testing/cluster_simulation.h"

namespace wutong::cluster {

std::vector<Address> ClusterSimulation::GetControllerAddresses() {
  std::vector<Address> addresses;
  for (size_t index = first_controller_index_; index < controller_end_index_; ++index) {
    addresses.push_back(GetMachine(index).GetAddress());
  }
  return addresses;
}

std::unique_ptr<ConsensusStore> ClusterSimulation::CreateConsensusStore(size_t index) {
  return std::make_unique<MemoryConsensusStore>(consensus_state_,
                                                [this, index] { return CanReachQuorum(index); });
}

bool ClusterSimulation::CanReachQuorum(size_t index) {
  const sim_runtime::SimulatedNetwork& network = simulator_.GetNetwork();
  const sim_runtime::SimulatedHost& host = GetMachine(index).GetNetwork();
  size_t reachable_count = 0;
  for (size_t member = first_controller_index_; member < controller_end_index_; ++member) {
    const sim_runtime::SimulatedHost& peer = GetMachine(member).GetNetwork();
    reachable_count += member == index || (IsRunning(member) && !network.IsBlocked(host, peer) &&
                                           !network.IsBlocked(peer, host));
  }
  return simulator_.GetTime() >= stall_end_time_ &&
         reachable_count > (controller_end_index_ - first_controller_index_) / 2;
}

Membership& ClusterSimulation::GetMembership(size_t index) {
  CHECK(IsReady(index));
  return *FindMembership(index);
}

const ClusterMap& ClusterSimulation::GetLatestMap() {
  const ClusterMap* latest = nullptr;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    if (!IsReady(index)) continue;
    const ClusterMap& map = GetMembership(index).GetMap();
    if (latest == nullptr || map.epoch > latest->epoch) latest = &map;
  }
  CHECK(latest != nullptr);
  return *latest;
}

size_t ClusterSimulation::GetIndex(NodeId id) {
  const std::string& name = GetLatestMap().nodes.at(id).name;
  size_t index = 0;
  while (GetMachine(index).GetName() != name) ++index;
  return index;
}

cluster::DiskId ClusterSimulation::GetDiskId(size_t index) {
  for (const auto& [id, disk] : GetLatestMap().disks) {
    if (disk.state != cluster::DiskState::kRemoved && GetIndex(disk.node) == index) return id;
  }
  AbortWithMessage(fmt::format("node {} has no disk", index));
}

GroupId ClusterSimulation::FindHomeGroup(size_t index) {
  const std::vector<GroupRecord>& groups = GetLatestMap().groups;
  const auto group =
      std::ranges::find(groups, GetMembership(index).GetNodeId(), &GroupRecord::home_node);
  CHECK(group != groups.end());
  return group - groups.begin();
}

std::vector<size_t> ClusterSimulation::ListReplicaIndexes(GroupId group) {
  std::vector<size_t> indexes;
  for (const Replica& replica : GetLatestMap().groups.at(group).write_set) {
    indexes.push_back(GetIndex(replica.node));
  }
  return indexes;
}

std::optional<size_t> ClusterSimulation::FindActiveController() {
  for (size_t index = first_controller_index_; index < controller_end_index_; ++index) {
    if (IsRunning(index) && IsActiveController(index)) return index;
  }
  return std::nullopt;
}

int64_t ClusterSimulation::SumMetric(const std::string& name) {
  int64_t sum = 0;
  for (size_t index = 0; index < GetNodeCount(); ++index) sum += GetMetric(index, name);
  return sum;
}

bool ClusterSimulation::IsHealthy() {
  const ClusterMap* map = nullptr;
  size_t running_count = 0;
  for (size_t index = 0; index < GetNodeCount(); ++index) {
    if (!IsMember(index) || !IsRunning(index)) continue;
    Membership* membership = FindMembership(index);
    if (membership == nullptr || !membership->HasLease()) return false;
    if (map != nullptr && map->epoch != membership->GetMap().epoch) return false;
    map = &membership->GetMap();
    ++running_count;
  }
  return map != nullptr && map->incarnations.size() == running_count &&
         ComputeHealth(*map) == cluster::ClusterHealth::kOk &&
         std::ranges::all_of(map->groups, [](const cluster::GroupRecord& group) {
           return group.CountCompleteReplicas() == group.write_set.size();
         });
}

bool ClusterSimulation::WaitUntil(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = simulator_.GetTime() + timeout;
  while (!predicate()) {
    if (simulator_.GetTime() >= deadline) return false;
    simulator_.RunFor(10ms);
  }
  return true;
}

bool ClusterSimulation::WaitUntilHealthy(Duration timeout) {
  return WaitUntil([this] { return IsHealthy(); }, timeout);
}

}  // namespace wutong::cluster
