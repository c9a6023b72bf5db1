#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/version_clock.h"
#include "rpc/rpc_endpoint.h"
#include "runtime/sync.h"

namespace wutong {

// Names the groups of the sender's log.
struct SetLogGroups {
  GroupId log_group = 0;
  std::optional<GroupId> spare_log_group;
};
// From the assigned recoverer. The first value stays; read the outcome from the map.
struct SetLastSequence {
  Incarnation fenced = 0;
  uint64_t last_sequence = 0;
};
// From the assigned recoverer. Removes `fenced` from the map, which releases its locks.
struct MarkRecovered {
  Incarnation fenced = 0;
};

using MapChange = std::variant<SetLogGroups, SetLastSequence, MarkRecovered>;

// One incarnation of this node in the cluster: its map, its lease and its calls to peers.
//
// Every component of an incarnation (block client and server, locks, log, file system caches) runs
// its tasks in GetScope(). When the incarnation learns that it is fenced, the node closes that
// scope, destroys the components and builds new ones. So they never handle being fenced: they
// stall.
class Membership {
 public:
  virtual ~Membership() = default;

  virtual EventLoop& GetLoop() = 0;
  virtual TaskScope& GetScope() = 0;
  virtual NodeId GetNodeId() const = 0;
  virtual Incarnation GetIncarnation() const = 0;
  // Observes each tick before the epoch or the renewal that carries it is installed.
  virtual VersionClock& GetVersionClock() = 0;
  virtual Version GetHorizon() const = 0;

  // The reference stays valid; the contents change between suspensions, and may skip epochs.
  virtual const ClusterMap& GetMap() const = 0;
  // `observer` runs as part of installing each new epoch, with the groups whose records changed.
  virtual void AddMapObserver(std::function<void(const std::vector<GroupId>&)> observer) = 0;
  // Notified after each installed epoch and each lease renewal.
  virtual Condition& GetChangeCondition() = 0;
  // Returns when `epoch` or a later one is installed, fetching it if necessary.
  virtual Task<> WaitForEpoch(Epoch epoch) = 0;
  // Retries until the controller decides, and returns once the resulting epoch is installed. Fails
  // with kConflict if the change is not valid. Changes are idempotent.
  virtual Task<Result<>> ChangeMap(MapChange change) = 0;

  virtual TimePoint GetLeaseDeadline() const = 0;
  bool HasLease() { return GetLoop().GetTime() < GetLeaseDeadline(); }
  Task<> WaitForLease() {
    while (!HasLease()) co_await GetChangeCondition().Wait();
  }
  // Set when this incarnation learns that it is fenced.
  virtual Event& GetFencedEvent() = 0;

  // The used share of a node's disk, 0 to 1, as of a few seconds ago.
  virtual double GetDiskUtilization(NodeId node) const = 0;
  // Tells the controller that `node` is reachable but does not do its work.
  virtual void ReportUnresponsivePeer(NodeId node) = 0;

  // Calls the incarnation of `node` that is live in the current map. Fails with kUnavailable if
  // there is none, if it is fenced meanwhile, or if the connection fails. A peer that stays
  // unreachable while calls wait is reported to the controller.
  template <typename Request>
  ResponseTask<Request> Call(NodeId node, Request request, CallOptions options = {});

  // Serves `Request` in this incarnation's scope. `handler` starts once the sender's epoch is
  // installed, and only if the sender is live; otherwise the caller gets kFenced. Requests of one
  // sender on one channel start in order.
  template <typename Request>
  void Serve(std::function<ResponseTask<Request>(CallHeader, Request)> handler);
};

}  // namespace wutong
