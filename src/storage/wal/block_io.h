#pragma once

#include <vector>

#include "block/block_client.h"

namespace wutong::wal {

// Writes any number of blocks, in parallel batches of bounded size, into the space that is reserved
// for logs and metadata. Not atomic. Retries while a replica refuses them.
Task<> WriteInBatches(block::BlockClient& client, std::vector<Block> blocks,
                      store::Durability durability);
// Like WriteInBatches, for blocks that were read from a disk and that the client may refuse.
Task<Result<>> TryWriteInBatches(block::BlockClient& client, std::vector<Block> blocks,
                                 store::Durability durability);

// Like WriteInBatches, for up to 8 MiB of each group, and without delay. Returns the epoch as
// BlockClient::Write does.
Task<Epoch> WriteAtomically(block::BlockClient& client, std::vector<Block> blocks);

// Returns the present blocks of `range` on `replica`, in ascending order.
Task<Result<std::vector<Block>>> ScanRange(block::BlockClient& client, BlockRange range,
                                           NodeId replica);

}  // namespace wutong::wal
