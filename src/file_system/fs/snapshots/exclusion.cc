#include "fs/snapshots/exclusion.h"

namespace wutong::fs {

Result<> ExcludeEntries(Inode& directory) {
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

void ExcludeMovedFile(const cluster::ClusterMap& map, Change& change, CachedInode& child,
                      const Inode& parent) {
  // A node of an earlier level preserves no map page of an excluded file.
  constexpr uint32_t kMinFeatureLevel = 4;
  if (map.feature_level < kMinFeatureLevel || !parent.GetHistory().excludes_entries ||
      child.inode.IsDirectory() || child.inode.status.link_count != 1) {
    return;
  }
  change.PreserveInode(child);
  child.inode.GetHistory().is_excluded = true;
}

}  // namespace wutong::fs
