#include "block/tombstone_compactor.h"

#include <algorithm>

#include "block/group_sync.h"
#include "cluster/member/space_ledger.h"
#include "runtime/combinators.h"
#include "store/damaged_ranges.h"

namespace wutong::block {
namespace {

constexpr uint32_t kMaxSummaryCount = 4096;
// A range tombstone takes more disk space than a row, and stays in memory.
constexpr size_t kMinRunLength = 4;
constexpr Duration kMinPassInterval = 500ms;

using Summaries = std::vector<store::BlockSummary>;

bool IsFilledTo(const ServerContext& server, double utilization) {
  const store::StoreUsage usage = server.store.GetUsage();
  return usage.used_bytes >= utilization * usage.capacity_bytes;
}

// Returns nullptr unless this disk is a substitute in `group`.
const cluster::Replica* FindSubstitute(const ServerContext& server, GroupId group) {
  const cluster::Replica* replica = FindReplica(server.membership.GetMap(), group, server.disk);
  return replica != nullptr && replica->role == cluster::ReplicaRole::kSubstitute ? replica
                                                                                  : nullptr;
}

// Lists the tombstones below `end_version` in a prefix of `range`.
Task<Result<store::SummaryPage>> ListTombstones(ServerContext& server, BlockRange range,
                                                Version end_version) {
  store::SummaryPage page = CO_TRY(co_await server.store.ListSummaries(range, kMaxSummaryCount));
  std::erase_if(page.summaries, [&](const store::BlockSummary& summary) {
    return summary.size > 0 || summary.version >= end_version || summary.range.first < range.first;
  });
  co_return page;
}

// Returns the ranges that span kMinRunLength or more of `tombstones`, and in which `source` shows
// that no block is present.
std::vector<BlockRange> FindRuns(const Summaries& tombstones, RangeListing source) {
  std::erase_if(source.summaries, [](const auto& summary) { return summary.size == 0; });
  const auto is_empty = [&source](BlockRange range) {
    const auto next_block = std::ranges::partition_point(
        source.summaries, [range](const auto& block) { return block.range.first < range.first; });
    return (next_block == source.summaries.end() || !range.Contains(next_block->range.first)) &&
           (!source.resume_number || range.GetEnd() <= *source.resume_number) &&
           !store::OverlapsDamage(source.damaged_ranges, range);
  };
  std::vector<BlockRange> runs;
  for (size_t first_index = 0; first_index < tombstones.size();) {
    BlockRange run{tombstones[first_index].range.first, 0};
    size_t length = 0;
    for (; first_index + length < tombstones.size(); ++length) {
      const uint64_t count =
          std::max(run.count, tombstones[first_index + length].range.GetEnd() - run.first);
      if (!is_empty({run.first, count})) break;
      run.count = count;
    }
    if (length >= kMinRunLength) runs.push_back(run);
    first_index += std::max<size_t>(length, 1);
  }
  return runs;
}

Task<Result<>> CompactGroup(ServerContext& server, GroupId group) {
  const cluster::Replica* substitute = FindSubstitute(server, group);
  if (substitute == nullptr) co_return {};
  const SyncContext context{group, substitute->join_epoch, SyncKind::kResync, server.disk,
                            server.membership.GetMap().groups[group].FindPrimaryReplica()->disk};
  const NodeId source_node = server.membership.GetMap().disks.at(context.source).node;
  // The source has the final state of every version below its floor.
  const Version floor = CO_TRY(co_await BeginSync(server, context)).floor;
  const Version version = std::max<Version>(floor, 1) - 1;

  for (BlockRange range = GetGroupRange(group); range.count > 0;) {
    const store::SummaryPage page = CO_TRY(co_await ListTombstones(server, range, version));
    range = page.remainder;
    // Without a block on the source, all tombstones form one run.
    ListRangesRequest request{context, FindRuns(page.summaries, {})};
    if (request.ranges.empty()) continue;
    RangeListing source = CO_TRY(co_await server.membership.Call(source_node, std::move(request),
                                                                 {rpc::Channel::kBackground}));
    if (source.resume_number) range = GetGroupRange(group).GetSuffix(*source.resume_number);
    // A full store admits only a few ranges before its next checkpoint frees their rows.
    for (const BlockRange run : FindRuns(page.summaries, std::move(source))) {
      substitute = FindSubstitute(server, group);
      if (substitute == nullptr || substitute->join_epoch != context.epoch) co_return {};
      std::vector<Block> blocks{MakeTombstone(run, version)};
      server.replicas.RecordTombstones(blocks);
      CO_TRY(co_await server.store.Write(std::move(blocks), {store::Durability::kVisible}));
      ++server.GetMetric("block_compacted_tombstone_runs_total");
    }
  }
  co_return {};
}

Task<> CompactGroups(ServerContext& server) {
  std::vector<GroupId> groups = server.store.ListGroups();
  std::erase_if(groups, [&](GroupId group) { return FindSubstitute(server, group) == nullptr; });
  for (const GroupId group : groups) {
    if (const Result<> result = co_await CompactGroup(server, group); !result) {
      Log(LogLevel::kDebug, "compacting group {} failed: {}", group, result.error().message);
    }
  }
}

}  // namespace

Task<> RunTombstoneCompactor(ServerContext& server) {
  const EventLoop& loop = server.membership.GetLoop();
  const std::map<GroupId, Version>& versions = server.replicas.GetTombstoneVersions();
  Version compacted_version = 0;  // The horizon at the start of the last pass.
  for (Duration interval = kMinPassInterval;;) {
    while (versions.empty()) co_await server.replicas.GetTombstoneCondition().Wait();
    co_await Sleep(std::exchange(interval, kMinPassInterval));
    const bool has_new_tombstones = std::ranges::any_of(versions, [&](const auto& entry) {
      return entry.second >= compacted_version && FindSubstitute(server, entry.first) != nullptr;
    });
    if (!has_new_tombstones || !IsFilledTo(server, cluster::kFullSubstituteUtilization)) continue;
    compacted_version = server.membership.GetHorizon();
    const TimePoint start_time = loop.GetTime();
    co_await CompactGroups(server);
    interval = std::max(interval, loop.GetTime() - start_time);
  }
}

}  // namespace wutong::block
