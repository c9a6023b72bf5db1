// A mount namespace's *view* of a mount is the flags of its copy, and the mounts nested in that. A
// new mount propagates without either.
#pragma once

#include "fuse/mount_table.h"
#include "real_runtime/posix.h"

namespace wutong::fuse {

struct NestedMount {
  std::filesystem::path path;  // Relative to the mount point.
  // A bind mount of a path onto itself. The source of any other one cannot be identified, because
  // the mount table misses a peer's renames.
  bool is_self_bind = false;
  uint64_t attributes = 0;  // MOUNT_ATTR_* flags.

  friend bool operator==(const NestedMount&, const NestedMount&) = default;
};

struct MountView {
  uint64_t attributes = 0;
  std::vector<NestedMount> nested_mounts;  // Each follows its ancestors.

  friend bool operator==(const MountView&, const MountView&) = default;
};

// The mount namespace and the root directory of a process.
class MountNamespace {
 public:
  explicit MountNamespace(std::filesystem::path process_directory);

  // Moves the calling thread there for good.
  Result<> Enter() const;
  // Both return 0 if the process had exited, or may not be inspected.
  ino_t GetId() const;
  ino_t GetUserNamespaceId() const;
  const std::filesystem::path& GetProcessDirectory() const { return process_directory_; }

 private:
  std::filesystem::path process_directory_;
  real_runtime::OwnedDescriptor descriptor_;
  real_runtime::OwnedDescriptor root_directory_;
};

struct NamespaceView {
  MountNamespace mount_namespace;
  std::filesystem::path mount_point;  // In that namespace.
  std::vector<HostMount> stack;       // At the mount point, from the lowest.
  MountView view;                     // Of the topmost.
  bool is_earlier_mount = false;      // The topmost is a dead predecessor of the node's mount.
};

// Returns the view of the topmost mount at `mount_point`.
MountView GetMountView(const MountStacks& stacks, const std::filesystem::path& mount_point);

// Lists the copies of the Wutong mount at `mount_point` where another namespace sees a
// mount of the same node with a view that propagation does not give them. Omits those of other user
// namespaces, in which any user controls where a path leads.
std::vector<NamespaceView> ListRestrictedViews(const std::filesystem::path& mount_point);

}  // namespace wutong::fuse
