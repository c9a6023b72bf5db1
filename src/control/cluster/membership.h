#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/safety_rules.h"
#include "cluster/cluster_map.h"
#include "cluster/cluster_status.h"
#include "cluster/empty_report.h"
#include "cluster/map/map_change.h"
#include "cluster/node_latencies.h"
#include "cluster/version_clock.h"
#include "rpc/rpc_endpoint.h"
#include "runtime/sync.h"

namespace wutong::cluster {

class FootprintTracker;

// Such a request waits neither for the sender's earlier requests, nor for the receiver to install
// an epoch that starts or fences no incarnation. A controller saves each epoch before it installs
// it.
template <typename Request>
concept DependsOnlyOnIncarnations = Request::kDependsOnlyOnIncarnations;

// The handler waits for no lock or timer, so a late response suggests a slow node or link.
template <typename Request>
concept IsAnsweredPromptly = Request::kIsAnsweredPromptly;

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
  // The latest tick that a controller has sent.
  virtual uint64_t GetTick() const = 0;
  // Observes each tick before the epoch or the renewal that carries it is installed.
  virtual VersionClock& GetVersionClock() = 0;
  virtual Version GetHorizon() const = 0;
  virtual FootprintTracker& GetFootprint() = 0;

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
  // Releases the lease and has this incarnation fenced at once; then sets the fenced event. With
  // `waits_for_replicas`, first waits until each group that it serves has another complete replica.
  // Stalls while no controller is active. The kernel must cache nothing under this lease.
  virtual Task<> Leave(bool waits_for_replicas) = 0;
  // Leave runs `hook` after it has released the lease, and before the fence.
  void SetLeaveHook(std::function<Task<>()> hook) { leave_hook_ = std::move(hook); }
  // Waits until `previous`, an earlier incarnation of this node that is not older than
  // JoinOptions::oldest_awaited_incarnation, has been recovered. Returns the last record of its log
  // (0 if it had none), or nullopt if the log was declared lost.
  virtual Task<std::optional<uint64_t>> WaitForLastSequence(Incarnation previous) = 0;

  // The used or promised share of a disk, 0 to 1, as of a few seconds ago.
  virtual double GetDiskUtilization(DiskId disk) const = 0;
  // Takes an encoded value from the disk's node. The controller's is up to 2 s old, in which time a
  // small disk can fill up.
  virtual void RecordDiskUtilization(DiskId /*disk*/, uint8_t /*utilization*/) {}
  // Grows whenever RecordDiskUtilization changes a value.
  virtual uint64_t GetUtilizationChangeCount() const { return 0; }
  // As of the last heartbeat.
  virtual ClusterSpace GetClusterSpace() const = 0;
  // Heartbeats carry the latest value, for the cluster status.
  virtual void SetResyncProgress(ResyncProgress progress) = 0;
  // Heartbeats carry these bytes, which fallocate(2) has reserved. GetClusterSpace counts those of
  // all nodes as used.
  void SetPreallocationSource(std::function<uint64_t()> source) {
    preallocation_source_ = std::move(source);
  }
  uint64_t GetPreallocatedBytes() const {
    return preallocation_source_ ? preallocation_source_() : 0;
  }
  // Tells the controller that `node` is reachable but does not do its work.
  virtual void ReportUnresponsivePeer(NodeId node) = 0;
  // These make one attempt at the active controller. Even a published report may be lost.
  virtual Task<Result<rpc::EmptyResponse>> PublishEmptyReport(EmptyReport report) = 0;
  virtual Task<Result<CollectedEmptyReports>> CollectEmptyReports(Epoch primary_epoch,
                                                                  std::vector<GroupId> groups) = 0;

  // Calls the incarnation of `node` that is live in the current map. Fails with kUnavailable if
  // there is none, if it is fenced meanwhile, or if the connection fails. A peer that stays
  // unreachable while calls wait is reported to the controller. A call to this node encodes
  // nothing and starts its handler at once. Cancelling a call does not cancel its handler.
  template <typename Request>
  rpc::ResponseTask<Request> Call(NodeId node, Request request, rpc::CallOptions options = {});

  // Starts to connect to `node`, for calls that are likely to follow.
  void PrepareConnection(NodeId node) {
    if (node < peers_.size() && peers_[node].record != nullptr) {
      rpc_.PrepareConnection(*peers_[node].address);
    }
  }

