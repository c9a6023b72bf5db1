#include "block/floor_updater.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "block/block_client.h"
#include "block/block_regions.h"

namespace wutong::block {
namespace {

// A substitute cannot raise its floor, because a merge would take it for a complete copy. Its
// tombstones of file data serve only to keep such a merge from reviving blocks that no file uses,
// so a full disk drops them.
Task<Result<>> PruneDataTombstones(ServerContext& server) {
  constexpr uint32_t kMaxSummaryCount = 4096;
  const store::StoreUsage usage = server.store.GetUsage();
  if (usage.used_bytes < usage.capacity_bytes) co_return {};
  for (const GroupId group : server.store.ListGroups()) {
    BlockRange range{MakeBlockNumber(group, kFirstFileDataIndex),
                     kFirstCommitRecordIndex - kFirstFileDataIndex};
    while (range.count > 0) {
      const cluster::Replica* replica = FindReplica(server.membership.GetMap(), group, server.disk);
      if (replica == nullptr || replica->role != cluster::ReplicaRole::kSubstitute) break;
      store::SummaryPage page =
          CO_TRY(co_await server.store.ListSummaries(range, kMaxSummaryCount));
      std::erase_if(page.summaries, [&server](const store::BlockSummary& summary) {
        return summary.size > 0 || summary.version >= server.membership.GetHorizon();
      });
      CO_TRY(co_await server.store.Prune(std::move(page.summaries)));
      range = page.remainder;
    }
  }
  co_return {};
}

}  // namespace

Task<> RunFloorUpdater(ServerContext& server) {
  constexpr Duration kUpdateInterval = 10s;
  const cluster::ClusterMap& map = server.membership.GetMap();
  std::map<GroupId, Version>& tombstone_versions = server.replicas.GetTombstoneVersions();
  while (true) {
    while (tombstone_versions.empty()) co_await server.replicas.GetTombstoneCondition().Wait();
    // After a failure, a substitute copies the tombstones of the last seconds, so the floor lags.
    const Version horizon = server.membership.GetHorizon();
    co_await Sleep(kUpdateInterval);
    if (const Result<> result = co_await PruneDataTombstones(server); !result) {
      Log(LogLevel::kError, "pruning tombstones failed: {}", result.error().message);
    }

    std::vector<GroupId> groups;
    std::erase_if(tombstone_versions, [&](const auto& entry) {
      const auto& [group, tombstone_version] = entry;
      const cluster::Replica* replica = FindReplica(map, group, server.disk);
      if (replica == nullptr) return map.MayDropGroup(server.disk, group);
      const bool is_pinned =
          std::ranges::any_of(map.groups[group].write_set,
                              [](const cluster::Replica& other) {
                                return other.NeedsResync() || other.NeedsRecentWrites();
                              }) &&
          IsRuleEnabled("pinned_floor");
      if (!replica->is_complete || is_pinned || group == server.group_in_range_repair) return false;
      if (server.store.GetFloor(group) < horizon) groups.push_back(group);
      return tombstone_version < horizon;
    });
    if (groups.empty()) continue;
    if (const Result<> result = co_await server.store.RaiseFloor(std::move(groups), horizon);
        !result) {
      Log(LogLevel::kError, "raising floors to {:#x} failed: {}", horizon, result.error().message);
    }
  }
}

}  // namespace wutong::block
