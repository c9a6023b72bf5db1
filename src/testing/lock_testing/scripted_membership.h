#pragma once

#include <map>
#include <set>

#include "cluster/member/footprint_tracker.h"
#include "cluster/membership.h"

namespace wutong::lock {

// A Membership without a controller: the test edits the cluster's map and sets the lease.
class ScriptedMembership final : public cluster::Membership {
 public:
  // `latest_map` must outlive this object, and have an incarnation of `node`.
  ScriptedMembership(TaskScope& scope, rpc::RpcEndpoint& rpc, const cluster::ClusterMap& latest_map,
                     NodeId node);

  // Installs `latest_map` after `delay`, or earlier if a peer's request needs it.
  void ScheduleInstall(Duration delay) { scope_.Spawn(InstallAfter(delay)); }
  void SetLease(bool has_lease);
  const std::set<NodeId>& GetReportedPeers() const { return reported_peers_; }

  EventLoop& GetLoop() override { return scope_.GetLoop(); }
  TaskScope& GetScope() override { return scope_; }
  NodeId GetNodeId() const override { return node_; }
  Incarnation GetIncarnation() const override { return incarnation_; }
  uint64_t GetTick() const override { return map_.tick; }
  cluster::VersionClock& GetVersionClock() override { return version_clock_; }
  cluster::FootprintTracker& GetFootprint() override { return footprint_; }
  const cluster::ClusterMap& GetMap() const override { return map_; }
  void AddMapObserver(std::function<void(const std::vector<GroupId>&)> observer) override {
    observers_.push_back(std::move(observer));
  }
  Condition& GetChangeCondition() override { return changed_; }
  Task<> WaitForEpoch(Epoch epoch) override;
  TimePoint GetLeaseDeadline() const override {
    return has_lease_ ? TimePoint::max() : TimePoint::min();
  }
  void ReportUnresponsivePeer(NodeId node) override { reported_peers_.insert(node); }
  Task<Result<rpc::EmptyResponse>> PublishEmptyReport(cluster::EmptyReport /*report*/) override {
    co_return MakeError(ErrorCode::kUnavailable, "ScriptedMembership has no controller");
  }
  Task<Result<cluster::CollectedEmptyReports>> CollectEmptyReports(
      Epoch /*primary_epoch*/, std::vector<GroupId> /*groups*/) override {
    co_return MakeError(ErrorCode::kUnavailable, "ScriptedMembership has no controller");
  }

  // The lock service uses none of these.
  Version GetHorizon() const override { AbortUnsupportedCall(); }
  Task<Result<>> ChangeMap(cluster::MapChange /*change*/) override { AbortUnsupportedCall(); }
  Event& GetFencedEvent() override { AbortUnsupportedCall(); }
  Task<> Leave(bool /*waits_for_replicas*/) override { AbortUnsupportedCall(); }
  Task<std::optional<uint64_t>> WaitForLastSequence(Incarnation /*previous*/) override {
    AbortUnsupportedCall();
  }
  double GetDiskUtilization(cluster::DiskId /*disk*/) const override { AbortUnsupportedCall(); }
  cluster::ClusterSpace GetClusterSpace() const override { AbortUnsupportedCall(); }
  void SetResyncProgress(cluster::ResyncProgress /*progress*/) override { AbortUnsupportedCall(); }

 private:
  [[noreturn]] static void AbortUnsupportedCall() {
    AbortWithMessage("ScriptedMembership does not support this method");
  }
  bool IsReadyForRequest(const rpc::CallHeader& header) const override {
    return header.epoch <= map_.epoch;
  }
  Task<> WaitUntilReadyForRequest(rpc::CallHeader header) override {
    return WaitForEpoch(header.epoch);
  }
  Task<> InstallAfter(Duration delay);
  void InstallLatestMap();

  TaskScope& scope_;
  const cluster::ClusterMap& latest_map_;
  const NodeId node_;
  const Incarnation incarnation_;
  cluster::ClusterMap map_;
  std::map<NodeId, Address> addresses_;
  cluster::VersionClock version_clock_;
  cluster::FootprintTracker footprint_;  // Never started.
  std::vector<std::function<void(const std::vector<GroupId>&)>> observers_;
  Condition changed_;
  bool has_lease_ = true;
  std::set<NodeId> reported_peers_;
};

}  // namespace wutong::lock
