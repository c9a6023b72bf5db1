#pragma once

#include <set>

#include "fs/session.h"

namespace wutong::fs {

struct TreeSearch {
  std::set<InodeNumber> inodes;
  size_t remaining_entry_count = 0;  // The search ends when this reaches 0.
  std::set<InodeNumber> found_inodes;
};

// Adds those of `search.inodes` that have a link below `directory` to `search.found_inodes`. Skips
// a directory that cannot be listed. The caller pins no lock.
Task<> SearchTree(Session& session, InodeNumber directory, TreeSearch& search);

}  // namespace wutong::fs
