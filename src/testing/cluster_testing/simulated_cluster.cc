#include "cluster_testing/simulated_cluster.h"

namespace wutong::cluster {
namespace {

// Returns the changes that a block server would request if it had nothing to copy.
std::vector<MapChange> ListReplicaChanges(const ClusterMap& map, NodeId node) {
  MarkComplete resynced;
  MarkMerged merged;
  for (size_t id = 0; id < map.groups.size(); ++id) {
    const GroupRecord& group = map.groups[id];
    for (const cluster::Replica& replica : group.write_set) {
      if (replica.node != node || !replica.NeedsResync()) continue;
      resynced.groups.push_back({static_cast<GroupId>(id), replica.join_epoch, replica.disk});
    }
    if (!group.merge_disks.empty() && map.disks.at(group.merge_disks.front()).node == node) {
      merged.groups.push_back(
          {static_cast<GroupId>(id), group.merge_epoch, group.merge_disks.front()});
    }
  }
  std::vector<MapChange> changes;
  if (!resynced.groups.empty()) changes.emplace_back(std::move(resynced));
  if (!merged.groups.empty()) changes.emplace_back(std::move(merged));
  return changes;
}

Task<> ReportAssignedWork(Membership& membership, SimulatedClusterOptions options) {
  const ClusterMap& map = membership.GetMap();
  while (true) {
    const Epoch epoch = map.epoch;
    std::vector<MapChange> changes;
    if (options.completes_replicas) changes = ListReplicaChanges(map, membership.GetNodeId());
    for (const auto& [incarnation, record] : map.incarnations) {
      if (options.completes_recoveries && record.recoverer == membership.GetIncarnation()) {
        changes.emplace_back(MarkRecovered{incarnation});
      }
    }
    for (MapChange& change : changes) CHECK(co_await membership.ChangeMap(std::move(change)));
    co_await membership.WaitForEpoch(epoch + 1);
  }
}

}  // namespace

Task<Result<Buffer>> MemoryMapStorage::Load(std::string name) {
  if (!files.contains(name)) co_return MakeError(ErrorCode::kNotFound, "no file {:?}", name);
  co_return files[name];
}

Task<Result<>> MemoryMapStorage::Save(std::string name, Buffer contents) {
  co_await Sleep(1ms);
  files[name] = std::move(contents);
  co_return {};
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : ClusterSimulation(options.seed, options.has_separate_controllers ? options.node_count : 0,
                        options.controller_count),
      options_(options) {
  CHECK(options.has_separate_controllers || options.controller_count <= options.node_count);
  while (nodes_.size() < options.node_count || IsController(nodes_.size())) AddNode();
  for (size_t i = 1; i <= options.diskless_node_count; ++i) {
    SimulatedNode& node = nodes_[options.node_count - i];
    node.disk.reset();
    node.join_options.map_storage = nullptr;
  }
}

SimulatedCluster::~SimulatedCluster() {
  for (size_t index = 0; index < nodes_.size(); ++index) Kill(index);
}

size_t SimulatedCluster::AddNode() {
  const size_t index = nodes_.size();
  SimulatedNode& node =
      nodes_.emplace_back(index, GetSimulator().AddMachine(fmt::format("node{}", index)));
  node.join_options = {.name = node.machine.GetName(),

                       .map_storage = &node.map_storage};
  node.join_options.is_controller = IsController(index);
  node.disk->status.uuid = index + 1;
  ready_flags_.push_back(false);
  return index;
}

bool SimulatedCluster::StartAll(Duration timeout) {
  for (SimulatedNode& node : nodes_) {
    if (!node.rpc) Start(node.index);
  }
  return WaitUntil(
      [this] {
        return std::ranges::all_of(nodes_, [this](const SimulatedNode& node) {
          return IsReady(node.index) || !IsMember(node.index);
        });
      },
      timeout);
}

void SimulatedCluster::Start(size_t index) {
  SimulatedNode& node = GetNode(index);
  CHECK(!node.rpc);
  sim_runtime::SimulatedMachine& machine = node.machine;
  node.rpc = rpc::CreateRpcEndpoint(machine, machine.GetNetwork(), machine.GetAddress(),
                                    machine.GetAddress(), /*authenticator=*/nullptr)
                 .value();
  node.join_error.reset();
  node.disks = std::make_unique<cluster::LocalDisks>();
  node.join_options.disks = node.disks.get();
  if (node.disk) CHECK(node.disks->SetDisk("disk", node.disk));
  if (node.join_options.is_controller) {
    node.consensus_store = CreateConsensusStore(index);
    node.controller = StartController(machine, *node.rpc, *node.consensus_store,
                                      {.replica_count = options_.replica_count,
                                       .initial_storage_node_count = static_cast<uint32_t>(
                                           options_.node_count - options_.diskless_node_count),
                                       .backfill_delay = options_.backfill_delay});
  }
  if (IsMember(index)) machine.GetScope().Spawn(RunProcess(node));
}

Task<> SimulatedCluster::RunProcess(SimulatedNode& node) {
  if (start_process) node.process_objects = co_await start_process(node);
  Incarnation first_incarnation = 0;
  while (true) {
    JoinOptions options = node.join_options;
    options.controllers = GetControllerAddresses();
    options.oldest_awaited_incarnation = first_incarnation;
    auto joined = co_await JoinCluster(*node.rpc, std::move(options));
    if (!joined) {
      node.join_error = joined.error();
      co_return;
    }
    node.membership = *std::move(joined);
    Membership& membership = *node.membership;
    if (first_incarnation == 0) first_incarnation = membership.GetIncarnation();
    while (membership.GetMap().groups.empty() && !membership.GetFencedEvent().IsSet()) {
      co_await membership.GetChangeCondition().Wait();
    }
    if (!membership.GetFencedEvent().IsSet()) {
      if (start_incarnation) node.components = start_incarnation(node);
      if (options_.completes_replicas || options_.completes_recoveries) {
        membership.GetScope().Spawn(ReportAssignedWork(membership, options_));
      }
      ready_flags_[node.index] = true;
      co_await membership.GetFencedEvent().Wait();
    }
    EndIncarnation(node);
    co_await node.disks->SaveSeals(node.join_options.map_storage);
  }
}

void SimulatedCluster::Kill(size_t index) {
  GetMachine(index).Kill();
  EndProcess(GetNode(index));
}

void SimulatedCluster::LosePower(size_t index) {
  GetMachine(index).LosePower();
  EndProcess(GetNode(index));
}

void SimulatedCluster::EndIncarnation(SimulatedNode& node) {
  ready_flags_[node.index] = false;
  if (node.membership) node.membership->GetScope().Close();
  node.components.reset();
  node.membership.reset();
}

void SimulatedCluster::EndProcess(SimulatedNode& node) {
  EndIncarnation(node);
  node.disks.reset();
  node.process_objects.reset();
  node.controller.reset();
  node.consensus_store.reset();
  node.rpc.reset();
}

}  // namespace wutong::cluster
