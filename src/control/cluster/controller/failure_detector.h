#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/protocol.h"

namespace wutong::cluster {

// The active controller's view of the live incarnations' leases. It decides whose lease is renewed
// and who is fenced. It does no I/O.
class FailureDetector {
 public:
  // Starts tracking an incarnation whose last renewed heartbeat was sent before `renewal_bound`.
  void AddIncarnation(Incarnation incarnation, NodeId node, bool is_controller,
                      TimePoint renewal_bound);
  void RemoveIncarnation(Incarnation incarnation) { members_.erase(incarnation); }
  // The silence of a transient incarnation suggests no fault of the network or the controller.
  void SetTransient(Incarnation incarnation, bool is_transient) {
    members_.at(incarnation).is_transient = is_transient;
  }

  // Records that the incarnation's node sent a request other than a heartbeat.
  void RecordContact(Incarnation incarnation, TimePoint now);
  // Returns the duration of the renewed lease, or 0.
  Duration RecordHeartbeat(Incarnation incarnation, const HeartbeatRequest& request, TimePoint now);
  // Records that the answer to `request` is being sent with a renewal.
  void RecordRenewalSent(Incarnation incarnation, const HeartbeatRequest& request, TimePoint now);
  // Records that join `join_id` waits for the fence of `incarnation`. Returns false if
  // `incarnation` is still running.
  bool RecordReplacement(Incarnation incarnation, uint64_t join_id, TimePoint now);
  // Records that the controller has not been listening, so that silence until `now` proves nothing.
  void RecordControllerStall(TimePoint now);
  // Records the start of the term, after the incarnations of the previous one have been added.
  void RecordTakeover(TimePoint now);

  // The incarnation is fenced when its lease expires, and its node may rejoin at once.
  void StopRenewing(Incarnation incarnation) { members_.at(incarnation).is_evicted = true; }
  // Stops renewing the nodes that are common to the lasting reports of silent peers. The leases of
  // both ends of a report count from its start, so they run out while the controller waits.
  // From kRelayFeatureLevel on, a node with a group's last complete replica is not evicted.
  void EvictReportedNodes(const ClusterMap& map, TimePoint now);
  // Returns the incarnations to fence. Their leases have expired.
  std::vector<Incarnation> ListExpired(TimePoint now);
  // The first time after `now` at which a lease and its margin end, or TimePoint::max().
  TimePoint FindNextExpiryTime(TimePoint now) const;

  bool HasContact(Incarnation incarnation) const {
    return members_.at(incarnation).last_contact.has_value();
  }
  bool IsResponsive(Incarnation incarnation, TimePoint now) const;
  // Whether most nodes have stopped sending heartbeats in this term, which suggests that the
  // controller is the one that is cut off.
  bool HasLostMajority(TimePoint now) const;
  // A node waits longer after each repeated eviction, because its fault probably persists.
  bool MayJoin(NodeId node, TimePoint now) const;
  // The other ends of the reports for which `node` was evicted, unless it has joined since.
  std::vector<NodeId> ListUnreachedPeers(NodeId node) const;
  // Whether `node` has just been evicted, and a node that could not rejoin beside it has yet to.
  bool IsCounterpartReturning(NodeId node, TimePoint now) const;
  // If `prober` is a controller: the ends of the few lasting reports. A faulty end then gets more
  // reports than the healthy one, even if it calls no further peer.
  std::vector<NodeId> ListNodesToProbe(Incarnation prober, TimePoint now) const;

 private:
  struct Member {
    NodeId node = 0;
    bool is_controller = false;
    bool is_evicted = false;
    bool is_transient = false;
    TimePoint last_renewal;
    TimePoint lease_start;  // Before `last_renewal` after a report or a takeover.
    std::optional<TimePoint> oldest_report_start;  // As of the last round.
    std::optional<TimePoint> last_contact;
    TimePoint steady_since;  // No heartbeat has been late since then.

    // The renewals that were sent while the node reported `renewal_count`.
    uint64_t renewal_count = 0;
    int unused_renewal_count = 0;
    TimePoint first_unused_renewal;
    bool misses_renewals = false;

    std::map<Incarnation, TimePoint> reports;  // With the time of each first report.
    Duration heartbeat_delay{};
    uint64_t accepted_connection_count = 0;
    TimePoint last_connection_burst_time;
    uint64_t replacement_id = 0;
    TimePoint replacement_time;
  };
  struct Eviction {
    int count = 0;
    TimePoint time;
    TimePoint rejoin_time;
    std::vector<NodeId> unreached_peers;
  };
  struct Report {
    Incarnation reporter = 0;
    Incarnation peer = 0;
    TimePoint start;
    Duration age{};  // At the reporter's last heartbeat.
  };

  // Of the members that are not transient.
  size_t CountPermanentMembers(const std::function<bool(const Member&)>& is_counted = {}) const;
  // Returns whether fences wait for kMassFailureDelay.
  static TimePoint GetFenceDelayStart(const Member& member);
  bool DetectMassFailure(TimePoint now);
  bool IsSteady(Incarnation incarnation, TimePoint now) const;
  std::vector<Report> ListReports(TimePoint now) const;
  static size_t CountDisjointReports(const std::vector<Report>& reports);
  // The nodes that have not rejoined since they were evicted for their link to `node` only.
  size_t CountEvictedCounterparts(NodeId node) const;
  // Whether the report began during a congestion that has not ended, or has ended recently.
  bool IsPartOfCongestion(const Report& report, TimePoint now) const;
  // Evicts one end of each report that has lasted long enough, or adds it to `kept_nodes_`.
  void EvictSuspects(const ClusterMap& map, const std::vector<Report>& reports, TimePoint now);
  // The groups of which no other responsive node has a complete replica.
  size_t CountDependentGroups(const ClusterMap& map, NodeId node, TimePoint now) const;
  void EvictNode(Member& member, std::vector<NodeId> unreached_peers, TimePoint now);
  // Returns whether one failure domain's uplink explains all lasting reports.
  bool DetectDomainCut(const ClusterMap& map, const std::vector<Report>& reports, TimePoint now);

  std::map<Incarnation, Member> members_;
  std::map<NodeId, Eviction> evictions_;
  std::set<Incarnation> kept_nodes_;  // Whose eviction was refused in the last round.
  TimePoint congestion_time_;         // When the reports last suggested one.
  // Until `cut_end_`, this domain's end of a report is evicted. Evictions on both sides of a cut
  // would take both replicas of some groups.
  std::string cut_domain_;
  TimePoint cut_end_;
  TimePoint mass_failure_end_ = TimePoint::min();
  size_t silent_count_ = 0;  // As of the last round.
  TimePoint earliest_fence_time_ = TimePoint::min();
};

}  // namespace wutong::cluster
