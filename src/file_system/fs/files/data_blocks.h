// Reads of the data blocks and pre-images that this node's cached metadata refers to. Such a block
// is not home yet if the log has spilled it; see docs/log-format.md#spilled-attachments.
#pragma once

#include "fs/session.h"

namespace wutong::fs {

// As in cache::DataCache.
Task<Result<Buffer>> ReadDataBlock(Session& session, cache::BlockBytes bytes,
                                   bool fetches_whole_block);
bool PrefetchDataBlock(Session& session, BlockNumber number, uint32_t block_size,
                       cache::FilePosition position);

}  // namespace wutong::fs
