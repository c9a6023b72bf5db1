#include "sim/link_failure_scenario.h"

#include <cmath>

#include "cluster/link_state.h"
#include "cluster_testing/link_invariants.h"
#include "runtime/combinators.h"
#include "sim/path_client.h"

namespace wutong::sim {
namespace {

constexpr size_t kControllerCount = 3;
constexpr size_t kRackCount = 8;
constexpr Duration kConnectTimePerNode = 125ms;  // Of `connects_in_advance`.
constexpr Duration kWarmUpTime = 6s;
constexpr Duration kBaselineTime = 2s;
constexpr Duration kSampleInterval = 100ms;

FarmOptions MakeFarmOptions(const LinkFailureOptions& options) {
  FarmOptions farm{.seed = options.seed,
                   .node_count = kControllerCount + options.storage_node_count,
                   .disk_size = 64 * kGiB,
                   .node = {.connects_in_advance = true},
                   .rack_count = kRackCount};
  for (size_t index = 0; index < kControllerCount; ++index) farm.disk_sizes[index] = {};
  return farm;
}

}  // namespace

LinkFailureScenario::LinkFailureScenario(const LinkFailureOptions& options)
    : options_(options), random_(options.seed), farm_(MakeFarmOptions(options)) {
  sim_runtime::SimulatedNetworkOptions& network = farm_.GetSimulator().GetNetwork().GetOptions();
  network.min_latency = 1ms;
  network.max_latency = 1500us;
  farm_.GetSimulator().RunFor(farm_.GetNodeCount() * kConnectTimePerNode);
  const PathClient client(farm_.GetFileSystem(0));
  for (size_t index = 0; index < options.directory_count; ++index) {
    CHECK(farm_.RunTask(0, client.MakeDirectory(fmt::format("/shot{}", index))));
  }
  for (size_t index = kControllerCount; index < farm_.GetNodeCount(); ++index) {
    if (blocked_peers_.size() < options.faulty_node_count) blocked_peers_[index] = {};
    for (size_t task = 0; task < options.task_count; ++task) {
      const Duration start_delay = options.publish_interval *
                                   (task * farm_.GetNodeCount() + index) /
                                   (options.task_count * farm_.GetNodeCount());
      farm_.GetMachine(index).GetScope().Spawn(PublishFiles(index, start_delay));
    }
  }
  for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
    farm_.GetMachine(index).SetTaskCost(options.task_cost);
  }
  farm_.GetSimulator().RunFor(kWarmUpTime + kBaselineTime);
}

LinkFailureResult LinkFailureScenario::RunFault() {
  LinkFailureResult result;
  std::map<NodeId, Incarnation> incarnations;
  const Duration start_time = GetTime();
  const Duration first_cpu_time = SumCpuTime();
  for (Duration elapsed{}; elapsed < options_.duration; elapsed += kSampleInterval) {
    if (elapsed % options_.change_interval == 0s) ChangeBlockedLinks();
    farm_.GetSimulator().RunFor(kSampleInterval);
    const cluster::ClusterMap& map = farm_.GetLatestMap();
    if (const auto violation = cluster::CheckRolesOfImpairedNodes(map))
      AbortWithMessage(*violation);
    for (const auto& [id, node] : map.nodes) {
      const Incarnation previous = std::exchange(incarnations[id], node.incarnation);
      if (previous == 0 || previous == node.incarnation) continue;
      ++(IsFaulty(farm_.GetIndex(id)) ? result.faulty_fence_count : result.healthy_fence_count);
    }
    result.max_unavailable_group_count = std::max<size_t>(
        result.max_unavailable_group_count,
        std::ranges::count(map.groups, nullptr, &cluster::GroupRecord::FindPrimaryReplica));
  }
  for (const auto& [id, node] : farm_.GetLatestMap().nodes) {
    (IsFaulty(farm_.GetIndex(id)) ? result.faulty_demotion_count : result.healthy_demotion_count) +=
        cluster::HasFailingLinks(node);
  }
  SummarizePublishes(start_time, result);
  result.cpu_share =
      1.0 * (SumCpuTime() - first_cpu_time) / (options_.duration * farm_.GetNodeCount());
  farm_.GetSimulator().GetNetwork().Heal();
  blocked_links_.clear();
  return result;
}

Duration LinkFailureScenario::SumCpuTime() {
  Duration sum{};
  for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
    sum += farm_.GetMachine(index).GetCpuTime();
  }
  return sum;
}

