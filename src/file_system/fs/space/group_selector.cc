#include "fs/space/group_selector.h"

#include <algorithm>
#include <random>
#include <utility>

#include "cluster/map/usable_bytes.h"

namespace wutong::fs {
namespace {

// A group counts as fuller than the cluster beyond this margin over the reference utilization.
constexpr double kUtilizationMargin = 0.25;
// In a smaller cluster, the emptiest disks can take the writes of all nodes.
constexpr size_t kMinQuartileDiskCount = 24;
constexpr size_t kMaxSampledGroupCount = 256;
constexpr size_t kMaxRemoteGroupCount = 16;
constexpr Duration kRefreshInterval = 250ms;
constexpr Duration kFullBackoff = 2s;
// For the batches of home writes that a known utilization does not include yet.
constexpr size_t kRemovalHeadroomBytes = 4 * kMiB;

}  // namespace

bool GroupSelector::IsAvailable(GroupId group) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  return map.IsWritable(group) && map.groups[group].GetPrimary().has_value();
}

bool GroupSelector::IsLocal(GroupId group) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  return group < map.groups.size() && map.groups[group].GetPrimary() == membership_.GetNodeId();
}

double GroupSelector::GetUtilization(GroupId group) const {
  if (full_until_.contains(group)) return 1;
  double utilization = 0;
  for (const cluster::Replica& replica : membership_.GetMap().groups[group].write_set) {
    utilization = std::max(utilization, membership_.GetDiskUtilization(replica.disk));
  }
  return utilization;
}

GroupSelector::FillLevel GroupSelector::GetFillLevel(double utilization) const {
  if (utilization < limits_.full) return FillLevel::kFree;
  if (utilization < limits_.overfull) return FillLevel::kFull;
  if (utilization < FillLimits::kExhausted) return FillLevel::kOverfull;
  return utilization < 1 ? FillLevel::kExhausted : FillLevel::kAtCapacity;
}

GroupSelector::Rank GroupSelector::GetRank(GroupId group) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const auto is_in_dominant_domain = [&](const cluster::Replica& replica) {
    return map.nodes.at(replica.node).failure_domain == dominant_domain_;
  };
  const bool strands_space =
      dominant_domain_ && std::ranges::none_of(map.groups[group].write_set, is_in_dominant_domain);
  const double utilization = GetUtilization(group);
  // A moving group has a copy on a disk that will drop it, so its writes do not level the disks.
  const bool is_incomplete =
      !map.IsHealthy(group) ||
      std::ranges::any_of(map.groups[group].write_set, &cluster::Replica::NeedsResync);
  return {{GetFillLevel(utilization), map.groups[group].has_slow_replica,
           is_incomplete || stalled_groups_.contains(group), strands_space},
          utilization > reference_utilization_ + kUtilizationMargin,
          !IsLocal(group)};
}

// With this reference, a quarter of the groups accept the nodes that spill. With the emptiest disk,
// all nodes would spill to the one group that two nearly empty disks share.
std::optional<double> GroupSelector::ComputeLowerQuartile() const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const size_t sample_count = std::min(map.groups.size(), kMaxSampledGroupCount);
  std::vector<double> utilizations;
  for (size_t i = 0; i < sample_count; ++i) {
    const GroupId group = i * map.groups.size() / sample_count;
    if (map.IsHealthy(group) && !map.groups[group].has_slow_replica) {
      utilizations.push_back(GetUtilization(group));
    }
  }
  if (utilizations.empty()) return std::nullopt;
  const auto quartile = utilizations.begin() + (std::ssize(utilizations) / 4);
  std::ranges::nth_element(utilizations, quartile);
  return *quartile;
}

