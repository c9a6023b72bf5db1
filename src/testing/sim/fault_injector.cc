#include "sim/fault_injector.h"

#include <sys/stat.h>

namespace wutong::sim {
namespace {

// The margin of a lease covers two clocks that drift by this much in opposite directions.
constexpr int64_t kMaxDriftPartsPerMillion = 100'000;

Task<> RemoveFiles(fs::FileSystem& file_system, fs::InodeNumber directory,
                   std::vector<std::string> names) {
  for (const std::string& name : names) std::ignore = co_await file_system.Unlink(directory, name);
}

// Writes and flushes until that fails.
Task<> WriteFillerFile(fs::FileSystem& file_system, fs::InodeNumber directory, std::string name,
                       size_t write_size) {
  const Result<fs::OpenedFile> file = co_await file_system.Create(directory, name, {S_IFREG});
  if (!file) co_return;
  const Buffer data = Buffer::CopyFrom(std::string(write_size, 'x'));
  while (co_await file_system.Write({.handle = file->handle, .data = data})) {
    if (!co_await file_system.Flush(file->handle)) break;
  }
  co_await file_system.Close(file->handle);
}

}  // namespace

FaultInjector::FaultInjector(SimulatedFarm& farm, RandomWorkload& workload)
    : farm_(farm),
      workload_(workload),
      simulator_(farm.GetSimulator()),
      random_(simulator_.GetRandom()()) {
  // Wide ranges reorder events that are otherwise always in the same order.
  simulator_.GetNetwork().GetOptions().max_latency =
      random_.SelectValue<Duration>({200us, 200us, 3ms});
  for (size_t node = 0; node < farm_.GetNodeCount() && farm_.HasDisk(node); ++node) {
    farm_.GetMachine(node).GetDisk().GetOptions().max_latency =
        random_.SelectValue<Duration>({300us, 300us, 300us, 10ms});
  }

  using Self = FaultInjector;
  if (const auto fault = SelectSustainedFault(simulator_.GetSeed())) {
    constexpr std::array kFaults{&Self::SustainBlockedLinks, &Self::SustainDiskBacklog,
                                 &Self::SustainOutageOfFullCluster};
    faults_ = {kFaults.at(std::to_underlying(*fault))};
    return;
  }
  if (random_.GenerateBool(0.04)) {
    // With the other replica down, a read of a corrupt block may fail.
    faults_ = {&Self::FlipBits, &Self::FlipBits, &Self::ResetConnections, &Self::SkewClock};
    return;
  }
  if (random_.GenerateBool(0.1)) faults_ = {&Self::DelayFrames};
  while (faults_.empty()) {
    for (const Fault fault :
         {&Self::KillNode,     &Self::CutPowerOfNode, &Self::CutPowerOfCluster,
          &Self::StopNode,     &Self::ReplaceDisk,    &Self::PauseNode,
          &Self::PauseNode,    &Self::IsolateNode,    &Self::PartitionCluster,
          &Self::BlockLinks,   &Self::HangDisk,       &Self::ResetConnections,
          &Self::DelayNode,    &Self::DegradeNetwork, &Self::SkewClock,
          &Self::DrainNode,    &Self::StallConsensus, &Self::FailDisk,
          &Self::SlowDownDisk, &Self::AddStorageNode, &Self::RollBackConsensus}) {
      faults_.insert(faults_.end(), random_.SelectValue<size_t>({0, 0, 1, 3}), fault);
    }
  }
  if (simulator_.GetSeed() >= kFirstDiskChangeSeed) {
    for (const Fault fault :
         {&Self::AddDisk, &Self::DrainDisk, &Self::ReopenDisk, &Self::ChangeReplicaCount}) {
      faults_.insert(faults_.end(), random_.SelectValue<size_t>({0, 1, 3, 6}), fault);
    }
  }
  if (simulator_.GetSeed() >= kFirstLongFaultSeed) {
    faults_.insert(faults_.end(), random_.SelectValue<size_t>({0, 1, 3}),
                   &Self::LimitDiskBandwidth);
  }
  const bool is_large_farm = simulator_.GetSeed() >= kFirstLargeFarmSeed;
  if (!is_large_farm || random_.GenerateBool(0.25)) AddRareFaults();
  if (simulator_.GetSeed() >= kFirstLinkFailureSeed) {
    const auto task_cost = random_.SelectValue<Duration>({0us, 3us, 30us});
    for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
      farm_.GetMachine(node).SetTaskCost(task_cost * (random_.GenerateBool(0.1) ? 5 : 1));
    }
  }
  if (is_large_farm) {
    const size_t weight = 1 + (faults_.size() / 8);
    for (const Fault fault : {&Self::TerminateEphemeralNodes, &Self::RunConcurrentCommands,
                              &Self::FailSomeLinks, &Self::SlowDownNode}) {
      faults_.insert(faults_.end(), weight * random_.SelectValue<size_t>({0, 1, 1, 3}), fault);
    }
  }
  if (farm_.GetDiskSize() <= kSmallDiskSize) {
    faults_.insert(faults_.end(), faults_.size(), &Self::FillDisks);
  }
}

