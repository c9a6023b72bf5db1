#include "cluster/controller/link_state_tracker.h"

#include <ranges>

#include "base/safety_rules.h"
#include "cluster/controller/slow_node_detector.h"
#include "cluster/edits/write_sets.h"
#include "cluster/link_state.h"

namespace wutong::cluster {
namespace {

// If an eighth of the nodes lose a quarter of their links, the others lose 3%.
constexpr size_t kMaxBrokenPercent = 15;
// One broken link does not show which end is faulty.
constexpr size_t kMinBrokenCount = 2;
// Routes appear one at a time, so a healthy node can briefly have the most.
constexpr Duration kConfirmationTime = 2s;
// Each demotion moves 16 lock masters.
constexpr size_t kMaxDemotionCountPerUpdate = 4;
// At most one in this many storage nodes is demoted, but at least one.
constexpr size_t kDemotionLimitDivisor = 4;

std::set<NodeId> ListLiveStorageNodes(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (const DiskRecord& disk : map.disks | std::views::values) {
    if (disk.state == DiskState::kOnline) nodes.insert(disk.node);
  }
  return nodes;
}

bool CanWriteOnTrustedNodes(const ClusterMap& map) {
  std::set<std::string_view> domains;
  for (const NodeId id : ListLiveStorageNodes(map)) {
    const NodeRecord& node = map.nodes.at(id);
    if (node.stability.IsTrusted()) domains.insert(node.failure_domain);
  }
  return domains.size() >= 2;
}

}  // namespace

void LinkStateTracker::RecordHeartbeat(NodeId node, Incarnation incarnation,
                                       const HeartbeatRequest& request) {
  if (request.relayed_peers.empty() && !request.has_verified_links) {
    reports_.erase(node);
  } else {
    reports_[node] = {incarnation, request.relayed_peers, request.has_verified_links};
  }
}

bool LinkStateTracker::UpdateMarks(ClusterMap& map, TimePoint now) {
  if (now < next_update_time_) return false;
  next_update_time_ = now + kHeartbeatInterval;
  std::erase_if(reports_,
                [&map](const auto& entry) { return !map.IsLive(entry.second.incarnation); });
  const bool has_promoted = PromoteNodes(map);
  return DemoteNodes(map, now) || has_promoted;
}

std::vector<LinkStateTracker::Suspect> LinkStateTracker::ListSuspects(
    const ClusterMap& map, const std::set<NodeId>& storage_nodes) const {
  std::set<NodeId> nodes = storage_nodes;
  std::erase_if(nodes, [&map](NodeId id) { return HasFailingLinks(map.nodes.at(id)); });
  std::map<NodeId, std::set<NodeId>> broken_links;
  for (const auto& [node, report] : reports_) {
    if (!nodes.contains(node)) continue;
    for (const NodeId peer : report.relayed_peers) {
      if (peer == node || !nodes.contains(peer)) continue;
      broken_links[node].insert(peer);
      broken_links[peer].insert(node);
    }
  }
  std::vector<Suspect> suspects;
  while (!broken_links.empty()) {
    const auto worst = std::ranges::max_element(
        broken_links, {}, [](const auto& entry) { return entry.second.size(); });
    const Suspect suspect{worst->first, worst->second.size(), nodes.size() - suspects.size() - 1};
    if (suspect.broken_count < kMinBrokenCount ||
        suspect.broken_count * 100 <= kMaxBrokenPercent * suspect.link_count) {
      break;
    }
    suspects.push_back(suspect);
    for (const NodeId peer : worst->second) broken_links.at(peer).erase(suspect.node);
    broken_links.erase(worst);
  }
  return suspects;
}

bool LinkStateTracker::DemoteNodes(ClusterMap& map, TimePoint now) {
  const std::map<NodeId, TimePoint> previous_times = std::exchange(suspect_times_, {});
  if (reports_.empty() || !IsRuleEnabled("failing_links_demote")) return false;
  const std::set<NodeId> storage_nodes = ListLiveStorageNodes(map);
  const size_t max_count = std::max<size_t>(storage_nodes.size() / kDemotionLimitDivisor, 1);
  const size_t previous_count = std::ranges::count_if(
      storage_nodes, [&map](NodeId id) { return map.nodes.at(id).slowness.IsSlow(); });
  size_t count = 0;
  for (const Suspect& suspect : ListSuspects(map, storage_nodes)) {
    const auto previous = previous_times.find(suspect.node);
    const TimePoint since = previous == previous_times.end() ? now : previous->second;
    suspect_times_[suspect.node] = since;
    if (now < since + kConfirmationTime || count == kMaxDemotionCountPerUpdate ||
        previous_count + count >= max_count) {
      continue;
    }
    ++count;
    NodeRecord& node = map.nodes.at(suspect.node);
    DemoteNode(node.slowness, SlowCause::kLinks, map.tick);
    Log(LogLevel::kWarning,
        "demoting node {:?} in epoch {}: {} of its {} links to storage nodes need a relay",
        node.name, map.epoch, suspect.broken_count, suspect.link_count);
  }
  return count > 0;
}

bool LinkStateTracker::PromoteNodes(ClusterMap& map) const {
  bool has_promoted = false;
  for (auto& [id, node] : map.nodes) {
    const bool is_unverified = node.stability.standing == NodeStanding::kLinksUnverified;
    if (!is_unverified && !HasFailingLinks(node)) continue;
    const auto report = reports_.find(id);
    const bool is_verified = (report != reports_.end() && report->second.has_verified_links) ||
                             !IsRuleEnabled("impaired_node_gains_no_role");
    if (is_unverified && (is_verified || !CanWriteOnTrustedNodes(map))) {
      // EndDueProbations trusts it as soon as its failure count permits.
      node.stability.standing = NodeStanding::kFailedRepeatedly;
      has_promoted = true;
      Log(LogLevel::kInfo, "node {:?} may get replicas again in epoch {}: {}", node.name, map.epoch,
          is_verified ? "its links work in both directions" : "no write is possible without it");
    }
    NodeSlowness& slowness = node.slowness;
    if (HasFailingLinks(node) && is_verified &&
        map.tick >= slowness.change_tick + (GetPromotionDelay(slowness) / kTickInterval)) {
      slowness = {SlowCause::kNone, slowness.demotion_count, map.tick};
      has_promoted = true;
      Log(LogLevel::kInfo, "promoting node {:?} in epoch {}: its links work in both directions",
          node.name, map.epoch);
    }
  }
  return has_promoted;
}

}  // namespace wutong::cluster
