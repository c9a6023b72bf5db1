#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>

#include "fs/file_system.h"

namespace wutong::fuse {

// Estimates how many inodes of a mount the kernel caches, in bounded memory. Beyond
// kMaxExactCount, repeated lookups of one inode each count until it is forgotten.
class KernelInodeCounter {
 public:
  static constexpr size_t kMaxExactCount = 50000;

  void RecordLookup(fs::InodeNumber inode) {
    if (inodes_.size() < kMaxExactCount && excess_lookup_count_ == 0) {
      inodes_.insert(inode);
    } else if (!inodes_.contains(inode)) {
      ++excess_lookup_count_;
    }
  }

  void RecordForget(fs::InodeNumber inode, uint64_t lookup_count) {
    if (inodes_.erase(inode) == 0) {
      excess_lookup_count_ -= std::min(lookup_count, excess_lookup_count_);
    }
  }

  uint64_t GetCount() const { return inodes_.size() + excess_lookup_count_; }

 private:
  boost::unordered_flat_set<fs::InodeNumber> inodes_;
  // Of the inodes outside `inodes_`. The set takes none while this is above 0, because the earlier
  // lookups of such an inode would never be subtracted.
  uint64_t excess_lookup_count_ = 0;
};

}  // namespace wutong::fuse