// Each range of seeds gives most of the weight to the faults that it has added.
void FaultInjector::AddRareFaults() {
  using Self = FaultInjector;
  if (simulator_.GetSeed() >= kFirstDegradedSeed) {
    faults_.insert(faults_.end(), random_.SelectValue<size_t>({0, 1, 3}), &Self::RemoveStoppedNode);
    // After a rollback of etcd, a merge needs two intact disks of each write set.
    const bool damages_pages = random_.GenerateBool(0.7);
    std::erase(faults_, damages_pages ? &Self::RollBackConsensus : &Self::ReplaceDisk);
    faults_.insert(
        faults_.end(), 1 + (faults_.size() / 2),
        damages_pages ? &Self::DamageBesideAbsentReplica : &Self::RollBackDegradedConsensus);
  }
  if (simulator_.GetSeed() >= kFirstSlowNodeSeed) {
    faults_.insert(faults_.end(), faults_.size(), &Self::SlowDownNode);
  }
  if (simulator_.GetSeed() >= kFirstLinkFailureSeed) {
    faults_.insert(faults_.end(), faults_.size(), &Self::FailSomeLinks);
  }
}

void FaultInjector::Run() {
  for (size_t count = 1 + random_.GenerateIndex(random_.SelectValue({3, 6, 6, 16})); count > 0;
       --count) {
    InjectFault();
    if (SelectSustainedFault(simulator_.GetSeed())) break;
  }
  RunUntilFaultsEnd();
  if (has_damaged_pages_ && simulator_.GetSeed() >= kFirstDegradedSeed)
    ReplaceDiskThatDoesNotOpen();
  RemoveFillerFiles();
  workload_.StartBursts();
  RunFor(random_.GenerateDuration(10ms, 1s));
  if (reversals_.empty()) return;
  // The requests so far may be lost or still pending, and too few nodes cannot become healthy.
  RunFor(kOperatorTimeout);
  for (const cluster::OperatorChange& change : reversals_) RequestChange(change);
}

void FaultInjector::InjectFault() {
  std::optional<size_t> node;
  if (!ends_.empty() && random_.GenerateBool(0.4)) {
    node = WaitForRepair();
  } else {
    workload_.StartBursts();
    RunFor(random_.GenerateDuration(0s, random_.SelectValue<Duration>({10ms, 1s, 4s, 8s})));
  }
  if (!node || random_.GenerateBool()) node = random_.GenerateIndex(farm_.GetNodeCount());
  if (const size_t stride = workload_.GetClientNodeStride(); stride > 1 && random_.GenerateBool()) {
    *node -= *node % stride;
  }
  if (random_.GenerateBool(0.9)) workload_.StartBursts();
  RunFor(
      random_.GenerateDuration(0s, random_.SelectValue<Duration>({1ms, 3ms, 10ms, 30ms, 100ms})));
  (this->*faults_[random_.GenerateIndex(faults_.size())])(*node);
}

