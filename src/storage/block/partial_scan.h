#pragma once

#include "block/messages.h"

namespace wutong::block {

struct PartialScanPage {
  ScanPage page;
  // Without data. They are not in `page`. One of version 0 is a range that the index has lost.
  std::vector<Block> corrupt_blocks;
};

// Lists a prefix of `range` on the complete replica of `node`.
Task<Result<RangeListing>> ListReplica(cluster::Membership& membership, BlockRange range,
                                       NodeId node);

// Like BlockClient::Scan, but sets aside the blocks of which no replica has a valid copy.
Task<Result<PartialScanPage>> ScanValidBlocks(cluster::Membership& membership, BlockClient& client,
                                              ScanRequest request, NodeId replica);

// Like ScanValidBlocks, but scans another complete replica if `replica` is unavailable while a log
// awaits recovery. That log can delay the refill of a damaged range until its loss is accepted.
Task<Result<PartialScanPage>> ScanValidBlocksForCheck(cluster::Membership& membership,
                                                      BlockClient& client, ScanRequest request,
                                                      NodeId replica);

}  // namespace wutong::block
