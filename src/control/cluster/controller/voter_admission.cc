#include "cluster/controller/voter_admission.h"

#include <ranges>
#include <set>

#include "cluster/cluster_status.h"
#include "cluster/controller/controller_term.h"
#include "cluster/edits/map_edits.h"
#include "cluster/edits/unverified_groups.h"
#include "cluster/map/generation.h"
#include "cluster/map/map_lineage.h"
#include "cluster/map/map_persister.h"
#include "rpc/refusal.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr Duration kMinCheckInterval = 20ms;
constexpr Duration kMaxCheckInterval = 500ms;
// A new disk can take longer to format, and other machines cannot join without a store.
constexpr Duration kDiskMapTimeout = 10s;

// With every controller present, the majority that has the latest data starts, and the others catch
// up from it. Names break a tie below the latest epoch, so that every majority of the members that
// start has one with that epoch.
bool IsAmongLatestMajority(const std::string& name, Epoch epoch, size_t member_count,
                           const std::vector<VoterReport>& reports) {
  const auto is_later = [epoch](const VoterReport& report) {
    return report.HasData() && report.epoch > epoch;
  };
  const bool is_behind = std::ranges::any_of(reports, is_later);
  const size_t later_count = std::ranges::count_if(reports, [&](const VoterReport& report) {
    return report.IsRunning() || is_later(report) ||
           (is_behind && report.HasData() && report.epoch == epoch && report.name < name);
  });
  return later_count <= member_count / 2;
}

// Whether one other member has data, and has no quorum by itself. It then forms no second cluster,
// even if the first member's data is a backup from before the growth.
bool HasGrownToTwoMembers(const std::vector<VoterReport>& reports) {
  return std::ranges::count_if(reports, &VoterReport::HasData) == 1 &&
         std::ranges::find_if(reports, &VoterReport::HasData)->member_count == 2;
}

// Whether no node has used a later epoch, according to most of the permanent ones that were
// running. Ephemeral ones may have been terminated during the outage.
bool IsConfirmedByMostNodes(const std::string& name, const ClusterMap& map,
                            const std::vector<VoterReport>& reports) {
  std::set<std::string_view> witnesses;
  for (const VoterReport& report : reports) {
    if (report.cluster_id != map.cluster_id) continue;
    if (report.epoch > map.epoch) return false;
    witnesses.insert(report.name);
  }
  int margin = 0;
  for (const NodeRecord& node : map.nodes | std::views::values) {
    if (node.incarnation != 0 && !node.is_ephemeral && node.name != name)
      margin += witnesses.contains(node.name) ? 1 : -1;
  }
  return margin > 0;
}

// The recorded `member_count` can include a removed controller, whose key has been revoked.
size_t CountMembersWithKeys(const Keyring& keyring, size_t member_count) {
  const size_t key_count =
      std::ranges::count(keyring.records | std::views::values, true, &KeyRecord::is_controller);
  return key_count < 2 ? member_count : std::min(key_count, member_count);
}

// A node does not save the epochs from its own fence on. If it has not joined since, the running
// members' map counts instead of its own, because every leader will have their committed entries.
bool IsStoredMapDecisive(const std::string& name, const ClusterMap& saved_map,
                         const ClusterMap* stored_map) {
  if (stored_map == nullptr || !IsAncestor(saved_map, *stored_map)) return false;
  const std::optional<NodeId> node = FindNodeByName(*stored_map, name);
  return node && stored_map->nodes.at(*node).join_epoch <= saved_map.epoch;
}

Task<std::optional<ClusterMap>> ReadEarliestStoredMap(const ConsensusMember& member) {
  std::optional<ClusterMap> earliest;
  for (const auto& entries : co_await member.ReadOtherMembers(kMapKeyPrefix)) {
    ClusterMap map = DecodeStoredMap(entries).value_or(ClusterMap());
    if (!earliest || map.epoch < earliest->epoch) earliest = std::move(map);
  }
  co_return earliest;
}

}  // namespace

