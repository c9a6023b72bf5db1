#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol.h"

namespace wutong {

// The active controller's view of the live incarnations' leases. It decides whose lease is renewed
// and who is fenced. It does no I/O.
class FailureDetector {
 public:
  // Starts tracking an incarnation whose last renewed heartbeat was sent before `renewal_bound`.
  void AddIncarnation(Incarnation incarnation, NodeId node, bool is_controller,
                      TimePoint renewal_bound);
  void RemoveIncarnation(Incarnation incarnation) { members_.erase(incarnation); }

  // Records that the incarnation's node was heard without a heartbeat.
  void RecordContact(Incarnation incarnation, TimePoint now);
  // Returns whether the lease is renewed.
  bool RecordHeartbeat(Incarnation incarnation, const HeartbeatRequest& request, TimePoint now);
  // Records that the answer to `request` is being sent with a renewal.
  void RecordRenewalSent(Incarnation incarnation, const HeartbeatRequest& request, TimePoint now);
  // Records that join `join_id` waits for the fence of `incarnation`. Returns false if
  // `incarnation` is still running.
  bool RecordReplacement(Incarnation incarnation, uint64_t join_id, TimePoint now);
  // Records that the controller has not been listening, so that silence until `now` proves nothing.
  void RecordControllerStall(TimePoint now);

  // The incarnation is fenced when its lease expires, and its node may rejoin at once.
  void StopRenewing(Incarnation incarnation) { members_.at(incarnation).is_evicted = true; }
  // Stops renewing the nodes that are common to the reports of unreachable peers.
  void EvictReportedNodes(TimePoint now);
  // Returns the incarnations to fence. Their leases have expired.
  std::vector<Incarnation> ListExpired(TimePoint now) const;

  bool IsResponsive(Incarnation incarnation, TimePoint now) const;
  // Whether most nodes have fallen silent in this term, which suggests that the controller is the
  // one that is cut off.
  bool HasLostMajority(TimePoint now) const;
  // An evicted node waits longer after each eviction, because its fault probably persists.
  bool MayJoin(NodeId node, TimePoint now) const;

 private:
  struct Member {
    NodeId node = 0;
    bool is_controller = false;
    bool is_evicted = false;
    TimePoint last_renewal;
    std::optional<TimePoint> last_contact;
    TimePoint steady_since;  // No heartbeat has been late since then.

    // The renewals that were sent while the node reported `renewal_count`.
    uint64_t renewal_count = 0;
    int unused_renewal_count = 0;
    TimePoint first_unused_renewal;

    std::map<Incarnation, TimePoint> reports;  // With the time of each first report.
    uint64_t replacement_id = 0;
    TimePoint replacement_time;
  };
  struct Eviction {
    int count = 0;
    TimePoint rejoin_time;
  };

  bool IsSteady(Incarnation incarnation, TimePoint now) const;
  size_t CountDisjointReports(TimePoint now) const;
  void Evict(Incarnation incarnation, TimePoint now);

  std::map<Incarnation, Member> members_;
  std::map<NodeId, Eviction> evictions_;
  TimePoint congestion_end_;
  TimePoint earliest_fence_time_ = TimePoint::min();
};

}  // namespace wutong
