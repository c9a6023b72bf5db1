#pragma once

#include "runtime/event_loop.h"
#include "store/memtable.h"
#include "store/node_cache.h"
#include "store/open_store.h"
#include "store/operation_tracker.h"
#include "store/space_map.h"
#include "store/store_disk.h"

namespace wutong::store {

// The state that a store's reads, writes and checkpoints share. It starts empty.
struct StoreState {
  StoreState(EventLoop& loop, Disk& device, const Superblock& superblock,
             const StoreOptions& options);

  // Those that overlap `range`, including the lost nodes that are still in the index.
  DamagedRanges ListDamagedRanges(BlockRange range) const;

  EventLoop& loop;
  size_t max_memtable_bytes;
  // A transaction commits once it has this many new nodes.
  size_t max_new_node_count;
  std::function<bool()> may_stamp_batches;
  StoreDisk disk;
  Memtable memtable;
  NodeCache nodes;
  SpaceAllocator allocator;
  SpaceMap space_map;
  std::vector<PagePointer> manifest_pages;
  // A read may use whatever it saw in the memtable or the index until it finishes.
  OperationTracker reads;
};

}  // namespace wutong::store
