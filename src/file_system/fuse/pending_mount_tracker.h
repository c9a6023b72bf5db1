#pragma once

#include "fs/file_system.h"

namespace wutong::fuse {

// What the handlers need to know about nested mounts that are not restored yet. Calls on such a
// path fail from its first lookup until it has its placeholder. PendingMounts implements this.
class PendingMountTracker {
 public:
  virtual ~PendingMountTracker() = default;

  // Call this before each reply with an entry, and for each local rename. `is_new_name` ends the
  // wait for that path, because the inode cannot be an earlier mount point.
  virtual void RecordEntry(fs::InodeNumber parent, std::string_view name, fs::InodeNumber inode,
                           bool is_new_name) = 0;
  // Whether the latest entry of `inode` has a tracked path. Its attributes may then get no timeout.
  virtual bool IsInodeTracked(fs::InodeNumber inode) = 0;
  virtual bool IsInodePending(fs::InodeNumber inode) = 0;
};

// For a mount that has no predecessor.
class NoPendingMounts final : public PendingMountTracker {
 public:
  void RecordEntry(fs::InodeNumber /*parent*/, std::string_view /*name*/, fs::InodeNumber /*inode*/,
                   bool /*is_new_name*/) override {}
  bool IsInodeTracked(fs::InodeNumber /*inode*/) override { return false; }
  bool IsInodePending(fs::InodeNumber /*inode*/) override { return false; }
};

}  // namespace wutong::fuse
