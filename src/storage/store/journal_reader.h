#pragma once

#include <functional>

#include "store/format.h"
#include "store/store_disk.h"

namespace wutong::store {

// Passes each record after `start` to `apply`, and returns the position after the last intact
// batch. Drops a last batch whose frame or data pages are incomplete, and fails with kCorrupt if a
// damaged batch has a successor. Writes nothing.
Task<Result<JournalPosition>> ReplayJournal(StoreDisk& disk, JournalPosition start,
                                            std::function<void(JournalRecord)> apply);

}  // namespace wutong::store