Task<std::vector<VoterReport>> CollectVoterReports(rpc::RpcEndpoint& rpc,
                                                   std::vector<Address> addresses,
                                                   VoterReportRequest request,
                                                   std::vector<Address>* refusing_addresses) {
  std::vector<Task<Result<VoterReport>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(rpc.Call(address, {}, request, {rpc::Channel::kControl, kReportTimeout}));
  }
  std::vector<VoterReport> reports;
  std::set<std::string> names;  // Two addresses can lead to one node.
  std::vector<Result<VoterReport>> results = co_await WhenAll(std::move(calls));
  for (size_t index = 0; index < results.size(); ++index) {
    Result<VoterReport>& report = results[index];
    if (refusing_addresses != nullptr && !report &&
        rpc::GetRefusal(report.error()) == rpc::Refusal::kUnknownKey) {
      refusing_addresses->push_back(addresses[index]);
    }
    if (report && names.insert(report->name).second) reports.push_back(*std::move(report));
  }
  co_return reports;
}

bool MayVoteWithSavedData(const std::string& name, const ClusterMap& saved_map, size_t member_count,
                          const std::vector<VoterReport>& reports, const ClusterMap* stored_map) {
  if (std::ranges::any_of(reports, [&](const VoterReport& report) {
        return report.cluster_id == saved_map.cluster_id &&
               GetGeneration(report.epoch) > GetGeneration(saved_map.epoch);
      })) {
    return false;
  }
  const size_t controller_count = std::max<size_t>(
      CountMembersWithKeys(saved_map.keyring, member_count),
      std::ranges::count(saved_map.nodes | std::views::values, true, &NodeRecord::is_controller));
  const size_t present_count =
      1 + reports.size() -
      std::ranges::count(reports, VoterState::kNotController, &VoterReport::state);
  if (member_count == 1) {
    return std::ranges::none_of(reports, &VoterReport::HasData) ||
           (present_count >= std::max<size_t>(controller_count, 3) &&
            HasGrownToTwoMembers(reports));
  }
  if (present_count >= controller_count) {
    return IsAmongLatestMajority(name, saved_map.epoch, member_count, reports);
  }
  const ClusterMap& map =
      IsStoredMapDecisive(name, saved_map, stored_map) ? *stored_map : saved_map;
  if (!IsConfirmedByMostNodes(name, map, reports)) return false;
  // A suspended incarnation would resume with its caches and replicas. If all have ended, every
  // group needs a merge, which the controller can delay for the unverified nodes' groups alone.
  return std::ranges::none_of(reports, &VoterReport::has_incarnation) ||
         ListUnverifiedNodes(name, saved_map, member_count, reports, stored_map).empty();
}

std::vector<std::string> ListUnverifiedNodes(const std::string& name, const ClusterMap& saved_map,
                                             size_t member_count,
                                             const std::vector<VoterReport>& reports,
                                             const ClusterMap* stored_map) {
  const ClusterMap& map =
      IsStoredMapDecisive(name, saved_map, stored_map) ? *stored_map : saved_map;
  std::set<std::string_view> witnesses;
  for (const VoterReport& report : reports) {
    if (report.cluster_id != map.cluster_id) continue;
    if (report.has_lease) return {};  // No controller can have fenced that node yet.
    witnesses.insert(report.name);
  }
  std::vector<std::string> names;
  size_t controller_count = 0;
  for (const NodeRecord& node : map.nodes | std::views::values) {
    if (witnesses.contains(node.name)) continue;
    names.push_back(node.name);
    controller_count += node.is_controller;
  }
  const size_t answering_member_count = std::ranges::count_if(reports, &VoterReport::HasData);
  const auto may_have_quorum = [&](size_t count) {
    return count >= 3 && controller_count > count / 2 && answering_member_count * 2 < count;
  };
  // A member records the store's growth up to a second late, so a backup can lack it.
  const size_t grown_count = CountConsensusMembers(
      std::ranges::count(map.nodes | std::views::values, true, &NodeRecord::is_controller),
      member_count);
  const bool may_have_written =
      may_have_quorum(member_count) || (member_count > 1 && may_have_quorum(grown_count));
  if (!may_have_written || !CanWriteWithoutOthers(map, names)) return {};
  return names;
}

