#include "block/replica_selector.h"

#include <algorithm>

namespace wutong {

NodeList ReplicaSelector::RankReplicas(const GroupRecord& group) {
  NodeList nodes;
  for (const Replica& replica : group.write_set) {
    if (replica.is_complete) nodes.push_back(replica.node);
  }
  std::ranges::sort(nodes, {}, [this](NodeId node) {
    return std::pair(node == local_node_ ? Duration::min() : average_latencies_[node], node);
  });
  // The average of an unused replica decays, so that it is eventually sampled again.
  for (size_t i = 1; i < nodes.size(); ++i) {
    Duration& average = average_latencies_[nodes[i]];
    average -= average / 64;
  }
  return nodes;
}

void ReplicaSelector::RecordLatency(NodeId node, Duration latency) {
  Duration& average = average_latencies_[node];
  average += (latency - average) / 4;
}

Duration ReplicaSelector::GetTimeout(NodeId node) {
  return std::clamp<Duration>(8 * average_latencies_[node], 100ms, 2s);
}

}  // namespace wutong