void FaultInjector::RunFor(Duration duration) {
  const Duration end_time = simulator_.GetTime() + duration;
  while (!ends_.empty() && ends_.begin()->first <= end_time) {
    const auto end = ends_.extract(ends_.begin());
    simulator_.RunFor(end.key() - simulator_.GetTime());
    CheckInstalledMaps();
    end.mapped()();
  }
  simulator_.RunFor(end_time - simulator_.GetTime());
}

void FaultInjector::RunUntilFaultsEnd() {
  while (!ends_.empty()) RunFor(ends_.begin()->first - simulator_.GetTime());
}

std::optional<size_t> FaultInjector::WaitForRepair() {
  std::vector<Epoch> epochs(farm_.GetNodeCount());
  for (const Duration deadline = simulator_.GetTime() + 8s; simulator_.GetTime() < deadline;) {
    RunFor(1ms);
    for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
      if (!farm_.IsReady(node)) continue;
      const cluster::Membership& membership = farm_.GetMembership(node);
      const cluster::ClusterMap& map = membership.GetMap();
      const Epoch previous_epoch = std::exchange(epochs[node], map.epoch);
      if (previous_epoch == 0 || previous_epoch == map.epoch) continue;
      for (const auto& [incarnation, record] : map.incarnations) {
        if (record.recoverer == membership.GetIncarnation()) return node;
      }
      for (const cluster::GroupRecord& group : map.groups) {
        for (const cluster::Replica& replica : group.write_set) {
          if (replica.node == membership.GetNodeId() && replica.NeedsResync()) return node;
        }
      }
    }
  }
  return std::nullopt;
}

Duration FaultInjector::SelectDuration() {
  if (simulator_.GetSeed() >= kFirstLongFaultSeed && random_.GenerateBool(0.2)) {
    return random_.GenerateDuration(30s, 90s);
  }
  return random_.GenerateDuration(100ms, random_.SelectValue<Duration>({1s, 5s, 8s, 20s}));
}

void FaultInjector::ScheduleEnd(Duration delay, std::function<void()> end) {
  ends_.emplace(simulator_.GetTime() + delay, std::move(end));
}

void FaultInjector::LogFault(std::string_view description, size_t node) {
  Log(LogLevel::kInfo, "[{:.6f}] fault: {}, node {}", simulator_.GetTime() / 1.0s, description,
      node);
}

void FaultInjector::EndProcess(size_t node, bool is_power_loss) {
  if (farm_.GetNode(node) == nullptr) return;
  LogFault(is_power_loss ? "power loss" : "kill", node);
  if (!is_power_loss && random_.GenerateBool(0.7)) {
    farm_.CrashNode(node, random_.GenerateDuration(0s, random_.GenerateBool(0.8) ? 5ms : 10s));
  } else {
    farm_.KillNode(node, is_power_loss);
  }
  ScheduleEnd(SelectDuration(), [this, node] {
    LogFault("restart", node);
    workload_.RestartNode(node);
  });
}

void FaultInjector::KillNode(size_t node) { EndProcess(node, false); }

void FaultInjector::CutPowerOfNode(size_t node) { EndProcess(node, true); }

void FaultInjector::CutPowerOfCluster(size_t /*node*/) {
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) EndProcess(node, true);
}

void FaultInjector::StopNode(size_t node) {
  if (farm_.GetNode(node) == nullptr) return;
  LogFault("orderly stop", node);
  workload_.Unmount(node);
  sim_runtime::SimulatedMachine& machine = farm_.GetMachine(node);
  const bool waits_for_replicas = random_.GenerateBool(0.8);
  // A stop that stalls is killed.
  simulator_.TryRunTask(machine, farm_.GetNode(node)->Leave(waits_for_replicas), 2s);
  EndProcess(node, false);
}

