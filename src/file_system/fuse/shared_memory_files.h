#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "file_lock/file_lock.h"

namespace wutong::fuse {

// Recognizes the files that databases map as shared memory, which is coherent only within one node.
// The kernel reports no mmap, but each process holds a lock on one known byte of such a file for as
// long as it has the mapping. That lock must exclude other nodes.
class SharedMemoryFiles {
 public:
  // Call for each reply that raises the kernel's lookup count of `node`.
  void RecordLookup(uint64_t node, std::string_view name);
  void RecordForget(uint64_t node, uint64_t lookup_count);

  // Whether the name is also one of ordinary lock files, so that only the size can tell.
  bool HasAmbiguousName(uint64_t node) const;
  bool IsMappingLock(uint64_t node, const file_lock::LockedRange& range) const;

 private:
  struct File {
    uint64_t lock_offset = 0;
    uint64_t lookup_count = 0;
    bool has_ambiguous_name = false;
  };

  std::map<uint64_t, File> files_;  // By node.
};

}  // namespace wutong::fuse
