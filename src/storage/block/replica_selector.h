#pragma once

#include <unordered_map>

#include "cluster/cluster_map.h"

namespace wutong::block {

// Ranks the replicas of a group for reading.
class ReplicaSelector {
 public:
  explicit ReplicaSelector(NodeId local_node) : local_node_(local_node) {}

  // Returns the complete replicas of `group`: the local one first, then by recent latency. Of two
  // with similar latencies, the one that was read less recently is first.
  cluster::NodeList RankReplicas(const cluster::GroupRecord& group);
  void RecordLatency(NodeId node, Duration latency);
  // How long to wait for `node` before trying another replica.
  Duration GetTimeout(NodeId node);

 private:
  NodeId local_node_;
  std::unordered_map<NodeId, Duration> average_latencies_;
  std::unordered_map<NodeId, uint64_t> last_read_numbers_;
  uint64_t read_count_ = 0;
};

}  // namespace wutong::block
