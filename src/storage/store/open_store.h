#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "store/block_store.h"

namespace wutong::store {

class Format1Index;

struct StoreOptions {
  uint64_t cluster_id = 0;
  // For journaled blocks and free-space bitmaps.
  size_t memory_budget_bytes = 12 * kMiB;
  // For the nodes of the index.
  size_t index_cache_bytes = 8 * kMiB;
  // Used when formatting; at least 256 KiB. 0 selects 1/32 of the disk within [16 MiB, 256 MiB],
  // and at most 1/8 of the disk. The blocks of up to 512 bytes in one Write must fit in a quarter.
  uint64_t journal_bytes = 0;
  // Used only if the disk has format 1, to migrate it.
  std::shared_ptr<Format1Index> format1_index;
  // Whether the disk may get format 4, which earlier releases refuse. Called at each write until
  // then.
  std::function<bool()> may_stamp_batches = [] { return false; };
};

// Opens the store on `disk` (at least 4 MiB), which is formatted if it is empty. `loop` and `disk`
// must outlive the store. Destroying the store is equivalent to a process crash. Changes no stored
// data if it refuses:
//   kConflict:        the disk belongs to another cluster, has a later format version or holds
//                     foreign contents; or it has format 1, and its index is missing or belongs to
//                     another disk or another point in time. Only foreign contents have the
//                     `posix_errno` EMEDIUMTYPE.
//   kInvalidArgument: the disk is too small for `options`, or for the index of a migration.
//   kCorrupt:         the disk is truncated, or its superblock or manifest has no valid copy.
Task<Result<std::unique_ptr<BlockStore>>> OpenBlockStore(EventLoop& loop, Disk& disk,
                                                         StoreOptions options);

}  // namespace wutong::store
