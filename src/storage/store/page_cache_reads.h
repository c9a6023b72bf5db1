// Lets RocksDB read its tables on the event loop while their pages are in the kernel's page cache.
// Such a read takes a few microseconds, and handing it to another thread takes two wake-ups.
#pragma once

#include <rocksdb/env.h>

#include <functional>

namespace wutong::store {

// The default environment, with table reads that obey RunWithoutDiskReads.
rocksdb::Env& GetPageCacheAwareEnvironment();

// Runs `function`, during which every table read of this thread that would wait for the disk fails.
// Returns false if one did; the results of `function` must then be discarded.
bool RunWithoutDiskReads(const std::function<void()>& function);

}  // namespace wutong::store
