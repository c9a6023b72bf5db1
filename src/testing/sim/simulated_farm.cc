#include "sim/simulated_farm.h"

#include <fmt/ranges.h>

#include "cluster/controller/exit_reports.h"
#include "cluster/member/footprint_tracker.h"
#include "node/node_check_source.h"

namespace wutong::sim {
namespace {

constexpr size_t kControllerCount = 3;
constexpr uint64_t kClusterId = 1;

}  // namespace

SimulatedFarm::SimulatedFarm(FarmOptions options)
    : cluster::ClusterSimulation(options.seed, 0, kControllerCount),
      options_(std::move(options)),
      last_copy_checker_(GetSimulator(), kClusterId) {
  const size_t storage_node_count = options_.node_count - options_.diskless_node_count;
  options_.node.cluster_id = kClusterId;
  if (options_.node.journal_bytes == 0) options_.node.journal_bytes = kMiB;
  for (size_t i = 0; i < options_.node_count; ++i) {
    GetSimulator().AddMachine();
    hosts_.push_back(std::make_unique<Host>());
    if (i >= storage_node_count) continue;
    options_.disk_sizes.try_emplace(i, std::vector{options_.disk_size});
    for (const uint64_t size : options_.disk_sizes[i]) AddDisk(i, size);
  }
  options_.node.controller.initial_storage_node_count =
      std::ranges::count_if(hosts_, [](const auto& host) { return host->disk_count > 0; });
  options_.node.controllers = GetControllerAddresses();
  for (size_t i = 0; i < options_.node_count; ++i) StartNode(i);
  if (!WaitUntilHealthy()) AbortWithMessage("the cluster did not form:" + DescribeState());
}

SimulatedFarm::~SimulatedFarm() {
  for (size_t i = 0; i < hosts_.size(); ++i) KillNode(i);
}

void SimulatedFarm::StartNode(size_t index) {
  Host& host = *hosts_.at(index);
  CHECK(host.node == nullptr);
  host.start_time = GetSimulator().GetTime();
  sim_runtime::SimulatedMachine& machine = GetMachine(index);
  node::NodeEnvironment environment{machine, machine.GetNetwork()};
  environment.map_storage = &host.map_storage;
  if (IsRuleEnabled("lease_counts_pauses")) {
    environment.get_paused_time = [&host] { return host.paused_time; };
  }
  environment.open_disk = std::bind_front(OpenDisk, std::ref(machine));
  environment.wrap_store = [this, index](const std::string& path, auto store) {
    return last_copy_checker_.WrapStore(fmt::format("disk {} of node {}", path, index),
                                        GetMachine(index).GetDisk(std::stoul(path)),
                                        std::move(store));
  };
  environment.create_block_client = [this](cluster::Membership& membership) {
    if (const auto count = options_.footprint_min_disk_count)
      membership.GetFootprint().SetMinDiskCount(*count);
    return last_copy_checker_.WrapClient(membership, block::CreateBlockClient(membership));
  };
  if (IsController(index)) {
    environment.consensus_store = &machine.Adopt(CreateConsensusStore(index));
  }
  node::NodeOptions options = options_.node;
  options.controller.process = host.process = cluster::ProcessToken{++process_count_};
  options.name = host.name.value_or(machine.GetName());
  if (options_.rack_count > 0) {
    options.failure_domain = fmt::format("rack{}", index % options_.rack_count);
  }
  options.is_ephemeral = options_.are_diskless_nodes_ephemeral && host.disk_count == 0;
  options.address = machine.GetAddress();
  for (size_t i = 0; i < host.disk_count; ++i) options.disk_paths.push_back(std::to_string(i));
  host.node = &machine.Adopt(node::Node::Start(std::move(environment), std::move(options)).value());
  machine.GetScope().Spawn(RecordFailure(host));
}

Task<Result<std::shared_ptr<Disk>>> SimulatedFarm::OpenDisk(sim_runtime::SimulatedMachine& machine,
                                                            std::string path,
                                                            uint64_t /*size_if_new*/) {
  co_return std::shared_ptr<Disk>(std::shared_ptr<void>(), &machine.GetDisk(std::stoul(path)));
}

Task<> SimulatedFarm::RecordFailure(Host& host) {
  host.failure.clear();
  host.failure = (co_await host.node->WaitForFailure()).message;
}

void SimulatedFarm::KillNode(size_t index, bool is_power_loss) {
  hosts_.at(index)->node = nullptr;
  is_power_loss ? GetMachine(index).LosePower() : GetMachine(index).Kill();
}

void SimulatedFarm::CrashNode(size_t index, Duration report_delay,
                              const cluster::ReportedFiles& files) {
  KillNode(index);
  const auto send_report = [](Duration delay, Task<> report) -> Task<> {
    co_await Sleep(delay);
    co_await report;
  };
  for (size_t sender = 0; sender < GetNodeCount(); ++sender) {
    if (!HasProcess(sender)) continue;
    return GetMachine(sender).GetScope().Spawn(send_report(
        report_delay,
        cluster::ReportProcessExit(GetNode(sender)->GetRpcEndpoint(), GetControllerAddresses(),
                                   hosts_[index]->process, files)));
  }
}

void SimulatedFarm::FreezeMachine(size_t index) {
  hosts_.at(index)->freeze_time = GetSimulator().GetTime();
  GetMachine(index).Pause();
  GetMachine(index).SetClockDrift(-999'000);
  GetSimulator().GetNetwork().SetIsolated(GetMachine(index).GetNetwork(), true);
}

void SimulatedFarm::ThawMachine(size_t index, bool is_detected) {
  if (is_detected) {
    hosts_.at(index)->paused_time += GetSimulator().GetTime() - hosts_[index]->freeze_time;
  }
  GetSimulator().GetNetwork().SetIsolated(GetMachine(index).GetNetwork(), false);
  GetMachine(index).SetClockDrift(0);
  GetMachine(index).Resume();
}

cluster::Membership* SimulatedFarm::FindMembership(size_t index) {
  node::IncarnationComponents* components =
      HasProcess(index) ? GetNode(index)->GetIncarnation() : nullptr;
  return components == nullptr ? nullptr : components->membership.get();
}

std::string SimulatedFarm::AddDisk(size_t index, std::optional<uint64_t> size) {
  GetMachine(index).AddDisk(size.value_or(options_.disk_size));
  ++hosts_[index]->disk_count;
  return std::to_string(GetDiskCount(index) - 1);
}

block::DiskSnapshot SimulatedFarm::CopyDisk(size_t index) {
  const Host& host = *hosts_.at(index);
  return {GetMachine(index).GetDisk().CopyImage(), host.map_storage};
}

void SimulatedFarm::RestoreDisk(size_t index, block::DiskSnapshot snapshot) {
  Host& host = *hosts_.at(index);
  CHECK(host.node == nullptr);
  std::move(snapshot).Restore(GetMachine(index).GetDisk(), host.map_storage);
}

std::string SimulatedFarm::DescribeState() {
  constexpr size_t kMaxGroupCount = 6;
  std::string text;
  const cluster::ClusterMap* map = nullptr;
  for (size_t i = 0; i < hosts_.size(); ++i) {
    text += fmt::format("\n    node {}: ", i);
    if (!IsReady(i)) {
      text += "no incarnation " + hosts_[i]->failure;
      continue;
    }
    cluster::Membership& membership = GetMembership(i);
    if (map == nullptr || membership.GetMap().epoch > map->epoch) map = &membership.GetMap();
    text +=
        fmt::format("id={} incarnation={} epoch={} has_lease={}", membership.GetNodeId(),
                    membership.GetIncarnation(), membership.GetMap().epoch, membership.HasLease());
  }
  if (map == nullptr) return text;
  for (const auto& [id, disk] : map->disks) {
    text += fmt::format("\n    disk {}: node_id={} state={}", id, disk.node,
                        std::to_underlying(disk.state));
  }
  for (const auto& [incarnation, record] : map->incarnations) {
    if (record.state == cluster::IncarnationState::kLive) continue;
    text += fmt::format("\n    fenced incarnation {}: log_group={} recoverer={}", incarnation,
                        record.log_group.value_or(0), record.recoverer);
  }
  for (size_t id = 0, count = 0; id < map->groups.size() && count < kMaxGroupCount; ++id) {
    if (map->IsHealthy(id)) continue;
    ++count;
    const cluster::GroupRecord& group = map->groups[id];
    text += fmt::format("\n    group {}: past_write_sets=", id);
    for (const cluster::PastWriteSet& set : group.past_write_sets) {
      text += "[";
      for (const auto& [disk, version] : set.members) {
        text += fmt::format("{}({}) ", disk, version < set.end_version ? "unverified" : "verified");
      }
      text += "] ";
    }
    text += fmt::format("assigned_disks={} merge_disks={} write_set=", group.assigned_disks,
                        group.merge_disks);
    for (const cluster::Replica& replica : group.write_set) {
      text += fmt::format("{}({}) ", replica.disk, replica.is_complete ? "complete" : "incomplete");
    }
  }
  return text;
}

Result<fsck::CheckReport> SimulatedFarm::RunFileSystemCheck(size_t index,
                                                            fsck::CheckOptions options) {
  node::NodeCheckSource source(*GetNode(index));
  return GetSimulator()
      .TryRunTask(GetMachine(index), fsck::CheckFileSystem(source, std::move(options)), 10min)
      .value_or(MakeError(ErrorCode::kTimeout, "the check did not complete in 10 minutes"));
}

}  // namespace wutong::sim
