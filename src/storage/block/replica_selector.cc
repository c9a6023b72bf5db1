#include "block/replica_selector.h"

#include <algorithm>

namespace wutong::block {
namespace {

constexpr int kSlowReplicaFactor = 3;

}  // namespace

cluster::NodeList ReplicaSelector::RankReplicas(const cluster::GroupRecord& group) {
  cluster::NodeList nodes;
  for (const cluster::Replica& replica : group.write_set) {
    if (replica.is_complete) nodes.push_back(replica.node);
  }
  std::ranges::sort(nodes, {}, [this](NodeId node) {
    return std::pair(node == local_node_ ? Duration::min() : average_latencies_[node], node);
  });
  // The primary is slow only if every replica is.
  if (group.has_slow_replica && !nodes.empty() && nodes[0] != local_node_) {
    const auto primary = std::ranges::find(nodes, group.GetPrimary());
    std::rotate(nodes.begin(), primary, primary + 1);
    return nodes;
  }
  // Sending every read to the fastest replica would saturate its disk while the other's is idle.
  if (nodes.size() > 1 && nodes[0] != local_node_ &&
      average_latencies_[nodes[1]] <= kSlowReplicaFactor * average_latencies_[nodes[0]]) {
    if (last_read_numbers_[nodes[1]] < last_read_numbers_[nodes[0]]) std::swap(nodes[0], nodes[1]);
  }
  // The average of an unused replica decays, so that it is eventually sampled again.
  for (size_t i = 1; i < nodes.size(); ++i) {
    Duration& average = average_latencies_[nodes[i]];
    average -= average / 64;
  }
  if (!nodes.empty()) last_read_numbers_[nodes[0]] = ++read_count_;
  return nodes;
}

void ReplicaSelector::RecordLatency(NodeId node, Duration latency) {
  Duration& average = average_latencies_[node];
  average += (latency - average) / 4;
}

Duration ReplicaSelector::GetTimeout(NodeId node) {
  return std::clamp<Duration>(8 * average_latencies_[node], 100ms, 2s);
}

}  // namespace wutong::block
