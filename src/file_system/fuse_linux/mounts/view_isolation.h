// Keeps a view (see fuse_linux/mounts/mount_views.h) dead if its restrictions cannot be carried to
// the node's next mount. See journal/1221-views-that-stay-dead.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "base/result.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

// The kernel locks the restrictions that a user namespace inherits, but not the node's copies of
// them. This ends the propagation to such views. Call it before any change of the mount point.
void IsolateLockedViews(const std::filesystem::path& mount_point);

// The nested mounts that each view had when the connection ended. From then on, a failed lookup of
// such a path detaches its mount in every namespace.
struct NestedMountRecord {
  // Call this before the mount answers. Until Save, any view counts as having had nested mounts.
  // Returns a lock for the process that will call Save.
  Result<real_runtime::OwnedDescriptor> MarkUnknown() const;
  // Waits up to 3 s for both locks. Call this before aborting or replacing the previous mount.
  void WaitForSave() const;
  // Call this on a thread that may use MountNamespace::Enter. Set `is_late` before any lookup
  // fails; a scan that has not ended by then is discarded.
  void Save(const std::atomic<bool>& is_late) const;
  // Returns a locked, empty file for a copy of "mountinfo", for the case that no process survives
  // to call Save. That gives the nested mounts of the node's own view.
  Result<real_runtime::OwnedDescriptor> CreateMountTableCopy() const;
  // Keeps a further file with those, for the case that no process survives to write that copy.
  // Blocks, and returns at the first change of a mount after `is_stopped`.
  void TrackOwnView(const std::atomic<bool>& is_stopped) const;
  // Makes every call fail in the other views that have lost a nested mount. Returns the paths that
  // the node's own view has lost, relative to the mount point.
  std::vector<std::filesystem::path> DisableIncompleteViews() const;

  std::filesystem::path mount_point;
  std::filesystem::path record_path;
};

}  // namespace wutong::fuse
