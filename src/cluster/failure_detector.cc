#include "cluster/failure_detector.h"

#include <set>
#include <tuple>

#include "base/safety_rules.h"

namespace wutong {
namespace {

// A node whose heartbeats are further apart is paused, starved of CPU or cut off.
constexpr Duration kMaxHeartbeatGap = 1200ms;
// The time that running nodes get to reach a controller that has just become responsive.
constexpr Duration kReconnectTime = 1s;
// Added to the lease if many nodes are silent: fencing them all would cost more than waiting.
constexpr Duration kMassFailureDelay = 10s;
constexpr size_t kMinMassFailureCount = 3;
// A node that cannot use this many renewals in this time receives no answers or no map.
constexpr int kMaxUnusedRenewalCount = 4;
constexpr Duration kMaxUnusedRenewalTime = kLeaseDuration;
// Lets the other reports about the same fault arrive before a node is blamed.
constexpr Duration kReportCollectionTime = 1s;
constexpr Duration kFirstRejoinDelay = 10s;
constexpr int kMaxRejoinDelayDoublings = 4;

}  // namespace

void FailureDetector::AddIncarnation(Incarnation incarnation, NodeId node, bool is_controller,
                                     TimePoint renewal_bound) {
  members_[incarnation] = {
      .node = node, .is_controller = is_controller, .last_renewal = renewal_bound};
}

void FailureDetector::RecordContact(Incarnation incarnation, TimePoint now) {
  Member& member = members_.at(incarnation);
  if (!member.last_contact || now - *member.last_contact > kMaxHeartbeatGap) {
    member.steady_since = now;
  }
  member.last_contact = now;
}

bool FailureDetector::RecordHeartbeat(Incarnation incarnation, const HeartbeatRequest& request,
                                      TimePoint now) {
  RecordContact(incarnation, now);
  Member& member = members_.at(incarnation);
  std::map<Incarnation, TimePoint> reports;
  for (const Incarnation peer : request.unreachable_peers) {
    const auto previous = member.reports.find(peer);
    reports[peer] = previous == member.reports.end() ? now : previous->second;
  }
  member.reports = std::move(reports);

  if (request.renewal_count > member.renewal_count) {
    member.renewal_count = request.renewal_count;
    member.unused_renewal_count = 0;
  }
  const bool misses_renewals = member.unused_renewal_count >= kMaxUnusedRenewalCount &&
                               now - member.first_unused_renewal > kMaxUnusedRenewalTime;
  if (member.is_evicted || misses_renewals || !request.disk.is_making_progress) return false;
  member.last_renewal = now;
  return true;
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

bool FailureDetector::IsResponsive(Incarnation incarnation, TimePoint now) const {
  const auto entry = members_.find(incarnation);
  return entry != members_.end() && !entry->second.is_evicted && entry->second.last_contact &&
         now - entry->second.last_renewal <= kMaxHeartbeatGap;
}

bool FailureDetector::IsSteady(Incarnation incarnation, TimePoint now) const {
  return IsResponsive(incarnation, now) &&
         now - members_.at(incarnation).steady_since >= kLeaseDuration;
}

// A lower bound on the number of nodes whose eviction would end all reports.
size_t FailureDetector::CountDisjointReports(TimePoint now) const {
  std::set<Incarnation> involved;
  for (const auto& [reporter, member] : members_) {
    for (const auto& [peer, since] : member.reports) {
      if (involved.contains(reporter) || involved.contains(peer)) continue;
      if (IsSteady(reporter, now) && IsSteady(peer, now)) involved.insert({reporter, peer});
    }
  }
  return involved.size() / 2;
}

void FailureDetector::EvictReportedNodes(TimePoint now) {
  // Unrelated pairs of nodes lose contact together if the network is congested. Evictions would add
  // recovery traffic to it.
  if (CountDisjointReports(now) >= kMinMassFailureCount) congestion_end_ = now + kMassFailureDelay;
  const Duration collection_time =
      kReportCollectionTime + (now < congestion_end_ ? kMassFailureDelay : 0s);
  while (true) {
    // A report by or about a node with late heartbeats is explained by them, and left to the lease.
    std::map<Incarnation, std::set<Incarnation>> neighbors;
    std::set<Incarnation> suspects;
    std::set<Incarnation> reported;
    for (const auto& [reporter, member] : members_) {
      for (const auto& [peer, since] : member.reports) {
        if (peer == reporter || !IsSteady(reporter, now) || !IsSteady(peer, now)) continue;
        neighbors[reporter].insert(peer);
        neighbors[peer].insert(reporter);
        reported.insert(peer);
        if (now - since >= collection_time) suspects.insert({reporter, peer});
      }
    }
    if (suspects.empty()) return;
    const auto get_blame = [&](Incarnation suspect) {
      return std::tuple(neighbors[suspect].size(), reported.contains(suspect),
                        !members_.at(suspect).is_controller);
    };
    Evict(std::ranges::max(suspects, {}, get_blame), now);
  }
}

void FailureDetector::Evict(Incarnation incarnation, TimePoint now) {
  Member& member = members_.at(incarnation);
  Log(LogLevel::kWarning, "evicting node {}: it and its peers cannot reach each other",
      member.node);
  member.is_evicted = true;
  Eviction& eviction = evictions_[member.node];
  if (now > eviction.rejoin_time + 10min) eviction.count = 0;
  eviction.rejoin_time =
      now + kFirstRejoinDelay * (1 << std::min(eviction.count++, kMaxRejoinDelayDoublings));
}

std::vector<Incarnation> FailureDetector::ListExpired(TimePoint now) const {
  if (now < earliest_fence_time_) return {};
  const size_t silent_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return !entry.second.is_evicted && now - entry.second.last_renewal > kMaxHeartbeatGap;
  });
  const bool is_mass_failure =
      silent_count >= kMinMassFailureCount && silent_count > members_.size() / 4;

  std::vector<Incarnation> expired;
  for (const auto& [incarnation, member] : members_) {
    const bool is_replaced = member.replacement_id != 0 &&
                             member.last_renewal < member.replacement_time + kLeaseDuration;
    Duration timeout = AddDriftMargin(kLeaseDuration);
    if (!IsRuleEnabled("fence_waits_for_lease")) timeout = kMaxHeartbeatGap;
    if (is_mass_failure && !member.is_evicted && !is_replaced) timeout += kMassFailureDelay;
    if (now >= member.last_renewal + timeout) expired.push_back(incarnation);
  }
  return expired;
}

bool FailureDetector::HasLostMajority(TimePoint now) const {
  const size_t lost_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return entry.second.last_contact && now - *entry.second.last_contact > kMaxHeartbeatGap;
  });
  return now >= earliest_fence_time_ && lost_count >= 2 && lost_count > members_.size() / 2;
}

bool FailureDetector::MayJoin(NodeId node, TimePoint now) const {
  const auto eviction = evictions_.find(node);
  return eviction == evictions_.end() || now >= eviction->second.rejoin_time;
}

}  // namespace wutong
