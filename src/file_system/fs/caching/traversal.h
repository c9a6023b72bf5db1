#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "fs/file_system.h"

namespace wutong::fs {

// A program's progress through one order of a directory's entries.
struct Traversal {
  // Moves past `inode`. Returns false if that would skip more than `max_skipped_count` inodes.
  bool Advance(InodeNumber inode, size_t max_skipped_count) {
    const std::span<const InodeNumber> candidates = GetUpcoming(max_skipped_count + 1);
    const auto match = std::ranges::find(candidates, inode);
    if (match == candidates.end()) return false;
    next_index += match - candidates.begin() + 1;
    ++match_count;
    return true;
  }
  std::span<const InodeNumber> GetUpcoming(size_t max_count) const {
    return std::span(inodes).subspan(next_index, std::min(inodes.size() - next_index, max_count));
  }

  std::vector<InodeNumber> inodes;
  size_t next_index = 0;
  size_t match_count = 0;
};

}  // namespace wutong::fs
