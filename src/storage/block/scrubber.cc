#include "block/scrubber.h"

#include "block/store_access.h"

namespace wutong::block {
namespace {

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

Task<Result<>> ScrubGroup(ServerContext& server, GroupId group, size_t bytes_per_second) {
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
  while (true) {
    co_await Sleep(options.scrub_pause);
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
  }
}

}  // namespace wutong::block
