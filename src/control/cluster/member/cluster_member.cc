#include "cluster/member/cluster_member.h"

#include "base/checksum.h"
#include "base/safety_rules.h"
#include "cluster/departure_gate.h"
#include "cluster/map/compression.h"
#include "cluster/map/generation.h"
#include "cluster/map/map_lineage.h"
#include "cluster/member/footprint_witness.h"
#include "cluster/member/local_disks.h"
#include "runtime/combinators.h"
#include "runtime/priority.h"

namespace wutong::cluster {
namespace {

// With no answer for this long, heartbeats go to every controller, at kSearchInterval.
constexpr Duration kSearchDelay = 900ms;
constexpr Duration kSearchInterval = 250ms;
// After a controller has resigned or exited, its successor is active within tens of milliseconds.
constexpr Duration kFirstSearchInterval = 10ms;
// TCP's backoff can delay a connection's heartbeats until after the fence. So one heartbeat uses
// another connection, this long after the last answered one. An outage under 2 s has then ended.
constexpr Duration kSecondConnectionDelay = 2s + kHeartbeatInterval + kRoundInterval;
constexpr Duration kWatchRetryInterval = 250ms;
constexpr Duration kWatchTimeout = WatchMapRequest::kMaxWait + 5s;
constexpr Duration kRelayTimeout = 2s;
constexpr int kConnectCountPerHeartbeat = 4;
// In a congested network, all bulk calls stall. This bounds the checks of their paths that a node
// starts, and those that it receives, in one heartbeat interval.
constexpr size_t kMaxBulkCheckCount = 8;
// By then the controller's value includes the write.
constexpr Duration kRecentUtilizationLifetime = 3s;
// Far below the jump of the tick at a restore.
constexpr uint64_t kTickCountPerSave = 3600;

// What installing an epoch would wait for if it included the reports to new lock masters.
Task<> WaitForNewPrimaries(rpc::RpcEndpoint& rpc, const ClusterMap& map, Epoch previous_epoch) {
  for (const GroupRecord& group : map.groups) {
    if (group.primary_epoch <= previous_epoch || !group.GetPrimary()) continue;
    const Address& address = map.nodes.at(*group.GetPrimary()).address;
    while (!co_await rpc.Call(address, {}, ReachabilityProbeRequest{})) co_await Sleep(1s);
  }
}

// A heartbeat overtakes the queue of the other tasks, which must still count toward its delay.
Task<> RecordHeartbeatDelay(LatencyMonitor& monitor, TimePoint start_time) {
  const EventLoop& loop = co_await GetCurrentLoop();
  co_await Sleep(0ns);
  monitor.RecordHeartbeatDelay(loop.GetTime() - start_time);
}

Result<> DecompressChanges(WatchMapResponse& changes) {
  if (!changes.snapshot.empty()) changes.snapshot = TRY(DecompressBuffer(changes.snapshot));
  for (Buffer& delta : changes.deltas) delta = TRY(DecompressBuffer(delta));
  return {};
}

// Returns what IsAncestor reads, and the tick, of the map that `deltas` make of `base`.
Result<ClusterMap> ComputeHistory(const ClusterMap& base, const std::vector<Buffer>& deltas) {
  ClusterMap history{.epoch = base.epoch, .cluster_id = base.cluster_id};
  history.lineage = base.lineage;
  history.tick = base.tick;
  for (const Buffer& encoded : deltas) {
    MapDelta delta = TRY(DecodeDelta(encoded, history.epoch));
    history.epoch = delta.epoch;
    history.cluster_id = delta.cluster_id;
    history.tick = delta.tick;
    if (delta.lineage) history.lineage = *std::move(delta.lineage);
  }
  return history;
}

}  // namespace

ClusterMember::ClusterMember(EventLoop& loop, rpc::RpcEndpoint& rpc,
                             std::unique_ptr<ControllerLink> link, JoinOptions options,
                             ClusterMap map, JoinResponse admission, uint64_t join_id)
    : Membership(rpc),
      loop_(loop),
      link_(std::move(link)),
      options_(std::move(options)),
      admission_(admission),
      join_id_(join_id),
      map_(std::move(map)),
      lease_deadline_(loop.GetTime()),
      search_time_(loop.GetTime() + kSearchDelay),
      search_interval_(kSearchInterval),
      peer_monitor_(loop.GetHighPriorityView(), rpc, map_, admission.node),
      latency_monitor_(loop, rpc, map_, admission.node, *options_.disks),
      link_monitor_(loop, rpc, map_, admission.node),
      counter_witness_(loop, options_, map_),
      next_map_saver_(loop, options_),
      internal_scope_(loop),
      scope_(loop) {
  options_.previous_map.reset();
  ObserveTick(map_.tick);
  for (const auto& [id, node] : map_.nodes) UpdatePeer(id);
  ServeFootprintWitness(*this);
  internal_scope_.Spawn(FollowMap());
  internal_scope_.Spawn(SendHeartbeats());
}

ClusterMember::~ClusterMember() {
  scope_.Close();
  internal_scope_.Close();
  options_.disks->EndIncarnation();
}

void ClusterMember::ServeDisks() {
  CHECK(renewal_count_ > 0);
  internal_scope_.Spawn(options_.disks->ServeDisks(*this));
}

Task<> ClusterMember::WaitForEpoch(Epoch epoch) {
  while (map_.epoch < epoch) co_await changed_.Wait();
}

Task<Result<>> ClusterMember::ChangeMap(MapChange change) {
  // A node sends this report for each group, so its size must not grow with the group count.
  const auto* report = std::get_if<MarkRecentWritesCopied>(&change);
  std::vector<DiskStatus> statuses = report == nullptr
                                         ? options_.disks->ListStatuses()
                                         : options_.disks->ListStatusesOfDisk(report->group.disk);
  ChangeMapRequest request{++change_sequence_, std::move(change), std::move(statuses)};
  const Result<Epoch> epoch = co_await link_->Call(MakeHeader(0), std::move(request));
  if (!epoch && epoch.error().code == ErrorCode::kFenced) {
    SetFenced();
    co_await std::suspend_always();
  }
  co_await WaitForEpoch(CO_TRY(epoch));
  co_return {};
}

Task<> ClusterMember::Leave(bool waits_for_replicas) {
  is_leaving_ = true;
  // The controller paces the refusals, one per round.
  while (waits_for_replicas && !fenced_.IsSet()) {
    if (!AssessDeparture(map_, {GetNodeId()}, DepartureKind::kSignal).IsAllowed()) {
      co_await changed_.Wait();
    } else if ((co_await link_->Call(MakeHeader(0), PrepareLeaveRequest{})).value_or(true)) {
      break;
    }
  }
  ReleaseLease();
  if (leave_hook_ && !fenced_.IsSet()) co_await leave_hook_();
  // If the request fails, the incarnation is fenced when its lease expires.
  if (!fenced_.IsSet()) std::ignore = co_await link_->Call(MakeHeader(0), LeaveRequest{});
  SetFenced();
}

Task<std::optional<uint64_t>> ClusterMember::WaitForLastSequence(Incarnation previous) {
  while (map_.incarnations.contains(previous)) co_await changed_.Wait();
  const auto& last_sequences = map_.nodes.at(GetNodeId()).last_sequences;
  const auto entry = last_sequences.find(previous);
  co_return entry == last_sequences.end() ? std::nullopt : std::optional(entry->second);
}

double ClusterMember::GetDiskUtilization(DiskId disk) const {
  const size_t index = std::to_underlying(disk);
  uint8_t value = index < utilization_.size() ? utilization_.data()[index] : 0;
  if (const auto recent = recent_utilization_.find(disk);
      recent != recent_utilization_.end() && loop_.GetTime() < recent->second.second) {
    value = recent->second.first;
  }
  return value / double{kMaxEncodedUtilization};
}

void ClusterMember::RecordDiskUtilization(DiskId disk, uint8_t utilization) {
  auto& [value, expiry_time] = recent_utilization_[disk];
  utilization_change_count_ += std::exchange(value, utilization) != utilization;
  expiry_time = loop_.GetTime() + kRecentUtilizationLifetime;
}

void ClusterMember::ReportUnresponsivePeer(NodeId node) {
  if (node < peers_.size() && peers_[node].record != nullptr) peer_monitor_.AddReport(node);
}

Task<Result<rpc::EmptyResponse>> ClusterMember::PublishEmptyReport(EmptyReport report) {
  const RelayId relay = GetRelayId();
  CO_TRY(co_await SendEmptyReport(report));
  published_reports_.push_back({std::move(report), loop_.GetTime() + kMaxRelayTimeout, relay});
  co_return rpc::EmptyResponse{};
}

ClusterMember::RelayId ClusterMember::GetRelayId() const {
  return {link_->GetActiveIndex(), map_.lineage.empty() ? 0 : map_.lineage.back().term_id};
}

void ClusterMember::RepublishEmptyReports() {
  for (PublishedReport& published : std::exchange(published_reports_, {})) {
    if (loop_.GetTime() >= published.expiry_time) continue;
    if (published.relay == GetRelayId()) {
      published_reports_.push_back(std::move(published));
    } else {
      internal_scope_.Spawn(RepublishEmptyReport(std::move(published)));
    }
  }
}

Task<> ClusterMember::RepublishEmptyReport(PublishedReport published) {
  published.relay = GetRelayId();
  if (!co_await SendEmptyReport(published.report)) published.relay.reset();
  published_reports_.push_back(std::move(published));
}

Task<Result<rpc::EmptyResponse>> ClusterMember::SendEmptyReport(EmptyReport report) {
  return link_->CallOnce(link_->GetActiveIndex(), MakeHeader(0),
                         PublishEmptyReportRequest{std::move(report)}, kRelayTimeout);
}

Task<Result<CollectedEmptyReports>> ClusterMember::CollectEmptyReports(
    Epoch primary_epoch, std::vector<GroupId> groups) {
  return link_->CallOnce(link_->GetActiveIndex(), MakeHeader(0),
                         CollectEmptyReportsRequest{primary_epoch, std::move(groups)},
                         kRelayTimeout);
}

void ClusterMember::UpdateFootprintTracker() {
  if (std::exchange(footprint_relay_, GetRelayId()) != GetRelayId()) footprint_.RequestRefresh();
  if (!HasLease() || scope_.IsClosed()) return;
  if (footprint_.IsStarted()) return footprint_.ApplyMap();
  const auto call = [this](auto request) {
    if constexpr (requires { request.join_id; }) request.join_id = join_id_;
    return link_->Call(MakeHeader(0), std::move(request));
  };
  footprint_.Start(*this, {call, call, call, call});
}

bool ClusterMember::IsReadyForRequest(const rpc::CallHeader& header) const {
  return header.epoch <= map_.epoch && !request_queues_.contains(header.sender);
}

Task<> ClusterMember::WaitUntilReadyForRequest(rpc::CallHeader header) {
  {
    const Semaphore::Permit permit = co_await request_queues_[header.sender].Acquire();
    co_await WaitForEpoch(header.epoch);
  }
  if (request_queues_.at(header.sender).IsIdle()) request_queues_.erase(header.sender);
}

Task<> ClusterMember::FollowMap() {
  co_await RaisePriority();
  while (!fenced_.IsSet()) {
    auto changes = co_await RunUntil(
        link_->CallOnce(link_->GetActiveIndex(), {}, WatchMapRequest{map_.epoch}, kWatchTimeout),
        link_->WaitForActiveChange());
    if (!changes) continue;
    if (*changes) {
      const Epoch previous_epoch = map_.epoch;
      Result<> result = DecompressChanges(**changes);
      if (result) result = co_await PersistChanges(**changes);
      if (result) result = InstallChanges(**changes);
      if (!IsRuleEnabled("install_waits_for_no_peer")) {
        co_await WaitForNewPrimaries(rpc_, map_, previous_epoch);
      }
      if (result) continue;
      Log(LogLevel::kError, "cannot install the cluster map: {}", result.error().message);
    } else if (loop_.GetTime() < search_time_) {
      // The controller has probably resigned or died.
      search_time_ = loop_.GetTime();
      search_interval_ = kFirstSearchInterval;
      search_requested_.NotifyAll();
    }
    co_await RunWithTimeout(link_->WaitForActiveChange(), kWatchRetryInterval);
  }
}

Task<Result<>> ClusterMember::PersistChanges(const WatchMapResponse& changes) {
  const bool is_tick_due = tick_ >= saved_tick_ + kTickCountPerSave;
  if ((changes.snapshot.empty() && changes.deltas.empty() && !is_tick_due) ||
      !next_map_saver_.IsSaveNeeded(map_) || !IsRuleEnabled("map_persisted_before_use")) {
    co_return {};
  }
  if (changes.snapshot.empty() && next_map_saver_.CanSaveDeltas(map_, changes.deltas)) {
    const ClusterMap history = CO_TRY(ComputeHistory(map_, changes.deltas));
    // Otherwise the whole map shows the same below.
    if (IsAncestor(map_, history)) {
      saved_tick_ = std::max(history.tick, tick_);
      co_await next_map_saver_.SaveDeltas(changes.deltas, history.epoch, saved_tick_);
      co_return {};
    }
  }
  ClusterMap map = changes.snapshot.empty() ? map_ : CO_TRY(DecodeSnapshot(changes.snapshot));
  for (const Buffer& encoded : changes.deltas) {
    ApplyDelta(CO_TRY(DecodeDelta(encoded, map.epoch)), map);
  }
  // An earlier map may be older than the persisted one, which the controller has yet to restore.
  if (map.epoch < admission_.epoch || map.groups.empty()) co_return {};
  // A map of another history ends this incarnation, and the next join offers the persisted one.
  if (map_.epoch >= admission_.epoch && !map_.groups.empty() && !IsAncestor(map_, map)) {
    SetFenced();
    co_return {};
  }
  saved_tick_ = map.tick = std::max(map.tick, tick_);
  co_return co_await next_map_saver_.SaveMap(map_, std::move(map));
}

Result<> ClusterMember::InstallChanges(const WatchMapResponse& changes) {
  if (!changes.snapshot.empty()) {
    InstallDelta(ComputeDelta(map_, TRY(DecodeSnapshot(changes.snapshot))), {});
  }
  for (const Buffer& encoded : changes.deltas) {
    if (!fenced_.IsSet()) InstallDelta(TRY(DecodeDelta(encoded, map_.epoch)), encoded);
  }
  return {};
}

void ClusterMember::InstallDelta(const MapDelta& delta, const Buffer& encoded) {
  // Components never see a map in which their own incarnation is fenced.
  const auto own_record = std::ranges::find(delta.incarnations, GetIncarnation(),
                                            [](const auto& entry) { return entry.first; });
  const bool is_live =
      own_record == delta.incarnations.end()
          ? map_.IsLive(GetIncarnation())
          : own_record->second && own_record->second->state == IncarnationState::kLive;
  if (fenced_.IsSet() || (!is_live && delta.epoch >= admission_.epoch)) return SetFenced();

  ObserveTick(delta.tick);
  ApplyDelta(delta, map_);
  if (options_.keyring != nullptr) options_.keyring->RecordCommittedKeyring(map_.keyring);
  for (const auto& [id, node] : delta.nodes) UpdatePeer(id);
  if (persister_) {
    persister_->RecordChange(encoded);
  } else if (options_.map_storage != nullptr && map_.epoch >= admission_.epoch) {
    // An earlier map may be older than the persisted one, which the controller has yet to restore.
    persister_.emplace(loop_, *options_.map_storage, map_, tick_);
  }

  std::vector<GroupId> changed_groups;
  changed_groups.reserve(delta.groups.size());
  for (const auto& [id, group] : delta.groups) changed_groups.push_back(id);
  if (scope_.IsClosed()) observers_.clear();
  for (const auto& observer : observers_) observer(changed_groups);
  changed_.NotifyAll();
}

void ClusterMember::UpdatePeer(NodeId node) {
  if (node >= peers_.size()) {
    peers_.resize(node + 1);
    peer_incarnations_.resize(node + 1);
  }
  const auto record = map_.nodes.find(node);
  if (record != map_.nodes.end() && record->second.is_controller) {
    link_->AddController(record->second.address);
  }
  const Incarnation incarnation = record == map_.nodes.end() ? 0 : record->second.incarnation;
  const Incarnation previous = std::exchange(peer_incarnations_[node], incarnation);
  if (previous == incarnation) return;
  incarnation_epoch_ = map_.epoch;

  Peer& peer = peers_[node];
  if (previous != 0 && peer.activity.pending_call_count > 0) rpc_.Disconnect(*peer.address);
  peer.record = incarnation == 0 ? nullptr : &record->second;
  if (incarnation != 0) peer.address = &*peer_addresses_.insert(record->second.address).first;
}

void ClusterMember::ObserveTick(uint64_t tick) {
  tick_ = std::max(tick_, tick);
  version_clock_.Observe(GetFirstVersion(tick));
}

Task<> ClusterMember::SendHeartbeats() {
  co_await RaisePriority();
  while (!fenced_.IsSet()) {
    ProbeStalledPeers();
    AvoidLeadershipIfFaulty();
    RepublishEmptyReports();
    UpdateFootprintTracker();
    if (options_.connects_in_advance && HasLease()) ConnectToNextPeers();
    // Bound sources and map observers belong to components, which end with the scope.
    if (!scope_.IsClosed()) lower_bound_ = version_clock_.GetLowerBound();
    HeartbeatRequest request{
        .renewal_count = renewal_count_,
        .lower_bound = lower_bound_,
        .disks = options_.disks->ListStatuses(),
        .resync = resync_progress_,
        .silent_peers = peer_monitor_.ListSilentPeers(),
        .utilization_checksum = utilization_checksum_,
        .is_voting = options_.is_controller && (!options_.is_voting || options_.is_voting()) &&
                     !(options_.has_broken_voter_link && options_.has_broken_voter_link()),
        .counted_writes = {horizon_, get_oldest_write_epoch_ && !scope_.IsClosed()
                                         ? get_oldest_write_epoch_()
                                         : 0},
        .join_id = join_id_,
        .known_tick = tick_};
    if (!scope_.IsClosed()) request.preallocated_bytes = GetPreallocatedBytes();
    if (const auto record = map_.incarnations.find(GetIncarnation());
        record != map_.incarnations.end() && !is_leaving_ && !options_.is_departing()) {
      request.ended_departure_epoch = record->second.departure_epoch;
    }
    request.latencies = latency_monitor_.SampleLatencies();
    link_monitor_.FillHeartbeat(request);
    request.accepted_connection_count =
        loop_.GetMetrics().GetValue(rpc::kAcceptedConnectionsMetric);
    // Heartbeats overlap, so that one slow answer does not delay the next renewal.
    const bool is_searching = loop_.GetTime() >= search_time_;
    if (is_searching) link_->AddRegisteredControllers();
    // Controllers that were cut off during a takeover learn of it from these heartbeats.
    const bool announces_takeover = options_.is_controller && GetGeneration(map_.epoch) > 0;
    for (size_t index = 0; index < link_->GetControllerCount(); ++index) {
      if (is_searching || announces_takeover || index == link_->GetActiveIndex()) {
        internal_scope_.Spawn(SendHeartbeat(index, request, rpc::Channel::kControl));
      }
    }
    if (loop_.GetTime() >= second_connection_time_) {
      second_connection_time_ = TimePoint::max();
      internal_scope_.Spawn(
          SendHeartbeat(link_->GetActiveIndex(), request, rpc::Channel::kPathProbe));
    }
    const Duration interval = is_searching ? search_interval_ : kHeartbeatInterval;
    co_await search_requested_.WaitUntil(
        std::min(loop_.GetTime() + interval, second_connection_time_));
    search_interval_ = std::min(search_interval_ * 5 / 4, kSearchInterval);
  }
}

Task<> ClusterMember::SendHeartbeat(size_t controller_index, HeartbeatRequest request,
                                    rpc::Channel channel) {
  co_await RaisePriority();
  const Duration paused_time = GetPausedTime();
  const TimePoint send_time = loop_.GetTime();
  const bool has_slow_calls = request.latencies.has_slow_calls;
  const TimePoint lease_start = send_time + paused_time;
  // The receiver tells a standby that its own node is searching.
  const bool is_local = link_->GetAddress(controller_index) == rpc_.GetAddress();
  const Result<HeartbeatResponse> response =
      co_await link_->CallOnce(controller_index, MakeHeader(is_local ? GetIncarnation() : 0),
                               std::move(request), kLeaseDuration, channel);
  if (!response) {
    if (response.error().code == ErrorCode::kFenced) SetFenced();
    co_return;
  }
  search_time_ = loop_.GetTime() + kSearchDelay;
  // A controller that gets too little CPU holds its own heartbeats for longer than a round.
  const Duration hold_time =
      options_.is_controller ? std::min(response->hold_time, kRoundInterval) : response->hold_time;
  internal_scope_.Spawn(RecordHeartbeatDelay(latency_monitor_, send_time + hold_time));
  if (response->requests_measurement) {
    latency_monitor_.RequestMeasurement(has_slow_calls);
  }
  if (send_time > last_answered_time_) {
    last_answered_time_ = send_time;
    second_connection_time_ = send_time + kSecondConnectionDelay;
  }
  for (const NodeId node : response->nodes_to_probe) {
    if (node < peers_.size()) peers_[node].activity.has_failure = true;
  }
  co_await RunWithTimeout(WaitForEpoch(response->epoch),
                          send_time + kLeaseDuration - loop_.GetTime());
  if (map_.epoch < response->epoch) co_return;

  ObserveTick(response->tick);
  horizon_ = std::max(horizon_, response->horizon);
  if (response->space.capacity_bytes != 0) space_ = response->space;
  if (!response->utilization.empty()) {
    utilization_ = response->utilization;
    utilization_checksum_ = ComputeCrc32c(utilization_.GetView());
  }
  if (response->lease_duration > 0s && !has_released_lease_) {
    lease_deadline_ =
        std::max(lease_deadline_, lease_start + GetUsableLease(response->lease_duration));
    ++renewal_count_;
    counter_witness_.RecordCounters(response->write_counters);
  } else if (renewal_count_ > 0) {
    ++renewal_count_;  // Otherwise the loss of a few renewals would end them permanently.
  }
  changed_.NotifyAll();
}

void ClusterMember::AvoidLeadershipIfFaulty() {
  if (!options_.is_controller || !options_.avoid_leadership) return;
  const bool drops_large_packets = peer_monitor_.DropsLargePackets();
  // Two slow members would pass the leadership back and forth.
  std::vector<NodeId> slow_controllers;
  for (const auto& [id, node] : map_.nodes) {
    if (node.is_controller && node.slowness.IsSlow()) slow_controllers.push_back(id);
  }
  if (drops_large_packets || slow_controllers == std::vector{GetNodeId()}) {
    options_.avoid_leadership(drops_large_packets);
  }
}

void ClusterMember::ProbeStalledPeers() {
  ++heartbeat_count_;
  const size_t check_period = 1 + (peers_.size() / kMaxBulkCheckCount);
  for (NodeId node = 0; node < peers_.size(); ++node) {
    PeerActivity& activity = peers_[node].activity;
    const bool has_response = std::exchange(activity.has_response, false);
    const bool has_failure = std::exchange(activity.has_failure, false);
    const bool has_lost_connection = std::exchange(activity.has_lost_connection, false);
    const bool has_slow_call = std::exchange(activity.has_slow_call, false);
    const bool is_bulk_stalled =
        std::exchange(activity.is_bulk_stalled, activity.pending_bulk_call_count > 0);
    if (peers_[node].record == nullptr) continue;
    if (has_slow_call) latency_monitor_.RecordSlowCall(node);
    if (has_lost_connection ||
        (is_bulk_stalled && (GetNodeId() + node + heartbeat_count_) % check_period == 0)) {
      peer_monitor_.CheckPath(node);
    }
    peer_monitor_.UpdatePeer(node, has_response, has_failure, activity.pending_call_count > 0);
  }
}

// Each node starts after its own id, so that no node accepts many connections at once.
void ClusterMember::ConnectToNextPeers() {
  for (int i = 0; i < kConnectCountPerHeartbeat; ++i) {
    const NodeId node = (GetNodeId() + ++connect_offset_) % peers_.size();
    if (peers_[node].record != nullptr && map_.HasDisk(node)) PrepareConnection(node);
  }
}

void ClusterMember::ReleaseLease() {
  has_released_lease_ = true;
  lease_deadline_ = std::min(lease_deadline_, loop_.GetTime());
}

void ClusterMember::SetFenced() {
  ReleaseLease();
  fenced_.Set();
  changed_.NotifyAll();
}

}  // namespace wutong::cluster
