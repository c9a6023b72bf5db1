#pragma once

#include <memory>
#include <set>
#include <vector>

#include "cluster/controller/availability_log.h"
#include "cluster/controller/controller.h"
#include "cluster/controller/controller_term.h"
#include "cluster/controller/ephemeral_expiry.h"
#include "cluster/controller/failure_detector.h"
#include "cluster/controller/footprint_registry.h"
#include "cluster/controller/leave_coordinator.h"
#include "cluster/controller/link_state_tracker.h"
#include "cluster/controller/map_verifier.h"
#include "cluster/controller/node_reports.h"
#include "cluster/controller/report_relay.h"
#include "cluster/controller/slow_node_detector.h"
#include "cluster/controller/tick_history.h"
#include "cluster/edits/write_sets.h"
#include "runtime/sync.h"

namespace wutong::cluster {

// Serves the controller's methods during one term.
//
// Requests edit a draft of the map as they arrive. Each round commits the draft, the tick and the
// horizon in one transaction. A request is answered only after a round that started after it, so
// concurrent changes share an epoch, and a controller that has lost its term answers nothing.
class ActiveController {
 public:
  ActiveController(EventLoop& loop, rpc::RpcEndpoint& rpc, ControllerTerm& term, ExitReports& exits,
                   ControllerOptions options);

  enum class TermEnd : uint8_t { kLost, kResigned, kStoreObsolete };

  // Resigns when `is_stopping` is set, or after `earliest_resignation_time` when most nodes have
  // stopped sending heartbeats or this one is slow.
  Task<TermEnd> Run(TimePoint earliest_resignation_time, const bool& is_stopping);

 private:
  template <typename Request>
  void Serve(rpc::ResponseTask<Request> (ActiveController::*handler)(rpc::CallHeader, Request));

  Task<Result<JoinResponse>> HandleJoin(rpc::CallHeader header, JoinRequest request);
  Task<Result<HeartbeatResponse>> HandleHeartbeat(rpc::CallHeader header, HeartbeatRequest request);
  Task<Result<WatchMapResponse>> HandleWatchMap(rpc::CallHeader header, WatchMapRequest request);
  Task<Result<Epoch>> HandleChangeMap(rpc::CallHeader header, ChangeMapRequest request);
  Task<Result<bool>> HandlePrepareLeave(rpc::CallHeader header, PrepareLeaveRequest request);
  Task<Result<rpc::EmptyResponse>> HandleLeave(rpc::CallHeader header, LeaveRequest request);
  Task<Result<ClusterStatus>> HandleStatus(rpc::CallHeader header, ClusterStatusRequest request);
  Task<Result<Keyring>> HandleRegisterKey(rpc::CallHeader header, RegisterKeyRequest request);
  Task<Result<rpc::EmptyResponse>> HandleOperatorChange(rpc::CallHeader header,
                                                        OperatorChangeRequest request);
  Task<Result<rpc::EmptyResponse>> HandlePublishEmptyReport(rpc::CallHeader header,
                                                            PublishEmptyReportRequest request);
  Task<Result<CollectedEmptyReports>> HandleCollectEmptyReports(rpc::CallHeader header,
                                                                CollectEmptyReportsRequest request);
  Task<Result<uint64_t>> HandleDeclareFootprint(rpc::CallHeader header,
                                                DeclareFootprintRequest request);
  Task<Result<std::vector<FencedFootprint>>> HandleListFencedFootprints(
      rpc::CallHeader header, ListFencedFootprintsRequest request);
  rpc::ResponseTask<SetWitnessesRequest> HandleSetWitnesses(rpc::CallHeader header,
                                                            SetWitnessesRequest request);
  rpc::ResponseTask<ListWitnessesRequest> HandleListWitnesses(rpc::CallHeader header,
                                                              ListWitnessesRequest request);
  rpc::ResponseTask<AwaitLossesRequest> HandleAwaitLosses(rpc::CallHeader header,
                                                          AwaitLossesRequest request);
  // Returns the id of the term.
  template <typename Request>
  Task<Result<uint64_t>> ApplyDeclaration(rpc::CallHeader header, Request request);

  // Returns false if the node cannot join yet. The request has waited here for `delay`.
  Result<bool> MayAdmit(const JoinRequest& request, Duration delay);
  Result<Incarnation> AdmitNode(const JoinRequest& request);
  void RecordReadmission(NodeId node, bool has_reached_peers);
  Task<> FenceExitedProcesses();
  std::vector<Address> ListLivePeersToProbe(NodeId node) const;
  std::vector<Address> ListPeersToProbe(const JoinRequest& request) const;
  // Returns whether `node_epoch` shows that a takeover has replaced the consensus store.
  bool IsAfterTakeover(Epoch node_epoch) const;
  // Then also marks the store as obsolete. Returns whether it is.
  bool DetectTakeover(Epoch node_epoch);
  void AdvanceTickBeyond(uint64_t known_tick);
  void ApplyWitnessedCounters(const JoinRequest& request);
  bool IsLiveSender(const rpc::CallHeader& header) const;
  Result<> CheckVerified() const;
  bool IsResponsive(NodeId node) const;
  bool IsSlowerThanStandbys() const;
  PlacementInputs MakePlacementInputs() const;
  Liveness MakeLiveness() const;
  void Fence(Incarnation incarnation, FenceCause cause);
  void EndIncarnationsBeforeLoss();
  void Restore(ClusterMap map);
  void ImportLocalKeyring();
  void ExportCommittedKeyring();
  // Returns when a round that starts after the call has committed.
  Task<> WaitForRound(bool is_urgent);
  Task<> CommitDraft();
  TermUpdate PrepareUpdate();
  std::optional<MapDelta> FinishEpoch(bool updates_assignments);

  EventLoop& loop_;
  rpc::RpcEndpoint& rpc_;
  ControllerTerm& term_;
  ExitReports& exits_;
  ControllerOptions options_;
  FailureDetector detector_;
  SlowNodeDetector slow_nodes_;
  LinkStateTracker link_states_;
  AvailabilityLog availability_log_;
  MapVerifier verifier_;
  NodeReports reports_;
  DiskReports disk_reports_;
  ReportRelay relay_;
  FootprintRegistry footprints_;
  MergeTimers merge_timers_;
  TickHistory ticks_;
  // The live incarnations that a witness has shown to serve an old copy of a disk.
  std::set<Incarnation> old_disk_incarnations_;
  LeaveCoordinator leave_coordinator_;
  EphemeralExpiry ephemeral_expiry_{options_.ephemeral_retention};

  ClusterMap draft_;  // Its epoch is the next one to commit.
  bool is_draft_edited_ = true;
  bool needs_new_tick_ = false;
  bool has_pending_work_ = false;
  bool is_store_obsolete_ = false;
  TimePoint next_tick_time_;
  TimePoint next_checkpoint_time_;
  TimePoint last_commit_time_;

  uint64_t started_round_count_ = 0;
  uint64_t committed_round_count_ = 0;
  bool is_round_requested_ = false;
  Condition round_requested_;
  Condition round_committed_;
  Condition epoch_committed_;

  TaskScope scope_;
  std::vector<std::shared_ptr<void>> registrations_;
};

}  // namespace wutong::cluster
