#pragma once

#include <algorithm>

#include "fs/layout.h"

namespace wutong::fs {

// The bytes that st_blocks reports for `inode`, without buffered writes.
inline uint64_t GetStoredBytes(const Inode& inode) {
  const InodeStatus& status = inode.status;
  const uint64_t mapped_bytes = inode.stale_pages.empty()
                                    ? status.allocated_bytes
                                    : std::min(status.allocated_bytes, status.size);
  return mapped_bytes + inode.inline_data.size();
}

}  // namespace wutong::fs