  // Returns whether a process listens at the address of `node`, which need not be live.
  Task<bool> ProbeProcess(NodeId node) {
    return rpc_.ProbeDirectPath(GetMap().nodes.at(node).address);
  }

  // Serves `Request` in this incarnation's scope. `handler` starts once the sender's epoch is
  // installed, and only if the sender is live; otherwise the caller gets kFenced. Requests of one
  // sender on one channel start in order.
  template <typename Request>
  void Serve(std::function<rpc::ResponseTask<Request>(rpc::CallHeader, Request)> handler);

  // `get_epoch` returns the epoch that was installed when this node accepted its oldest write that
  // is not durable yet, or the current one. It is called until the scope closes.
  void SetOldestWriteEpochSource(std::function<Epoch()> get_epoch) {
    get_oldest_write_epoch_ = std::move(get_epoch);
  }

 protected:
  // Whether calls to a peer make progress. The implementation reads and resets the flags.
  struct PeerActivity {
    uint32_t pending_call_count = 0;
    bool has_response = false;
    bool has_failure = false;
    bool has_lost_connection = false;
    bool has_slow_call = false;
    uint32_t pending_bulk_call_count = 0;
    bool is_bulk_stalled =
        false;  // A call has waited since the last heartbeat, and none has ended.
  };
  struct Peer {
    const NodeRecord* record = nullptr;  // Null unless the node is live.
    const Address* address = nullptr;    // Valid for the lifetime of this object.
    PeerActivity activity;
  };

  explicit Membership(rpc::RpcEndpoint& rpc) : rpc_(rpc) {}

  rpc::CallHeader MakeHeader(Incarnation receiver) const {
    return {GetNodeId(), GetIncarnation(), receiver, GetMap().epoch};
  }
  // Whether a request from `header.sender` can be checked without a call to
  // WaitUntilReadyForRequest.
  virtual bool IsReadyForRequest(const rpc::CallHeader& header) const = 0;
  // Returns when `header.epoch` is installed and the sender's earlier requests have started.
  virtual Task<> WaitUntilReadyForRequest(rpc::CallHeader header) = 0;

  rpc::RpcEndpoint& rpc_;
  std::vector<Peer> peers_;  // Indexed by NodeId. Never shrinks.
  // The latest epoch in which an incarnation joined or was fenced, or an upper bound.
  Epoch incarnation_epoch_ = std::numeric_limits<Epoch>::max();
  std::function<Epoch()> get_oldest_write_epoch_;
  std::function<Task<>()> leave_hook_;

 private:
  std::function<uint64_t()> preallocation_source_;
  template <typename Request>
  using Handler = std::function<rpc::ResponseTask<Request>(rpc::CallHeader, Request)>;

  template <typename Request>
  struct LocalCall {
    std::optional<Result<typename Request::Response>> response;
    Condition completed;
  };

  class PendingCall {
   public:
    PendingCall(std::vector<Peer>& peers, NodeId node, bool is_bulk)
        : peers_(peers), node_(node), is_bulk_(is_bulk) {
      ++GetActivity().pending_call_count;
      GetActivity().pending_bulk_call_count += is_bulk;
    }
    PendingCall(const PendingCall&) = delete;
    ~PendingCall() {
      --GetActivity().pending_call_count;
      GetActivity().pending_bulk_call_count -= is_bulk_;
      if (is_bulk_) GetActivity().is_bulk_stalled = false;
      (has_response ? GetActivity().has_response : GetActivity().has_failure) = true;
    }

    bool has_response = false;

   private:
    PeerActivity& GetActivity() { return peers_[node_].activity; }

    std::vector<Peer>& peers_;
    NodeId node_;
    bool is_bulk_;
  };

  template <typename Request>
  rpc::ResponseTask<Request> CallPeer(NodeId node, Request request, rpc::CallOptions options);
  template <typename Request>
  rpc::ResponseTask<Request> CallSelf(Request request, Duration timeout);
  template <typename Request>
  static Task<> CompleteLocalCall(rpc::ResponseTask<Request> handler,
                                  std::shared_ptr<LocalCall<Request>> call);
  template <typename Request>
  rpc::ResponseTask<Request> AdmitRequest(rpc::CallHeader header, Request request);
  template <typename Request>
  const Handler<Request>& GetHandler() const {
    return *static_cast<const Handler<Request>*>(handlers_[Request::kMethod].get());
  }

