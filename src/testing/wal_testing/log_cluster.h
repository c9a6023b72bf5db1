#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "block_testing/block_cluster.h"
#include "wal/recovery.h"

namespace wutong::wal {

struct LogClusterOptions {
  uint64_t seed = 1;
  size_t node_count = 4;
  size_t diskless_node_count = 0;
  uint32_t replica_count = 2;
  WalOptions log;
};

// A healthy simulated cluster whose nodes run the block layer, a log and the recovery service.
class LogCluster {
 public:
  explicit LogCluster(LogClusterOptions options);

  // The logs' writes of the blocks that this selects stall, until it no longer selects them.
  std::function<bool(const Block&)> is_write_stalled;
  std::vector<RecoveredLog> recovered_logs;

  block::BlockCluster& GetCluster() { return cluster_; }
  sim_runtime::Simulator& GetSimulator() { return cluster_.GetSimulator(); }
  size_t GetNodeCount() const { return node_count_; }
  WriteAheadLog& GetLog(size_t index);
  block::BlockClient& GetBlocks(size_t index) { return cluster_.GetClient(index); }
  // The node indexes of the write set, primary first.
  std::vector<size_t> GetReplicas(GroupId group) { return cluster_.ListReplicaIndexes(group); }
  // Returns the `rank`th group that has no replica on `excluded_indexes`.
  GroupId FindGroup(std::vector<size_t> excluded_indexes, size_t rank = 0);

  // Restarts the nodes that are down, and waits until the map is healthy, every fenced incarnation
  // is recovered and every log is written home.
  [[nodiscard]] bool RestartAndWaitUntilIdle();
  // The contents of the blocks that are in no current log, on each group's `replica_index`th
  // replica.
  std::map<BlockNumber, Buffer> ReadAllBlocks(size_t replica_index);
  // The orphans of all logs.
  std::set<BlockNumber> GetOrphans();

 private:
  size_t node_count_;
  block::BlockCluster cluster_;
};

}  // namespace wutong::wal
