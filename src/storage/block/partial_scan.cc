#include "block/partial_scan.h"

#include "block/local_replicas.h"

namespace wutong::block {

Task<Result<PartialScanPage>> ScanValidBlocks(BlockClient& client, ScanRequest request,
                                              NodeId replica) {
  Result<ScanPage> whole = co_await client.Scan(request, replica);
  if (!IsCorrupt(whole)) {
    ScanPage page = CO_TRY(std::move(whole));
    co_return PartialScanPage{std::move(page)};
  }

  constexpr uint32_t kMaxBlockCount = 16;
  request = {request.range, std::min(request.max_block_count, kMaxBlockCount),
             /*includes_data=*/false};
  const ScanPage listing = CO_TRY(co_await client.Scan(request, replica));
  PartialScanPage result{{.remainder = listing.remainder}};
  for (const Block& listed : listing.blocks) {
    Result<ScanPage> single = co_await client.Scan({listed.range, 1}, replica);
    if (IsCorrupt(single)) {
      result.corrupt_blocks.push_back(listed);
      continue;
    }
    ScanPage page = CO_TRY(std::move(single));
    std::ranges::move(page.blocks, std::back_inserter(result.page.blocks));
  }
  co_return result;
}

}  // namespace wutong::block
