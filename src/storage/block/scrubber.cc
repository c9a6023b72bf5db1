#include "block/scrubber.h"

#include "block/store_access.h"
#include "runtime/combinators.h"

namespace wutong::block {
namespace {

// One bad sector is rarely alone, so damage starts the next pass after this time.
constexpr Duration kPauseAfterDamage = 30s;

bool IsCompleteHere(const ServerContext& server, GroupId group) {
  const cluster::Replica* replica = FindReplica(server.membership.GetMap(), group, server.disk);
  return replica != nullptr && replica->is_complete;
}

Task<> ScrubBlocks(ServerContext& server, std::vector<store::BlockSummary> blocks,
                   size_t bytes_per_second) {
  const auto results = co_await ReadInBackground(server.store, *server.throttle, blocks);
  size_t byte_count = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    byte_count += GetTransferBytes(blocks[i].size);
    if (!IsCorrupt(results[i])) continue;
    if (const Result<> repair = co_await server.replicas.RepairBlock(blocks[i].range.first);
        !repair) {
      Log(LogLevel::kError, "scrub: {}", repair.error().message);
    }
  }
  server.GetMetric("scrub_bytes_total") += byte_count;
  co_await Sleep(Duration(1s) * byte_count / bytes_per_second);
}

Task<Result<>> ScrubIndex(ServerContext& server, GroupId group, size_t bytes_per_second) {
  constexpr size_t kTypicalBytes = 64 * kKiB;
  for (BlockRange range = GetGroupRange(group); range.count > 0;) {
    const store::IndexVerification verification = CO_TRY(
        co_await server.throttle->RunRequest(server.store.VerifyIndex(range), kTypicalBytes));
    range = verification.remainder;
    server.GetMetric("scrub_bytes_total") += verification.read_bytes;
    co_await Sleep(Duration(1s) * verification.read_bytes / bytes_per_second);
  }
  co_return {};
}

Task<> WaitForNewDamage(store::BlockStore& store, uint64_t known_count) {
  co_await store.WaitForDamage(known_count);
  co_await Sleep(kPauseAfterDamage);
}

Task<Result<>> ScrubGroup(ServerContext& server, GroupId group, size_t bytes_per_second) {
  CO_TRY(co_await ScrubIndex(server, group, bytes_per_second));
  for (BlockRange range = GetGroupRange(group); range.count > 0;) {
    store::SummaryPage page = CO_TRY(co_await server.store.ListSummaries(range, 1024));
    range = page.remainder;
    std::erase_if(page.summaries,
                  [](const store::BlockSummary& summary) { return summary.size == 0; });
    for (std::span<const store::BlockSummary> blocks = page.summaries; !blocks.empty();) {
      if (!IsCompleteHere(server, group)) co_return {};
      const auto batch = TakeBatch(blocks, kMaxBlockSize);
      blocks = blocks.subspan(batch.size());
      std::vector<store::BlockSummary> summaries(batch.begin(), batch.end());
      co_await ScrubBlocks(server, std::move(summaries), bytes_per_second);
    }
  }
  co_return {};
}

}  // namespace

Task<> RunScrubber(ServerContext& server, BlockServerOptions options) {
  // Earlier damage counts as new: the end of the disk's last service may have cancelled its pass.
  for (uint64_t damage_count = 0;;) {
    co_await RunWithTimeout(WaitForNewDamage(server.store, damage_count), options.scrub_pause);
    // A random first group spreads the coverage of a node that restarts before a pass ends.
    const size_t group_count = server.membership.GetMap().groups.size();
    const size_t first_index = server.membership.GetLoop().GenerateRandom() >> 1;
    for (size_t i = 0; i < group_count; ++i) {
      const GroupId group = (first_index + i) % group_count;
      if (!IsCompleteHere(server, group)) continue;
      if (const Result<> result =
              co_await ScrubGroup(server, group, options.scrub_bytes_per_second);
          !result) {
        Log(LogLevel::kError, "scrub of group {} failed: {}", group, result.error().message);
      }
    }
    ++server.GetMetric("scrub_passes_total");
    damage_count = (co_await RunWithTimeout(server.store.WaitForDamage(0), 0ns)).value_or(0);
  }
}

}  // namespace wutong::block
