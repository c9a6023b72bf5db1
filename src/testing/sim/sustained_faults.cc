// The faults of FaultInjector that are the only one of their seed, and whose effects are checked
// while they last.
#include <fmt/ranges.h>

#include <ranges>

#include "runtime/combinators.h"
#include "sim/fault_injector.h"

namespace wutong::sim {
namespace {

// Changes that free nothing come first, and may be refused.
Task<Result<>> ChangeAndRemoveFiles(fs::FileSystem& file_system, fs::InodeNumber directory,
                                    std::vector<std::string> names, size_t& step_count) {
  for (const std::string& name : names) {
    ++step_count;
    const fs::Entry entry = CO_TRY(co_await file_system.Lookup(directory, name));
    if (entry.attributes.inode == 0) continue;
    const auto result = co_await file_system.SetAttributes(entry.attributes.inode, {.mode = 0600});
    if (!result && result.error().posix_errno != ENOSPC) co_return std::unexpected(result.error());
  }
  for (const std::string& name : names) {
    ++step_count;
    const auto result = co_await file_system.Unlink(directory, name);
    if (!result && result.error().posix_errno != ENOENT) co_return std::unexpected(result.error());
  }
  co_return {};
}

// Returns once `get_step_count` has stayed the same for `timeout`.
Task<> WaitForStall(std::function<size_t()> get_step_count, Duration timeout) {
  size_t step_count = get_step_count();
  for (Duration stall_time = 0s; stall_time < timeout;) {
    co_await Sleep(1s);
    stall_time =
        std::exchange(step_count, get_step_count()) == get_step_count() ? stall_time + 1s : 0s;
  }
}

// The write-back of a few nodes keeps too little in flight for a backlog.
Task<> WriteAndDiscardBlock(node::IncarnationComponents& components, BlockNumber number,
                            Buffer data) {
  cluster::VersionClock& clock = components.membership->GetVersionClock();
  std::vector<Block> blocks{MakeBlock(number, clock.IssueVersion(), std::move(data))};
  CHECK(co_await components.block_client->Write(blocks, {.is_file_data = true}));
  blocks = {MakeTombstone({number, 1}, clock.IssueVersion())};
  CHECK(co_await components.block_client->Write(blocks));
}

}  // namespace

// If no storage node can relay for `node`, one end of each link may be evicted. Every other node
// must continue.
void FaultInjector::SustainBlockedLinks(size_t node) {
  constexpr Duration kMaxStall = 20s;
  constexpr Duration kMaxRelayedStall = 6s;
  if (random_.GenerateBool()) node = farm_.FindActiveController().value();
  const Duration duration = random_.GenerateDuration(30s, 90s);
  const uint64_t directions = random_.SelectValue({1, 2, 3});
  const Duration start_time = simulator_.GetTime();
  const Incarnation last_incarnation = farm_.GetLatestMap().last_incarnation;
  std::set<size_t> peers;
  for (size_t peer = 0; peer < farm_.GetNodeCount(); ++peer) {
    if (peer == node || random_.GenerateBool()) continue;
    peers.insert(peer);
    if ((directions & 1) != 0) BlockLink(node, peer, duration);
    if ((directions & 2) != 0) BlockLink(peer, node, duration);
  }
  RunUntilFaultsEnd();

  const auto is_relay = [&](size_t index) {
    return index != node && !peers.contains(index) && farm_.HasDisk(index);
  };
  if (std::ranges::any_of(std::views::iota(size_t{0}, farm_.GetNodeCount()), is_relay)) {
    Duration longest_call{};
    for (const Operation& operation : workload_.GetHistory().operations) {
      const Duration end_time = operation.end ? operation.end->time : simulator_.GetTime();
      longest_call = std::max(longest_call, end_time - std::max(start_time, operation.start.time));
    }
    const cluster::ClusterMap& map = farm_.GetLatestMap();
    const bool has_fence = map.last_incarnation != last_incarnation ||
                           std::ranges::count(map.nodes | std::views::values, 0,
                                              &cluster::NodeRecord::incarnation) > 0;
    if (longest_call < kMaxRelayedStall && !has_fence) return;
    return violations_.push_back(
        fmt::format("leased_nodes_are_routable: node {} has no link to nodes {}: directions={} "
                    "longest_call_ms={} has_fence={}",
                    node, peers, directions, longest_call / 1ms, has_fence));
  }

  std::set<size_t> stalled_nodes;
  for (const Operation& operation : workload_.GetHistory().operations) {
    if (!operation.end && operation.start.time + kMaxStall < simulator_.GetTime()) {
      stalled_nodes.insert(operation.node);
    }
  }
  if (stalled_nodes == std::set{node} || std::ranges::includes(peers, stalled_nodes)) return;
  violations_.push_back(
      fmt::format("nodes {} stall while node {} has no link to nodes {}: directions={}{}",
                  stalled_nodes, node, peers, directions, farm_.DescribeState()));
}

// A backlog of several seconds is no reason to take a disk offline.
void FaultInjector::SustainDiskBacklog(size_t /*node*/) {
  if (!farm_.WaitUntilHealthy()) return;
  const Epoch epoch = farm_.GetLatestMap().epoch;
  const uint64_t rate = random_.SelectValue({4 * kMiB, 8 * kMiB});
  for (size_t node = 0; node < farm_.GetNodeCount(); ++node) {
    LogFault("limited disk bandwidth", node);
    for (size_t index = 0; index < farm_.GetDiskCount(node); ++index) {
      farm_.GetMachine(node).GetDisk(index).GetOptions().bytes_per_second = rate;
    }
  }
  const Buffer data = Buffer::CopyFrom(std::string(kMaxBlockSize, 'x'));
  for (uint64_t index = 1; index <= 8 * rate / data.size(); ++index) {
    node::IncarnationComponents& components =
        *farm_.GetNode(index % farm_.GetNodeCount())->GetIncarnation();
    components.membership->GetScope().Spawn(WriteAndDiscardBlock(
        components, MakeBlockNumber(0, block::kFirstCommitRecordIndex - index), data));
  }
  RunFor(30s);
  for (const auto& [id, disk] : farm_.GetLatestMap().disks) {
    if (disk.state == cluster::DiskState::kOnline && disk.attach_epoch <= epoch) continue;
    violations_.push_back(
        fmt::format("disk {} went offline without a fault: bytes_per_second={}", id, rate));
  }
}

// Removals must not wait for the return of the node.
void FaultInjector::SustainOutageOfFullCluster(size_t node) {
  // For each file. The number of files and the latency of the disks depend on the seed.
  constexpr Duration kStepTimeout = 30s;
  const size_t client = (node + 1) % farm_.GetNodeCount();
  sim_runtime::SimulatedMachine& machine = farm_.GetMachine(client);
  fs::FileSystem& file_system = farm_.GetFileSystem(client);
  const fs::InodeNumber directory = workload_.BeginFillingDisks();
  LogFault("full disks", client);
  size_t step_count = 0;
  const auto run_until_stall = [&](auto task) {
    const auto get_step_count = [&] { return filler_names_.size() + step_count; };
    return simulator_.RunTask(
        machine, RunUntil(std::move(task), WaitForStall(get_step_count, kStepTimeout)));
  };
  if (!run_until_stall(WriteInlineFillerFiles(file_system, directory))) {
    return violations_.push_back("writes to full disks stall:" + farm_.DescribeState());
  }
  KillNode(node);
  const std::optional<Result<>> result =
      run_until_stall(ChangeAndRemoveFiles(file_system, directory, filler_names_, step_count));
  if (result && *result) return;
  violations_.push_back(fmt::format("removals from full disks fail while node {} is down: {}{}",
                                    node, result ? DescribeError(result->error()) : "timeout",
                                    farm_.DescribeState()));
}

}  // namespace wutong::sim
