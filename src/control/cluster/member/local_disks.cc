#include "cluster/member/local_disks.h"

#include "base/safety_rules.h"
#include "cluster/controller/disk_reports.h"
#include "cluster/controller/map_verifier.h"
#include "cluster/map/compression.h"
#include "cluster/map/map_delta.h"
#include "cluster/map/map_lineage.h"
#include "cluster/member/saved_deltas.h"
#include "runtime/combinators.h"

namespace wutong::cluster {
namespace {

constexpr Duration kCheckInterval = 500ms;
// Checks are counted instead of time, because a process that resumes after a pause has not yet seen
// its disk requests complete.
constexpr int kMaxStalledCheckCount = 4;
// Each return of a disk that keeps hanging stalls its groups again.
constexpr Duration kMinAttachDelay = 1s;
constexpr Duration kMaxAttachDelay = 32s;
constexpr Duration kAttachDelayLifetime = 10min;

Task<Result<ClusterMap>> ReadSavedMap(LocalDisk& disk) {
  const Buffer contents = CO_TRY(co_await disk.LoadMap());
  const Buffer encoded_deltas = CO_TRY(co_await disk.LoadMapDeltas());
  ClusterMap map = CO_TRY(DecodeSnapshot(CO_TRY(DecompressBuffer(contents))));
  if (encoded_deltas.empty()) co_return map;
  const auto saved = CO_TRY(DecodeTagged<SavedDeltas>(encoded_deltas));
  for (const Buffer& delta : saved.deltas) {
    ApplyDelta(CO_TRY(DecodeDelta(CO_TRY(DecompressBuffer(delta)), map.epoch)), map);
  }
  map.tick = std::max(map.tick, saved.tick);
  co_return map;
}

// Returns nullopt if `disk` has no valid map.
Task<std::optional<ClusterMap>> LoadSavedMap(LocalDisk& disk, std::string path) {
  if (!disk.CanSaveMap()) co_return std::nullopt;
  Result<ClusterMap> map = co_await ReadSavedMap(disk);
  if (map) co_return *std::move(map);
  if (map.error().code != ErrorCode::kNotFound) {
    Log(LogLevel::kWarning, "ignoring the map on disk {:?}: {}", path, map.error().message);
  }
  co_return std::nullopt;
}

// Whether the disk has data, and `map` has never attached it. It may be from after a restored
// backup, so that its blocks would hide the current ones.
bool HasUnknownData(const DiskStatus& disk, const ClusterMap& map) {
  const auto has_former_member = [&](const PastWriteSet& set) {
    return std::ranges::count(set.former_members, disk.uuid, &FormerMember::uuid) > 0;
  };
  // A refused disk gets a record too.
  const std::optional<DiskId> id = map.FindDisk(disk.uuid);
  if (id && map.disks.at(*id).attach_epoch != 0) return false;
  return !disk.groups.empty() && !map.groups.empty() &&
         std::ranges::none_of(map.groups, [&](const GroupRecord& group) {
           return group.HasObsoleteCopy(disk.uuid) ||
                  std::ranges::any_of(group.past_write_sets, has_former_member);
         });
}

bool IsSameDeclaration(const DiskDeclaration& left, const DiskDeclaration& right) {
  return left.path == right.path && left.state == right.state && left.failure == right.failure &&
         left.status.uuid == right.status.uuid;
}

}  // namespace

Task<> WaitUntilStalled(const LocalDisk& disk) {
  while (disk.IsMakingProgress()) co_await Sleep(kCheckInterval / 4);
}

std::optional<Error> LocalDisks::Entry::GetFailure() const {
  if (refusal) return refusal;
  if (disk) return (*disk)->GetFailure();
  if (disk.error().code == ErrorCode::kUnavailable) return std::nullopt;
  return disk.error();
}

Result<> LocalDisks::CheckDiskIsUnique(const std::string& path, uint64_t uuid) const {
  for (const auto& [other_path, entry] : entries_) {
    if (uuid == 0 || entry->uuid != uuid || other_path == path) continue;
    return MakeError(ErrorCode::kConflict, "disk {:?} is a copy of disk {:?}", path, other_path);
  }
  return {};
}

Result<> LocalDisks::SetDisk(const std::string& path, Result<std::shared_ptr<LocalDisk>> disk) {
  const uint64_t uuid = disk ? (*disk)->GetStatus().uuid : 0;
  TRY(CheckDiskIsUnique(path, uuid));
  RemoveDisk(path);
  entries_[path] = std::make_shared<Entry>(std::move(disk), uuid);
  RequestCheck();
  return {};
}

void LocalDisks::RemoveDisk(const std::string& path) {
  if (const auto entry = entries_.extract(path)) EndService(*entry.mapped());
  RequestCheck();
}

Result<std::shared_ptr<LocalDisk>> LocalDisks::FindDisk(const std::string& path) const {
  if (const auto entry = entries_.find(path); entry != entries_.end()) return entry->second->disk;
  return MakeError(ErrorCode::kNotFound, "this node has no disk {:?}", path);
}

std::vector<std::shared_ptr<LocalDisk>> LocalDisks::ListOpenDisks() const {
  std::vector<std::shared_ptr<LocalDisk>> disks;
  for (const auto& [path, entry] : entries_) {
    if (entry->disk) disks.push_back(*entry->disk);
  }
  return disks;
}

void LocalDisks::SetObserver(Observer observer) {
  CHECK(!observer_);
  observer_ = std::move(observer);
  for (const auto& [path, entry] : entries_) {
    if (entry->phase == Phase::kServed) observer_(entry->id, *entry->disk);
  }
}

std::vector<DiskStatus> LocalDisks::ListStatuses() const {
  std::vector<DiskStatus> statuses;
  for (const auto& [path, entry] : entries_) {
    if (entry->phase >= Phase::kCounterRaised) statuses.push_back((*entry->disk)->GetStatus());
  }
  return statuses;
}

std::vector<DiskStatus> LocalDisks::ListStatusesOfDisk(DiskId id) const {
  for (const auto& [path, entry] : entries_) {
    if (entry->phase == Phase::kServed && entry->id == id) return {(*entry->disk)->GetStatus()};
  }
  return ListStatuses();
}

std::vector<std::shared_ptr<LocalDisk>> LocalDisks::ListAttachedDisks() const {
  std::vector<std::shared_ptr<LocalDisk>> disks;
  for (const auto& [path, entry] : entries_) {
    if (entry->phase >= Phase::kCounterRaised && (*entry->disk)->CanSaveMap() &&
        !entry->GetFailure()) {
      disks.push_back(*entry->disk);
    }
  }
  return disks;
}

std::vector<std::shared_ptr<LocalDisk>> LocalDisks::ListMapDisks() const {
  std::vector<std::shared_ptr<LocalDisk>> disks = ListAttachedDisks();
  std::erase_if(disks, [](const auto& disk) { return !disk->IsMakingProgress(); });
  return disks;
}

bool LocalDisks::IsAttached(const LocalDisk& disk) const {
  return std::ranges::any_of(ListAttachedDisks(),
                             [&disk](const auto& attached) { return attached.get() == &disk; });
}

Task<> LocalDisks::WaitUntilDetached(const LocalDisk& disk) const {
  while (IsAttached(disk)) co_await Sleep(kCheckInterval / 4);
}

Task<ClusterMap> LocalDisks::LoadLatestMap() const {
  ClusterMap latest;
  for (const std::shared_ptr<LocalDisk>& disk : ListOpenDisks()) {
    auto map = co_await RunUntil(ReadSavedMap(*disk), WaitUntilStalled(*disk));
    if (map && *map && (*map)->epoch > latest.epoch) latest = std::move(**map);
  }
  co_return latest;
}

Task<> LocalDisks::LoadSeals(MapStorage* storage) {
  if (seals_) co_return;
  DiskSeals seals;
  if (storage != nullptr) seals = (co_await LoadDiskSeals(*storage)).value_or(DiskSeals());
  seals_ = std::move(seals);
}

Task<> LocalDisks::SaveSeals(MapStorage* storage) const {
  DiskSeals seals;
  for (const auto& [path, entry] : entries_) {
    const auto seal = seals_.value().by_disk.find(entry->uuid);
    if (seal != seals_->by_disk.end()) seals.by_disk.insert(*seal);
  }
  if (storage == nullptr || seals.by_disk.empty()) co_return;
  if (const Result<> result = co_await SaveDiskSeals(*storage, seals); !result) {
    Log(LogLevel::kWarning, "cannot save the disks' seals: {}", result.error().message);
  }
}

Task<> LocalDisks::CheckSavedMaps(const ClusterMap& current, std::optional<ClusterMap>* offered) {
  for (const auto& [path, entry] : auto(entries_)) {
    if (offered != nullptr && entry->needs_counter_raise) entry->is_map_checked = false;
    if (entry->is_map_checked || !entry->IsWorking()) continue;
    LocalDisk& disk = **entry->disk;
    auto result = co_await RunUntil(LoadSavedMap(disk, path), WaitUntilStalled(disk));
    entry->is_map_checked = result.has_value();
    const bool has_offer = offered != nullptr && offered->has_value();
    if (result && !*result && disk.CanSaveMap() &&
        HasUnknownData(disk.GetStatus(), has_offer ? **offered : current)) {
      entry->refusal =
          MakeError(ErrorCode::kConflict,
                    "disk {:?} has data, but the cluster has no record of it; run 'wutong disk "
                    "remove', and once health is ok, 'wutong disk add', which erases that data",
                    path)
              .error();
    }
    if (!result || !*result || IsAncestor(**result, current)) continue;

    ClusterMap& saved = **result;
    const MapChoice choice = ChooseMap(has_offer ? **offered : current, saved);
    if (choice == MapChoice::kCurrent) continue;
    if (offered != nullptr && (choice == MapChoice::kOffered || !has_offer)) {
      *offered = std::move(saved);
    } else if (offered == nullptr && IsAncestor(current, saved)) {
      entry->is_map_checked = false;  // This node has yet to install that epoch.
    } else {
      entry->refusal = MakeError(ErrorCode::kConflict,
                                 "disk {:?} was last used in epoch {}, which the cluster has lost; "
                                 "see 'Restore from backups' in the runbooks",
                                 path, saved.epoch)
                           .error();
    }
  }
}

std::vector<DiskDeclaration> LocalDisks::DeclareForJoin() {
  for (const auto& [path, entry] : entries_) {
    CHECK(entry->phase != Phase::kServed);
    entry->phase =
        entry->IsWorking() && entry->is_map_checked ? Phase::kDeclared : Phase::kDetached;
  }
  return declarations_ = MakeDeclarations();
}

std::vector<DiskDeclaration> LocalDisks::MakeDeclarations() const {
  std::vector<DiskDeclaration> declarations;
  for (const auto& [path, entry] : entries_) {
    DiskDeclaration& declaration = declarations.emplace_back(path);
    if (entry->disk) declaration.status = (*entry->disk)->GetStatus();
    if (entry->disk && (*entry->disk)->IsFileDeleted())
      declaration.failure = "its file has been deleted";
    if (entry->phase == Phase::kDetached) {
      const std::optional<Error> failure = entry->GetFailure();
      declaration.state = failure ? DiskState::kFailed : DiskState::kOffline;
      if (failure) declaration.failure = DescribeError(*failure);
    } else if (const auto seal = seals_.value().by_disk.find(entry->uuid);
               seal != seals_->by_disk.end() &&
               seal->second.write_counter <= declaration.status.write_counter) {
      declaration.sealed_epoch = seal->second.attach_epoch;
    }
  }
  return declarations;
}

// The controller stores the raised counter before the disk is served. Every copy of the disk from
// an earlier attachment then has a lower one, however few writes this attachment acknowledges.
Task<> LocalDisks::RaiseWriteCounter(std::shared_ptr<Entry> entry, uint64_t tick) {
  LocalDisk& disk = **entry->disk;
  if (entry->needs_counter_raise && IsRuleEnabled("join_raises_write_counter")) {
    const std::optional<Result<>> result = co_await RunUntil(
        disk.RaiseWriteCounter(tick * kWriteCountPerTick), WaitUntilStalled(disk));
    if (!result || !*result) co_return;
  }
  entry->needs_counter_raise = false;
  entry->phase = Phase::kCounterRaised;
}

Task<> LocalDisks::RaiseWriteCounters(uint64_t tick) {
  std::vector<Task<>> tasks;
  for (const auto& [path, entry] : entries_) {
    if (entry->phase == Phase::kDeclared) tasks.push_back(RaiseWriteCounter(entry, tick));
  }
  co_await WhenAll(std::move(tasks));
}

Task<> LocalDisks::ServeDisks(Membership& membership) {
  EventLoop& loop = membership.GetLoop();
  // The controller may have applied an earlier attempt of the join, with other declarations.
  for (const auto& [id, disk] : membership.GetMap().disks) {
    if (disk.node == membership.GetNodeId() && disk.state == DiskState::kOnline &&
        !IsDeclaredOnline(disk.uuid)) {
      declarations_.push_back({.path = disk.path, .status = {disk.uuid}});
    }
  }
  BeginServices(membership);
  for (TimePoint check_time = loop.GetTime() + kCheckInterval;;) {
    co_await CheckSavedMaps(membership.GetMap(), /*offered=*/nullptr);
    const bool is_periodic = loop.GetTime() >= check_time;
    if (is_periodic) check_time = loop.GetTime() + kCheckInterval;
    const bool is_attaching = CheckDisks(membership.GetMap(), loop.GetTime(), is_periodic);
    SetDisks change{MakeDeclarations()};
    if (std::ranges::equal(change.disks, declarations_, IsSameDeclaration)) {
      co_await check_requested_.WaitUntil(check_time);
      continue;
    }
    Result<> result = co_await membership.ChangeMap(change);
    if (result) declarations_ = change.disks;
    if (result && is_attaching) {
      co_await RaiseWriteCounters(membership.GetMap().tick);
      // The repetition changes no record, but carries the raised counters.
      result = co_await membership.ChangeMap(change);
    }
    for (const auto& [path, entry] : entries_) {
      if (!result && entry->phase == Phase::kCounterRaised) entry->phase = Phase::kDeclared;
    }
    BeginServices(membership);
    if (result) continue;
    Log(LogLevel::kError, "cannot record this node's disks: {}", result.error().message);
    co_await Sleep(kCheckInterval);
  }
}

bool LocalDisks::IsDeclaredOnline(uint64_t uuid) const {
  return std::ranges::any_of(declarations_, [uuid](const DiskDeclaration& declaration) {
    return declaration.status.uuid == uuid && declaration.state == DiskState::kOnline;
  });
}

bool LocalDisks::CheckDisks(const ClusterMap& map, TimePoint now, bool is_periodic) {
  bool is_attaching = false;
  for (const auto& [path, entry] : entries_) {
    const bool is_working = entry->IsWorking();
    entry->stalled_check_count = is_working ? 0 : entry->stalled_check_count + is_periodic;
    const std::optional<Error> failure = entry->GetFailure();
    if (entry->phase == Phase::kServed &&
        (failure || entry->stalled_check_count > kMaxStalledCheckCount)) {
      Log(LogLevel::kError, "disk {:?} goes out of service: {}", path,
          failure ? DescribeError(*failure) : "it completes no requests");
      EndService(*entry);
      DelayAttachment(*entry, now);
    } else if (entry->phase == Phase::kDetached && is_working && now >= entry->next_attach_time &&
               entry->is_map_checked && !IsDeclaredOnline(entry->uuid)) {
      if (const size_t count = CountRequiredGroups((*entry->disk)->GetStatus());
          count > map.groups.size()) {
        entry->refusal = MakeError(ErrorCode::kConflict,
                                   "disk {:?} has data of a later cluster map, with at least {} "
                                   "groups; the cluster has {}",
                                   path, count, map.groups.size())
                             .error();
        continue;
      }
      entry->phase = Phase::kDeclared;
      is_attaching = true;
    }
  }
  return is_attaching;
}

void LocalDisks::BeginServices(Membership& membership) {
  const ClusterMap& map = membership.GetMap();
  for (const auto& [path, entry] : entries_) {
    if (entry->phase == Phase::kDetached || entry->phase == Phase::kServed) continue;
    const std::optional<DiskId> id = map.FindDisk(entry->uuid);
    const bool is_online_here =
        id && map.IsOnline(*id) && map.disks.at(*id).node == membership.GetNodeId();
    if (entry->phase != Phase::kCounterRaised || !is_online_here) {
      if (id && map.IsOnline(*id) && !is_online_here) {
        Log(LogLevel::kError, "disk {:?} is not used: node {:?} has a copy of it online", path,
            map.nodes.at(map.disks.at(*id).node).name);
      }
      entry->phase = Phase::kDetached;
      DelayAttachment(*entry, membership.GetLoop().GetTime());
      continue;
    }
    entry->phase = Phase::kServed;
    entry->id = *id;
    entry->attach_epoch = map.disks.at(*id).attach_epoch;
    if (observer_) observer_(*id, *entry->disk);
  }
}

void LocalDisks::EndService(Entry& entry) {
  if (entry.disk) (*entry.disk)->map_save_progress->Reset();
  if (std::exchange(entry.phase, Phase::kDetached) != Phase::kServed) return;
  if (observer_) observer_(entry.id, nullptr);
  seals_.value().by_disk[entry.uuid] = {entry.attach_epoch,
                                        (*entry.disk)->GetStatus().write_counter};
}

void LocalDisks::DelayAttachment(Entry& entry, TimePoint now) {
  if (now - kAttachDelayLifetime > entry.next_attach_time) entry.attach_delay = {};
  entry.attach_delay = std::clamp(2 * entry.attach_delay, kMinAttachDelay, kMaxAttachDelay);
  entry.next_attach_time = now + entry.attach_delay;
}

void LocalDisks::EndIncarnation() {
  observer_ = nullptr;
  for (const auto& [path, entry] : entries_) EndService(*entry);
}

}  // namespace wutong::cluster
