#pragma once

#include <functional>
#include <map>
#include <optional>
#include <queue>
#include <tuple>
#include <vector>

#include "cluster/cluster_map.h"

namespace wutong::cluster {

// The pairs of nodes between which no path works. It ranks their ends for eviction.
class ReportGraph {
 public:
  struct NodeTraits {
    bool is_cut_off = false;  // Its failure domain's uplink explains the reports.
    bool is_ephemeral = false;
    bool has_failing_links = false;  // As marked in the map.
    bool is_controller = false;
    // The nodes that were evicted for their link to this one only. A faulty node that calls one
    // peer at a time would otherwise have each of them evicted in turn.
    size_t evicted_counterpart_count = 0;
  };

  explicit ReportGraph(std::function<NodeTraits(Incarnation)> get_traits)
      : get_traits_(std::move(get_traits)) {}

  // A report that `is_due` has lasted long enough for an eviction. Others only affect the ranks.
  void AddReport(Incarnation reporter, Incarnation peer, bool is_due);

  // Returns the end of a due report that is most likely faulty. No AddReport may follow.
  std::optional<Incarnation> TakeSuspect();
  std::vector<Incarnation> ListNeighbors(Incarnation node) const;
  // For a suspect that is evicted.
  void RemoveNode(Incarnation node);
  // For a suspect that must stay. Only an end that is at least as suspect can replace it.
  void KeepNode(Incarnation node);

 private:
  struct Node {
    NodeTraits traits;
    std::map<Incarnation, bool> neighbors;  // With whether a report of the pair is due.
    // Ephemeral nodes lose their route together, so their number says nothing about a peer.
    size_t permanent_neighbor_count = 0;
    bool is_reported = false;
  };
  using Rank = std::tuple<bool, size_t, bool, bool, size_t, size_t, bool, bool, Incarnation>;

  Node& GetNode(Incarnation id);
  Rank ComputeRank(Incarnation id) const;
  void RemoveEdge(Incarnation first, Incarnation second);

  std::function<NodeTraits(Incarnation)> get_traits_;
  std::map<Incarnation, Node> nodes_;
  // Each rank is that at its insertion, and can only have fallen since.
  std::optional<std::priority_queue<std::pair<Rank, Incarnation>>> suspects_;
};

}  // namespace wutong::cluster
