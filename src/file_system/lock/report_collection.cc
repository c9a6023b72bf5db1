#include "lock/report_collection.h"

#include <algorithm>

#include "cluster/member/footprint_witness.h"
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

// A live client that has never used a group would send an empty report, but it may be silent.
Task<> SkipNonUsers(cluster::Membership& membership, GroupMasters masters) {
  std::set<Incarnation> clients;
  std::vector<GroupId> groups;
  for (const auto& [group, master] : masters) {
    if (master->IsRebuilt()) continue;
    groups.push_back(group);
    clients.insert(master->GetUnreported().begin(), master->GetUnreported().end());
  }
  std::erase_if(clients, [&](Incarnation client) { return !membership.GetMap().IsLive(client); });
  const auto groups_by_client = co_await cluster::ListUnusedGroups(
      membership, {clients.begin(), clients.end()}, std::move(groups));
  for (const auto& [client, unused_groups] : groups_by_client) {
    for (const auto& [group, master] : masters) {
      if (master->IsRebuilt() || !master->GetUnreported().contains(client) ||
          std::ranges::count(unused_groups, group) == 0) {
        continue;
      }
      ++membership.GetLoop().GetMetrics().GetValue("lock_skipped_reports_total");
      master->CompleteReport(client);
    }
  }
}

Task<> CollectRelayedReports(cluster::Membership& membership, Epoch primary_epoch,
                             const GroupMasters& masters, Duration retry_interval) {
  TaskScope queries(membership.GetLoop());
  for (;; co_await Sleep(retry_interval)) {
    std::vector<GroupId> groups;
    for (const auto& [group, master] : masters) {
      if (!master->IsRebuilt()) groups.push_back(group);
    }
    if (groups.empty()) co_return;
    const auto reports = co_await membership.CollectEmptyReports(primary_epoch, std::move(groups));
    if (reports && ApplyReports(membership, *reports, masters)) co_return;
    if (reports) queries.Spawn(SkipNonUsers(membership, masters));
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
  while (!masters.empty()) {
    std::erase_if(masters, [](const auto& entry) { return !entry.second->RequestReports(); });
    TaskScope query(membership.GetLoop());
    query.Spawn(SkipNonUsers(membership, masters));
    co_await Sleep(request_interval);
  }
}

}  // namespace wutong::lock
