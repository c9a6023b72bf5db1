#pragma once

#include <functional>

#include "store/format.h"
#include "store/store_disk.h"

namespace wutong::store {

struct ReplayResult {
  JournalPosition head;  // After the last applied batch.
  // Whether a batch is missing that is known to have been durable. That covers every acknowledged
  // one.
  bool has_lost_batches = false;
};

// Passes the records from the superblock's replay position to `apply`, in order. Skips damaged
// batches, and the floors that follow one. Fails only if the disk has.
Task<Result<ReplayResult>> ReplayJournal(StoreDisk& disk, std::function<void(JournalRecord)> apply);

}  // namespace wutong::store
