#include "cluster/controller/map_verifier.h"

#include "base/safety_rules.h"
#include "cluster/controller/disk_reports.h"
#include "cluster/map/feature_level.h"
#include "cluster/map/generation.h"
#include "cluster/map/map_lineage.h"

namespace wutong::cluster {
namespace {

// From this level on, a data disk has a copy of the map. A restored map can have a lower one.
constexpr uint32_t kDiskMapFeatureLevel = 2;
// How long the controller waits for nodes, which may be gone permanently.
constexpr Duration kNodeTimeout = 30s;
// A node that is not admitted repeats its request at least twice in this time.
constexpr Duration kRequestLifetime = 12s;

// Whether `request` has a disk that may store writes of the history of `map`. Only one that is
// open and empty does not.
bool MayHaveData(const JoinRequest& request, const ClusterMap& map) {
  return std::ranges::any_of(request.disks, [&map](const DiskDeclaration& disk) {
    return disk.state != DiskState::kOnline || !disk.status.groups.empty() ||
           map.FindDisk(disk.status.uuid);
  });
}

// Whether `predicate` accepts every disk of the present and past write sets.
bool DoAllDataDisksMatch(const ClusterMap& map, const auto& predicate) {
  const auto does_set_match = [&](const PastWriteSet& set) {
    return std::ranges::all_of(set.members, predicate, &PastMember::disk);
  };
  return std::ranges::all_of(map.groups, [&](const GroupRecord& group) {
    return std::ranges::all_of(group.write_set, predicate, &Replica::disk) &&
           std::ranges::all_of(group.past_write_sets, does_set_match);
  });
}

}  // namespace

void SkipToTick(ClusterMap& map, uint64_t tick) {
  for (auto& [id, node] : map.nodes) {
    if (node.IsInMaintenance()) node.maintenance_end_tick += tick - map.tick;
  }
  map.tick = tick;
}

size_t CountRequiredGroups(const DiskStatus& disk) {
  return disk.groups.empty() ? 0 : disk.groups.back().first + 1;
}

size_t CountRequiredGroups(const std::vector<DiskDeclaration>& disks) {
  size_t count = 0;
  for (const DiskDeclaration& disk : disks) {
    if (disk.state == DiskState::kOnline) count = std::max(count, CountRequiredGroups(disk.status));
  }
  return count;
}

Result<> MapVerifier::RecordJoin(const JoinRequest& request, TimePoint now) {
  const std::string& name = request.identity.name;
  diverged_nodes_.erase(name);
  diskless_offers_.erase(name);
  for (const DiskDeclaration& disk : request.disks) {
    if (disk.status.uuid != 0)
      initial_counters_.emplace(disk.status.uuid, disk.status.write_counter);
  }
  if (const auto& map = request.persisted_map; map && IsRuleEnabled("nodes_persist_map")) {
    const ClusterMap& newest = GetNewestMap();
    if (map->cluster_id != newest.cluster_id && !newest.groups.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the disk of node {:?} belongs to cluster {:016x}, not to {:016x}", name,
                       map->cluster_id, newest.cluster_id);
    }
    // Either program would have dropped the fields of a higher level.
    TRY(CheckFeatureLevel(*map, request.identity.feature_levels));
    TRY(CheckFeatureLevel(*map, rpc::SupportedVersions::feature_levels));
    ConsiderMap(request, now);
  } else {
    for (const DiskDeclaration& disk : request.disks) {
      if (disk.status.write_counter / kWriteCountPerTick <= initial_tick_)
        unchanged_disks_.emplace(disk.status.uuid, disk.status.write_counter);
    }
  }
  if (newer_map_ && !is_newer_map_from_storage_node_ &&
      (IsAbandoned(*newer_map_) || IsAheadOfAllDisks(*newer_map_))) {
    // The nodes ask again, with any map that this one has outranked.
    DiscardNewerMap();
    requests_.clear();
    first_request_time_ = now;
  }
  requests_[name] = {now, CountRequiredGroups(request.disks)};
  if (!is_verified_) first_request_time_ = first_request_time_.value_or(now);
  if (rekeyed_nodes_.erase(name) != 0 && !rekeyed_nodes_deadline_) {
    rekeyed_nodes_deadline_ = now + kNodeTimeout;
  }
  return {};
}

bool MapVerifier::HasOldDisk(const ClusterMap& map) const {
  // From this level on, a disk that was not restored would have the later map.
  return map.feature_level >= kDiskMapFeatureLevel &&
         std::ranges::any_of(map.disks, [this](const auto& entry) {
           const auto counter = unchanged_disks_.find(entry.second.uuid);
           return counter != unchanged_disks_.end() && counter->second < entry.second.write_counter;
         });
}