void GroupSelector::SummarizeDisks() {
  const cluster::ClusterMap& map = membership_.GetMap();
  uint64_t capacity_bytes = 0;
  for (const auto& [id, disk] : map.disks) capacity_bytes += disk.capacity_bytes;
  limits_ = ComputeFillLimits(capacity_bytes / std::max<size_t>(map.disks.size(), 1));

  struct DomainSpace {
    int64_t capacity_bytes = 0;
    double free_bytes = 0;
  };
  std::map<std::string_view, DomainSpace> domains;
  double free_bytes = 0;
  reference_utilization_ = 1;
  for (const auto& [id, disk] : map.disks) {
    const cluster::NodeRecord& node = map.nodes.at(disk.node);
    if (disk.state != cluster::DiskState::kOnline || disk.is_draining || node.is_draining) continue;
    const double utilization = membership_.GetDiskUtilization(id);
    reference_utilization_ = std::min(reference_utilization_, utilization);
    const double byte_count = std::max(0.0, limits_.full - utilization) * disk.capacity_bytes;
    free_bytes += byte_count;
    DomainSpace& domain = domains[node.failure_domain];
    domain.capacity_bytes += disk.capacity_bytes;
    domain.free_bytes += byte_count;
  }

  if (map.disks.size() >= kMinQuartileDiskCount && IsRuleEnabled("spill_is_spread")) {
    reference_utilization_ = ComputeLowerQuartile().value_or(reference_utilization_);
  }

  std::vector<int64_t> domain_bytes;
  dominant_domain_.reset();
  double dominant_bytes = std::max(1.0, free_bytes / map.replica_count);
  for (const auto& [name, domain] : domains) {
    domain_bytes.push_back(domain.capacity_bytes);
    if (domain.free_bytes < dominant_bytes) continue;
    dominant_bytes = domain.free_bytes;
    dominant_domain_ = name;
  }
  online_capacity_bytes_ = cluster::ComputeUsableBytes(std::move(domain_bytes), map.replica_count);
}

void GroupSelector::RankGroups() {
  const cluster::ClusterMap& map = membership_.GetMap();
  groups_.clear();
  best_rank_ = {};
  // Starting at a node-specific group keeps the choice stable, and spreads nodes that spill.
  const size_t start = membership_.GetNodeId() * size_t{2654435761};
  for (size_t i = 0; i < map.groups.size(); ++i) {
    const GroupId group = (start + (i * 65537)) % map.groups.size();
    if (!IsAvailable(group)) continue;
    const Rank rank = GetRank(group);
    if (rank < best_rank_) groups_.clear();
    if (groups_.empty()) best_rank_ = rank;
    if (rank == best_rank_ && (!rank.is_remote || groups_.size() < kMaxRemoteGroupCount)) {
      groups_.push_back(group);
    }
    // Only a local group could rank higher, and Refresh has found none that does.
    if (groups_.size() == kMaxRemoteGroupCount && best_rank_ == Rank{.is_remote = true}) return;
  }
}

void GroupSelector::Refresh() {
  const Epoch epoch = membership_.GetMap().epoch;
  const TimePoint now = membership_.GetLoop().GetTime();
  const uint64_t change_count = membership_.GetUtilizationChangeCount();
  const bool has_same_map = std::exchange(refresh_epoch_, epoch) == epoch;
  if (has_same_map && refresh_change_count_ == change_count && now < refresh_deadline_) return;
  refresh_change_count_ = change_count;
  refresh_deadline_ = now + kRefreshInterval;
  std::erase_if(full_until_, [now](const auto& entry) { return entry.second <= now; });
  SummarizeDisks();

  if (!has_same_map) {
    local_groups_.clear();
    for (size_t group = 0; group < membership_.GetMap().groups.size(); ++group) {
      if (IsLocal(group) && IsAvailable(group)) local_groups_.push_back(group);
    }
  }
  // Usually no other group needs to be ranked.
  best_rank_ = {};
  groups_ = local_groups_;
  std::erase_if(groups_, [this](GroupId group) { return GetRank(group) != best_rank_; });
  if (groups_.empty()) RankGroups();
}

bool GroupSelector::HasGroups() {
  Refresh();
  return !groups_.empty();
}

Task<> GroupSelector::WaitForGroups() {
  while (!HasGroups()) co_await membership_.GetChangeCondition().Wait();
}

bool GroupSelector::IsPreferred(GroupId group) {
  Refresh();
  return std::ranges::find(groups_, group) != groups_.end();
}