bool IsStopRecordSufficient(const std::string& name, const ClusterMap& saved_map,
                            const std::vector<VoterReport>& reports) {
  std::set<std::string_view> witnesses;
  for (const VoterReport& report : reports) {
    if (report.cluster_id != saved_map.cluster_id) continue;
    const auto join = report.join_epochs.find(name);
    if (join != report.join_epochs.end() && join->second > saved_map.epoch) return false;
    witnesses.insert(report.name);
  }
  // Every write is acknowledged by two storage nodes. With the vote of a silent controller, the
  // second may have joined unseen.
  const bool has_silent_controller =
      std::ranges::any_of(saved_map.nodes | std::views::values, [&](const NodeRecord& node) {
        return node.is_controller && node.name != name && !witnesses.contains(node.name);
      });
  return std::ranges::count_if(saved_map.nodes, [&](const auto& entry) {
           return !witnesses.contains(entry.second.name) && saved_map.HasDisk(entry.first);
         }) < (has_silent_controller ? 1 : 2);
}

bool HasStoredJoinOfProcess(const std::string& name, ProcessToken process,
                            const ClusterMap& saved_map, const ClusterMap* stored_map) {
  if (process == ProcessToken::kNone || stored_map == nullptr ||
      !IsAncestor(saved_map, *stored_map)) {
    return false;
  }
  const std::optional<NodeId> id = FindNodeByName(*stored_map, name);
  if (!id) return false;
  const NodeRecord& node = stored_map->nodes.at(*id);
  const auto live = stored_map->incarnations.find(node.incarnation);
  return process ==
         (live == stored_map->incarnations.end() ? node.fence.process : live->second.process);
}

VoterAdmission::VoterAdmission(EventLoop& loop, rpc::RpcEndpoint& rpc, std::string name,
                               ConsensusMember* member, Sources sources)
    : rpc_(rpc),
      member_(member),
      sources_(std::move(sources)),
      own_report_{.name = std::move(name), .address = rpc.GetAddress()},
      scope_(loop) {
  scope_.Spawn(Run());
  if (member_ != nullptr) scope_.Spawn(LoadDiskControllers());
}

Task<> VoterAdmission::LoadDiskControllers() {
  for (std::optional<std::vector<Address>> addresses; !addresses;) {
    addresses = co_await RunWithTimeout(sources_.wait_for_disk_controllers(), kDiskMapTimeout);
    disk_controllers_ = addresses.value_or(std::vector<Address>());
    member_->SetDiskControllers(*disk_controllers_);
  }
}

// Whether the data disks show that controllers have joined since the only member's data was saved,
// and one of them does not answer.
bool VoterAdmission::MayStoreHaveGrown(const ClusterMap& saved_map,
                                       const std::vector<VoterReport>& reports) const {
  if (member_->GetMemberCount() > 1) return false;
  if (!disk_controllers_) return true;
  const ptrdiff_t saved_count =
      std::ranges::count(saved_map.nodes | std::views::values, true, &NodeRecord::is_controller);
  return std::ssize(*disk_controllers_) > std::max<ptrdiff_t>(saved_count, 2) &&
         std::ranges::any_of(*disk_controllers_, [&](const Address& address) {
           return address != own_report_.address &&
                  std::ranges::count(reports, address, &VoterReport::address) == 0;
         });
}

void VoterAdmission::RecordMap(const ClusterMap& map) {
  if (map.epoch <= own_report_.epoch || map.groups.empty()) return;
  own_report_.cluster_id = map.cluster_id;
  own_report_.epoch = map.epoch;
  own_report_.join_epochs.clear();
  for (const NodeRecord& node : map.nodes | std::views::values) {
    if (node.is_controller) own_report_.join_epochs[node.name] = node.join_epoch;
  }
}

const ClusterMap* VoterAdmission::FindInstalledMap() const {
  const Membership* membership = sources_.find_membership();
  return membership == nullptr ? nullptr : &membership->GetMap();
}

Task<> VoterAdmission::Run() {
  // Loaded before the node can join, which would save a later map beside old data.
  ClusterMap saved_map;
  if (member_ != nullptr) {
    saved_map = (co_await LoadPersistedMap(sources_.map_storage)).value_or(ClusterMap());
    RecordMap(saved_map);
  }
  registration_ =
      rpc_.Serve<VoterReportRequest>(scope_, std::bind_front(&VoterAdmission::HandleRequest, this));
  if (member_ == nullptr) co_return;
  for (Duration interval = kMinCheckInterval;; co_await Sleep(interval)) {
    const ClusterMap* map = FindInstalledMap();
    if (member_->GetState() == VoterState::kUnproven) {
      co_await CheckSavedData(saved_map);
    } else if (map != nullptr && map->epoch > saved_map.epoch) {
      saved_map = {.epoch = map->epoch, .nodes = map->nodes, .cluster_id = map->cluster_id};
      RecordMap(*map);
      sources_.unverified_nodes.clear();
      has_stored_join_ = false;
    }
    interval = std::min(interval * 3 / 2, kMaxCheckInterval);
  }
}

