// A mount namespace's *view* of a mount is the flags of its copy, and the mounts nested in that. A
// new mount propagates without either.
#pragma once

#include <algorithm>
#include <set>

#include "fuse_linux/mounts/mount_namespace.h"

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

struct NamespaceView {
  // Whether a user owns the namespace, and no mount propagates to the view.
  bool IsIsolated() const {
    return mount_namespace->HasOtherOwner() && stack.front().has_private_parent &&
           std::ranges::none_of(stack, &HostMount::has_propagation);
  }

  std::shared_ptr<const MountNamespace> mount_namespace;
  std::filesystem::path mount_point;  // In that namespace.
  std::vector<HostMount> stack;       // At the mount point, from the lowest.
  MountView view;                     // Of the topmost.
  bool is_earlier_mount = false;      // The topmost is a dead predecessor of the node's mount.
  bool is_other_mount = false;  // The topmost is no root of the node, and hides its file system.
};

// Returns MOUNT_ATTR_* flags.
uint64_t GetMountAttributes(const HostMount& mount);

// Returns the view of the topmost mount at `mount_point`.
MountView GetMountView(const MountStacks& stacks, const std::filesystem::path& mount_point);

// Lists the other stacks, in all namespaces, that have a copy of `own_mount` and a root of the same
// node on top, and those with another topmost mount whose `covered_directory` is one of
// `covered_directories`. Call it in the node's namespace, on a thread that may use
// MountNamespace::Enter.
std::vector<NamespaceView> ListViews(const std::filesystem::path& mount_point,
                                     const HostMount& own_mount,
                                     const std::set<std::string>& covered_directories = {});

}  // namespace wutong::fuse