bool MapVerifier::HasOnlyOldDisks(const ClusterMap& map) const {
  bool has_old_disk = false;
  for (const auto& [id, disk] : map.disks) {
    const auto counter = initial_counters_.find(disk.uuid);
    if (counter == initial_counters_.end()) continue;
    if (counter->second >= disk.write_counter) return false;
    has_old_disk = true;
  }
  return has_old_disk && map.feature_level >= kDiskMapFeatureLevel;
}

const ClusterMap* MapVerifier::FindReplacementMap(const ClusterMap& map) const {
  if (!HasOnlyOldDisks(map)) return nullptr;
  if (!storage_node_map_) return stored_.groups.empty() ? nullptr : &stored_;
  return HasOnlyOldDisks(*storage_node_map_) ? nullptr : &*storage_node_map_;
}

bool MapVerifier::IsAheadOfAllDisks(const ClusterMap& map) const {
  const ClusterMap* replacement = FindReplacementMap(map);
  return replacement != nullptr && DoAllDataDisksMatch(*replacement, [&](DiskId disk) {
           return initial_counters_.contains(replacement->disks.at(disk).uuid);
         });
}

bool MapVerifier::MayBeAbandoned(const ClusterMap& map) const {
  const auto has_appeared = [this](const auto& entry) {
    return initial_counters_.contains(entry.second.uuid);
  };
  // The node of a live incarnation does not ask to join.
  if (!has_running_node_ && std::ranges::none_of(map.disks, has_appeared)) {
    const ClusterMap& earlier = storage_node_map_ ? *storage_node_map_ : stored_;
    return map.feature_level >= kDiskMapFeatureLevel && !earlier.groups.empty() &&
           earlier.epoch < map.epoch;
  }
  return FindReplacementMap(map) != nullptr ||
         (!storage_node_map_ && !stored_.groups.empty() &&
          FindLastRestoreEpoch(stored_) <= initial_epoch_ && HasOldDisk(map));
}

void MapVerifier::DiscardNewerMap() {
  newer_map_ = storage_node_map_;
  is_newer_map_from_storage_node_ = true;
}

bool MapVerifier::IsAbandoned(const ClusterMap& map) const {
  const bool has_old_disk = HasOldDisk(map);
  const auto is_rolled_back = [&](DiskId disk) {
    const uint64_t uuid = stored_.disks.at(disk).uuid;
    if (!unchanged_disks_.contains(uuid)) return false;
    if (has_old_disk) return true;
    const auto record = map.disks.find(disk);
    return record != map.disks.end() && record->second.uuid == uuid &&
           record->second.attach_epoch > initial_epoch_;
  };
  return !stored_.groups.empty() && FindLastRestoreEpoch(stored_) <= initial_epoch_ &&
         DoAllDataDisksMatch(stored_, is_rolled_back);
}

// Writes are on the disks of storage nodes, so in a conflict only their maps count.
void MapVerifier::ConsiderMap(const JoinRequest& request, TimePoint now) {
  const ClusterMap& map = request.persisted_map.value();
  const bool is_storage_node = !request.disks.empty();
  const bool may_have_data = MayHaveData(request, map);
  if (!may_have_data && IsAbandoned(map)) return;
  if (!is_storage_node && !stored_.groups.empty() &&
      GetGeneration(map.epoch) > GetGeneration(stored_.epoch)) {
    // Only an operator knows whether the store of that takeover still exists.
    diverged_nodes_[request.identity.name] = now;
    return;
  }
  highest_offered_epoch_ = std::max(highest_offered_epoch_, map.epoch);
  if (!may_have_data && IsAheadOfAllDisks(map)) return;
  MapChoice choice = ChooseMap(stored_, map);
  if (choice == MapChoice::kOffered) {
    if (!may_have_data) {
      diskless_offers_[request.identity.name] = now;
    } else if (!storage_node_map_ || ChooseMap(*storage_node_map_, map) == MapChoice::kOffered) {
      storage_node_map_ = map;
    }
  }
  if (choice == MapChoice::kOffered && newer_map_) {
    choice = ChooseMap(*newer_map_, map);
    if (choice == MapChoice::kNeither && may_have_data && !is_newer_map_from_storage_node_) {
      choice = MapChoice::kOffered;
    }
  }
  if (choice == MapChoice::kNeither) {
    Log(LogLevel::kWarning, "node {:?} has a map of another history, with epoch {}; {}",
        request.identity.name, map.epoch,
        is_storage_node ? "renewing no lease, see 'wutong status'" : "ignoring it");
    if (is_storage_node) diverged_nodes_[request.identity.name] = now;
  }
  if (choice != MapChoice::kOffered) return;
  if (!newer_map_) {
    lease_expiry_time_ = now + kFenceDelay;
    first_request_time_ = now;
  }
  newer_map_ = map;
  is_newer_map_from_storage_node_ = may_have_data;
  is_verified_ = false;
}

std::vector<std::string> MapVerifier::ListAbsentNewNodes() const {
  if (keyring_ == nullptr) return {};
  std::set<std::string> names;
  for (const auto& [name, record] : keyring_->GetKeyring().records) {
    if (!requests_.contains(name)) names.insert(name);
  }
  for (const auto& [id, node] : GetNewestMap().nodes) names.erase(node.name);
  return {names.begin(), names.end()};
}

