#pragma once

#include <memory>

#include "runtime/event_loop.h"
#include "store/index.h"
#include "store/index_monitor.h"
#include "store/memtable.h"
#include "store/operation_tracker.h"
#include "store/space_allocator.h"
#include "store/store_disk.h"

namespace wutong::store {

// The state that a store's reads, writes and checkpoints share.
struct StoreState {
  EventLoop& loop;
  std::shared_ptr<Index> index;
  IndexMonitor index_monitor;
  StoreDisk disk;
  Memtable memtable;
  SpaceAllocator allocator;
  size_t max_memtable_bytes = 0;
  // A read may use whatever it saw in the memtable or the index until it finishes.
  OperationTracker reads;
  uint64_t inline_bytes = 0;  // As in IndexHeader.
};

}  // namespace wutong::store
