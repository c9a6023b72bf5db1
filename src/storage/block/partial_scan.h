#pragma once

#include "block/block_client.h"

namespace wutong::block {

struct PartialScanPage {
  ScanPage page;
  std::vector<Block> corrupt_blocks;  // Without data. They are not in `page`.
};

// Like BlockClient::Scan, but sets aside the blocks of which no replica has a valid copy. A damaged
// range of the index still fails it.
Task<Result<PartialScanPage>> ScanValidBlocks(BlockClient& client, ScanRequest request,
                                              NodeId replica);

}  // namespace wutong::block
