#include "fs/snapshots/group_scan.h"

namespace wutong::fs {

Task<Result<ScanPage>> ScanChangedBlocks(Session& session, BlockRange range, Version min_version) {
  constexpr uint32_t kListedBlockCount = 4096;
  constexpr size_t kMaxReadCount = 64;
  ScanPage page = CO_TRY(co_await session.blocks.Scan({range, kListedBlockCount, false}));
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