  std::array<std::shared_ptr<void>, 128> handlers_;  // Indexed by MethodId.
  std::vector<std::shared_ptr<void>> registrations_;
};

template <typename Request>
rpc::ResponseTask<Request> Membership::Call(NodeId node, Request request,
                                            rpc::CallOptions options) {
  if (node == GetNodeId()) return CallSelf(std::move(request), options.timeout);
  return CallPeer(node, std::move(request), options);
}

template <typename Request>
void Membership::Serve(
    std::function<rpc::ResponseTask<Request>(rpc::CallHeader, Request)> handler) {
  CHECK(handlers_.at(Request::kMethod) == nullptr);
  handlers_[Request::kMethod] = std::make_shared<Handler<Request>>(std::move(handler));
  registrations_.push_back(
      rpc_.Serve<Request>(GetScope(), [this](rpc::CallHeader header, Request request) {
        return AdmitRequest(header, std::move(request));
      }));
}

template <typename Request>
rpc::ResponseTask<Request> Membership::CallPeer(NodeId node, Request request,
                                                rpc::CallOptions options) {
  if (node >= peers_.size() || peers_[node].record == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "node {} is down", node);
  }
  const Incarnation receiver = peers_[node].record->incarnation;
  const Address& address = *peers_[node].address;
  PendingCall call(peers_, node, options.channel == rpc::Channel::kBulk);
  const bool is_timed = IsAnsweredPromptly<Request> && options.channel == rpc::Channel::kForeground;
  const TimePoint start_time = is_timed ? GetLoop().GetTime() : TimePoint();
  rpc::CallHeader header = MakeHeader(receiver);
  if constexpr (DependsOnlyOnIncarnations<Request>) {
    header.epoch = std::min(header.epoch, incarnation_epoch_);
  }
  auto response = co_await rpc_.Call(address, header, std::move(request), options);
  call.has_response = response || (response.error().code != ErrorCode::kUnavailable &&
                                   response.error().code != ErrorCode::kTimeout);
  if (!call.has_response && rpc::IsConnectionLoss(response.error())) {
    peers_[node].activity.has_lost_connection = true;
  }
  if (is_timed && call.has_response && GetLoop().GetTime() - start_time >= kMinSlowDelay) {
    peers_[node].activity.has_slow_call = true;
  }
  co_return response;
}

template <typename Request>
rpc::ResponseTask<Request> Membership::CallSelf(Request request, Duration timeout) {
  if (handlers_[Request::kMethod] == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "method {} has no handler", Request::kMethod);
  }
  const auto call = std::make_shared<LocalCall<Request>>();
  GetScope().Spawn(CompleteLocalCall<Request>(
      GetHandler<Request>()(MakeHeader(GetIncarnation()), std::move(request)), call));
  if (!call->response) co_await call->completed.WaitUntil(GetLoop().ComputeDeadline(timeout));
  if (!call->response) {
    co_return MakeError(ErrorCode::kTimeout, "local method {} timed out", Request::kMethod);
  }
  co_return std::move(*call->response);
}

template <typename Request>
Task<> Membership::CompleteLocalCall(rpc::ResponseTask<Request> handler,
                                     std::shared_ptr<LocalCall<Request>> call) {
  call->response.emplace(co_await handler);
  call->completed.NotifyAll();
}

template <typename Request>
rpc::ResponseTask<Request> Membership::AdmitRequest(rpc::CallHeader header, Request request) {
  if (header.receiver != GetIncarnation()) {
    co_return MakeError(ErrorCode::kUnavailable, "incarnation {} has ended", header.receiver);
  }
  const bool skips_queue = DependsOnlyOnIncarnations<Request> && header.epoch <= GetMap().epoch;
  if (!skips_queue && !IsReadyForRequest(header)) co_await WaitUntilReadyForRequest(header);
  const NodeRecord* sender =
      header.sender_node < peers_.size() ? peers_[header.sender_node].record : nullptr;
  if ((sender == nullptr || sender->incarnation != header.sender) && IsRuleEnabled("fencing")) {
    if constexpr (requires { &Request::CountFencedRequest; }) {
      request.CountFencedRequest(GetLoop().GetMetrics());
    }
    co_return MakeError(ErrorCode::kFenced, "incarnation {} is fenced", header.sender);
  }
  co_return co_await GetHandler<Request>()(header, std::move(request));
}

}  // namespace wutong::cluster
