#include "sim/simulated_farm.h"

#include <fmt/ranges.h>

#include "node/node_check_source.h"

namespace wutong {
namespace {

constexpr size_t kControllerCount = 3;

}  // namespace

SimulatedFarm::SimulatedFarm(FarmOptions options)
    : options_(std::move(options)), simulator_(options_.seed) {
  const size_t storage_node_count = options_.node_count - options_.diskless_node_count;
  options_.node.cluster_key = "simulation";
  options_.node.cluster_id = 1;
  if (options_.node.journal_bytes == 0) options_.node.journal_bytes = kMiB;
  options_.node.controller.initial_storage_node_count = storage_node_count;
  for (size_t i = 0; i < options_.node_count; ++i) {
    SimulatedMachine& machine = simulator_.AddMachine();
    Host& host = *hosts_.emplace_back(std::make_unique<Host>());
    if (i < kControllerCount) options_.node.controllers.push_back(machine.GetAddress());
    if (i >= storage_node_count) continue;
    machine.AddDisk(options_.disk_size);
    host.index = std::make_shared<MemoryIndexState>();
  }
  for (size_t i = 0; i < options_.node_count; ++i) StartNode(i);
  if (!WaitUntilHealthy()) AbortWithMessage("the cluster did not form:" + DescribeState());
}

SimulatedFarm::~SimulatedFarm() {
  for (size_t i = 0; i < hosts_.size(); ++i) KillNode(i);
}

void SimulatedFarm::StartNode(size_t index) {
  Host& host = *hosts_.at(index);
  CHECK(host.node == nullptr);
  SimulatedMachine& machine = GetMachine(index);
  NodeEnvironment environment{machine, machine.GetNetwork()};
  environment.map_storage = &host.map_storage;
  if (host.index) {
    environment.disk = &machine.GetDisk();
    environment.index = OpenMemoryIndex(host.index);
  }
  if (index < kControllerCount) {
    environment.consensus_store = &machine.Adopt(std::make_unique<MemoryConsensusStore>(
        consensus_state_, [this, index] { return ReachesQuorum(index); }));
  }
  NodeOptions options = options_.node;
  options.name = machine.GetName();
  options.address = machine.GetAddress();
  host.node = &machine.Adopt(Node::Start(std::move(environment), std::move(options)).value());
  machine.GetScope().Spawn(RecordFailure(host));
}

Task<> SimulatedFarm::RecordFailure(Host& host) {
  host.failure.clear();
  host.failure = (co_await host.node->WaitForFailure()).message;
}

void SimulatedFarm::KillNode(size_t index, bool is_power_loss) {
  hosts_.at(index)->node = nullptr;
  is_power_loss ? GetMachine(index).LosePower() : GetMachine(index).Kill();
}

bool SimulatedFarm::ReachesQuorum(size_t index) {
  const SimulatedNetwork& network = simulator_.GetNetwork();
  const SimulatedHost& host = GetMachine(index).GetNetwork();
  size_t member_count = 0;
  for (size_t i = 0; i < kControllerCount; ++i) {
    member_count += hosts_[i]->node != nullptr && !GetMachine(i).IsPaused() &&
                    (i == index || (!network.IsBlocked(host, GetMachine(i).GetNetwork()) &&
                                    !network.IsBlocked(GetMachine(i).GetNetwork(), host)));
  }
  return member_count > kControllerCount / 2;
}

StorageImage SimulatedFarm::CopyStorage(size_t index) {
  return {GetMachine(index).GetDisk().CopyImage(), *hosts_.at(index)->index,
          hosts_[index]->map_storage.files};
}

void SimulatedFarm::RestoreStorage(size_t index, StorageImage image) {
  Host& host = *hosts_.at(index);
  CHECK(host.node == nullptr);
  GetMachine(index).GetDisk().RestoreImage(std::move(image.disk));
  host.index = std::make_shared<MemoryIndexState>(std::move(image.index));
  host.map_storage.files = std::move(image.files);
}

size_t SimulatedFarm::GetIndex(NodeId node) {
  for (size_t i = 0; i < hosts_.size(); ++i) {
    if (GetNode(i) != nullptr && GetNode(i)->GetIncarnation() != nullptr &&
        GetMembership(i).GetNodeId() == node) {
      return i;
    }
  }
  AbortWithMessage(fmt::format("node {} has no incarnation", node));
}

bool SimulatedFarm::IsHealthy() {
  const ClusterMap* map = nullptr;
  size_t running_count = 0;
  for (size_t i = 0; i < hosts_.size(); ++i) {
    if (GetNode(i) == nullptr) continue;
    if (GetNode(i)->GetIncarnation() == nullptr || !GetMembership(i).HasLease()) return false;
    if (map != nullptr && map->epoch != GetMembership(i).GetMap().epoch) return false;
    map = &GetMembership(i).GetMap();
    ++running_count;
  }
  return map != nullptr && map->incarnations.size() == running_count &&
         ComputeHealth(*map) == ClusterHealth::kOk;
}

bool SimulatedFarm::WaitUntilHealthy(Duration timeout) {
  for (const Duration deadline = simulator_.GetTime() + timeout; !IsHealthy();) {
    if (simulator_.GetTime() >= deadline) return false;
    simulator_.RunFor(50ms);
  }
  return true;
}

std::string SimulatedFarm::DescribeState() {
  constexpr size_t kMaxGroupCount = 6;
  std::string text;
  const ClusterMap* map = nullptr;
  for (size_t i = 0; i < hosts_.size(); ++i) {
    text += fmt::format("\n    node {}: ", i);
    if (!HasIncarnation(i)) {
      text += "no incarnation " + hosts_[i]->failure;
      continue;
    }
    Membership& membership = GetMembership(i);
    if (map == nullptr || membership.GetMap().epoch > map->epoch) map = &membership.GetMap();
    text +=
        fmt::format("id={} incarnation={} epoch={} has_lease={}", membership.GetNodeId(),
                    membership.GetIncarnation(), membership.GetMap().epoch, membership.HasLease());
  }
  if (map == nullptr) return text;
  for (const auto& [incarnation, record] : map->incarnations) {
    if (record.state == IncarnationState::kLive) continue;
    text += fmt::format("\n    fenced incarnation {}: log_group={} recoverer={}", incarnation,
                        record.log_group.value_or(0), record.recoverer);
  }
  for (size_t id = 0, count = 0; id < map->groups.size() && count < kMaxGroupCount; ++id) {
    if (map->IsHealthy(id)) continue;
    ++count;
    const GroupRecord& group = map->groups[id];
    text += fmt::format("\n    group {}: past_write_sets={} merge_nodes={} write_set=", id,
                        group.past_write_sets, group.merge_nodes);
    for (const Replica& replica : group.write_set) {
      text += fmt::format("{}({}) ", replica.node, replica.is_complete ? "complete" : "incomplete");
    }
  }
  return text;
}

Result<CheckReport> SimulatedFarm::RunFileSystemCheck(size_t index) {
  NodeCheckSource source(*GetNode(index));
  return simulator_
      .TryRunTask(GetMachine(index), CheckFileSystem(source, {.compares_data = true}), 10min)
      .value_or(MakeError(ErrorCode::kTimeout, "the check did not complete in 10 minutes"));
}

}  // namespace wutong