Task<> VoterAdmission::CheckSavedData(const ClusterMap& saved_map) {
  std::vector<Address> addresses = sources_.list_controllers();
  for (const NodeRecord& node : saved_map.nodes | std::views::values) {
    if (!node.is_controller) addresses.push_back(node.address);
  }
  own_report_.state = VoterState::kUnproven;
  own_report_.store_id = member_->GetStoreId();
  own_report_.member_count = member_->GetMemberCount();
  std::vector<Address> refusing_addresses;
  for (VoterReport& report :
       co_await CollectVoterReports(rpc_, addresses, {own_report_}, &refusing_addresses)) {
    received_reports_[report.name] = report;
  }
  std::vector<VoterReport> reports;
  for (auto& [name, report] : std::exchange(received_reports_, {})) {
    // The data of the store from before a takeover gives no vote in this one.
    if (GetGeneration(saved_map.epoch) > 0 && report.HasData() && !report.store_id.empty() &&
        !own_report_.store_id.empty() && report.store_id != own_report_.store_id) {
      report.state = VoterState::kJoining;
    }
    if (name != own_report_.name) reports.push_back(std::move(report));
  }
  const bool is_key_refused =
      std::ranges::any_of(saved_map.nodes | std::views::values, [&](const NodeRecord& node) {
        return node.is_controller && std::ranges::count(refusing_addresses, node.address) > 0;
      });
  if (!std::exchange(is_key_refused_, is_key_refused) && is_key_refused) {
    Log(LogLevel::kWarning,
        "the etcd member does not vote: the node at {} refuses this node's key, so the cluster may "
        "have removed this node",
        refusing_addresses.front());
  }
  if (is_key_refused || MayStoreHaveGrown(saved_map, reports)) {
    member_->SetStopRecordSufficient(false);
    co_return;
  }
  // This does not wait for the read below, which takes long if a member is silent.
  member_->SetStopRecordSufficient(has_stored_join_ ||
                                   IsStopRecordSufficient(own_report_.name, saved_map, reports));
  std::optional<ClusterMap> map;
  if (std::ranges::any_of(reports, &VoterReport::IsRunning) &&
      std::ranges::any_of(reports,
                          [&](const auto& report) { return report.epoch > saved_map.epoch; })) {
    map = co_await ReadEarliestStoredMap(*member_);
  }
  const ClusterMap* stored_map = map ? &*map : nullptr;
  const std::string& name = own_report_.name;
  has_stored_join_ = HasStoredJoinOfProcess(name, sources_.process, saved_map, stored_map);
  const size_t member_count = member_->GetMemberCount();
  if (!MayVoteWithSavedData(name, saved_map, member_count, reports, stored_map)) co_return;
  sources_.unverified_nodes =
      ListUnverifiedNodes(name, saved_map, member_count, reports, stored_map);
  member_->TrustData();
}

Task<Result<VoterReport>> VoterAdmission::HandleRequest(rpc::CallHeader /*header*/,
                                                        VoterReportRequest request) {
  if (request.sender) sources_.on_member_address(request.sender->address);
  if (member_ != nullptr) {
    own_report_.state = member_->GetState();
    own_report_.store_id = member_->GetStoreId();
    own_report_.member_count = member_->GetMemberCount();
    own_report_.member_names = member_->ListMemberNames();
  }
  if (own_report_.state == VoterState::kUnproven) {
    if (request.sender) received_reports_[request.sender->name] = *request.sender;
  } else if (const ClusterMap* map = FindInstalledMap()) {
    RecordMap(*map);
  } else if (const auto saved_map = co_await LoadPersistedMap(sources_.map_storage)) {
    RecordMap(*saved_map);
  }
  VoterReport report = own_report_;
  Membership* membership = sources_.find_membership();
  report.has_incarnation = membership != nullptr;
  report.has_lease = membership != nullptr && membership->HasLease();
  co_return report;
}

}  // namespace wutong::cluster
