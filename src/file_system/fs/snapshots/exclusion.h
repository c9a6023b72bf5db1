// Directories whose contents no snapshot keeps. See docs/snapshots.md#excluded-directories.
#pragma once

#include "fs/change.h"

namespace wutong::fs {

// Setting this extended attribute excludes a directory. It is not stored.
inline constexpr std::string_view kExclusionAttribute = "trusted.wutong.exclude";

// Fails unless `directory` is a directory that is empty and not striped, or is excluded already.
Result<> ExcludeEntries(Inode& directory);
// Fails with EXDEV if a move to `parent` would change whether the directory `moved` is excluded.
Result<> CheckExclusionBoundary(const Inode& moved, const Inode& parent);
// Call before logging `child`, which has got a name in `parent`.
void UpdateExclusion(CachedInode& child, const Inode& parent);
// Call before `change` renames `child` into `parent`. Excludes a file that has no other link.
void ExcludeMovedFile(const cluster::ClusterMap& map, Change& change, CachedInode& child,
                      const Inode& parent);

}  // namespace wutong::fs
