#include "fs/group_selector.h"

#include <algorithm>
#include <random>
#include <tuple>

namespace wutong::fs {
namespace {

// A group counts as fuller than the cluster beyond this margin over the emptiest one.
constexpr double kUtilizationMargin = 0.25;
// Data that `write` has accepted is stored up to this utilization.
constexpr double kExhaustedUtilization = 0.99;
// The share of a disk that is kept for accepted writes. On a small disk it is larger, so that it
// exceeds a file's write buffer and what a slow writer adds before the usage is reported.
constexpr double kMinReservedShare = 0.05;
constexpr double kMaxReservedShare = 0.2;
constexpr double kReservedBytesPerDisk = 24 * kMiB;
constexpr Duration kRefreshInterval = 250ms;
constexpr Duration kFullBackoff = 2s;

}  // namespace

bool GroupSelector::IsAvailable(GroupId group) const {
  const cluster::ClusterMap& map = membership_.GetMap();
  return map.IsWritable(group) && map.groups[group].GetPrimary().has_value();
}

double GroupSelector::GetUtilization(GroupId group) const {
  if (full_until_.contains(group)) return 1;
  double utilization = 0;
  for (const cluster::Replica& replica : membership_.GetMap().groups[group].write_set) {
    utilization = std::max(utilization, membership_.GetDiskUtilization(replica.disk));
  }
  return utilization;
}

double GroupSelector::GetFullUtilization() const {
  const cluster::ClusterMap& map = membership_.GetMap();
  const uint64_t raw_bytes = membership_.GetClusterSpace().capacity_bytes * map.replica_count;
  const size_t disk_count = map.disks.size();
  const double share = kReservedBytesPerDisk * disk_count / std::max<uint64_t>(raw_bytes, 1);
  return 1 - std::clamp(share, kMinReservedShare, kMaxReservedShare);
}

void GroupSelector::Refresh() {
  const cluster::ClusterMap& map = membership_.GetMap();
  const TimePoint now = membership_.GetLoop().GetTime();
  const uint64_t change_count = membership_.GetUtilizationChangeCount();
  if (refresh_epoch_ == map.epoch && refresh_change_count_ == change_count &&
      now < refresh_deadline_) {
    return;
  }
  refresh_change_count_ = change_count;
  refresh_epoch_ = map.epoch;
  refresh_deadline_ = now + kRefreshInterval;
  std::erase_if(full_until_, [now](const auto& entry) { return entry.second <= now; });

  double lowest_utilization = 1;
  for (const auto& [id, disk] : map.disks) {
    if (disk.state != cluster::DiskState::kOnline) continue;
    lowest_utilization = std::min(lowest_utilization, membership_.GetDiskUtilization(id));
  }
  const double full_utilization = GetFullUtilization();
  // Lower is better: (exhausted, full, degraded, fuller than the cluster, remote).
  using Rank = std::tuple<bool, bool, bool, bool, bool>;
  const auto get_rank = [&](GroupId group) {
    const double utilization = GetUtilization(group);
    return Rank{utilization >= kExhaustedUtilization, utilization >= full_utilization,
                !map.IsHealthy(group), utilization > lowest_utilization + kUtilizationMargin,
                map.groups[group].GetPrimary() != membership_.GetNodeId()};
  };
  const auto is_best = [&](GroupId group) {
    return IsAvailable(group) && get_rank(group) == Rank{};
  };
  if (groups_.size() == cluster::kHomeGroupCount && std::ranges::all_of(groups_, is_best)) {
    has_data_space_ = true;
    is_exhausted_ = false;
    return;
  }

  // Starting at a node-specific group keeps the choice stable, and spreads nodes that spill.
  groups_.clear();
  Rank best_rank{true, true, true, true, true};
  const size_t start = membership_.GetNodeId() * size_t{2654435761};
  for (size_t i = 0; i < map.groups.size(); ++i) {
    const GroupId group = (start + (i * 65537)) % map.groups.size();
    if (!IsAvailable(group)) continue;
    const Rank rank = get_rank(group);
    if (rank < best_rank) groups_.clear();
    best_rank = std::min(best_rank, rank);
    if (rank == best_rank && groups_.size() < cluster::kHomeGroupCount) groups_.push_back(group);
  }
  is_exhausted_ = !groups_.empty() && std::get<0>(best_rank);
  has_data_space_ = groups_.empty() || !std::get<1>(best_rank);
}

Task<> GroupSelector::WaitForGroups() {
  for (Refresh(); groups_.empty(); Refresh()) co_await membership_.GetChangeCondition().Wait();
}

bool GroupSelector::HasDataSpace() {
  Refresh();
  return has_data_space_;
}

bool GroupSelector::IsSpaceScarce(uint64_t buffered_bytes) {
  Refresh();
  const uint64_t capacity_bytes = membership_.GetClusterSpace().capacity_bytes;
  if (!has_data_space_ || groups_.empty() || capacity_bytes == 0) return false;
  const double free_fraction = kExhaustedUtilization - GetUtilization(groups_.front());
  return 2.0 * buffered_bytes > free_fraction * capacity_bytes;
}

bool GroupSelector::IsSuitable(GroupId group) {
  Refresh();
  return std::ranges::find(groups_, group) != groups_.end();
}

void GroupSelector::MarkFull(GroupId group) {
  full_until_[group] = membership_.GetLoop().GetTime() + kFullBackoff;
  refresh_deadline_ = {};
}

Task<std::optional<GroupId>> GroupSelector::SelectDataGroup(std::optional<GroupId> preferred) {
  if (preferred && IsSuitable(*preferred) && !is_exhausted_) co_return preferred;
  const GroupId group = co_await SelectMetadataGroup();
  if (is_exhausted_) co_return std::nullopt;
  co_return group;
}

Task<GroupId> GroupSelector::SelectMetadataGroup() {
  co_await WaitForGroups();
  co_return groups_[rotation_index_++ % groups_.size()];
}

Task<std::vector<GroupId>> GroupSelector::SelectSpreadGroups(size_t count) {
  co_await WaitForGroups();
  const cluster::ClusterMap& map = membership_.GetMap();
  std::vector<GroupId> candidates;
  for (size_t group = 0; group < map.groups.size(); ++group) {
    if (map.IsHealthy(group)) candidates.push_back(group);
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
  co_return selected;
}

}  // namespace wutong::fs