void FaultInjector::ReplaceDisk(size_t node) {
  if (!farm_.HasDisk(node)) return;
  if (damaged_node_ && !has_damaged_pages_ && ends_.empty() && farm_.IsHealthy())
    damaged_node_.reset();
  if (damaged_node_.value_or(node) != node) return;
  if (random_.GenerateBool()) {
    LogFault("disk snapshot", node);
    old_disks_[node] = farm_.CopyDisk(node);
    workload_.StartBursts();
    RunFor(SelectDuration());
  }
  damaged_node_ = node;
  if (random_.GenerateBool(0.3)) CutPowerOfCluster(node);
  EndProcess(node, random_.GenerateBool());
  LogFault(old_disks_.contains(node) ? "old disk" : "empty disk", node);
  farm_.RestoreDisk(node, old_disks_.contains(node) ? old_disks_[node] : block::DiskSnapshot());
}

// The node gets home groups, and replicas of other groups move to it.
void FaultInjector::AddStorageNode(size_t /*node*/) {
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
    if (farm_.HasDisk(node)) continue;
    EndProcess(node, false);
    LogFault("first disk", node);
    farm_.AddDisk(node);
    return;
  }
}

size_t FaultInjector::SelectDisk(size_t node) {
  const size_t count = farm_.GetDiskCount(node);
  return count == 1 ? 0 : random_.GenerateIndex(count);
}

void FaultInjector::PauseNode(size_t node) {
  if (farm_.GetNode(node) == nullptr) return;
  LogFault("pause", node);
  farm_.GetMachine(node).Pause();
  ScheduleEnd(SelectDuration(), [this, node] {
    LogFault("resume", node);
    farm_.GetMachine(node).Resume();
    if (random_.GenerateBool()) workload_.StartBursts();
  });
}

void FaultInjector::BlockLink(size_t source, size_t destination, Duration duration) {
  const auto set_blocked = [this, source, destination](bool is_blocked) {
    LogFault(fmt::format("{} the link to node {}", is_blocked ? "block" : "unblock", destination),
             source);
    simulator_.GetNetwork().SetBlocked(farm_.GetMachine(source).GetNetwork(),
                                       farm_.GetMachine(destination).GetNetwork(), is_blocked);
  };
  set_blocked(true);
  ScheduleEnd(duration, [set_blocked] { set_blocked(false); });
}

void FaultInjector::IsolateNode(size_t node) {
  const Duration duration = SelectDuration();
  const uint64_t directions = random_.SelectValue({1, 2, 3, 3});
  for (size_t peer = 0; peer < farm_.GetNodeCount(); ++peer) {
    if (peer != node && (directions & 1) != 0) BlockLink(node, peer, duration);
    if (peer != node && (directions & 2) != 0) BlockLink(peer, node, duration);
  }
}

void FaultInjector::PartitionCluster(size_t /*node*/) {
  const Duration duration = SelectDuration();
  const uint64_t sides = random_();
  const bool is_one_way = random_.GenerateBool(0.3);
  for (size_t first = 0; first < farm_.GetNodeCount(); ++first) {
    for (size_t second = 0; second < farm_.GetNodeCount(); ++second) {
      if ((sides >> first & 1) <= (sides >> second & 1)) continue;
      BlockLink(first, second, duration);
      if (!is_one_way) BlockLink(second, first, duration);
    }
  }
}

void FaultInjector::BlockLinks(size_t node) {
  const size_t node_count = farm_.GetNodeCount();
  const size_t peer = (node + 1 + random_.GenerateIndex(node_count - 1)) % node_count;
  const Duration duration = SelectDuration();
  BlockLink(node, peer, duration);
  if (random_.GenerateBool()) BlockLink(peer, node, duration);
}

