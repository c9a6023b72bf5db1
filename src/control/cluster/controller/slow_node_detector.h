#pragma once

#include <map>
#include <string_view>

#include "cluster/cluster_map.h"
#include "cluster/node_latencies.h"

namespace wutong::cluster {

// Returns "cpu", "network", "disk" or "links".
std::string_view GetSlowCauseName(SlowCause cause);
void DemoteNode(NodeSlowness& slowness, SlowCause cause, uint64_t tick);
// For how long a demoted node stays so at least. It doubles with each demotion.
Duration GetPromotionDelay(const NodeSlowness& slowness);

// Decides, from the latencies that the nodes report of themselves, which are marked slow in the
// map. A mark changes no lease and no write set. It does no I/O.
class SlowNodeDetector {
 public:
  explicit SlowNodeDetector(TimePoint term_start) : term_start_(term_start) {}

  void RecordLatencies(NodeId node, const NodeLatencies& latencies, TimePoint now);
  // Whether the controller's own node may be what delays the heartbeats.
  bool AreHeartbeatsLate() const;
  // Whether a node with slow calls should measure itself. If many have them, the cause is the
  // cluster's load, to which their probes would add.
  bool AreSlowCallsRare() const;
  // Demotes and promotes nodes. Returns whether it has changed `map`.
  bool UpdateMarks(ClusterMap& map, TimePoint now);

 private:
  struct Report {
    NodeLatencies latencies;
    TimePoint time;
    std::optional<TimePoint> high_since;  // Every report since then had a high latency.
    TimePoint last_slow_time;
  };

  bool PromoteNodes(ClusterMap& map, TimePoint now);
  bool DemoteNodes(ClusterMap& map, TimePoint now);

  TimePoint term_start_;
  std::map<NodeId, Report> reports_;
  size_t slow_caller_count_ = 0;  // In `reports_`, as of the last UpdateMarks.
  TimePoint overload_end_;        // Until then, high latencies may be those of the whole cluster.
};

}  // namespace wutong::cluster