bool GroupSelector::IsAcceptable(GroupId group) {
  return IsPreferred(group) ||
         (IsAvailable(group) && GetRank(group).condition <= best_rank_.condition);
}

bool GroupSelector::HasMetadataSpace(BlockNumber number) {
  Refresh();
  const GroupId group = GetGroupId(number);
  return !IsAvailable(group) || GetFillLevel(GetUtilization(group)) < FillLevel::kOverfull;
}

bool GroupSelector::HasSpaceForUpdate(BlockNumber number, UpdateKind kind) {
  const GroupId group = GetGroupId(number);
  const auto has_space = [this, kind](const cluster::Replica& replica) {
    if (replica.is_complete) return true;
    const double utilization = membership_.GetDiskUtilization(replica.disk);
    const uint64_t capacity_bytes = membership_.GetMap().disks.at(replica.disk).capacity_bytes;
    return utilization < GetFillLimits().overfull ||
           (kind == UpdateKind::kRemoval &&
            (1 - utilization) * capacity_bytes >= kRemovalHeadroomBytes);
  };
  return !IsAvailable(group) ||
         std::ranges::all_of(membership_.GetMap().groups[group].write_set, has_space);
}

bool GroupSelector::HasHeadroom(GroupId group) {
  Refresh();
  return group < membership_.GetMap().groups.size() && IsAvailable(group) &&
         GetUtilization(group) < FillLimits::kExhausted;
}

bool GroupSelector::IsExhausted() {
  Refresh();
  return best_rank_.condition.fill_level >= FillLevel::kExhausted;
}

FillLimits GroupSelector::GetFillLimits() {
  Refresh();
  return limits_;
}

uint64_t GroupSelector::GetOnlineCapacity() {
  Refresh();
  return online_capacity_bytes_;
}

void GroupSelector::MarkFull(GroupId group) {
  full_until_[group] = membership_.GetLoop().GetTime() + kFullBackoff;
  refresh_deadline_ = {};
}

void GroupSelector::SetStalled(GroupId group, bool is_stalled) {
  if (is_stalled ? stalled_groups_.insert(group).second : stalled_groups_.erase(group) > 0) {
    refresh_deadline_ = {};
  }
}

GroupId GroupSelector::PeekGroup(GroupUse use, AvoidedGroups avoided) {
  CHECK(HasGroups());
  size_t& index = rotation_indexes_[std::to_underlying(use)];
  for (size_t i = 0; i < avoided.size(); ++i) {
    index += std::ranges::count(avoided, std::optional(groups_[index % groups_.size()])) > 0;
  }
  return groups_[index % groups_.size()];
}

GroupId GroupSelector::SelectGroup(GroupUse use, AvoidedGroups avoided) {
  const GroupId group = PeekGroup(use, avoided);
  ++rotation_indexes_[std::to_underlying(use)];
  return group;
}

std::vector<GroupId> GroupSelector::SelectSpreadGroups(size_t count) {
  CHECK(HasGroups());
  const cluster::ClusterMap& map = membership_.GetMap();
  std::vector<GroupId> candidates;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (map.IsHealthy(group) && !map.groups[group].has_slow_replica &&
        !stalled_groups_.contains(group) &&
        GetFillLevel(GetUtilization(group)) <= best_rank_.condition.fill_level) {
      candidates.push_back(group);
    }
  }
  if (candidates.empty()) candidates = groups_;
  std::ranges::shuffle(candidates, std::mt19937_64(membership_.GetLoop().GenerateRandom()));

  std::map<NodeId, size_t> use_counts;
  std::vector<GroupId> selected;
  for (size_t round = 0; selected.size() < count; ++round) {
    for (const GroupId group : candidates) {
      size_t& use_count = use_counts[*map.groups[group].GetPrimary()];
      if (use_count > round || selected.size() == count) continue;
      ++use_count;
      selected.push_back(group);
    }
    std::ranges::rotate(candidates, candidates.begin() + (selected.size() % candidates.size()));
  }
  return selected;
}

}  // namespace wutong::fs
