#include "cluster/controller/active_controller.h"

#include "base/safety_rules.h"
#include "cluster/edits/disk_edits.h"
#include "cluster/edits/keyring_edits.h"
#include "cluster/edits/map_edits.h"
#include "cluster/edits/placement.h"
#include "cluster/edits/probation.h"
#include "cluster/edits/restart_edits.h"
#include "cluster/edits/unverified_groups.h"
#include "cluster/link_state.h"
#include "cluster/map/feature_level.h"
#include "cluster/map/generation.h"
#include "cluster/map/map_lineage.h"

namespace wutong::cluster {
namespace {

constexpr Duration kWriteCounterCheckpointInterval = 2s;
// After a longer time between rounds, nodes may have been unable to reach the controller.
constexpr Duration kMaxRoundGap = 1200ms;
// Every epoch is sent to every node, so a large cluster batches its changes for longer.
constexpr Duration kMinRoundIntervalPerNode = 100us;
// Exceeds a lease, so that a restarted node does not fetch the map twice.
constexpr Duration kMaxJoinWait = 5s;
// Nodes that have waited for the same epoch should join in one, or each would get substitutes on
// the others. Their repeated requests arrive within this time.
constexpr Duration kJoinBatchTime = 10ms;
// Only nodes that have found a new controller can be substitutes in its first fence.
constexpr Duration kFirstFenceDelay = 30ms;
// Makes a restored keyring supersede every copy from the lost epochs.
constexpr uint64_t kKeyringVersionJump = uint64_t{1} << 20;
// Each epoch carries this many write counters, and one epoch in each interval carries all.
constexpr size_t kWriteCounterCountPerEpoch = 32;
constexpr uint64_t kWriteCounterIntervalTicks = 600;
// The golden ratio of the range of uuids, so that successive answers cover all disks evenly.
constexpr uint64_t kWitnessStride = 0x9e3779b97f4a7c15;

std::unexpected<Error> MakeFencedError(const rpc::CallHeader& header) {
  return MakeError(ErrorCode::kFenced, "incarnation {} is fenced", header.sender);
}

template <typename Request>
rpc::ResponseTask<Request> RefuseAfterTakeover() {
  co_return MakeError(ErrorCode::kUnavailable, "a takeover has replaced this controller's store");
}

// A node without a disk or a vote may be all that remains of a takeover that a restore has undone.
bool MayRetireStore(const HeartbeatRequest& request) {
  return request.is_voting || !request.disks.empty();
}

bool MayRetireStore(const JoinRequest& request) {
  return request.identity.is_controller || !request.disks.empty();
}

bool MayRetireStore(const auto& /*request*/) { return false; }

// Whether a group cannot be merged from the online disks, and has been written to a disk of `node`.
bool IsNeededForMerge(const ClusterMap& map, NodeId node) {
  for (size_t id = 0; id < map.groups.size(); ++id) {
    if (!map.IsLost(id) && !map.IsUnverified(id)) continue;
    for (const PastWriteSet& set : map.groups[id].past_write_sets) {
      for (const PastMember& member : set.members) {
        if (map.disks.at(member.disk).node == node) return true;
      }
    }
  }
  return false;
}

bool IsDemotion(const ClusterMap& map, const NodeIdentity& identity) {
  if (identity.is_controller) return false;
  const std::optional<NodeId> node = FindNodeByName(map, identity.name);
  return node && map.nodes.at(*node).is_controller;
}

bool MustFetchMapAgain(const JoinRequest& request, const ClusterMap& map) {
  // The node has to compare its persisted map with the restored one.
  if (request.fetched_epoch < FindLastRestoreEpoch(map)) return !request.persisted_map;
  // It would apply this history's deltas to a map of another, as from an interrupted takeover.
  return request.fetched_term_id != 0 &&
         request.fetched_term_id != FindTermId(map, request.fetched_epoch);
}

// The node on which an operator takes over may have been no controller before.
void KeepOwnRole(Keyring& restored, const LocalKeyring& local) {
  for (const auto& [name, record] : local.GetKeyring().records) {
    if (record.link_key != local.GetOwnLinkKey()) continue;
    const auto entry = restored.records.find(name);
    if (entry != restored.records.end() && entry->second.link_key == record.link_key) {
      entry->second = record;
    }
  }
}

}  // namespace

ActiveController::ActiveController(EventLoop& loop, rpc::RpcEndpoint& rpc, ControllerTerm& term,
                                   ExitReports& exits, ControllerOptions options)
    : loop_(loop),
      rpc_(rpc),
      term_(term),
      exits_(exits),
      options_(options),
      slow_nodes_(loop.GetTime()),
      verifier_(term.GetMap(), options.keyring, term.GetId()),
      disk_reports_(term.GetWriteCounters()),
      relay_(loop, term.GetMap()),
      ticks_(loop.GetTime(), std::max(options.backfill_delay, kReservationLifetime)),
      draft_(term.GetMap()),
      next_tick_time_(loop.GetTime()),
      next_checkpoint_time_(loop.GetTime()),
      last_commit_time_(loop.GetTime()),
      scope_(loop) {
  if (draft_.epoch++ == 0) {
    draft_.replica_count = options.replica_count;
    draft_.cluster_id = loop.GenerateRandom();
  }
  BeginLineageSegment(draft_, term.GetMap().epoch, term.GetId());
  draft_.tick = term.GetTick();
  disk_reports_.SetHorizon(term.GetHorizon());
  for (const auto& [id, node] : draft_.nodes) {
    if (node.incarnation == 0) continue;
    detector_.AddIncarnation(node.incarnation, id, node.is_controller, term.GetLastRenewalBound());
    if (HasUnsupportedProgram(node)) detector_.StopRenewing(node.incarnation);
  }
  detector_.RecordTakeover(loop.GetTime());
  EndIncarnationsBeforeLoss();
  ExportCommittedKeyring();

  scope_.Spawn(FenceExitedProcesses());
  Serve(&ActiveController::HandleJoin);
  Serve(&ActiveController::HandleHeartbeat);
  Serve(&ActiveController::HandleWatchMap);
  Serve(&ActiveController::HandleChangeMap);
  Serve(&ActiveController::HandlePrepareLeave);
  Serve(&ActiveController::HandleLeave);
  Serve(&ActiveController::HandleStatus);
  Serve(&ActiveController::HandleRegisterKey);
  Serve(&ActiveController::HandleOperatorChange);
  Serve(&ActiveController::HandlePublishEmptyReport);
  Serve(&ActiveController::HandleCollectEmptyReports);
  Serve(&ActiveController::HandleDeclareFootprint);
  Serve(&ActiveController::HandleListFencedFootprints);
  Serve(&ActiveController::HandleSetWitnesses);
  Serve(&ActiveController::HandleListWitnesses);
  Serve(&ActiveController::HandleAwaitLosses);
}

template <typename Request>
void ActiveController::Serve(
    rpc::ResponseTask<Request> (ActiveController::*handler)(rpc::CallHeader, Request)) {
  registrations_.push_back(
      rpc_.Serve<Request>(scope_, [this, handler](rpc::CallHeader header, Request request) {
        if (MayRetireStore(request)) DetectTakeover(header.epoch);
        return is_store_obsolete_ || IsAfterTakeover(header.epoch)
                   ? RefuseAfterTakeover<Request>()
                   : (this->*handler)(header, std::move(request));
      }));
}

// A store without groups is the new one, before it has restored the map.
bool ActiveController::IsAfterTakeover(Epoch node_epoch) const {
  const ClusterMap& map = term_.GetMap();
  return GetGeneration(node_epoch) > GetGeneration(map.epoch) && !map.groups.empty() &&
         IsRuleEnabled("takeover_retires_store");
}

bool ActiveController::DetectTakeover(Epoch node_epoch) {
  is_store_obsolete_ |= IsAfterTakeover(node_epoch);
  return is_store_obsolete_;
}

// A consensus store that was restored from a copy can have the latest epoch and an old tick. Its
// versions would then be below those on the disks.
void ActiveController::AdvanceTickBeyond(uint64_t known_tick) {
  if (known_tick <= draft_.tick || draft_.groups.empty()) return;
  Log(LogLevel::kWarning, "a node has used tick {}, but this controller has tick {}; advancing it",
      known_tick, draft_.tick);
  SkipToTick(draft_, known_tick + kCounterJump);
  // The write counters are old too. A running node offers those that it has witnessed if it
  // rejoins.
  for (const auto& [id, node] : draft_.nodes) {
    if (node.incarnation != 0 && node.join_epoch < draft_.lineage.back().first_epoch &&
        draft_.HasDisk(id)) {
      detector_.StopRenewing(node.incarnation);
    }
  }
}

void ActiveController::ApplyWitnessedCounters(const JoinRequest& request) {
  if (verifier_.HasDivergedNode()) return;
  for (const DiskId id :
       disk_reports_.RecordWitnessedCounters(draft_, request.witnessed_counters)) {
    const DiskRecord& disk = draft_.disks.at(id);
    const NodeRecord& node = draft_.nodes.at(disk.node);
    if (!draft_.IsOnline(id) || !old_disk_incarnations_.insert(node.incarnation).second) continue;
    Log(LogLevel::kWarning,
        "disk {:?} of node {:?} is an old copy: node {:?} has seen a later write counter",
        disk.path, node.name, request.identity.name);
    detector_.StopRenewing(node.incarnation);
  }
}

Task<ActiveController::TermEnd> ActiveController::Run(TimePoint earliest_resignation_time,
                                                      const bool& is_stopping) {
  TimePoint start_time = loop_.GetTime();
  while (true) {
    const TimePoint previous_start_time = std::exchange(start_time, loop_.GetTime());
    if (start_time - previous_start_time > kMaxRoundGap || verifier_.HasDivergedNode()) {
      detector_.RecordControllerStall(start_time);
    }
    if (is_stopping) co_return TermEnd::kResigned;
    if (start_time >= earliest_resignation_time &&
        (detector_.HasLostMajority(start_time) || IsSlowerThanStandbys())) {
      co_return TermEnd::kResigned;
    }

    ++started_round_count_;
    is_round_requested_ = false;
    TermUpdate update = PrepareUpdate();
    const bool has_new_epoch = update.delta.has_value();
    if (!co_await term_.Commit(std::move(update))) co_return TermEnd::kLost;
    if (is_store_obsolete_) co_return TermEnd::kStoreObsolete;
    ExportCommittedKeyring();
    last_commit_time_ = loop_.GetTime();
    committed_round_count_ = started_round_count_;
    round_committed_.NotifyAll();
    if (has_new_epoch) epoch_committed_.NotifyAll();

    const Duration min_interval =
        std::min<Duration>(kMinRoundIntervalPerNode * draft_.nodes.size(), kRoundInterval);
    co_await Sleep(start_time + min_interval - loop_.GetTime());
    if (is_round_requested_) continue;
    co_await round_requested_.WaitUntil(
        std::min(start_time + kRoundInterval, detector_.FindNextExpiryTime(start_time)));
  }
}

TermUpdate ActiveController::PrepareUpdate() {
  const TimePoint now = loop_.GetTime();
  Version horizon = term_.GetHorizon();
  if (std::optional<ClusterMap> map = verifier_.Update(now)) {
    Restore(*std::move(map));
    horizon = 0;  // It has advanced without regard to the logs of the restored map.
  }
  if (verifier_.IsVerified()) {
    detector_.EvictReportedNodes(draft_, now);
    for (const Incarnation incarnation : detector_.ListExpired(now)) {
      Fence(incarnation, FenceCause::kLeaseExpiry);
    }
    is_draft_edited_ |= slow_nodes_.UpdateMarks(draft_, now);
    is_draft_edited_ |= link_states_.UpdateMarks(draft_, now);
  }
  // The tick of a fence's epoch exceeds every version that the fenced incarnation has issued.
  const bool has_new_tick = std::exchange(needs_new_tick_, false) || now >= next_tick_time_;
  if (has_new_tick) {
    ++draft_.tick;
    ticks_.RecordTick(now);
    relay_.RemoveExpiredReports();
    footprints_.RemoveReplayedIncarnations(draft_);
    next_tick_time_ = std::clamp(next_tick_time_ + kTickInterval, now, now + kTickInterval);
  }

  TermUpdate update{.tick = draft_.tick, .horizon = horizon};
  if (verifier_.IsVerified()) {
    update.horizon = std::max(update.horizon, reports_.ComputeLowestBound(draft_));
    const bool updates_assignments = std::exchange(is_draft_edited_, false) || has_new_tick;
    if (updates_assignments || has_pending_work_) update.delta = FinishEpoch(updates_assignments);
  }
  disk_reports_.SetHorizon(term_.GetHorizon());
  if (has_new_tick || update.delta) reports_.Summarize(draft_, MakePlacementInputs());
  if (update.delta || now >= next_checkpoint_time_) {
    update.write_counters = disk_reports_.TakeChangedWriteCounters();
    next_checkpoint_time_ = now + kWriteCounterCheckpointInterval;
  }
  return update;
}

PlacementInputs ActiveController::MakePlacementInputs() const {
  return {.reports = disk_reports_,
          .initial_storage_node_count = options_.initial_storage_node_count,
          .backfill_delay_ticks = ticks_.CountTicks(options_.backfill_delay, loop_.GetTime()),
          .now = loop_.GetTime(),
          .is_responsive = std::bind_front(&ActiveController::IsResponsive, this),
          .get_installed_epoch = std::bind_front(&NodeReports::GetInstalledEpoch, &reports_),
          .is_evicted = [this](NodeId node) { return !ListLivePeersToProbe(node).empty(); }};
}

Liveness ActiveController::MakeLiveness() const {
  return {.is_responsive = std::bind_front(&ActiveController::IsResponsive, this),
          .is_voting = std::bind_front(&NodeReports::IsVoting, &reports_),
          .voter_count = term_.GetVoterCount()};
}

std::optional<MapDelta> ActiveController::FinishEpoch(bool updates_assignments) {
  const PlacementInputs inputs = MakePlacementInputs();
  if (updates_assignments) {
    EndDueProbations(draft_);
    EndExpiredReservations(draft_, ticks_.CountTicks(kReservationLifetime, inputs.now));
    ticks_.ExtendMaintenance(draft_, inputs.now);
    EndDueMaintenance(draft_);
    ephemeral_expiry_.RemoveExpiredNodes(draft_, inputs.now);
    for (const auto& [id, node] : draft_.nodes) {
      if (node.incarnation != 0) detector_.SetTransient(node.incarnation, node.IsTransient());
    }
    DeleteRemovedDisks(draft_);
    disk_reports_.RemoveDeletedDisks(draft_);
    UpdateAssignments(draft_, inputs);
  }
  ReleaseUnverifiedGroups(draft_, inputs.is_responsive);
  has_pending_work_ = UpdateWriteSets(draft_, inputs, merge_timers_);
  has_pending_work_ |= AssignRecoverers(draft_, inputs.is_responsive);
  RaiseFeatureLevel(draft_, inputs.backfill_delay_ticks);

  if (draft_.tick / kWriteCounterIntervalTicks > term_.GetMap().tick / kWriteCounterIntervalTicks) {
    CopyWriteCounters(draft_, disk_reports_, kMaxDiskCount);
  }
  MapDelta delta = ComputeDelta(term_.GetMap(), draft_);
  if (!delta.HasRecords() && delta.replica_count == term_.GetMap().replica_count &&
      delta.base_epoch != 0 && delta.epoch == delta.base_epoch + 1) {
    return std::nullopt;
  }
  if (CopyWriteCounters(draft_, disk_reports_, kWriteCounterCountPerEpoch)) {
    delta = ComputeDelta(term_.GetMap(), draft_);
  }
  if (const auto change = availability_log_.DescribeChange(draft_)) {
    Log(LogLevel::kInfo, "{}", *change);
  }
  ++draft_.epoch;
  return delta;
}

Task<> ActiveController::FenceExitedProcesses() {
  co_await Sleep(kFirstFenceDelay);
  for (;; co_await exits_.GetReportCondition().Wait()) {
    while (!verifier_.IsVerified()) co_await round_committed_.Wait();
    bool is_changed = false;
    for (const auto& [id, node] : draft_.nodes) {
      if (node.incarnation != 0 &&
          exits_.HasExited(draft_.incarnations.at(node.incarnation).process)) {
        Fence(node.incarnation, FenceCause::kProcessExit);
        is_changed = true;
      }
    }
    // The epoch of a fence has its files, so no peer gets a lock without them.
    if (exits_.CopyFiles(draft_) || is_changed) scope_.Spawn(CommitDraft());
  }
}

void ActiveController::Fence(Incarnation incarnation, FenceCause cause) {
  NodeRecord& node = draft_.nodes.at(draft_.incarnations.at(incarnation).node);
  Log(LogLevel::kInfo, "fencing incarnation {} of node {:?} in epoch {}: {}", incarnation,
      node.name, draft_.epoch, DescribeFenceCause(cause));
  node.fence = {draft_.incarnations.at(incarnation).process, incarnation};
  FenceIncarnation(draft_, incarnation, disk_reports_);
  RecordFence(node, cause, draft_.tick);
  // A report that could not end the lease may have preceded this fence.
  if (cause == FenceCause::kLeaseExpiry) exits_.CopyFiles(draft_);
  detector_.RemoveIncarnation(incarnation);
  old_disk_incarnations_.erase(incarnation);
  leave_coordinator_.RemoveIncarnation(incarnation);
  needs_new_tick_ = true;
  is_draft_edited_ = true;
}

// They may have cached blocks that the lost groups no longer store.
void ActiveController::EndIncarnationsBeforeLoss() {
  const Epoch loss_epoch = draft_.GetLastLossEpoch();
  for (const auto& [id, node] : draft_.nodes) {
    if (node.incarnation != 0 && node.join_epoch <= loss_epoch) {
      detector_.StopRenewing(node.incarnation);
    }
  }
}

void ActiveController::Restore(ClusterMap map) {
  Log(LogLevel::kWarning, "the consensus store has lost epochs after {}; restoring a node's map",
      term_.GetMap().epoch);
  SkipToTick(map, std::max(map.tick, draft_.tick));
  draft_ = std::move(map);
  ImportLocalKeyring();
  if (options_.keyring != nullptr) KeepOwnRole(draft_.keyring, *options_.keyring);
  draft_.keyring.version += kKeyringVersionJump;
  disk_reports_.RecordRestoredMap(draft_);
  detector_ = {};
  footprints_ = {};
  old_disk_incarnations_.clear();
  is_draft_edited_ = true;
  for (const auto& [id, node] : draft_.nodes) {
    if (node.incarnation != 0) Fence(node.incarnation, FenceCause::kOrderly);
  }
  for (GroupRecord& group : draft_.groups) {
    group.may_have_old_disk = IsRuleEnabled("restore_distrusts_write_counters");
  }
}

void ActiveController::ImportLocalKeyring() {
  if (options_.keyring != nullptr) MergeLocalKeyring(draft_, options_.keyring->GetKeyring());
}

void ActiveController::ExportCommittedKeyring() {
  if (options_.keyring != nullptr) options_.keyring->RecordCommittedKeyring(term_.GetMap().keyring);
}

bool ActiveController::IsResponsive(NodeId node) const {
  const auto record = draft_.nodes.find(node);
  return record != draft_.nodes.end() &&
         detector_.IsResponsive(record->second.incarnation, loop_.GetTime());
}

// With fewer than two standbys, a resignation would risk a time without a controller.
bool ActiveController::IsSlowerThanStandbys() const {
  bool is_slow = false;
  int standby_count = 0;
  for (const auto& [id, node] : term_.GetMap().nodes) {
    if (!node.is_controller) continue;
    if (node.address == rpc_.GetAddress()) {
      is_slow = node.slowness.IsSlow();
    } else {
      standby_count += !node.slowness.IsSlow() && IsResponsive(id);
    }
  }
  return is_slow && standby_count >= 2;
}

// A sender with a later epoch belongs to a history that the consensus store has lost, unless this
// controller has lost its term, in which case no answer is sent.
bool ActiveController::IsLiveSender(const rpc::CallHeader& header) const {
  return header.epoch < draft_.epoch && draft_.IsLive(header.sender);
}

Result<> ActiveController::CheckVerified() const {
  if (verifier_.IsVerified()) return {};
  return MakeError(ErrorCode::kUnavailable, "the controller is waiting for {}",
                   verifier_.HasDivergedNode() ? "an operator; see MAP_DIVERGED in 'wutong status'"
                                               : "a majority of the storage nodes");
}

Task<> ActiveController::WaitForRound(bool is_urgent) {
  if (is_urgent) {
    is_round_requested_ = true;
    round_requested_.NotifyAll();
  }
  const uint64_t round = started_round_count_ + 1;
  while (committed_round_count_ < round) co_await round_committed_.Wait();
}

Task<> ActiveController::CommitDraft() {
  is_draft_edited_ = true;
  return WaitForRound(/*is_urgent=*/true);
}

Task<Result<JoinResponse>> ActiveController::HandleJoin(rpc::CallHeader /*header*/,
                                                        JoinRequest request) {
  CO_TRY(CheckFeatureLevel(ClusterMap(), request.identity.feature_levels));
  const auto& map = request.persisted_map;
  const Epoch persisted_epoch = map && map->cluster_id == draft_.cluster_id ? map->epoch : 0;
  if (MayRetireStore(request) && DetectTakeover(persisted_epoch)) {
    co_return co_await RefuseAfterTakeover<JoinRequest>();
  }
  // The node's member of the store has stopped. If the quorum needs it, the node has to become a
  // controller again, which a later commit of this request would forbid.
  if (IsDemotion(draft_, request.identity)) {
    const TimePoint deadline = loop_.GetTime() + kMaxRoundGap;
    co_await WaitForRound(/*is_urgent=*/true);
    if (loop_.GetTime() > deadline) co_return JoinResponse{.needs_repetition = true};
  }
  // Only after a check of the term does a later persisted map prove that the store is old.
  if (request.persisted_map) co_await WaitForRound(/*is_urgent=*/true);
  CO_TRY(verifier_.RecordJoin(request, loop_.GetTime()));
  if (IsAfterTakeover(persisted_epoch) && verifier_.HasDivergedNode()) {
    co_return co_await RefuseAfterTakeover<JoinRequest>();
  }
  if (!request.disks.empty()) AdvanceTickBeyond(request.known_tick);
  ApplyWitnessedCounters(request);
  const TimePoint start_time = loop_.GetTime();
  for (Duration delay{}; delay < kMaxJoinWait; delay = loop_.GetTime() - start_time) {
    if (MustFetchMapAgain(request, draft_)) {
      co_await WaitForRound(/*is_urgent=*/false);
      break;
    }
    if (std::vector<Address> peers = ListPeersToProbe(request); !peers.empty()) {
      co_return JoinResponse{.peers_to_probe = std::move(peers)};
    }
    const Result<bool> may_admit = MayAdmit(request, delay);
    if (may_admit && !*may_admit) {
      co_await WaitForRound(/*is_urgent=*/false);
      continue;
    }
    if (may_admit && delay > 0s && IsRuleEnabled("join_is_repeated")) {
      co_return JoinResponse{.needs_repetition = true};
    }
    const Result<Incarnation> incarnation =
        may_admit ? AdmitNode(request) : std::unexpected(may_admit.error());
    const NodeId node = incarnation ? draft_.incarnations.at(*incarnation).node : 0;
    is_draft_edited_ = true;
    if (request.wait_time > kRoundInterval) co_await Sleep(kJoinBatchTime);
    co_await CommitDraft();
    co_return JoinResponse{CO_TRY(incarnation), node, term_.GetMap().epoch, term_.GetTick()};
  }
  co_return JoinResponse{};
}

std::vector<Address> ActiveController::ListLivePeersToProbe(NodeId node) const {
  std::vector<Address> addresses;
  for (const NodeId peer : detector_.ListUnreachedPeers(node)) {
    if (IsResponsive(peer)) addresses.push_back(draft_.nodes.at(peer).address);
  }
  return addresses;
}

// A node that rejoins over a link that is still cut stalls its peers again. That is the lesser cost
// only if a merge needs its disk, even after the nodes that it had evicted have returned.
std::vector<Address> ActiveController::ListPeersToProbe(const JoinRequest& request) const {
  const std::optional<NodeId> node = FindNodeByName(draft_, request.identity.name);
  if (!node || request.has_reached_peers) return {};
  std::vector<Address> addresses = ListLivePeersToProbe(*node);
  if (!addresses.empty() && !detector_.IsCounterpartReturning(*node, loop_.GetTime()) &&
      IsNeededForMerge(draft_, *node)) {
    return {};
  }
  return addresses;
}

Result<bool> ActiveController::MayAdmit(const JoinRequest& request, Duration delay) {
  const TimePoint now = loop_.GetTime();
  if (!verifier_.IsVerified() || exits_.HasExited(request.process)) return false;
  if (verifier_.IsAwaitingRekeyedNodes(now)) return false;
  if (CountRequiredGroups(request.disks) > draft_.groups.size()) return false;
  if (draft_.nodes.empty() && verifier_.IsAwaitingFirstMap()) return false;
  const std::optional<NodeId> id = FindNodeByName(draft_, request.identity.name);
  // The level rises once the incarnations of unsupported programs are fenced.
  const bool has_min_level = draft_.nodes.empty() || CheckMinFeatureLevel(draft_.feature_level);
  if (!id) return has_min_level;
  const NodeRecord& node = draft_.nodes.at(*id);
  if (node.incarnation == 0) {
    // A disk that resynced from an old copy would count as complete.
    if (!old_disk_incarnations_.empty() || !has_min_level) return false;
    return node.join_epoch <= request.fetched_epoch && detector_.MayJoin(*id, now) &&
           request.wait_time + delay >= GetJoinDelay(draft_, *id);
  }
  if (draft_.incarnations.at(node.incarnation).join_id == request.join_id) return true;
  if (detector_.RecordReplacement(node.incarnation, request.join_id, now)) return false;
  return MakeError(ErrorCode::kConflict, "a node named {:?} is already running at {}", node.name,
                   node.address);
}

Result<Incarnation> ActiveController::AdmitNode(const JoinRequest& request) {
  const TimePoint now = loop_.GetTime();
  const std::optional<NodeId> id = FindNodeByName(draft_, request.identity.name);
  if (id && draft_.nodes.at(*id).incarnation != 0) return draft_.nodes.at(*id).incarnation;

  TRY(CheckFeatureLevel(draft_, request.identity.feature_levels));
  ImportLocalKeyring();
  if (options_.keyring != nullptr) TRY(AdmitNodeKey(draft_.keyring, request.identity));
  const Incarnation incarnation = TRY(AddIncarnation(draft_, request, disk_reports_));
  Log(LogLevel::kInfo, "node {:?} joins as incarnation {} in epoch {}", request.identity.name,
      incarnation, draft_.epoch);
  if (id) RecordReadmission(*id, request.has_reached_peers);
  MarkUnverifiedGroups(draft_, request.unverified_nodes, MakePlacementInputs().is_responsive);
  detector_.AddIncarnation(incarnation, draft_.incarnations.at(incarnation).node,
                           request.identity.is_controller, now);
  detector_.RecordContact(incarnation, now);
  reports_.RecordJoin(draft_, incarnation);
  return incarnation;
}

void ActiveController::RecordReadmission(NodeId node, bool has_reached_peers) {
  if (detector_.ListUnreachedPeers(node).empty()) return;
  NodeRecord& record = draft_.nodes.at(node);
  std::string_view reason = "it reaches the peers of its eviction";
  if (!has_reached_peers && ListLivePeersToProbe(node).empty()) {
    reason = "the peers of its eviction are down";
  } else if (!has_reached_peers) {
    reason = "a merge needs its disk";
    if (draft_.feature_level >= kRelayFeatureLevel) {
      record.stability.standing = NodeStanding::kLinksUnverified;
    }
  }
  Log(LogLevel::kInfo, "readmitting node {:?} in epoch {}: {}", record.name, draft_.epoch, reason);
}

Task<Result<HeartbeatResponse>> ActiveController::HandleHeartbeat(rpc::CallHeader header,
                                                                  HeartbeatRequest request) {
  if (!request.disks.empty()) AdvanceTickBeyond(request.known_tick);
  // A store that was restored from a copy issues ticks and incarnation numbers again.
  if (!IsLiveSender(header) || request.known_tick > draft_.tick ||
      (request.join_id != 0 && request.join_id != draft_.incarnations.at(header.sender).join_id)) {
    co_await WaitForRound(/*is_urgent=*/false);
    co_return MakeFencedError(header);
  }
  // The node follows this controller's map only after an answer.
  const bool is_urgent = request.renewal_count == 0 || !detector_.HasContact(header.sender);
  verifier_.RecordRunningNode();
  reports_.RecordHeartbeat(draft_, header, request);
  is_draft_edited_ |=
      LeaveCoordinator::EndDeparture(draft_, header.sender, request.ended_departure_epoch);
  disk_reports_.RecordStatus(draft_, draft_.incarnations.at(header.sender).node, request.disks,
                             request.counted_writes);
  const TimePoint arrival_time = loop_.GetTime();
  slow_nodes_.RecordLatencies(draft_.incarnations.at(header.sender).node, request.latencies,
                              arrival_time);
  link_states_.RecordHeartbeat(draft_.incarnations.at(header.sender).node, header.sender, request);
  if (request.renewal_count == 0) next_checkpoint_time_ = loop_.GetTime();
  detector_.RecordContact(header.sender, loop_.GetTime());
  const Duration lease_duration =
      verifier_.MayRenewLeases()
          ? detector_.RecordHeartbeat(header.sender, request, loop_.GetTime())
          : 0s;
  co_await WaitForRound(is_urgent);
  if (!term_.GetMap().IsLive(header.sender)) co_return MakeFencedError(header);
  if (lease_duration > 0s) detector_.RecordRenewalSent(header.sender, request, loop_.GetTime());
  const uint64_t first_uuid = (header.sender + request.renewal_count) * kWitnessStride;
  co_return HeartbeatResponse{
      .lease_duration = lease_duration,
      .epoch = term_.GetMap().epoch,
      .tick = term_.GetTick(),
      .horizon = term_.GetHorizon(),
      .space = reports_.GetSpace(),
      .utilization = reports_.GetUtilization(request.utilization_checksum),
      .nodes_to_probe = detector_.ListNodesToProbe(header.sender, loop_.GetTime()),
      .write_counters =
          request.disks.empty() ? DiskCounters() : disk_reports_.SelectCounters(first_uuid),
      .hold_time = loop_.GetTime() - arrival_time,
      .requests_measurement = (request.is_voting && slow_nodes_.AreHeartbeatsLate()) ||
                              (request.latencies.has_slow_calls && slow_nodes_.AreSlowCallsRare())};
}

// Needs no check of the term: every epoch that it returns is committed.
Task<Result<WatchMapResponse>> ActiveController::HandleWatchMap(rpc::CallHeader /*header*/,
                                                                WatchMapRequest request) {
  // A node cannot join with the old map of a controller that has lost its term without noticing.
  if (const Duration age = loop_.GetTime() - last_commit_time_;
      request.epoch == 0 && age > kMaxRoundGap) {
    co_return MakeError(ErrorCode::kUnavailable, "the controller's last commit was {} ms ago",
                        age / 1ms);
  }
  const TimePoint deadline = loop_.GetTime() + WatchMapRequest::kMaxWait;
  while (term_.GetMap().epoch <= request.epoch) {
    if (loop_.GetTime() >= deadline) co_return WatchMapResponse{};
    co_await epoch_committed_.WaitUntil(deadline);
  }
  co_return term_.GetChangesSince(request.epoch);
}

Task<Result<Epoch>> ActiveController::HandleChangeMap(rpc::CallHeader header,
                                                      ChangeMapRequest request) {
  CO_TRY(CheckVerified());
  Result<> result = MakeFencedError(header);
  if (IsLiveSender(header)) {
    result = ApplyMapChange(draft_, header.sender, request, disk_reports_);
    // An attachment raises a disk's write counter to its tick, and the disk waits until that is
    // stored.
    if (std::holds_alternative<SetDisks>(request.change)) {
      needs_new_tick_ = true;
      next_checkpoint_time_ = loop_.GetTime();
    }
    if (IsRuleEnabled("copies_are_counted")) {
      disk_reports_.RecordStatus(draft_, draft_.incarnations.at(header.sender).node, request.disks,
                                 {});
    }
  }
  co_await CommitDraft();
  CO_TRY(result);
  co_return term_.GetMap().epoch;
}

Task<Result<bool>> ActiveController::HandlePrepareLeave(rpc::CallHeader header,
                                                        PrepareLeaveRequest request) {
  bool may_leave = true;
  if (IsLiveSender(header)) {
    CO_TRY(CheckVerified());
    may_leave = leave_coordinator_.RequestLeave(draft_, MakePlacementInputs(), MakeLiveness(),
                                                header.sender, request);
    is_draft_edited_ |= may_leave || request.copies_last_replicas;
  }
  co_await WaitForRound(/*is_urgent=*/may_leave);
  co_return may_leave;
}

Task<Result<rpc::EmptyResponse>> ActiveController::HandleLeave(rpc::CallHeader header,
                                                               LeaveRequest /*request*/) {
  CO_TRY(CheckVerified());
  if (IsLiveSender(header)) Fence(header.sender, FenceCause::kOrderly);
  co_await CommitDraft();
  co_return rpc::EmptyResponse{};
}

Task<Result<ClusterStatus>> ActiveController::HandleStatus(rpc::CallHeader /*header*/,
                                                           ClusterStatusRequest /*request*/) {
  co_await WaitForRound(/*is_urgent=*/true);
  ClusterStatus status =
      reports_.MakeStatus(term_.GetMap(), MakePlacementInputs(), term_.GetVoterCount());
  status.map_problems = verifier_.GetProblems();
  if (verifier_.HasDivergedNode()) status.health = ClusterHealth::kUnavailable;
  status.active_controller = rpc_.GetAddress();
  status.feature_level = term_.GetMap().feature_level;
  status.keyring = term_.GetMap().keyring;
  co_return status;
}

Task<Result<Keyring>> ActiveController::HandleRegisterKey(rpc::CallHeader /*header*/,
                                                          RegisterKeyRequest request) {
  // A commit after the caller's timeout would revoke the only key that the node has saved.
  const TimePoint deadline = loop_.GetTime() + kMaxRoundGap;
  co_await WaitForRound(/*is_urgent=*/true);
  if (loop_.GetTime() > deadline) {
    co_return MakeError(ErrorCode::kUnavailable, "the controller had no commit for over {} ms",
                        kMaxRoundGap / 1ms);
  }
  CO_TRY(CheckVerified());
  ImportLocalKeyring();
  const Result<> result = RegisterNodeKey(draft_, request.registration);
  if (result) ephemeral_expiry_.RecordRegistration(request.registration.name);
  co_await CommitDraft();
  CO_TRY(result);
  co_return term_.GetMap().keyring;
}

Task<Result<rpc::EmptyResponse>> ActiveController::HandleOperatorChange(
    rpc::CallHeader /*header*/, OperatorChangeRequest request) {
  CO_TRY(CheckVerified());
  Result<> result;
  if (const auto* maintenance = std::get_if<SetMaintenance>(&request.change)) {
    result = CheckMaintenance(draft_, *maintenance, MakeLiveness());
  }
  if (result) result = ApplyOperatorChange(draft_, request.change, MakePlacementInputs());
  EndIncarnationsBeforeLoss();
  co_await CommitDraft();
  CO_TRY(result);
  co_return rpc::EmptyResponse{};
}

// These two need no check of the term: a report is a fact about its sender.
Task<Result<rpc::EmptyResponse>> ActiveController::HandlePublishEmptyReport(
    rpc::CallHeader header, PublishEmptyReportRequest request) {
  CO_TRY(CheckVerified());
  CO_TRY(relay_.AddReport(header.sender, std::move(request.report)));
  co_return rpc::EmptyResponse{};
}

Task<Result<CollectedEmptyReports>> ActiveController::HandleCollectEmptyReports(
    rpc::CallHeader header, CollectEmptyReportsRequest request) {
  CO_TRY(CheckVerified());
  if (!IsLiveSender(header)) co_return MakeFencedError(header);
  co_return co_await relay_.CollectReports(std::move(request));
}

// Only a change of term needs a round. A later term knows no footprint until its node has left this
// one, so what a controller accepts after the loss of its term misleads nobody.
template <typename Request>
Task<Result<uint64_t>> ActiveController::ApplyDeclaration(rpc::CallHeader header, Request request) {
  if (request.term_id != term_.GetId()) {
    co_await WaitForRound(/*is_urgent=*/true);
  } else if (IsLiveSender(header) &&
             request.join_id == draft_.incarnations.at(header.sender).join_id) {
    footprints_.ApplyDeclaration(header.sender, std::move(request));
  } else {
    co_return MakeFencedError(header);
  }
  co_return term_.GetId();
}

Task<Result<uint64_t>> ActiveController::HandleDeclareFootprint(rpc::CallHeader header,
                                                                DeclareFootprintRequest request) {
  return ApplyDeclaration(header, std::move(request));
}

rpc::ResponseTask<SetWitnessesRequest> ActiveController::HandleSetWitnesses(
    rpc::CallHeader header, SetWitnessesRequest request) {
  const uint64_t term_id = CO_TRY(co_await ApplyDeclaration(header, std::move(request)));
  co_return SetWitnessesRequest::Response{term_id, term_.GetMap().epoch};
}

// A deposed controller would name witnesses that the owners have dismissed before the asker's
// epoch.
rpc::ResponseTask<ListWitnessesRequest> ActiveController::HandleListWitnesses(
    rpc::CallHeader header, ListWitnessesRequest request) {
  CO_TRY(CheckVerified());
  if (header.epoch > term_.GetMap().epoch) {
    co_return MakeError(ErrorCode::kUnavailable, "the controller has epoch {}, and the caller {}",
                        term_.GetMap().epoch, header.epoch);
  }
  co_return footprints_.ListWitnesses(request.owners);
}

Task<Result<std::vector<FencedFootprint>>> ActiveController::HandleListFencedFootprints(
    rpc::CallHeader /*header*/, ListFencedFootprintsRequest request) {
  CO_TRY(CheckVerified());
  co_return footprints_.ListFencedFootprints(term_.GetMap(), request.group);
}

// Needs no check of the term: the epochs are committed, and a heartbeat is a fact about its sender.
rpc::ResponseTask<AwaitLossesRequest> ActiveController::HandleAwaitLosses(
    rpc::CallHeader /*header*/, AwaitLossesRequest request) {
  const TimePoint deadline = loop_.GetTime() + AwaitLossesRequest::kMaxWait;
  std::optional<Epoch> loss_epoch;
  const auto has_losses = [&](const auto& entry) {
    const auto& [id, node] = entry;
    return node.incarnation == 0 ||
           std::max(node.join_epoch, reports_.GetInstalledEpoch(id)) >= *loss_epoch;
  };
  for (; loop_.GetTime() < deadline; co_await round_committed_.WaitUntil(deadline)) {
    const ClusterMap& map = term_.GetMap();
    if (!loss_epoch && request.IsContainedIn(map)) loss_epoch = map.epoch;
    if (loss_epoch && std::ranges::all_of(map.nodes, has_losses)) co_return rpc::EmptyResponse{};
  }
  co_return MakeError(ErrorCode::kTimeout, "not every node has the report of {} lost files",
                      request.lost_inodes.size());
}

}  // namespace wutong::cluster
