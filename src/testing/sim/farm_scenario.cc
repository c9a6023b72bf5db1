#include "sim/farm_scenario.h"

#include "cluster/departure_gate.h"
#include "cluster/member/operator_client.h"
#include "runtime/combinators.h"
#include "runtime/random.h"
#include "sim/path_client.h"

namespace wutong::sim {
namespace {

constexpr size_t kControllerCount = 3;
constexpr Duration kSlowLatency = 1s;

std::string GetDirectoryPath(size_t index) { return fmt::format("/shot{}", index); }

}  // namespace

FarmScenario::FarmScenario(const FarmScenarioOptions& options)
    : options_(options),
      farm_({.seed = options.seed,
             .node_count = options.storage_node_count + options.ephemeral_node_count,
             .diskless_node_count = options.ephemeral_node_count,
             .disk_size = 64 * kGiB,
             .node = {.controller = {.replica_count = options.replica_count}},
             .rack_count = options.rack_count,
             .are_diskless_nodes_ephemeral = true}) {
  const PathClient client(farm_.GetFileSystem(0));
  for (size_t index = 0; index < options.directory_count; ++index) {
    CHECK(farm_.RunTask(0, client.MakeDirectory(GetDirectoryPath(index))));
  }
  for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
    farm_.GetMachine(index).GetScope().Spawn(PublishFiles(index));
  }
}

void FarmScenario::CutPower(size_t index) {
  stopped_indexes_.insert(index);
  farm_.KillNode(index, /*is_power_loss=*/true);
}

void FarmScenario::StartNode(size_t index) {
  stopped_indexes_.insert(index);
  farm_.StartNode(index);
  farm_.GetMachine(index).GetScope().Spawn(PublishFiles(index));
}

bool FarmScenario::StartAllNodes() {
  for (size_t index = 0; index < farm_.GetNodeCount(); ++index) {
    if (farm_.GetNode(index) == nullptr) StartNode(index);
  }
  return farm_.WaitUntilHealthy();
}

void FarmScenario::ReplaceEphemeralNodes(size_t count_per_minute, Duration duration) {
  for (const Duration end_time = GetTime() + duration; GetTime() < end_time;
       RunFor(Duration(1min) / count_per_minute)) {
    const size_t index =
        options_.storage_node_count +
        farm_.GetSimulator().GetRandom().GenerateIndex(options_.ephemeral_node_count);
    CutPower(index);
    farm_.SetNodeName(index, fmt::format("cloud{}", lifetime_count_++));
    StartNode(index);
  }
}

Result<> FarmScenario::BeginMaintenance(const std::vector<size_t>& indexes) {
  cluster::SetMaintenance change{.duration_seconds = std::chrono::hours(96) / 1s};
  std::set<NodeId> nodes;
  for (const size_t index : indexes) {
    change.names.push_back(farm_.GetMachine(index).GetName());
    nodes.insert(farm_.GetMembership(index).GetNodeId());
  }
  node::Node& sender = *farm_.GetNode(0);
  TRY(farm_.RunTask(0, cluster::RequestOperatorChange(sender.GetRpcEndpoint(),
                                                      sender.GetControllers(), std::move(change))));
  const auto has_replica = [&nodes](const cluster::GroupRecord& group) {
    return std::ranges::any_of(group.write_set, [&](const cluster::Replica& replica) {
      return nodes.contains(replica.node);
    });
  };
  if (farm_.WaitUntil(
          [&] { return std::ranges::none_of(farm_.GetLatestMap().groups, has_replica); })) {
    RunFor(cluster::kLockReportTime);
    return {};
  }
  return MakeError(ErrorCode::kTimeout, "the nodes still have replicas:{}", farm_.DescribeState());
}

std::vector<size_t> FarmScenario::SelectStorageNodes(size_t count) {
  const size_t candidate_count = options_.storage_node_count - kControllerCount;
  CHECK(count <= candidate_count);
  std::set<size_t> indexes;
  while (indexes.size() < count) {
    indexes.insert(kControllerCount +
                   farm_.GetSimulator().GetRandom().GenerateIndex(candidate_count));
  }
  return {indexes.begin(), indexes.end()};
}

