#include "wal_testing/log_cluster.h"

#include <algorithm>

#include "wal/block_io.h"

namespace wutong::wal {
namespace {

class StallingBlockClient final : public block::BlockClient {
 public:
  StallingBlockClient(block::BlockClient& client,
                      const std::function<bool(const Block&)>& is_stalled)
      : client_(client), is_stalled_(is_stalled) {}

  Task<Result<Epoch>> Write(std::vector<Block> blocks, block::WriteOptions options) override {
    if (HasStalledBlock(blocks)) {
      std::vector<Block> other_blocks = blocks;
      std::erase_if(other_blocks, is_stalled_);
      co_await WriteInBatches(client_, std::move(other_blocks), options.durability);
      while (HasStalledBlock(blocks)) co_await Sleep(10ms);
    }
    co_return co_await client_.Write(std::move(blocks), options);
  }
  Task<> Stage(std::vector<Block> blocks) override { return client_.Stage(std::move(blocks)); }
  Task<Result<Block>> Read(BlockSlice slice) override { return client_.Read(slice); }
  Task<Result<ScanPage>> Scan(ScanRequest request, std::optional<NodeId> replica) override {
    return client_.Scan(request, replica);
  }

 private:
  bool HasStalledBlock(const std::vector<Block>& blocks) const {
    return is_stalled_ && std::ranges::any_of(blocks, is_stalled_);
  }

  block::BlockClient& client_;
  const std::function<bool(const Block&)>& is_stalled_;
};

struct LogComponents {
  std::unique_ptr<block::BlockClient> stalling_client;
  std::unique_ptr<WriteAheadLog> log;
};

Task<> RecordRecovery(std::vector<RecoveredLog>& recovered_logs, RecoveredLog log) {
  recovered_logs.push_back(std::move(log));
  co_return;
}

}  // namespace

LogCluster::LogCluster(LogClusterOptions options)
    : node_count_(options.node_count),
      cluster_({.seed = options.seed,
                .node_count = options.node_count,
                .controller_count = 1,
                .has_separate_controllers = true,
                .diskless_node_count = options.diskless_node_count,
                .replica_count = options.replica_count}) {
  cluster_.disk_bytes = 256 * kMiB;
  cluster_.start_upper_layers = [this, options](block::BlockNode& node) {
    cluster::Membership& membership = node.membership;
    auto components = std::make_shared<LogComponents>();
    components->stalling_client =
        std::make_unique<StallingBlockClient>(*node.client, is_write_stalled);
    components->log = CreateWriteAheadLog(membership, *components->stalling_client, options.log);
    StartRecoveryService(
        membership, *components->stalling_client, *components->log,
        [this](RecoveredLog log) { return RecordRecovery(recovered_logs, std::move(log)); });
    return components;
  };
  CHECK(RestartAndWaitUntilIdle());
}

WriteAheadLog& LogCluster::GetLog(size_t index) {
  return *cluster_.GetUpperLayers<LogComponents>(index).log;
}

GroupId LogCluster::FindGroup(std::vector<size_t> excluded_indexes, size_t rank) {
  for (GroupId group = 0;; ++group) {
    const std::vector<size_t> replicas = GetReplicas(group);
    const bool is_excluded =
        std::ranges::find_first_of(replicas, excluded_indexes) != replicas.end();
    if (!is_excluded && rank-- == 0) return group;
  }
}

bool LogCluster::RestartAndWaitUntilIdle() {
  const auto is_recovered = [this] {
    const auto& incarnations = cluster_.GetLatestMap().incarnations;
    return incarnations.size() == node_count_ &&
           std::ranges::all_of(incarnations, [](const auto& entry) {
             return entry.second.log_group && entry.second.spare_log_groups.empty();
           });
  };
  if (!cluster_.StartAll() || !cluster_.WaitUntil(is_recovered) || !cluster_.WaitUntilHealthy()) {
    return false;
  }
  GetSimulator().RunFor(200ms);  // For the logs to move home and discard their old copies.
  for (size_t index = 0; index < node_count_; ++index) {
    if (!GetSimulator().TryRunTask(cluster_.GetMachine(index), GetLog(index).Checkpoint(), 1min)) {
      return false;
    }
  }
  return true;
}

std::map<BlockNumber, Buffer> LogCluster::ReadAllBlocks(size_t replica_index) {
  const cluster::ClusterMap map = cluster_.GetLatestMap();
  std::map<BlockNumber, Buffer> contents;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    const NodeId node = map.groups[group].write_set.at(replica_index).node;
    const size_t index = cluster_.GetIndex(node);
    const std::vector<Block> blocks =
        cluster_.RunTask(index, ScanRange(GetBlocks(index), GetGroupRange(group), node)).value();
    for (const Block& block : blocks) {
      if (!IsBlockOfCurrentLog(map, block.range.first)) contents[block.range.first] = block.data;
    }
  }
  return contents;
}

std::set<BlockNumber> LogCluster::GetOrphans() {
  std::set<BlockNumber> orphans;
  for (size_t index = 0; index < node_count_; ++index) {
    orphans.insert(GetLog(index).GetOrphans().begin(), GetLog(index).GetOrphans().end());
  }
  return orphans;
}

}  // namespace wutong::wal
