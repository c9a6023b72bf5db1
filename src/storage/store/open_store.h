#pragma once

#include <cstdint>
#include <memory>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "store/block_store.h"
#include "store/index.h"

namespace wutong::store {

struct StoreOptions {
  uint64_t cluster_id = 0;
  // For journaled blocks and free-space bitmaps. The index has its own budget.
  size_t memory_budget_bytes = 12 * kMiB;
  // Used when formatting; at least 256 KiB. 0 selects 1/32 of the disk within [16 MiB, 256 MiB],
  // and at most 1/8 of the disk. The blocks of up to 512 bytes in one Write must fit in a quarter.
  uint64_t journal_bytes = 0;
};

// Opens the store on `disk` (at least 4 MiB), which is formatted if both it and `index` are empty.
// `loop` and `disk` must outlive the store. Destroying the store is equivalent to a process crash.
// Writes nothing if it refuses:
//   kConflict:        the disk belongs to another cluster, has another format version or holds
//                     foreign contents; or the index belongs to another disk or another point in
//                     time.
//   kCorrupt:         the superblock, the journal or the index is damaged.
//   kInvalidArgument: the disk is too small for `options`.
Task<Result<std::unique_ptr<BlockStore>>> OpenBlockStore(EventLoop& loop, Disk& disk,
                                                         std::shared_ptr<Index> index,
                                                         StoreOptions options);

}  // namespace wutong::store
