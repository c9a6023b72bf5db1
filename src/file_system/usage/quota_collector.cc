#include "usage/quota_collector.h"

#include <climits>

#include "base/safety_rules.h"
#include "runtime/combinators.h"
#include "usage/inode_usage.h"
#include "usage/node_counter.h"

namespace wutong::usage {
namespace {

using cluster::QuotaState;

constexpr Duration kRoundInterval = 2s;
constexpr Duration kLocationInterval = 4s;
constexpr Duration kCallTimeout = 2s;

QuotaState CompareWithLimit(uint64_t count, uint64_t limit) {
  if (limit == 0 || count < limit - (limit / 10)) return QuotaState::kOk;
  if (count < limit) return QuotaState::kNearLimit;
  return count - limit < limit / 10 ? QuotaState::kExceeded : QuotaState::kFarExceeded;
}

QuotaState ComputeState(const QuotaSum& sum, const cluster::QuotaLimits& limits) {
  return std::max(
      CompareWithLimit(sum.byte_count, limits.byte_count),
      std::min(CompareWithLimit(sum.inode_count, limits.inode_count), QuotaState::kExceeded));
}

void RaiseSum(QuotaSum& sum, const QuotaSum& minimum) {
  sum.byte_count = std::max(sum.byte_count, minimum.byte_count);
  sum.inode_count = std::max(sum.inode_count, minimum.inode_count);
}

}  // namespace

// Every node depends on a controller's event loop, and a transient node may vanish at any time.
NodeId ChooseCollector(const cluster::ClusterMap& map) {
  return std::ranges::min_element(map.nodes, {},
                                  [](const auto& entry) {
                                    const cluster::NodeRecord& node = entry.second;
                                    return std::tuple(node.incarnation == 0, node.slowness.IsSlow(),
                                                      node.IsTransient(), node.is_controller);
                                  })
      ->first;
}

bool QuotaCollector::IsCollector() const {
  return !map_.quotas.records.empty() && ChooseCollector(map_) == membership_.GetNodeId();
}

Task<> QuotaCollector::CollectReports() {
  for (;; co_await Sleep(kRoundInterval)) {
    if (!IsCollector()) {
      quotas_.clear();
      continue;
    }
    EraseRemovedQuotas();
    co_await AddNewQuotas();
    RecordRound(co_await RunRound());
    cluster::UpdateQuotas updates = PlanUpdates();
    if (IsCollector() && !updates.records.empty()) {
      std::ignore = co_await membership_.ChangeMap(cluster::QuotaChange(std::move(updates)));
    }
  }
}

bool QuotaCollector::Quota::MayBeRetagging() const {
  return !complete_time || *complete_time < pending_time + NodeCounter::kRetaggingDelay;
}

void QuotaCollector::EraseRemovedQuotas() {
  for (auto& [id, quota] : quotas_) {
    if (!map_.quotas.records.contains(id) && !std::exchange(quota.is_removed, true)) {
      quota.pending_time = membership_.GetLoop().GetTime();
    }
  }
  std::erase_if(quotas_, [](const auto& entry) {
    const Quota& quota = entry.second;
    return quota.is_removed && (!quota.location || quota.location->enclosing_quotas.empty() ||
                                quota.sum.inode_count == 0 || !quota.MayBeRetagging());
  });
}

// Until a new quota is located, its inodes are missing from the totals of the enclosing ones.
Task<> QuotaCollector::AddNewQuotas() {
  Parents parents;
  std::vector<Task<>> updates;
  for (const auto& [id, record] : map_.quotas.records) {
    if (quotas_.try_emplace(id, Quota{.pending_time = membership_.GetLoop().GetTime()}).second) {
      updates.push_back(UpdateLocation(id, record.directory, parents));
    }
  }
  co_await WhenAll(std::move(updates));
}

Task<QuotaCollector::Round> QuotaCollector::RunRound() {
  std::set<NodeId> primaries;
  for (const cluster::GroupRecord& group : map_.groups) {
    if (const std::optional<NodeId> primary = group.GetPrimary()) primaries.insert(*primary);
  }
  QuotaReportRequest request;
  for (const auto& [id, quota] : quotas_) {
    if (quota.is_removed) request.removed_quotas.insert(id);
  }
  std::vector<rpc::ResponseTask<QuotaReportRequest>> calls;
  calls.reserve(primaries.size());
  for (const NodeId node : primaries) {
    calls.push_back(membership_.Call(node, request, {rpc::Channel::kBackground, kCallTimeout}));
  }
  const TimePoint now = membership_.GetLoop().GetTime();
  Round round{.start_time = now};
  std::set<GroupId> groups;
  for (const Result<QuotaReport>& report : co_await WhenAll(std::move(calls))) {
    // Two nodes can report a group whose primary is changing.
    if (!report ||
        std::ranges::any_of(report->groups, [&](GroupId id) { return groups.contains(id); })) {
      continue;
    }
    groups.insert(report->groups.begin(), report->groups.end());
    round.start_time = std::min(round.start_time, now - report->age);
    for (const auto& [id, sum] : report->sums) round.sums[id] += sum;
  }
  round.is_complete =
      groups.size() == map_.groups.size() || !IsRuleEnabled("quota_needs_every_group");
  co_return round;
}

void QuotaCollector::RecordRound(const Round& round) {
  QuotaSums totals = SumNestedQuotas(round.sums);
  for (auto& [id, quota] : quotas_) {
    const QuotaSum sum = round.sums.contains(id) ? round.sums.at(id) : QuotaSum();
    const auto has_marks = [&round](QuotaId marked) {
      return round.sums.contains(marked) && round.sums.at(marked).pending_directory_count > 0;
    };
    if (has_marks(id) ||
        (quota.is_removed &&
         std::ranges::any_of(quota.location.value().enclosing_quotas, has_marks))) {
      quota.pending_time = membership_.GetLoop().GetTime();
    }
    if (round.is_complete) {
      quota.sum = sum;
      quota.min_total = {};
      quota.complete_time = round.start_time;
    } else {
      RaiseSum(quota.min_total, totals[id]);
    }
  }
}

QuotaSums QuotaCollector::SumNestedQuotas(const QuotaSums& own_sums) const {
  QuotaSums totals = own_sums;
  for (const auto& [id, quota] : quotas_) {
    if (!quota.location || !own_sums.contains(id)) continue;
    for (const QuotaId enclosing : quota.location->enclosing_quotas)
      totals[enclosing] += own_sums.at(id);
  }
  return totals;
}

QuotaSums QuotaCollector::ComputeTotals() const {
  QuotaSums sums;
  for (const auto& [id, quota] : quotas_) {
    QuotaSum& sum = sums[id] = quota.sum;
    sum.pending_directory_count = !quota.location || quota.MayBeRetagging();
  }
  QuotaSums totals = SumNestedQuotas(sums);
  for (const auto& [id, quota] : quotas_) RaiseSum(totals[id], quota.min_total);
  return totals;
}

cluster::UpdateQuotas QuotaCollector::PlanUpdates() const {
  const QuotaSums sums = ComputeTotals();
  // Before that, a sum can lack groups.
  const bool may_lower_states = std::ranges::all_of(
      quotas_, [](const auto& entry) { return entry.second.complete_time.has_value(); });
  std::map<QuotaId, cluster::QuotaRecord> records = map_.quotas.records;
  for (auto& [id, record] : records) {
    if (!quotas_.contains(id)) continue;
    const QuotaState state = ComputeState(sums.at(id), record.limits);
    record.state = may_lower_states ? state : std::max(state, record.state);
  }
  cluster::UpdateQuotas updates;
  for (auto& [id, record] : records) {
    if (quotas_.contains(id) && quotas_.at(id).location) {
      const Location& location = *quotas_.at(id).location;
      record.path = location.path;
      record.enforced_state = record.state;
      for (const QuotaId enclosing : location.enclosing_quotas) {
        if (!records.contains(enclosing)) continue;
        record.enforced_state = std::max(record.enforced_state, records.at(enclosing).state);
      }
    }
    record.enforced_state = std::max(record.enforced_state, record.state);
    if (record != map_.quotas.records.at(id)) updates.records[id] = record;
  }
  return updates;
}

QuotaUsageRequest::Response QuotaCollector::ListUsage() const {
  const TimePoint now = membership_.GetLoop().GetTime();
  const QuotaSums sums = ComputeTotals();
  QuotaUsageRequest::Response usage;
  for (const auto& [id, quota] : quotas_) {
    const QuotaSum& sum = sums.at(id);
    usage[id] = {sum.byte_count, sum.inode_count, now - quota.complete_time.value_or(now),
                 sum.pending_directory_count > 0};
  }
  return usage;
}

Task<> QuotaCollector::FollowDirectories() {
  for (;; co_await Sleep(kLocationInterval)) {
    if (!IsCollector()) continue;
    Parents parents;
    for (const auto& [id, record] : std::map(map_.quotas.records)) {
      co_await UpdateLocation(id, record.directory, parents);
    }
  }
}

Task<> QuotaCollector::UpdateLocation(QuotaId id, fs::InodeNumber directory, Parents& parents) {
  auto result = co_await RunWithTimeout(LocateDirectory(directory, parents), kCallTimeout);
  if (!result || !*result) co_return;
  if (std::optional<Location>& location = **result; !location) {
    std::ignore = co_await membership_.ChangeMap(cluster::QuotaChange(cluster::RemoveQuota{id}));
  } else if (const auto quota = quotas_.find(id); quota != quotas_.end()) {
    quota->second.location = std::move(location);
  }
}

Task<Result<std::optional<QuotaCollector::Location>>> QuotaCollector::LocateDirectory(
    fs::InodeNumber directory, Parents& parents) const {
  Location location;
  for (fs::InodeNumber number = directory;; number = parents.at(number)->first) {
    if (const QuotaId id = map_.quotas.FindByDirectory(number); id != 0 && number != directory) {
      location.enclosing_quotas.push_back(id);
    }
    if (number == fs::kRootInode) break;
    if (!parents.contains(number)) {
      const auto inode =
          CO_TRY(DecodeLinkedInode(CO_TRY(co_await file_system_.ReadMetadataBlock(number))));
      parents[number] = inode ? std::optional(std::pair(inode->parent, inode->name)) : std::nullopt;
    }
    if (!parents.at(number) && number == directory) co_return std::nullopt;
    // These reads take no lock, so a concurrent rename can show a gap or a cycle.
    if (!parents.at(number) || parents.at(number)->first == 0 ||
        location.path.size() > 2 * PATH_MAX) {
      co_return MakeError(ErrorCode::kConflict, "directory {} has no path", directory);
    }
    location.path.insert(0, "/" + parents.at(number)->second);
  }
  if (location.path.empty()) location.path = "/";
  co_return location;
}

}  // namespace wutong::usage
