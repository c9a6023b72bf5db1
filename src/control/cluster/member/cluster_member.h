#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "cluster/map/map_delta.h"
#include "cluster/map/map_persister.h"
#include "cluster/member/controller_link.h"
#include "cluster/member/counter_witness.h"
#include "cluster/member/footprint_tracker.h"
#include "cluster/member/join.h"
#include "cluster/member/latency_monitor.h"
#include "cluster/member/link_monitor.h"
#include "cluster/member/next_map_saver.h"
#include "cluster/member/peer_monitor.h"
#include "cluster/protocol.h"

namespace wutong::cluster {

// The Membership of an incarnation that the controller has admitted.
class ClusterMember final : public Membership {
 public:
  // Starts to follow the map from `map` on, and to renew the lease.
  ClusterMember(EventLoop& loop, rpc::RpcEndpoint& rpc, std::unique_ptr<ControllerLink> link,
                JoinOptions options, ClusterMap map, JoinResponse admission, uint64_t join_id);
  ~ClusterMember() override;

  // Starts to serve the node's disks. Requires a lease.
  void ServeDisks();

  EventLoop& GetLoop() override { return loop_; }
  TaskScope& GetScope() override { return scope_; }
  NodeId GetNodeId() const override { return admission_.node; }
  Incarnation GetIncarnation() const override { return admission_.incarnation; }
  uint64_t GetTick() const override { return tick_; }
  VersionClock& GetVersionClock() override { return version_clock_; }
  Version GetHorizon() const override { return horizon_; }
  FootprintTracker& GetFootprint() override {
    // A change before the tracker's start leaves this node without a footprint for up to 20 s.
    if (footprint_.ShouldStart(map_)) UpdateFootprintTracker();
    return footprint_;
  }

  const ClusterMap& GetMap() const override { return map_; }
  void AddMapObserver(std::function<void(const std::vector<GroupId>&)> observer) override {
    observers_.push_back(std::move(observer));
  }
  Condition& GetChangeCondition() override { return changed_; }
  Task<> WaitForEpoch(Epoch epoch) override;
  Task<Result<>> ChangeMap(MapChange change) override;

  TimePoint GetLeaseDeadline() const override { return lease_deadline_ - GetPausedTime(); }
  Event& GetFencedEvent() override { return fenced_; }
  Task<> Leave(bool waits_for_replicas) override;
  Task<std::optional<uint64_t>> WaitForLastSequence(Incarnation previous) override;

  double GetDiskUtilization(DiskId disk) const override;
  void RecordDiskUtilization(DiskId disk, uint8_t utilization) override;
  uint64_t GetUtilizationChangeCount() const override { return utilization_change_count_; }
  ClusterSpace GetClusterSpace() const override { return space_; }
  void SetResyncProgress(ResyncProgress progress) override { resync_progress_ = progress; }
  void ReportUnresponsivePeer(NodeId node) override;
  Task<Result<rpc::EmptyResponse>> PublishEmptyReport(EmptyReport report) override;
  Task<Result<CollectedEmptyReports>> CollectEmptyReports(Epoch primary_epoch,
                                                          std::vector<GroupId> groups) override;

 private:
  // The index of the active controller, and the last term that the map shows.
  using RelayId = std::pair<size_t, uint64_t>;
  struct PublishedReport {
    EmptyReport report;
    TimePoint expiry_time;
    std::optional<RelayId> relay;  // Unset after a failure.
  };

  RelayId GetRelayId() const;
  // Each term starts with an empty relay, and lock masters would wait for their whole timeout.
  void RepublishEmptyReports();
  Task<> RepublishEmptyReport(PublishedReport published);
  Task<Result<rpc::EmptyResponse>> SendEmptyReport(EmptyReport report);
  void UpdateFootprintTracker();

  bool IsReadyForRequest(const rpc::CallHeader& header) const override;
  Task<> WaitUntilReadyForRequest(rpc::CallHeader header) override;

  Task<> FollowMap();
  Task<Result<>> PersistChanges(const WatchMapResponse& changes);
  Result<> InstallChanges(const WatchMapResponse& changes);
  // `encoded` is empty if `delta` was computed here.
  void InstallDelta(const MapDelta& delta, const Buffer& encoded);
  void UpdatePeer(NodeId node);
  void ObserveTick(uint64_t tick);

  Task<> SendHeartbeats();
  Task<> SendHeartbeat(size_t controller_index, HeartbeatRequest request, rpc::Channel channel);
  void ProbeStalledPeers();
  void AvoidLeadershipIfFaulty();
  void ConnectToNextPeers();
  Duration GetPausedTime() const {
    return options_.get_paused_time ? options_.get_paused_time() : 0s;
  }
  void ReleaseLease();
  void SetFenced();

  EventLoop& loop_;
  std::unique_ptr<ControllerLink> link_;
  JoinOptions options_;
  JoinResponse admission_;
  uint64_t join_id_;

  ClusterMap map_;
  std::set<Address> peer_addresses_;            // Owns every Peer::address.
  std::vector<Incarnation> peer_incarnations_;  // Indexed by NodeId.
  std::vector<std::function<void(const std::vector<GroupId>&)>> observers_;
  // The senders that have requests waiting for an epoch.
  std::map<Incarnation, Semaphore> request_queues_;
  std::vector<PublishedReport> published_reports_;
  FootprintTracker footprint_;
  RelayId footprint_relay_;  // As of its last refresh.
  uint64_t change_sequence_ = 0;
  uint64_t heartbeat_count_ = 0;
  uint64_t connect_offset_ = 0;  // From this node's id to the last that ConnectToNextPeers visited.
  Condition changed_;

  VersionClock version_clock_;
  uint64_t tick_ = 0;
  Version horizon_ = 0;
  ClusterSpace space_;
  Buffer utilization_;
  // The values of nearly full disks that are later than `utilization_`, with their expiry times.
  std::map<DiskId, std::pair<uint8_t, TimePoint>> recent_utilization_;
  uint64_t utilization_change_count_ = 0;
  uint32_t utilization_checksum_ = 0;
  ResyncProgress resync_progress_;

  TimePoint lease_deadline_;  // On a clock that is ahead of the loop's by GetPausedTime().
  bool is_leaving_ = false;
  bool has_released_lease_ = false;
  uint64_t renewal_count_ = 0;
  Version lower_bound_ = 0;
  TimePoint search_time_;  // From then on, heartbeats go to every controller.
  Duration search_interval_;
  TimePoint last_answered_time_;  // When the latest heartbeat that was answered had been sent.
  TimePoint second_connection_time_ = TimePoint::max();  // See kSecondConnectionDelay.
  Condition search_requested_;
  Event fenced_;

  PeerMonitor peer_monitor_;
  LatencyMonitor latency_monitor_;
  LinkMonitor link_monitor_;
  CounterWitness counter_witness_;
  NextMapSaver next_map_saver_;
  uint64_t saved_tick_ = 0;
  std::optional<MapPersister> persister_;
  TaskScope internal_scope_;
  TaskScope scope_;
};

}  // namespace wutong::cluster
