#include "lock/report_collection.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace wutong::lock {
namespace {

// Each of this many groups adds kMinRelayTimeout. One node masters about kHomeGroupCount.
constexpr size_t kGroupsPerTimeoutStep = 4 * cluster::kHomeGroupCount;
constexpr int kRelayAttemptCount = 15;

// Returns whether every live client has published its report. Some may have excluded groups.
bool ApplyReports(cluster::Membership& membership, const cluster::CollectedEmptyReports& reports,
                  const GroupMasters& masters) {
  membership.GetVersionClock().Observe(reports.highest_version);
  for (const GroupId group : reports.groups) {
    const auto master = masters.find(group);
    if (master == masters.end() || master->second->IsRebuilt()) continue;
    for (const auto& [client, excluded_groups] : reports.excluded_groups_by_client) {
      if (std::ranges::count(excluded_groups, group) == 0) master->second->CompleteReport(client);
    }
  }
  const Epoch primary_epoch = masters.begin()->second->GetMastership().primary_epoch;
  return std::ranges::all_of(membership.GetMap().incarnations, [&](const auto& entry) {
    return entry.second.state != cluster::IncarnationState::kLive ||
           entry.second.join_epoch >= primary_epoch ||
           reports.excluded_groups_by_client.contains(entry.first);
  });
}

Task<> CollectRelayedReports(cluster::Membership& membership, Epoch primary_epoch,
                             const GroupMasters& masters, Duration retry_interval) {
  for (;; co_await Sleep(retry_interval)) {
    std::vector<GroupId> groups;
    for (const auto& [group, master] : masters) {
      if (!master->IsRebuilt()) groups.push_back(group);
    }
    if (groups.empty()) co_return;
    const auto reports = co_await membership.CollectEmptyReports(primary_epoch, std::move(groups));
    if (reports && ApplyReports(membership, *reports, masters)) co_return;
  }
}

}  // namespace

Duration ComputeRelayTimeout(const cluster::ClusterMap& map, Epoch primary_epoch) {
  const size_t group_count =
      std::ranges::count_if(map.groups, [&](const cluster::GroupRecord& group) {
        return group.primary_epoch >= primary_epoch || !group.GetPrimary();
      });
  return std::min<Duration>(cluster::kMinRelayTimeout * (1 + (group_count / kGroupsPerTimeoutStep)),
                            cluster::kMaxRelayTimeout);
}

Task<> CollectReports(cluster::Membership& membership, Epoch primary_epoch, GroupMasters masters) {
  const Duration timeout = ComputeRelayTimeout(membership.GetMap(), primary_epoch);
  const Duration request_interval = timeout * 2 / 3;
  if (co_await RunWithTimeout(
          CollectRelayedReports(membership, primary_epoch, masters, timeout / kRelayAttemptCount),
          timeout)) {
    co_await Sleep(request_interval);
  }
  // A request is dropped by a client that has not installed `primary_epoch` yet.
  for (; !masters.empty(); co_await Sleep(request_interval)) {
    std::erase_if(masters, [](const auto& entry) { return !entry.second->RequestReports(); });
  }
}

}  // namespace wutong::lock