void LinkFailureScenario::ChangeBlockedLinks() {
  const size_t first_peer = options_.blocks_controller_links ? 0 : kControllerCount;
  const size_t candidate_count = farm_.GetNodeCount() - first_peer;
  const size_t blocked_count = std::lround(options_.blocked_share * (candidate_count - 1));
  std::set<std::pair<size_t, size_t>> links;
  for (auto& [index, peers] : blocked_peers_) {
    while (peers.size() > blocked_count / 2) {
      peers.erase(std::next(peers.begin(), random_.GenerateIndex(peers.size())));
    }
    while (peers.size() < blocked_count) {
      const size_t peer = first_peer + random_.GenerateIndex(candidate_count);
      if (peer != index) peers.emplace(peer, random_.GenerateBool());
    }
    for (const auto& [peer, is_outgoing] : peers) {
      if (!options_.is_one_way || is_outgoing) links.emplace(index, peer);
      if (!options_.is_one_way || !is_outgoing) links.emplace(peer, index);
    }
  }
  const auto set_blocked = [this](std::pair<size_t, size_t> link, bool is_blocked) {
    farm_.GetSimulator().GetNetwork().SetBlocked(farm_.GetMachine(link.first).GetNetwork(),
                                                 farm_.GetMachine(link.second).GetNetwork(),
                                                 is_blocked);
  };
  for (const auto& link : links) set_blocked(link, true);
  for (const auto& link : std::exchange(blocked_links_, links)) {
    if (!links.contains(link)) set_blocked(link, false);
  }
}

void LinkFailureScenario::SummarizePublishes(Duration start_time, LinkFailureResult& result) {
  std::vector<Duration> latencies;
  size_t baseline_count = 0;
  size_t acknowledged_count = 0;
  for (const Publish& publish : publishes_) {
    const Duration end_time = publish.end_time.value_or(GetTime());
    if (IsFaulty(publish.node_index) || end_time < start_time - kBaselineTime) continue;
    if (end_time < start_time) {
      ++baseline_count;
      continue;
    }
    latencies.push_back(end_time - publish.start_time);
    acknowledged_count += publish.is_acknowledged;
    result.healthy_error_count += publish.end_time && !publish.is_acknowledged;
  }
  CHECK(baseline_count > 0 && !latencies.empty());
  std::ranges::sort(latencies);
  result.max_latency = latencies.back();
  result.p99_latency = latencies[latencies.size() * 99 / 100];
  result.rate_ratio =
      (acknowledged_count / (options_.duration / 1.0s)) / (baseline_count / (kBaselineTime / 1.0s));
}

size_t LinkFailureScenario::CountDamagedFiles() {
  constexpr size_t kBatchSize = 1000;
  is_publishing_ = false;
  CHECK(farm_.WaitUntilHealthy(20min));
  size_t damaged_count = 0;
  for (size_t number = 0; number < publishes_.size();) {
    std::vector<Task<>> reads;
    for (; number < publishes_.size() && reads.size() < kBatchSize; ++number) {
      if (publishes_[number].is_acknowledged) reads.push_back(VerifyFile(number, damaged_count));
    }
    farm_.RunTask(0, WhenAll(std::move(reads)));
  }
  return damaged_count;
}

std::string LinkFailureScenario::GetPath(size_t number) const {
  return fmt::format("/shot{}/{}", Random(number).GenerateIndex(options_.directory_count), number);
}

Task<> LinkFailureScenario::PublishFiles(size_t index, Duration start_delay) {
  const PathClient client(farm_.GetFileSystem(index));
  co_await Sleep(start_delay);
  while (is_publishing_) {
    const size_t number = publishes_.size();
    Publish& publish = publishes_.emplace_back(index, GetTime());
    const std::string path = GetPath(number);
    Result<> result =
        co_await client.WriteFile(path + ".part", Random(number).GenerateBytes(options_.file_size));
    if (result) result = co_await client.Rename(path + ".part", path);
    publish.end_time = GetTime();
    publish.is_acknowledged = result.has_value();
    co_await Sleep(publish.start_time + options_.publish_interval - GetTime());
  }
}

Task<> LinkFailureScenario::VerifyFile(size_t number, size_t& damaged_count) {
  const PathClient client(farm_.GetFileSystem(0));
  const Result<std::string> contents = co_await client.ReadFile(GetPath(number));
  damaged_count += contents != Random(number).GenerateBytes(options_.file_size);
}

}  // namespace wutong::sim
