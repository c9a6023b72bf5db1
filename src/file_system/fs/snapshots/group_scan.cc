#include "fs/snapshots/group_scan.h"

#include "block/primary_store.h"

namespace wutong::fs {
namespace {

constexpr uint32_t kListedBlockCount = 4096;
constexpr size_t kMaxReadCount = 64;

// Lists the versions in a prefix of `range`. The primary omits its index nodes whose versions are
// all below `min_version`. Any other node lists them all, as does a primary with a damaged index.
Task<Result<ScanPage>> ListVersions(Session& session, BlockRange range, Version min_version) {
  CO_TRY(ValidateRange(range));
  const cluster::ClusterMap& map = session.membership.GetMap();
  const GroupId group = GetGroupId(range.first);
  std::shared_ptr<store::BlockStore> store;
  if (session.local_server != nullptr && group < map.groups.size()) {
    store = block::FindPrimaryStore(map, *session.local_server, group);
  }
  if (store) {
    const Epoch primary_epoch = map.groups[group].primary_epoch;
    const auto listing = co_await store->ListSummariesSince(range, kListedBlockCount, min_version);
    if (listing && listing->damaged_ranges.empty() && session.membership.HasLease() &&
        map.groups[group].primary_epoch == primary_epoch) {
      ScanPage page{.remainder = listing->remainder};
      for (const store::BlockSummary& summary : listing->summaries) {
        if (summary.size > 0) page.blocks.push_back({summary.range, summary.version});
      }
      co_return page;
    }
  }
  co_return co_await session.blocks.Scan({range, kListedBlockCount, false});
}

}  // namespace

Task<Result<ScanPage>> ScanChangedBlocks(Session& session, BlockRange range, Version min_version) {
  ScanPage page = CO_TRY(co_await ListVersions(session, range, min_version));
  std::vector<Task<Result<Block>>> reads;
  for (const Block& block : page.blocks) {
    if (block.version < min_version) continue;
    if (reads.size() == kMaxReadCount) {
      page.remainder = range.GetSuffix(block.range.first);
      break;
    }
    reads.push_back(session.blocks.Read({block.range.first}));
  }
  page.blocks = CO_TRY(co_await WhenAllSucceed(std::move(reads)));
  std::erase_if(page.blocks, [](const Block& block) { return !block.IsPresent(); });
  co_return page;
}

}  // namespace wutong::fs
