#include "cluster/controller/report_graph.h"

#include <ranges>

namespace wutong::cluster {

ReportGraph::Node& ReportGraph::GetNode(Incarnation id) {
  const auto [entry, is_new] = nodes_.try_emplace(id);
  if (is_new) entry->second.traits = get_traits_(id);
  return entry->second;
}

void ReportGraph::AddReport(Incarnation reporter, Incarnation peer, bool is_due) {
  CHECK(!suspects_ && reporter != peer);
  for (const auto& [id, other] : {std::pair(reporter, peer), std::pair(peer, reporter)}) {
    Node& node = GetNode(id);
    const auto [edge, is_new] = node.neighbors.try_emplace(other);
    edge->second |= is_due;
    node.permanent_neighbor_count += is_new && !GetNode(other).traits.is_ephemeral;
  }
  GetNode(peer).is_reported = true;
}

ReportGraph::Rank ReportGraph::ComputeRank(Incarnation id) const {
  const Node& node = nodes_.at(id);
  const NodeTraits& traits = node.traits;
  return {traits.is_cut_off,        node.permanent_neighbor_count, traits.is_ephemeral,
          traits.has_failing_links, node.neighbors.size(),         traits.evicted_counterpart_count,
          node.is_reported,         !traits.is_controller,         ~id};
}

std::optional<Incarnation> ReportGraph::TakeSuspect() {
  if (!suspects_) {
    suspects_.emplace();
    for (const Incarnation id : nodes_ | std::views::keys) suspects_->emplace(ComputeRank(id), id);
  }
  while (!suspects_->empty()) {
    const auto [rank, id] = suspects_->top();
    suspects_->pop();
    if (std::ranges::none_of(nodes_.at(id).neighbors | std::views::values, std::identity()))
      continue;
    if (rank == ComputeRank(id)) return id;
    suspects_->emplace(ComputeRank(id), id);
  }
  return std::nullopt;
}

std::vector<Incarnation> ReportGraph::ListNeighbors(Incarnation node) const {
  const auto neighbors = nodes_.at(node).neighbors | std::views::keys;
  return {neighbors.begin(), neighbors.end()};
}

void ReportGraph::RemoveEdge(Incarnation first, Incarnation second) {
  for (const auto& [id, other] : {std::pair(first, second), std::pair(second, first)}) {
    Node& node = nodes_.at(id);
    CHECK(node.neighbors.erase(other) == 1);
    node.permanent_neighbor_count -= !nodes_.at(other).traits.is_ephemeral;
  }
}

void ReportGraph::RemoveNode(Incarnation node) {
  for (const Incarnation neighbor : ListNeighbors(node)) RemoveEdge(node, neighbor);
}

void ReportGraph::KeepNode(Incarnation node) {
  const size_t count = nodes_.at(node).permanent_neighbor_count;
  for (const Incarnation neighbor : ListNeighbors(node)) {
    if (nodes_.at(neighbor).permanent_neighbor_count < count) RemoveEdge(node, neighbor);
  }
}

}  // namespace wutong::cluster
