#include "cluster/controller/failure_detector.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "base/safety_rules.h"
#include "cluster/controller/domain_cut.h"
#include "cluster/controller/report_graph.h"
#include "cluster/departure_gate.h"
#include "cluster/link_state.h"

namespace wutong::cluster {
namespace {

// A node whose heartbeats are further apart is paused, starved of CPU or cut off.
constexpr Duration kMaxHeartbeatGap = 1200ms;
// The time that running nodes get to reach a controller that has just become responsive.
constexpr Duration kReconnectTime = 1s;
// Added to the lease if many nodes are silent: fencing them all would cost more than waiting.
constexpr Duration kMassFailureDelay = 10s;
constexpr size_t kMinMassFailureCount = 3;
// A node that cannot use this many renewals in this time receives no answers or no map.
constexpr int kMaxUnusedRenewalCount = 2;
constexpr Duration kMaxUnusedRenewalTime = 700ms;
// Younger reports are usually about a probe that is still in flight.
constexpr Duration kMinReportAge = 750ms;
// Of the first call on a connection: TCP's handshake, the hello and the call.
constexpr int kFirstCallRoundTripCount = 3;
// A node that accepts this many connections between two heartbeats is slow, but reachable.
constexpr uint64_t kMinConnectionBurstSize = 16;
constexpr Duration kSecondRejoinDelay = 2500ms;
constexpr int kMaxRejoinDelayDoublings = 6;
constexpr size_t kMaxUnreachedPeerCount = 8;
constexpr size_t kMaxProbedNodeCount = 4;
// Exceeds a joining node's round of probes.
constexpr Duration kCounterpartRejoinTime = 8s;
constexpr Duration kCutLifetime = 1min;

}  // namespace

void FailureDetector::AddIncarnation(Incarnation incarnation, NodeId node, bool is_controller,
                                     TimePoint renewal_bound) {
  members_[incarnation] = {.node = node,
                           .is_controller = is_controller,
                           .last_renewal = renewal_bound,
                           .lease_start = renewal_bound};
  if (const auto eviction = evictions_.find(node); eviction != evictions_.end()) {
    eviction->second.unreached_peers.clear();
  }
}

void FailureDetector::RecordContact(Incarnation incarnation, TimePoint now) {
  Member& member = members_.at(incarnation);
  if (!member.last_contact || now - *member.last_contact > kMaxHeartbeatGap) {
    member.steady_since = now;
  }
  member.last_contact = now;
}

Duration FailureDetector::RecordHeartbeat(Incarnation incarnation, const HeartbeatRequest& request,
                                          TimePoint now) {
  Member& member = members_.at(incarnation);
  RecordContact(incarnation, now);
  std::map<Incarnation, TimePoint> reports;
  for (const Incarnation peer : request.silent_peers) {
    const auto previous = member.reports.find(peer);
    reports[peer] = previous == member.reports.end() ? now : previous->second;
  }
  member.reports = std::move(reports);
  member.heartbeat_delay =
      std::clamp<Duration>(request.latencies.heartbeat_delay, 0s, kLeaseDuration);
  if (request.accepted_connection_count >=
      member.accepted_connection_count + kMinConnectionBurstSize) {
    member.last_connection_burst_time = now;
  }
  member.accepted_connection_count = request.accepted_connection_count;

  if (request.renewal_count > member.renewal_count) {
    member.renewal_count = request.renewal_count;
    member.unused_renewal_count = 0;
  }
  member.misses_renewals = member.unused_renewal_count >= kMaxUnusedRenewalCount &&
                           now - member.first_unused_renewal > kMaxUnusedRenewalTime;
  if (member.is_evicted || member.misses_renewals) return 0s;
  // The reports since the last renewal have not shortened this lease, so they start again.
  if (now - std::exchange(member.last_renewal, now) > kMaxHeartbeatGap) {
    member.steady_since = now;
    member.oldest_report_start.reset();
  }
  member.lease_start = std::max(member.lease_start, member.oldest_report_start.value_or(now));
  return std::max<Duration>(0s, member.lease_start + kLeaseDuration - now);
}

void FailureDetector::RecordRenewalSent(Incarnation incarnation, const HeartbeatRequest& request,
                                        TimePoint now) {
  const auto entry = members_.find(incarnation);
  if (entry == members_.end() || entry->second.renewal_count != request.renewal_count) return;
  if (entry->second.unused_renewal_count++ == 0) entry->second.first_unused_renewal = now;
}

bool FailureDetector::RecordReplacement(Incarnation incarnation, uint64_t join_id, TimePoint now) {
  Member& member = members_.at(incarnation);
  if (member.replacement_id != join_id) {
    member.replacement_id = join_id;
    member.replacement_time = now;
  }
  // Delayed heartbeats of a process that has ended arrive in a burst, and then stop.
  return !IsSteady(incarnation, now) ||
         member.last_renewal < member.replacement_time + kLeaseDuration;
}

void FailureDetector::RecordControllerStall(TimePoint now) {
  earliest_fence_time_ = now + kReconnectTime;
  for (auto& [incarnation, member] : members_) member.unused_renewal_count = 0;
}

// Only a controller's failure explains a takeover. The heartbeats of other nodes were lost in it.
void FailureDetector::RecordTakeover(TimePoint now) {
  RecordControllerStall(now);
  for (auto& [incarnation, member] : members_) {
    if (!member.is_controller) member.last_renewal = now;
  }
}

bool FailureDetector::IsResponsive(Incarnation incarnation, TimePoint now) const {
  const auto entry = members_.find(incarnation);
  return entry != members_.end() && !entry->second.is_evicted && entry->second.last_contact &&
         now - entry->second.last_renewal <= kMaxHeartbeatGap;
}

bool FailureDetector::IsSteady(Incarnation incarnation, TimePoint now) const {
  return IsResponsive(incarnation, now) &&
         now - members_.at(incarnation).steady_since >= kLeaseDuration;
}

// A report by or about a node with late heartbeats is explained by them, and left to the lease.
std::vector<FailureDetector::Report> FailureDetector::ListReports(TimePoint now) const {
  std::vector<Report> reports;
  for (const auto& [reporter, member] : members_) {
    for (const auto& [peer, since] : member.reports) {
      if (peer == reporter || !IsResponsive(reporter, now) || !IsResponsive(peer, now)) continue;
      const Member& other = members_.at(peer);
      const TimePoint start =
          std::max({since, member.steady_since, other.steady_since,
                    member.last_connection_burst_time, other.last_connection_burst_time}) +
          kFirstCallRoundTripCount * std::max(member.heartbeat_delay, other.heartbeat_delay);
      reports.push_back({reporter, peer, start, *member.last_contact - start});
    }
  }
  return reports;
}

// A lower bound on the number of nodes whose eviction would end all lasting reports.
size_t FailureDetector::CountDisjointReports(const std::vector<Report>& reports) {
  std::set<Incarnation> involved;
  for (const Report& report : reports) {
    if (report.age >= kMinReportAge && !involved.contains(report.reporter) &&
        !involved.contains(report.peer)) {
      involved.insert({report.reporter, report.peer});
    }
  }
  return involved.size() / 2;
}

bool FailureDetector::DetectDomainCut(const ClusterMap& map, const std::vector<Report>& reports,
                                      TimePoint now) {
  std::vector<Link> links;
  for (const Report& report : reports) {
    if (report.age < kMinReportAge) continue;
    links.emplace_back(members_.at(report.reporter).node, members_.at(report.peer).node);
  }
  const std::optional<std::string> domain = FindCutDomain(map, links, cut_domain_);
  if (!domain || !IsRuleEnabled("cut_is_no_congestion")) return false;
  cut_domain_ = *domain;
  cut_end_ = now + kCutLifetime;
  return true;
}

void FailureDetector::EvictReportedNodes(const ClusterMap& map, TimePoint now) {
  const auto is_ephemeral = [&](Incarnation id) {
    return map.nodes.at(members_.at(id).node).is_ephemeral;
  };
  std::vector<Report> reports = ListReports(now);
  // Unrelated pairs of nodes lose contact together if the network is congested. Evictions would add
  // recovery traffic to it. Ephemeral nodes share a route, and have no data to recover.
  std::vector<Report> permanent_reports = reports;
  std::erase_if(permanent_reports, [&](const Report& report) {
    return is_ephemeral(report.reporter) || is_ephemeral(report.peer);
  });
  if (CountDisjointReports(permanent_reports) >= kMinMassFailureCount &&
      !DetectDomainCut(map, permanent_reports, now)) {
    congestion_time_ = now;
  }
  EvictSuspects(map, reports, now);

  for (auto& [incarnation, member] : members_) member.oldest_report_start.reset();
  const auto is_settled = [this](Incarnation id) {
    return members_.at(id).is_evicted || kept_nodes_.contains(id);
  };
  for (const Report& report : reports) {
    if (is_settled(report.reporter) || is_settled(report.peer) || IsPartOfCongestion(report, now)) {
      continue;
    }
    for (const auto& [end, other] :
         {std::pair(report.reporter, report.peer), std::pair(report.peer, report.reporter)}) {
      if (is_ephemeral(other) && !is_ephemeral(end)) continue;
      std::optional<TimePoint>& start = members_.at(end).oldest_report_start;
      start = std::min(start.value_or(now), report.start);
    }
  }
}

bool FailureDetector::IsPartOfCongestion(const Report& report, TimePoint now) const {
  return now < congestion_time_ + kMassFailureDelay &&
         report.start < congestion_time_ + kReconnectTime;
}

size_t FailureDetector::CountEvictedCounterparts(NodeId node) const {
  return std::ranges::count_if(evictions_, [node](const auto& entry) {
    const std::vector<NodeId>& peers = entry.second.unreached_peers;
    return peers.size() == 1 && peers.front() == node;
  });
}

size_t FailureDetector::CountDependentGroups(const ClusterMap& map, NodeId node,
                                             TimePoint now) const {
  // Without relays, the callers of a node that stays would wait for as long as its fault lasts.
  if (map.feature_level < kRelayFeatureLevel || !map.HasDisk(node) ||
      !IsRuleEnabled("eviction_keeps_replica")) {
    return 0;
  }
  const Liveness liveness{
      .is_responsive = [&](NodeId id) { return IsResponsive(map.nodes.at(id).incarnation, now); }};
  return std::ranges::count_if(map.groups, [&](const GroupRecord& group) {
    return std::ranges::any_of(group.write_set,
                               [node](const Replica& replica) {
                                 return replica.node == node && replica.is_complete;
                               }) &&
           !HasStayingReplica(map, group, {node}, liveness);
  });
}

void FailureDetector::EvictSuspects(const ClusterMap& map, const std::vector<Report>& reports,
                                    TimePoint now) {
  const std::set<Incarnation> previously_kept = std::exchange(kept_nodes_, {});
  const auto is_due = [&](const Report& report) {
    return report.age >=
           kEvictionReportAge + (IsPartOfCongestion(report, now) ? kMassFailureDelay : 0s);
  };
  if (std::ranges::none_of(reports, is_due)) return;
  ReportGraph graph([&](Incarnation id) -> ReportGraph::NodeTraits {
    const Member& member = members_.at(id);
    const NodeRecord& node = map.nodes.at(member.node);
    return {.is_cut_off = now < cut_end_ && node.failure_domain == cut_domain_,
            .is_ephemeral = node.is_ephemeral,
            .has_failing_links = HasFailingLinks(node),
            .is_controller = member.is_controller,
            .evicted_counterpart_count = CountEvictedCounterparts(member.node)};
  });
  for (const Report& report : reports) {
    if (report.age >= kMinReportAge) graph.AddReport(report.reporter, report.peer, is_due(report));
  }
  while (const std::optional<Incarnation> suspect = graph.TakeSuspect()) {
    Member& member = members_.at(*suspect);
    const std::vector<Incarnation> neighbors = graph.ListNeighbors(*suspect);
    std::vector<NodeId> peers;
    std::vector<std::string_view> peer_names;
    for (const Incarnation neighbor : neighbors | std::views::take(kMaxUnreachedPeerCount)) {
      peers.push_back(members_.at(neighbor).node);
      peer_names.push_back(map.nodes.at(peers.back()).name);
    }
    const std::string description = fmt::format(
        "node {} ({:?}): it and {} nodes cannot reach each other, among them {}", member.node,
        map.nodes.at(member.node).name, neighbors.size(), fmt::join(peer_names, ", "));
    if (const size_t group_count = CountDependentGroups(map, member.node, now); group_count > 0) {
      if (!previously_kept.contains(*suspect)) {
        Log(LogLevel::kWarning, "keeping {}; it has the last complete replica of {} groups",
            description, group_count);
      }
      kept_nodes_.insert(*suspect);
      graph.KeepNode(*suspect);
    } else {
      Log(LogLevel::kWarning, "evicting {}", description);
      EvictNode(member, std::move(peers), now);
      graph.RemoveNode(*suspect);
    }
  }
}

void FailureDetector::EvictNode(Member& member, std::vector<NodeId> unreached_peers,
                                TimePoint now) {
  member.is_evicted = true;
  Eviction& eviction = evictions_[member.node];
  eviction.unreached_peers = std::move(unreached_peers);
  if (now > eviction.rejoin_time + 1min) eviction.count = 0;
  eviction.time = eviction.rejoin_time = now;
  if (eviction.count++ > 0) {
    eviction.rejoin_time +=
        kSecondRejoinDelay * (1 << std::min(eviction.count - 2, kMaxRejoinDelayDoublings));
  }
}

size_t FailureDetector::CountPermanentMembers(
    const std::function<bool(const Member&)>& is_counted) const {
  return std::ranges::count_if(members_ | std::views::values, [&](const Member& member) {
    return !member.is_transient && (!is_counted || is_counted(member));
  });
}

bool FailureDetector::DetectMassFailure(TimePoint now) {
  const size_t silent_count = CountPermanentMembers([now](const Member& member) {
    return !member.is_evicted && now - member.last_renewal > kMaxHeartbeatGap;
  });
  // Nodes return one at a time, so the count falls below the threshold before the last are back.
  const bool is_recovering = now < mass_failure_end_ && silent_count < silent_count_;
  silent_count_ = silent_count;
  if (is_recovering ||
      (silent_count >= kMinMassFailureCount && silent_count > CountPermanentMembers() / 4)) {
    mass_failure_end_ = now + kReconnectTime;
  }
  return now < mass_failure_end_;
}

// A shortened lease only lapses, unless the node's fault lasts.
TimePoint FailureDetector::GetFenceDelayStart(const Member& member) {
  return member.is_evicted || member.misses_renewals ? member.lease_start : member.last_renewal;
}

TimePoint FailureDetector::FindNextExpiryTime(TimePoint now) const {
  TimePoint next_time = TimePoint::max();
  for (const Member& member : members_ | std::views::values) {
    const TimePoint time = GetFenceDelayStart(member) + kFenceDelay;
    if (time > now) next_time = std::min(next_time, time);
  }
  return next_time;
}

std::vector<Incarnation> FailureDetector::ListExpired(TimePoint now) {
  if (now < earliest_fence_time_) return {};
  const bool is_mass_failure = DetectMassFailure(now);
  std::vector<Incarnation> expired;
  for (const auto& [incarnation, member] : members_) {
    const bool is_replaced = member.replacement_id != 0 &&
                             member.last_renewal < member.replacement_time + kLeaseDuration;
    Duration timeout = kFenceDelay;
    if (!IsRuleEnabled("fence_waits_for_lease")) timeout = kMaxHeartbeatGap;
    if (is_mass_failure && !member.is_evicted && !is_replaced) timeout += kMassFailureDelay;
    if (now < GetFenceDelayStart(member) + timeout) continue;
    expired.push_back(incarnation);
    // A restart shows that the silence was a crash, from which no incarnation returns.
    if (is_replaced) mass_failure_end_ = now;
  }
  return expired;
}

bool FailureDetector::HasLostMajority(TimePoint now) const {
  const size_t lost_count = CountPermanentMembers([now](const Member& member) {
    return member.last_contact && now - *member.last_contact > kMaxHeartbeatGap;
  });
  return now >= earliest_fence_time_ && lost_count >= 2 && lost_count > CountPermanentMembers() / 2;
}

bool FailureDetector::MayJoin(NodeId node, TimePoint now) const {
  const auto eviction = evictions_.find(node);
  return eviction == evictions_.end() || now >= eviction->second.rejoin_time;
}

std::vector<NodeId> FailureDetector::ListUnreachedPeers(NodeId node) const {
  const auto eviction = evictions_.find(node);
  return eviction == evictions_.end() ? std::vector<NodeId>() : eviction->second.unreached_peers;
}

bool FailureDetector::IsCounterpartReturning(NodeId node, TimePoint now) const {
  const auto eviction = evictions_.find(node);
  return eviction != evictions_.end() && now < eviction->second.time + kCounterpartRejoinTime &&
         CountEvictedCounterparts(node) > 0;
}

std::vector<NodeId> FailureDetector::ListNodesToProbe(Incarnation prober, TimePoint now) const {
  const auto entry = members_.find(prober);
  if (entry == members_.end() || !entry->second.is_controller) return {};
  std::set<NodeId> nodes;
  for (const Report& report : ListReports(now)) {
    // Every probe is reported once, so first reports would cause further probes without end.
    if (report.age <= 0s) continue;
    nodes.insert({members_.at(report.reporter).node, members_.at(report.peer).node});
  }
  nodes.erase(entry->second.node);
  if (nodes.size() > kMaxProbedNodeCount) return {};
  return {nodes.begin(), nodes.end()};
}

}  // namespace wutong::cluster
