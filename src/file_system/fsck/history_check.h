// Accounts for the data blocks that only snapshots refer to.
#pragma once

#include "block/block_client.h"
#include "fsck/reference_recorder.h"

namespace wutong::fsck {

// Reads the pre-images of `blocks`, and records one reference to each of them, and to each data
// block that only they refer to. Returns the pre-images that are corrupt on every replica.
Task<Result<std::vector<BlockNumber>>> RecordHistories(const cluster::ClusterMap& map,
                                                       block::BlockClient& client,
                                                       const std::vector<Block>& blocks,
                                                       ReferenceRecorder& recorder);

}  // namespace wutong::fsck
