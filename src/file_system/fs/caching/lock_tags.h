#pragma once

#include <cstdint>

namespace wutong::fs {

// LockRequest::tag says what a lock covers. A bucket's tag is its directory's inode number.
inline constexpr uint64_t kInodeTag = 0;
inline constexpr uint64_t kUncachedTag = UINT64_MAX;  // Group headers and the rename lock.

}  // namespace wutong::fs