void FaultInjector::HangDisk(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("disk hangs", node);
  sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk(SelectDisk(node));
  disk.SetHung(true);
  ScheduleEnd(SelectDuration(), [this, node, &disk] {
    LogFault("disk resumes", node);
    disk.SetHung(false);
  });
}

void FaultInjector::FailDisk(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("disk fails", node);
  sim_runtime::SimulatedDisk& disk = farm_.GetMachine(node).GetDisk(SelectDisk(node));
  disk.SetFailing(true);
  // A store does not resume after an I/O error, so the operator restarts the node.
  ScheduleEnd(SelectDuration(), [this, node, &disk] {
    disk.SetFailing(false);
    EndProcess(node, true);
  });
}

void FaultInjector::SlowDownDisk(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("slow disk", node);
  Duration& max_latency = farm_.GetMachine(node).GetDisk().GetOptions().max_latency;
  max_latency = random_.SelectValue<Duration>({50ms, 1s, 6s});
  ScheduleEnd(SelectDuration(),
              [&max_latency] { max_latency = sim_runtime::SimulatedDiskOptions().max_latency; });
}

void FaultInjector::LimitDiskBandwidth(size_t node) {
  if (!farm_.HasDisk(node)) return;
  LogFault("limited disk bandwidth", node);
  uint64_t& rate = farm_.GetMachine(node).GetDisk(SelectDisk(node)).GetOptions().bytes_per_second;
  rate = random_.SelectValue({100 * kKiB, kMiB, 10 * kMiB});
  ScheduleEnd(SelectDuration(), [&rate] { rate = 0; });
}

void FaultInjector::StallConsensus(size_t node) {
  LogFault("consensus store stalls", node);
  const Duration duration = SelectDuration();
  farm_.StallConsensus(duration);
  ScheduleEnd(duration, [] {});
}

// Nodes save the map once a second, so the power fails only when it has been stable for longer.
void FaultInjector::RollBackConsensus(size_t node) {
  const cluster::MemoryConsensusState old_state =
      random_.GenerateBool(0.8) ? farm_.GetConsensusState() : cluster::MemoryConsensusState();
  KillNode(node);
  RunUntilFaultsEnd();
  if (!farm_.WaitUntilHealthy(10s)) return;
  RunFor(3s);
  workload_.StartBursts();
  RunFor(random_.GenerateDuration(0s, 30ms));
  if (!farm_.IsHealthy()) return;
  CutPowerOfCluster(node);
  LogFault("old consensus store", node);
  farm_.GetConsensusState() = old_state;
  // The merge needs two intact disks of each write set.
  RunUntilFaultsEnd();
  std::ignore = farm_.WaitUntilHealthy();
}

// Other faults, recoveries and resyncs can be in progress before and after the power loss.
void FaultInjector::RollBackDegradedConsensus(size_t node) {
  const cluster::MemoryConsensusState old_state =
      random_.GenerateBool(0.8) ? farm_.GetConsensusState() : cluster::MemoryConsensusState();
  KillNode(node);
  workload_.StartBursts();
  RunFor(SelectDuration());
  CutPowerOfCluster(node);
  LogFault("old consensus store", node);
  farm_.GetConsensusState() = old_state;
}

void FaultInjector::FillDisks(size_t node) {
  if (farm_.GetNode(node) == nullptr || farm_.GetMachine(node).IsPaused()) return;
  LogFault("full disks", node);
  if (simulator_.GetSeed() >= kFirstLongFaultSeed && random_.GenerateBool()) {
    farm_.GetMachine(node).GetScope().Spawn(
        WriteInlineFillerFiles(farm_.GetFileSystem(node), workload_.BeginFillingDisks()));
    return ScheduleEnd(SelectDuration(), [] {});
  }
  filler_names_.push_back(std::to_string(filler_names_.size()));
  farm_.GetMachine(node).GetScope().Spawn(
      WriteFillerFile(farm_.GetFileSystem(node), workload_.BeginFillingDisks(),
                      filler_names_.back(), random_.SelectValue({256 * kKiB, kMiB})));
  ScheduleEnd(SelectDuration(), [] {});
}

