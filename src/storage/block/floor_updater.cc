#include "block/floor_updater.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace wutong::block {

Task<> RunFloorUpdater(ServerContext& server) {
  constexpr Duration kUpdateInterval = 10s;
  const cluster::ClusterMap& map = server.membership.GetMap();
  std::map<GroupId, Version>& tombstone_versions = server.replicas.GetTombstoneVersions();
  while (true) {
    while (tombstone_versions.empty()) co_await server.replicas.GetTombstoneCondition().Wait();
    // After a failure, a substitute copies the tombstones of the last seconds, so the floor lags.
    const Version horizon = server.membership.GetHorizon();
    co_await Sleep(kUpdateInterval);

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
