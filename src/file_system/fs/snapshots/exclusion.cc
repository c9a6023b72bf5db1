#include "fs/snapshots/exclusion.h"

namespace wutong::fs {

Result<> ExcludeEntries(const cluster::ClusterMap& map, Inode& directory) {
  if (map.feature_level < cluster::kSnapshotFeatureLevel) return MakePosixError(EOPNOTSUPP);
  if (!directory.IsDirectory()) return MakePosixError(ENOTDIR);
  if (directory.GetHistory().excludes_entries) return {};
  if (directory.IsStriped() || !directory.inline_bucket.entries.empty()) {
    return MakePosixError(ENOTEMPTY);
  }
  directory.GetHistory().excludes_entries = true;
  return {};
}

Result<> CheckExclusionBoundary(const Inode& moved, const Inode& parent) {
  if (moved.IsDirectory() &&
      moved.GetHistory().is_excluded != parent.GetHistory().excludes_entries) {
    return MakePosixError(EXDEV);
  }
  return {};
}

void UpdateExclusion(CachedInode& child, const Inode& parent) {
  BlockHistory& history = child.inode.GetHistory();
  if (!history.is_excluded || parent.GetHistory().excludes_entries ||
      !IsRuleEnabled("snapshot_covers_linked_file")) {
    return;
  }
  history.is_excluded = false;
  child.image = {};  // No snapshot has the earlier state.
}

}  // namespace wutong::fs
