#pragma once

#include "fuse/policy/entry_table.h"
#include "fuse/policy/large_file_set.h"
#include "fuse/policy/lookup_policy.h"

namespace wutong::fuse {

// The state of the cache policy. It makes no I/O and reads no clock.
struct CachePolicy {
  CallTable calls;
  NodeIdTable nodes;
  InodeTable inodes{/*max_record_count=*/32768};
  EntryTable entries{/*max_entry_count=*/32768};
  LargeFileSet large_files;
  LookupPolicy lookups{nodes, inodes};
};

}  // namespace wutong::fuse