// Their data is in their inodes, so it passes through the log.
Task<> FaultInjector::WriteInlineFillerFiles(fs::FileSystem& file_system,
                                             fs::InodeNumber directory) {
  const Buffer data = Buffer::CopyFrom(std::string(7000, 'x'));
  for (const std::shared_ptr<bool> is_filling = is_filling_; *is_filling;) {
    filler_names_.push_back(std::to_string(filler_names_.size()));
    const auto file = co_await file_system.Create(directory, filler_names_.back(), {S_IFREG});
    if (!file) break;
    const bool is_written = co_await file_system.Write({.handle = file->handle, .data = data}) &&
                            co_await file_system.Flush(file->handle);
    co_await file_system.Close(file->handle);
    if (!is_written) break;
  }
}

// A removal that stalls shows as a stall of the clients or of the final check.
void FaultInjector::RemoveFillerFiles() {
  *is_filling_ = false;
  constexpr size_t kMaxTaskCount = 16;
  std::map<size_t, std::vector<std::string>> names_by_task;
  for (size_t index = 0; index < filler_names_.size(); ++index) {
    names_by_task[index % kMaxTaskCount].push_back(filler_names_[index]);
  }
  for (const auto& [task_index, names] : names_by_task) {
    farm_.GetMachine(0).GetScope().Spawn(
        RemoveFiles(farm_.GetFileSystem(0), workload_.BeginFillingDisks(), names));
  }
}

void FaultInjector::ResetConnections(size_t node) {
  LogFault("connection reset", node);
  farm_.GetMachine(node).GetNetwork().ResetConnections();
}

void FaultInjector::DelayNode(size_t node) {
  LogFault("latency", node);
  sim_runtime::SimulatedHost& host = farm_.GetMachine(node).GetNetwork();
  host.SetExtraLatency(random_.GenerateDuration(1ms, random_.SelectValue<Duration>({20ms, 2s})));
  ScheduleEnd(SelectDuration(), [&host] { host.SetExtraLatency(0s); });
}

void FaultInjector::DegradeNetwork(size_t node) {
  LogFault("delay spikes and resets on all links", node);
  sim_runtime::SimulatedNetworkOptions& options = simulator_.GetNetwork().GetOptions();
  options.spike_probability = random_.SelectValue({0.0, 0.01, 0.1});
  options.max_spike_delay = random_.SelectValue<Duration>({20ms, 500ms, 4s});
  options.reset_probability = random_.SelectValue({0.0, 0.003, 0.03});
  ScheduleEnd(SelectDuration(),
              [&options] { options.spike_probability = options.reset_probability = 0; });
}

// Spikes that outlast a write-back but no lease, under load: grants cross releases and changes.
void FaultInjector::DelayFrames(size_t node) {
  LogFault("short delay spikes on all links", node);
  sim_runtime::SimulatedNetworkOptions& options = simulator_.GetNetwork().GetOptions();
  options.spike_probability = random_.SelectValue({0.01, 0.03, 0.1});
  options.max_spike_delay = random_.SelectValue<Duration>({5ms, 400ms, 400ms});
  for (int i = 0; i < 8; ++i) {
    workload_.StartBursts();
    RunFor(random_.GenerateDuration(0s, 1s));
  }
  options.spike_probability = 0;
}

void FaultInjector::SkewClock(size_t node) {
  LogFault("clock drift and wall clock jump", node);
  sim_runtime::SimulatedMachine& machine = farm_.GetMachine(node);
  machine.SetClockDrift(random_.SelectValue({-kMaxDriftPartsPerMillion, kMaxDriftPartsPerMillion}));
  machine.SetWallClockOffset(random_.GenerateDuration(-24h, 24h));
}

}  // namespace wutong::sim