std::vector<size_t> FarmScenario::ListNodesOfRack() const {
  CHECK(options_.rack_count > kControllerCount);
  std::vector<size_t> indexes;
  for (size_t index = kControllerCount; index < options_.storage_node_count;
       index += options_.rack_count) {
    indexes.push_back(index);
  }
  return indexes;
}

PublishStatistics FarmScenario::EndPeriod() {
  PublishStatistics statistics;
  std::vector<Duration> latencies;
  for (; period_start_number_ < publishes_.size(); ++period_start_number_) {
    const Publish& publish = publishes_[period_start_number_];
    if (publish.start_time + kSlowLatency >= GetTime()) break;
    if (stopped_indexes_.contains(publish.node_index)) continue;
    latencies.push_back(publish.end_time.value_or(GetTime()) - publish.start_time);
    statistics.slow_count += latencies.back() > kSlowLatency;
    statistics.blocked_count += !publish.end_time;
  }
  // The last publishes of such a node count in the next period.
  std::erase_if(stopped_indexes_, [this](size_t index) {
    return farm_.GetNode(index) != nullptr &&
           farm_.GetProcessStartTime(index) + (2 * kSlowLatency) < GetTime();
  });
  if (latencies.empty()) return statistics;
  std::ranges::sort(latencies);
  statistics.count = latencies.size();
  statistics.p99_latency = latencies[latencies.size() * 99 / 100];
  statistics.max_latency = latencies.back();
  return statistics;
}

void FarmScenario::VerifyAllFiles() {
  constexpr size_t kBatchSize = 1000;
  const size_t end_number = publishes_.size();
  for (size_t number = 0; number < end_number;) {
    std::vector<Task<>> reads;
    for (; number < end_number && reads.size() < kBatchSize; ++number) {
      if (publishes_[number].is_acknowledged) reads.push_back(VerifyFile(0, number));
    }
    farm_.RunTask(0, WhenAll(std::move(reads)));
  }
}

std::string FarmScenario::GetPath(size_t number) const {
  return fmt::format(
      "{}/{}", GetDirectoryPath(publishes_[number].node_index % options_.directory_count), number);
}

Task<> FarmScenario::PublishFiles(size_t index) {
  const auto interval = std::chrono::duration_cast<Duration>(
      1s * (static_cast<double>(farm_.GetNodeCount()) / options_.publishes_per_second));
  co_await Sleep(farm_.GetSimulator().GetRandom().GenerateDuration(0s, interval));
  for (;; co_await Sleep(interval)) farm_.GetMachine(index).GetScope().Spawn(PublishFile(index));
}

Task<> FarmScenario::PublishFile(size_t index) {
  const size_t number = publishes_.size();
  Publish& publish = publishes_.emplace_back(index, GetTime());
  const PathClient client(farm_.GetFileSystem(index));
  const std::string path = GetPath(number);
  Result<> result =
      co_await client.WriteFile(path + ".part", Random(number).GenerateBytes(options_.file_size));
  if (result) result = co_await client.Rename(path + ".part", path);
  publish.end_time = GetTime();
  publish.is_acknowledged = result.has_value();
  if (!result) {
    errors_.push_back(fmt::format("publishing {}: {}", path, DescribeError(result.error())));
    co_return;
  }
  const size_t reader = farm_.GetSimulator().GetRandom().GenerateIndex(farm_.GetNodeCount());
  if (farm_.GetNode(reader) != nullptr) {
    farm_.GetMachine(reader).GetScope().Spawn(VerifyFile(reader, number));
  }
}

Task<> FarmScenario::VerifyFile(size_t index, size_t number) {
  const PathClient client(farm_.GetFileSystem(index));
  const Result<std::string> contents = co_await client.ReadFile(GetPath(number));
  if (contents == Random(number).GenerateBytes(options_.file_size)) co_return;
  errors_.push_back(fmt::format("reading {} on node {}: {}", GetPath(number), index,
                                contents ? "wrong contents" : DescribeError(contents.error())));
}

}  // namespace wutong::sim
