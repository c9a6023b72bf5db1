// How much of a disk's space the copy of a group may take.
#pragma once

#include "block/resync_meter.h"
#include "block/server_context.h"

namespace wutong::block {

// Returns the options with which a copy writes `blocks`, or kNoSpace if it must stop.
Result<store::StoreWriteOptions> AdmitCopiedBlocks(const ServerContext& server, SyncContext context,
                                                   std::span<const Block> blocks,
                                                   SyncProgress& progress);

}  // namespace wutong::block