std::vector<std::string> MapVerifier::ListNodesBeyondMap() const {
  std::vector<std::string> names;
  for (const auto& [name, request] : requests_) {
    if (request.required_group_count > GetNewestMap().groups.size()) names.push_back(name);
  }
  return names;
}

std::vector<std::string> MapVerifier::ListAwaitedFounders() const {
  return GetNewestMap().nodes.empty() ? ListAbsentNewNodes() : std::vector<std::string>();
}

bool MapVerifier::IsAwaitingFirstMap() const {
  return stored_.nodes.empty() && !(ListAwaitedFounders().empty() && ListNodesBeyondMap().empty());
}

MapProblems MapVerifier::GetProblems() const {
  MapProblems problems{.awaited_nodes = ListAwaitedFounders(),
                       .nodes_beyond_map = ListNodesBeyondMap()};
  for (const auto& [name, time] : diverged_nodes_) problems.diverged_nodes.push_back(name);
  return problems;
}

bool MapVerifier::HasEnoughJoinRequests() const {
  // Once epochs are known to be lost, any node that was running may be the only one with the last.
  const auto is_absent = [this](const auto& entry) {
    return entry.second.incarnation != 0 && !requests_.contains(entry.second.name);
  };
  if (newer_map_ && IsRuleEnabled("restore_waits_for_all_nodes") &&
      (std::ranges::any_of(newer_map_->nodes, is_absent) || !ListAbsentNewNodes().empty())) {
    return false;
  }
  int margin = 0;
  const ClusterMap& map = GetNewestMap();
  for (const auto& [id, node] : map.nodes) {
    if (map.HasDisk(id)) margin += requests_.contains(node.name) ? 1 : -1;
  }
  return margin > 0;
}

std::set<std::string> MapVerifier::ListNodesNeedingKeys(const ClusterMap& map) const {
  const auto has_own_key = [this](const auto& entry) {
    return entry.second.link_key == keyring_->GetOwnLinkKey();
  };
  if (keyring_ == nullptr || requests_.size() > 1 || map.keyring.records.empty() ||
      std::ranges::any_of(map.keyring.records, has_own_key)) {
    return {};
  }
  std::set<std::string> names;
  for (const auto& [id, node] : map.nodes) {
    if (node.incarnation != 0 && !requests_.contains(node.name)) names.insert(node.name);
  }
  return names;
}

std::optional<ClusterMap> MapVerifier::Update(TimePoint now) {
  const auto is_expired = [now](const auto& entry) {
    return now > entry.second + kRequestLifetime;
  };
  std::erase_if(diverged_nodes_, is_expired);
  std::erase_if(diskless_offers_, is_expired);
  std::erase_if(requests_, [&](const auto& entry) {
    // An empty store may admit a node that has no map, before a node that has one asks to join.
    const bool is_counted = (!is_verified_ || stored_.groups.empty()) &&
                            entry.second.required_group_count <= GetNewestMap().groups.size();
    return !is_counted && now > entry.second.time + kRequestLifetime;
  });
  if (is_verified_ || !first_request_time_) return std::nullopt;
  if (now < *first_request_time_ + kNodeTimeout && !HasEnoughJoinRequests()) return std::nullopt;
  if (newer_map_ && !is_newer_map_from_storage_node_ && MayBeAbandoned(*newer_map_)) {
    // If the absent disks are old too, `newer_map_` would make every group lost. If they are
    // current, an earlier map would serve old data.
    diverged_nodes_.insert(diskless_offers_.begin(), diskless_offers_.end());
    if (diskless_offers_.empty()) DiscardNewerMap();
  }
  if (HasDivergedNode() || !ListNodesBeyondMap().empty()) return std::nullopt;
  if (newer_map_ && now < lease_expiry_time_) return std::nullopt;
  is_verified_ = true;
  storage_node_map_.reset();
  rekeyed_nodes_ = newer_map_ ? ListNodesNeedingKeys(*newer_map_) : std::set<std::string>();
  rekeyed_nodes_deadline_.reset();
  requests_.clear();
  std::optional<ClusterMap> map = std::exchange(newer_map_, std::nullopt);
  if (map) {
    const Epoch base_epoch = map->epoch;
    map->epoch = std::max(highest_offered_epoch_, stored_.epoch) + kCounterJump;
    if (stored_.groups.empty()) map->epoch = GetNextGenerationEpoch(map->epoch);
    BeginLineageSegment(*map, base_epoch, term_id_);
    SkipToTick(*map, std::max(map->tick, stored_.tick) + kCounterJump);
    map->last_incarnation =
        std::max(map->last_incarnation, stored_.last_incarnation) + kCounterJump;
  }
  return map;
}

}  // namespace wutong::cluster
